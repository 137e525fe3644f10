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
    std::int64_t ticks = 0;  // Of all the machine's processors.
    std::int64_t idle_ticks = 0;
    std::int64_t threads = 1;  // That have cut tiles.
  };
  static Load measure();

  explicit Courtesy(std::function<Load()> gauge = measure) : gauge_(std::move(gauge)) {}

  // How long an ingest's batch should wait.
  Duration before_ingest(std::size_t bytes, Time now);
  // When the source that has just given these bytes may be asked for more. All of a node's fills share one
  // rate, which rises while the machine has processors to spare, and falls to a floor while it has none.
  Time after_repair(std::size_t bytes, Time now);

 private:
  // These two need the mutex.
  void update(Time now);
  // Books the bytes after those before `next`, and returns when their time begins.
  static Time book(Time& next, std::size_t bytes, double bytes_a_second, Time now);

  std::function<Load()> gauge_;
  std::mutex mutex_;
  Load load_;
  Time measured_at_;
  double pressure_ = 0;  // 0 with no viewers or with processors to spare, and at most 1.
  bool viewed_ = false;
  double repair_speed_ = 1;  // As a multiple of the floor.
  Time next_ingest_at_;
  Time next_repair_at_;
};

}  // namespace microtome::node
