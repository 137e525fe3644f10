// The cluster's status, as seen by a node that reaches the others.
#pragma once

#include "catalog/directory.h"

namespace microtome::client {

struct Status {
  Json report;                           // A reply to "cluster.status".
  std::optional<NodeId> first{};         // The node that was asked first. Earlier releases do not say.
  std::optional<wire::Peer> reporter{};  // Absent if the report is that node's.
  std::vector<NodeId> unreached{};       // Otherwise, the running nodes that it could not reach.
};

// A node takes all that it cannot reach for down, and their copies for missing. So if it reports such harm,
// and one of them answers this client, others are asked too. The report that shows the most is kept.
Result<Status> ask_status(catalog::Directory& directory, wire::Rpc& rpc, Runtime& runtime = Runtime::real());

}  // namespace microtome::client
