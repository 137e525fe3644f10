// What a long read of one version holds from its start to its end. It follows the version from layout to
// layout, and looks ahead for blocks that have lost both holders of an extent.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "client/blocks.h"
#include "ops/engine.h"

namespace microtome::client {

// The scan of `used` as it is now, which may have moved or been replaced. Unless it `may_wait`, it gives only
// what is already known. Several threads call it.
using Newest = std::function<Result<ops::Version>(const ops::Version& used, bool may_wait)>;

class ReadWatch {
 public:
  // The blocks of one level that are to be read.
  struct Pass {
    std::uint32_t level = 0;
    Blocks blocks;
    std::vector<std::atomic<bool>> fetched;
    bool rebuilds = false;  // An extent of a reduced level that cannot be had is made from the level below.
  };

  // The time since `asked_at` counts towards the 2 s in which the read must fail as `unavailable`.
  ReadWatch(ops::Engine& engine, Newest newest, ops::Version version, Time asked_at);

  // One thread calls these two.

  // The pass lives as long as the watch.
  Pass& plan(std::uint32_t level, const Blocks& blocks);
  // Fails as `unavailable` once any block that is planned has lost both holders of an extent, however long
  // it would have been until that block's turn. Call it several times a second.
  Result<> look_ahead();

  // These are thread-safe.

  [[nodiscard]] const geometry::Shape& shape() const { return shape_; }
  [[nodiscard]] const flow::Deadline& deadline() const { return deadline_; }
  [[nodiscard]] ops::Version version();
  [[nodiscard]] std::vector<ExtentId> extents_of(std::uint32_t level, const Box& box) const;
  // For a read of `extents` that failed as `unavailable`. It moves to a newer layout than the one that was
  // `used`, or says why the read cannot go on.
  Result<> recover(const ops::Version& used, std::span<const ExtentId> extents, const Error& unavailable);

 private:
  Result<> follow(const ops::Version& used, const Error& unavailable, bool outage);
  bool move_on(const ops::Version& used, const ops::Version& now);
  std::vector<NodeId> silent_nodes(const ops::Version& used);
  [[nodiscard]] std::optional<Holders> find_pair(const ops::Version& used,
                                                 const std::vector<NodeId>& nodes) const;

  ops::Engine& engine_;
  const Newest newest_;
  const geometry::Shape shape_;
  const flow::Deadline deadline_;
  std::deque<Pass> passes_;
  // Nodes that were found to share no wanted extent, and the layout in which that was so.
  std::pair<std::vector<NodeId>, ops::Version> harmless_;

  std::mutex mutex_;
  ops::Version version_;
};

}  // namespace microtome::client
