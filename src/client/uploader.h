// The route of the ingest graph: each blob to its two holders, in batches for each node, against that
// node's credit. A node that fails is dropped, and the others copy its share from one another.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <stop_token>
#include <vector>

#include "client/directory.h"

namespace microtome::client {

// Thread-safe. After any method has failed, the ingest must be abandoned.
class Uploader {
 public:
  // `info` gives the version's shape. Batches, waiting or in flight, stay within about `memory_bytes`.
  // Each node is called through one of the `senders`.
  Uploader(std::span<const std::unique_ptr<wire::Rpc>> senders, const PendingIngest& ingest,
           const ScanInfo& info, const catalog::Roster& roster, std::size_t memory_bytes);
  ~Uploader();  // Asks the nodes to discard what was not sealed.

  // Readies the nodes. Those that are down are dropped before anything is sent.
  Result<> open(const std::stop_token& stop);
  // Blocks while a holder has no credit, and while a dropped node's share is being copied.
  Result<> send(ExtentId extent, ByteView blob, const std::stop_token& stop);
  // Tells the nodes that the ingest is alive, though its source may be slow. Never blocks.
  void keep_alive() const;
  // After every extent is sent. Each node of the returned layout has checked that its share is sealed.
  Result<catalog::Layout> finish(const std::stop_token& stop);

 private:
  struct Link;
  using Replies = std::vector<Json>;

  [[nodiscard]] wire::Message request() const;
  void post(const std::shared_ptr<Link>& link, const std::string& method, wire::Message message,
            std::shared_ptr<void> credit) const;
  Result<> flush(const std::shared_ptr<Link>& link, const std::stop_token& stop) const;
  Result<> route(const std::shared_ptr<Link>& link, ExtentId extent, ByteView blob,
                 const std::stop_token& stop);

  // These need `layout_mutex_` held alone.
  Result<> drain(const std::stop_token& stop);
  Result<Replies> ask_all(const std::string& method, const Json& fields, std::size_t at_once,
                          const std::stop_token& stop);
  Result<catalog::Layout> survivors() const;
  Result<> open_writers(const std::stop_token& stop);
  Result<> settle(const std::stop_token& stop);
  Result<> top_up(const std::stop_token& stop);
  [[nodiscard]] Json sent_ranges() const;

  const VersionId id_;
  const std::size_t credits_;
  const std::size_t batch_bytes_;
  std::map<NodeId, std::shared_ptr<Link>> links_;
  const std::shared_ptr<std::atomic<bool>> troubled_;  // A node of the layout has failed.

  std::shared_mutex layout_mutex_;  // Shared while routing; held alone to change the layout.
  catalog::ScanRecord record_;      // Everything sent so far went to the holders in its layout.
  std::shared_ptr<const catalog::Placement> placement_;
  bool writing_ = false;  // The nodes have open writers.
  std::vector<std::atomic<bool>> sent_;
};

}  // namespace microtome::client
