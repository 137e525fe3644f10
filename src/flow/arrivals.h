// Tells a queue in the network from the client's own slow link, by when the client's bytes arrived. Bytes
// that only wait for each other arrive evenly from the start. Those behind others' bytes come late and fast.
#pragma once

#include <cstdint>
#include <deque>
#include <limits>

#include "base/types.h"

namespace microtome::flow {

class Arrivals {
 public:
  void add(std::size_t bytes, Time now) {
    if (now - points_.back().at >= kResolution) points_.push_back({now, points_.back().total});
    points_.back().total += bytes;
    if (points_.size() > kMostPoints) points_.pop_front();
  }

  // What the link needs for a byte. Infinite if that is unknown.
  struct Cost {
    double latest_ms = 0;
    double least_ms = 0;  // Of the last few seconds.
  };
  // Call it as each job ends, with the time at which that began and the number that were running.
  Cost measure(Time since, std::size_t jobs);

 private:
  static constexpr Duration kResolution = 1ms;
  static constexpr Duration kMemory = 3s;
  static constexpr std::size_t kMostPoints = 1024;
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  struct Point {
    Time at;
    std::uint64_t total = 0;  // Bytes, up to kResolution after `at`.
  };

  [[nodiscard]] double least_ms_per_byte(Time since, std::size_t jobs) const;

  std::deque<Point> points_{Point{}};
  double last_ms_per_byte_ = kUnknown;
  std::deque<std::pair<Time, double>>
      best_;  // Rising in both, so the first is the least cost within kMemory.
};

}  // namespace microtome::flow
