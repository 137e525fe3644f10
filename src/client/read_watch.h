// What a long read of one version holds from its start to its end. It follows the version from layout to
// layout, and looks ahead for blocks that have lost an extent.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <mutex>

#include "client/blocks.h"
#include "client/survey.h"

namespace microtome::client {

class ReadWatch {
 public:
  // The blocks of one level of one frame that are to be read.
  struct Pass {
    std::uint32_t frame = 0;
    std::uint32_t level = 0;
    Blocks blocks;
    std::vector<std::atomic<bool>> fetched;
    bool rebuilds = false;  // An extent of a reduced level that cannot be had is made from the level below.
    std::size_t surveyed = 0;  // Blocks, from the first.
  };

  // The time since `asked_at` counts towards the 2 s in which the read must fail as `unavailable`.
  ReadWatch(ReadHost host, ops::Version version, Time asked_at);

  // One thread calls these two.

  // The pass lives as long as the watch.
  Pass& plan(std::uint32_t frame, std::uint32_t level, const Blocks& blocks);
  // Fails as `unavailable` once any block that is planned has an extent that no node gives, however long
  // it would have been until that block's turn. Call it several times a second.
  Result<> look_ahead();

  // These are thread-safe.

  [[nodiscard]] const geometry::Shape& shape() const { return shape_; }
  [[nodiscard]] const flow::Deadline& deadline() const { return deadline_; }
  [[nodiscard]] ops::Version version();
  [[nodiscard]] std::vector<ExtentId> extents_of(std::uint32_t frame, std::uint32_t level,
                                                 const Box& box) const;
  // Runs a job to its end, with the read's deadline.
  template <class Job, class... Arguments>
  Result<> await(const std::stop_token& stop, Arguments&&... arguments) const {
    std::promise<Result<>> promise;
    auto outcome = promise.get_future();
    auto job = std::make_unique<Job>(
        std::forward<Arguments>(arguments)...,
        [promise = std::move(promise)](Result<> result) mutable { promise.set_value(std::move(result)); });
    job->deadline = deadline_;
    return host_.engine.await(std::move(job), std::move(outcome), stop, host_.prepare);
  }
  // The voxels of the level below that a box of a reduced level is made from.
  [[nodiscard]] Box source_of(std::uint32_t level, const Box& box) const;
  // A node answers `not_found` to a token with a prefix, for a version that has been replaced or has left it.
  static bool may_recover(const Error& error) {
    return error.code == Code::unavailable || error.code == Code::not_found;
  }
  // For a read of `extents` that failed in one of those ways. It moves to a newer layout than the one that
  // was `used`, or says why the read cannot go on.
  Result<> recover(const ops::Version& used, std::span<const ExtentId> extents, const Error& unavailable);

 private:
  Result<> look_for_lacks(const ops::Version& used);
  std::vector<ExtentId> next_to_survey(const ops::Version& used);
  [[nodiscard]] std::vector<ExtentId> sources_of(ExtentId extent) const;
  [[nodiscard]] bool will_end_soon() const;
  Result<> follow(const ops::Version& used, const Error& unavailable, bool outage);
  bool move_on(const ops::Version& used, const ops::Version& now);
  std::vector<NodeId> silent_nodes(const ops::Version& used);
  [[nodiscard]] std::optional<Holders> find_pair(const ops::Version& used,
                                                 const std::vector<NodeId>& nodes) const;
  [[nodiscard]] std::optional<Holders> find_pair(const ops::Version& used, const std::vector<NodeId>& nodes,
                                                 std::uint32_t frame, std::uint32_t level, const Box& box,
                                                 bool rebuilds) const;

  const ReadHost host_;
  const geometry::Shape shape_;
  const flow::Deadline deadline_;
  std::deque<Pass> passes_;
  // Nodes that were found to share no wanted extent, and the layout in which that was so.
  std::pair<std::vector<NodeId>, ops::Version> harmless_;
  std::optional<Survey> survey_;

  std::mutex mutex_;
  ops::Version version_;
};

}  // namespace microtome::client
