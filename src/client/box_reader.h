// The leaf of the graphs that read voxels back out:  fetch a block's blobs ─ decode them
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "client/blocks.h"
#include "client/parts.h"
#include "flow/group.h"

namespace microtome::client {

// Keeps the client following a scan, from which a read learns whether it has moved or been removed.
class Hold {
 public:
  Hold(Client::Parts& parts, std::string name) : parts_(parts), name_(std::move(name)) {
    parts_.engine->loop().post([&viewer = *parts_.viewer, name = name_] { viewer.hold(name); });
  }
  Hold(const Hold&) = delete;
  Hold& operator=(const Hold&) = delete;
  ~Hold() {
    parts_.engine->loop().post([&viewer = *parts_.viewer, name = std::move(name_)] { viewer.release(name); });
  }

 private:
  Client::Parts& parts_;
  std::string name_;
};

// Reads one frame of a version, following it from layout to layout. One thread calls its methods.
class BoxReader {
 public:
  // The blocks of one level that are to be read.
  struct Pass {
    std::uint32_t level = 0;
    Blocks blocks;
    std::vector<std::atomic<bool>> fetched;
    bool rebuilds = false;  // An extent of a reduced level that cannot be had is made from the level below.
  };
  // It may take the voxels away if it fails.
  using Deliver = std::function<Result<>(const Box&, Bytes& voxels)>;

  // The time since `asked_at` counts towards the 2 s in which it must fail as `unavailable`.
  BoxReader(Client::Parts& parts, catalog::ScanRecord record, Time asked_at, std::uint32_t frame);

  [[nodiscard]] const geometry::Shape& shape() const { return shape_; }
  // Requested once the read has failed as `unavailable`.
  [[nodiscard]] std::stop_token outage() const { return outage_.get_token(); }

  // The pass lives as long as the reader.
  Pass& plan(std::uint32_t level, const Blocks& blocks);
  // Delivers the blocks in any order, from several of the group's threads, within about `memory_bytes`.
  void start(flow::Group& group, Pass& pass, std::size_t memory_bytes, const Deliver& deliver);
  // As `group.wait`, but fails as `unavailable` as soon as any block that is planned has lost both
  // holders of an extent, however long it would have been until that block's turn.
  Result<> wait(flow::Group& group, const std::function<void()>& tick = {});

 private:
  [[nodiscard]] catalog::ScanRecord record();
  [[nodiscard]] std::vector<ExtentId> extents_of(std::uint32_t level, const Box& box) const;
  Result<> read(std::uint32_t level, const Box& box, bool rebuilds, Bytes& blobs, Bytes& voxels,
                const std::stop_token& stop);
  Result<> rebuild(std::uint32_t level, const Box& box, Bytes& voxels, const std::stop_token& stop);
  Result<> fetch(const std::vector<ExtentId>& extents, Bytes& blobs, const std::stop_token& stop);
  Result<> follow(const catalog::ScanRecord& used, const Error& unavailable, bool outage);
  std::vector<NodeId> silent_nodes(const catalog::ScanRecord& used);
  void catch_up();
  Result<> note_outage(Result<> outcome);
  Result<> watch();
  [[nodiscard]] std::optional<Holders> find_pair(const catalog::ScanRecord& record,
                                                 const std::vector<NodeId>& nodes) const;

  Client::Parts& parts_;
  const geometry::Shape shape_;
  const flow::Deadline deadline_;
  std::stop_source outage_;
  std::deque<Pass> passes_;
  std::vector<NodeId> harmless_;  // Nodes that were found to share no wanted extent.

  std::mutex mutex_;  // The group's threads share the record.
  catalog::ScanRecord record_;
};

}  // namespace microtome::client
