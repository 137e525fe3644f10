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
  };
  static Load measure();

  explicit Courtesy(std::function<Load()> gauge = measure) : gauge_(std::move(gauge)) {}

  // How long an ingest's batch should wait, and how long repair should rest after some work.
  Duration before_ingest(std::size_t bytes, Time now);
  Duration after_repair(Duration work, Time now);

 private:
  void update(Time now);

  std::function<Load()> gauge_;
  std::mutex mutex_;
  Load load_;
  Time measured_at_;
  double pressure_ = 0;  // 0 with no viewers or with processors to spare, and at most 1.
  Time next_batch_at_;
};

}  // namespace microtome::node
