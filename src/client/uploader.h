// The route of the ingest graph: each blob to its holders, in batches for each node, against that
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

#include "catalog/drafts.h"
#include "ops/ingest_calls.h"

namespace microtome::client {

// Thread-safe. After any method but `checkpoint` has failed, it is of no more use.
class Uploader {
 public:
  // `info` gives the version's shape. Batches stay within about `memory_bytes`: a third of it for those that
  // are being filled, and the rest for those in flight. Each node is called through one of the `senders`.
  // If the caller `resends`, an extent that has lost every copy leaves `sent`. Otherwise that is a failure.
  Uploader(std::span<wire::Rpc* const> senders, const catalog::PendingIngest& ingest, const ScanInfo& info,
           const catalog::Roster& roster, std::size_t memory_bytes, bool resends);
  ~Uploader();  // Asks the nodes to discard what was not sealed.

  // Counts as sent what other uploaders have sealed, as far as the nodes still have it. Not while it is open.
  Result<> adopt(std::span<const catalog::Sealed> sealed, const std::stop_token& stop);
  // Has its nodes copy their shares of `extents` from the holders in a `narrower` layout, and confirm them.
  Result<> take_over(const catalog::Layout& narrower, const Ranges& extents, const std::stop_token& stop);
  // Readies the nodes, and waits for its turn at those that are busy. Those that are down are dropped.
  Result<> open(const std::stop_token& stop);
  // Blocks while a holder has no credit, and while a dropped node's share is being copied.
  Result<> send(ExtentId extent, ByteView blob, const std::stop_token& stop);
  // Tells the nodes that the ingest is alive, and finds those that have failed or returned, though its source
  // may be slow. Call it about once a second, from one thread. Never blocks.
  void keep_alive();
  // Whether a node has failed, and not answered since. It may have another address by now.
  [[nodiscard]] bool misses_a_node() const;
  void set_roster(const catalog::Roster& roster);
  // Has the nodes sync what has been sent so far, while sending goes on. Fails if a node does meanwhile.
  Result<catalog::Sealed> checkpoint(const std::stop_token& stop);
  // Syncs all that has been sent. Nothing more can be until the next `open`.
  Result<> seal(const std::stop_token& stop);
  // The same, and then each node of the record's layout checks its disks for its share of it.
  Result<> confirm(const std::stop_token& stop);

  [[nodiscard]] Ranges sent();
  [[nodiscard]] Ranges lost();  // All that have ever left `sent`, or could not be adopted.
  [[nodiscard]] catalog::ScanRecord record();
  // After `confirm`: whether nodes of its layout stood in for others that came back, and so hold surplus
  // copies.
  [[nodiscard]] bool left_surplus() const { return left_surplus_; }

 private:
  struct Link;
  struct Shared;
  // Extents that are sealed on their holders in a layout.
  struct Placed {
    catalog::Layout layout;
    Ranges extents;
  };
  struct Round;

  template <wire::Request R>
  void post(const std::shared_ptr<Link>& link, const R& request, Bytes data,
            std::shared_ptr<void> credit) const;
  template <wire::Request R>
  void tell(std::span<const NodeId> nodes, const R& request, Duration timeout, const std::stop_token& stop);
  Result<> flush(const std::shared_ptr<Link>& link, const std::stop_token& stop) const;
  Result<> route(const std::shared_ptr<Link>& link, ExtentId extent, ByteView blob,
                 const std::stop_token& stop);

  bool can_spare_the_awaited();

  // These need `layout_mutex_` held alone.
  Result<> mend(const std::stop_token& stop);
  Result<> take_back(const std::stop_token& stop);
  bool give_up_on(const Round& round);
  bool write_off(const Ranges& lacked, std::vector<Placed>& placed);
  Result<> drain(const std::stop_token& stop);
  template <wire::Request R>
  Result<std::map<NodeId, typename R::Reply>> ask_all(std::span<const NodeId> nodes, const R& request,
                                                      std::size_t at_once, const std::stop_token& stop);
  Result<catalog::Layout> survivors() const;
  Result<> open_writers(const std::stop_token& stop);
  Result<> seal_writers(const std::stop_token& stop);
  Result<Round> fill(std::span<const Placed> placed, const catalog::Layout& target,
                     const std::stop_token& stop);
  Result<> top_up(std::vector<Placed> placed, const std::stop_token& stop);
  [[nodiscard]] std::unexpected<Error> copies_lost() const;

  const ops::WriterId writer_;
  const bool resends_;
  const std::size_t batch_bytes_;
  const std::size_t credits_;
  std::map<NodeId, std::shared_ptr<Link>> links_;
  const catalog::Layout granted_;     // Every node that the ingest may use.
  const catalog::Layout begun_with_;  // With the nodes that have become unfit since the draft began.
  const std::shared_ptr<Shared> shared_;

  std::shared_mutex layout_mutex_;  // Shared while routing; held alone to change the layout.
  catalog::ScanRecord record_;      // Everything sent so far went to the holders in its layout.
  std::shared_ptr<const catalog::Placement> placement_;
  bool writing_ = false;  // The nodes have open writers.
  bool left_surplus_ = false;
  Result<> health_;       // Of the last mend.
  std::stop_token stop_;  // The one given to `open`.

  std::mutex sent_mutex_;  // Guards the next two.
  Ranges sent_;
  Ranges lost_;

  std::atomic<bool> mending_ = false;
  std::jthread mender_;  // Mends while no `send` comes to do it.
};

}  // namespace microtome::client
