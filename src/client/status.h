// The cluster's status, as seen by a node that reaches the others.
#pragma once

#include "catalog/directory.h"

namespace microtome::client {

struct Status {
  Json report = nullptr;                 // A reply to "cluster.status".
  std::optional<NodeId> first{};         // The node that was asked first.
  std::optional<wire::Peer> reporter{};  // Absent if the report is that node's.
  std::vector<NodeId> unreached{};       // Running nodes that the first could not reach, if that misled it.
};

// A node takes all that it cannot reach for down, and their copies for missing. So if it reports such harm,
// and one of them answers this client, others are asked too. The report that shows the most is kept. If no
// node reaches them all, the client itself looks for the copies that the report misses.
// The names of damaged scans come in pages of about `page_bytes`.
Result<Status> ask_status(catalog::Directory& directory, wire::Rpc& rpc, Runtime& runtime = Runtime::real(),
                          std::size_t page_bytes = wire::kMaxMessageBytes / 2);

// By node, those that it cannot reach though the report shows both running. It asks up to 32 nodes.
using BrokenLinks = std::map<NodeId, std::vector<NodeId>>;
BrokenLinks find_broken_links(const Json& report, wire::Rpc& rpc, Runtime& runtime = Runtime::real());

}  // namespace microtome::client
