// The leaf of the graphs that read voxels back out:  fetch a block's blobs ─ decode them
#pragma once

#include "client/parts.h"
#include "client/read_watch.h"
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

// For scans that a Hold keeps.
Newest followed_by(Client::Parts& parts);

// Reads one version, following it from layout to layout. One thread calls its methods.
class BoxReader {
 public:
  using Pass = ReadWatch::Pass;
  // It may take the voxels away if it fails.
  using Deliver = std::function<Result<>(const Box&, Bytes& voxels)>;

  // The time since `asked_at` counts towards the 2 s in which it must fail as `unavailable`.
  BoxReader(Client::Parts& parts, const catalog::ScanRecord& record, Time asked_at);
  BoxReader(ReadHost host, ops::Version version, Time asked_at)
      : watch_(std::move(host), std::move(version), asked_at) {}

  [[nodiscard]] const geometry::Shape& shape() const { return watch_.shape(); }
  // Requested once the read has failed as `unavailable`.
  [[nodiscard]] std::stop_token outage() const { return outage_.get_token(); }

  // The pass lives as long as the reader.
  Pass& plan(std::uint32_t frame, std::uint32_t level, const Blocks& blocks) {
    return watch_.plan(frame, level, blocks);
  }
  // Delivers the blocks in any order, from several of the group's threads, within about `memory_bytes`.
  void start(flow::Group& group, Pass& pass, std::size_t memory_bytes, const Deliver& deliver);
  // As `group.wait`, but fails as `unavailable` as soon as any block that is planned has lost both
  // holders of an extent, however long it would have been until that block's turn.
  Result<> wait(flow::Group& group, const std::function<void()>& tick = {});

  // Reads a box of a reduced level that has lost an extent, into `voxels` of its size. It blocks.
  Result<> rebuild(std::uint32_t frame, std::uint32_t level, const Box& box, Bytes& voxels,
                   const std::stop_token& stop);

 private:
  Result<> read(std::uint32_t frame, std::uint32_t level, const Box& box, bool rebuilds, Bytes& blobs,
                Bytes& voxels, const std::stop_token& stop);
  Result<> fetch(const std::vector<ExtentId>& extents, Bytes& blobs, const std::stop_token& stop);
  Result<> note_outage(Result<> outcome);

  ReadWatch watch_;
  std::stop_source outage_;
  Result<> outlook_;  // The first failure that a look ahead has found.
};

}  // namespace microtome::client
