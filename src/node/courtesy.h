// Makes a node's bulk writes give way to viewers. On a busy machine, the slices cut while a scan arrives at
// full speed would be the whole tail.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>

#include "base/types.h"

namespace microtome::node {

// Thread-safe.
class Courtesy {
 public:
  // Running totals.
  struct Load {
    std::int64_t tiles = 0;  // Cut by this node.
    std::int64_t ticks = 0;  // Of the processors that it may use.
    std::int64_t idle_ticks = 0;
    std::int64_t threads = 1;  // That have cut tiles.
    std::int64_t dropped = 0;  // Slices that viewers have told it of.
  };
  static constexpr double kLeastIngestBytesASecond = 8e6;

  static Load measure();

  explicit Courtesy(std::function<Load()> gauge = measure) : gauge_(std::move(gauge)) {}

  // How long an ingest's batch should wait.
  Duration before_ingest(std::size_t bytes, Time now);
  // The bytes a second that all of the node's fills together may copy. Infinite without viewers. Beside them
  // it starts low, grows while they have room, and falls when they have none.
  double copy_rate(Time now);
  void on_copied(std::size_t bytes);

 private:
  void update(Time now);  // It needs the mutex.

  std::function<Load()> gauge_;
  std::mutex mutex_;
  Load load_;
  Time measured_at_;
  double pressure_ = 0;  // 0 with no viewers or with processors to spare, and at most 1.
  Time next_ingest_at_;
  double copy_rate_ = 0;
  std::size_t copied_bytes_ = 0;  // Since `measured_at_`.
  Time viewed_at_;
};

}  // namespace microtome::node
