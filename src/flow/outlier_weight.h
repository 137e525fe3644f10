// How all clients come to keep away from the same slow nodes. A node cannot see most of its own slowness,
// which lies in its host and its link, and one client sees too little of it to tell it from chance. So each
// client tells a node how far its last ask lagged behind the rest of that job. The node adds up what all have
// told it into one weight, and tells that to all. journal/keeping-away-from-slow-nodes.md has the measurements.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>

#include "base/types.h"

namespace microtome::flow {

// An ask's *delay* is its time in the network and in its node's queues. The disks have their own rules.
// Returns the delay from which one of a job's asks lags, given those of its nodes. It reorders them.
Duration lag_bar(std::span<Duration> delays);

// The part of the bar by which a delay exceeded it, in percent.
std::uint8_t lag_percent(Duration delay, Duration bar);

// Falls while a node's asks lag, and rises again at a fixed pace. So it settles where the node has as much
// work as it can do in time. Thread-safe.
class OutlierWeight {
 public:
  static constexpr Duration kRecovery = 3s;  // The weight rises e-fold in this time.

  void on_lag(std::uint8_t percent, Time now);
  // The part of its work that the node wants to be spared.
  [[nodiscard]] std::uint8_t shed_percent(Time now) const;

 private:
  mutable std::mutex mutex_;
  double mean_ = 0;
  Time told_at_;
  std::atomic<Time> recovered_at_{};  // When it will have made up for all lags, if no more are told.
};

}  // namespace microtome::flow
