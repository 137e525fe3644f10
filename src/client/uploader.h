// The route of the ingest graph: each blob to its two holders, in batches for each node, against that
// node's credit. A node that fails is dropped, and the others copy its share from one another. If it
// answers again, it is taken back when the next one fails, so a rolling restart does not wear the layout
// away.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <stop_token>
#include <thread>
#include <vector>

#include "catalog/directory.h"

namespace microtome::client {

// Thread-safe. After any method has failed, the ingest must be abandoned.
class Uploader {
 public:
  // `info` gives the version's shape. Batches stay within about `memory_bytes`: a third of it for those that
  // are being filled, and the rest for those in flight. Each node is called through one of the `senders`.
  Uploader(std::span<const std::unique_ptr<wire::Rpc>> senders, const catalog::PendingIngest& ingest,
           const ScanInfo& info, const catalog::Roster& roster, std::size_t memory_bytes);
  ~Uploader();  // Asks the nodes to discard what was not sealed.

  // Readies the nodes. Those that are down are dropped before anything is sent.
  Result<> open(const std::stop_token& stop);
  // Blocks while a holder has no credit, and while a dropped node's share is being copied.
  Result<> send(ExtentId extent, ByteView blob, const std::stop_token& stop);
  // Tells the nodes that the ingest is alive, and finds those that have failed or returned, though its source
  // may be slow. Call it about once a second, from one thread. Never blocks.
  void keep_alive();
  // After every extent is sent. Each node of the returned layout has checked that its share is sealed.
  Result<catalog::Layout> finish(const std::stop_token& stop);
  // After `finish`: whether nodes of its layout stood in for others that came back, and so hold surplus
  // copies.
  [[nodiscard]] bool left_surplus() const { return left_surplus_; }

 private:
  struct Link;
  struct Shared;
  using Replies = std::vector<Json>;

  [[nodiscard]] wire::Message request() const;
  void post(const std::shared_ptr<Link>& link, const std::string& method, wire::Message message,
            std::shared_ptr<void> credit) const;
  Result<> flush(const std::shared_ptr<Link>& link, const std::stop_token& stop) const;
  Result<> route(const std::shared_ptr<Link>& link, ExtentId extent, ByteView blob,
                 const std::stop_token& stop);

  // These need `layout_mutex_` held alone.
  Result<> mend(const std::stop_token& stop);
  Result<> take_back(const std::stop_token& stop);
  bool give_up_on(std::span<const NodeId> nodes, const Replies& fills);
  Result<> drain(const std::stop_token& stop);
  Result<Replies> ask_all(std::span<const NodeId> nodes, const std::string& method, const Json& fields,
                          std::size_t at_once, const std::stop_token& stop);
  Result<catalog::Layout> survivors() const;
  Result<> open_writers(const std::stop_token& stop);
  Result<> settle(const std::stop_token& stop);
  Result<> top_up(const std::stop_token& stop);
  [[nodiscard]] Json sent_ranges() const;

  const std::size_t batch_bytes_;
  const std::size_t credits_;
  std::map<NodeId, std::shared_ptr<Link>> links_;
  const catalog::Layout granted_;  // Every node that the ingest may use.
  const std::shared_ptr<Shared> shared_;

  std::shared_mutex layout_mutex_;  // Shared while routing; held alone to change the layout.
  catalog::ScanRecord record_;      // Everything sent so far went to the holders in its layout.
  std::shared_ptr<const catalog::Placement> placement_;
  bool writing_ = false;  // The nodes have open writers.
  bool left_surplus_ = false;
  Result<> health_;       // Of the last mend.
  std::stop_token stop_;  // The one given to `open`.
  std::vector<std::atomic<bool>> sent_;

  std::atomic<bool> mending_ = false;
  std::jthread mender_;  // Mends while no `send` comes to do it.
};

}  // namespace microtome::client
