// How all clients come to keep away from the same slow nodes. A node cannot see most of its own slowness,
// which lies in its host and its link, and one client sees too little of it to tell it from chance. So each
// client tells a node how far its last ask lagged behind the rest of that job, and the node tells every
// client the mean. journal/keeping-away-from-slow-nodes.md has the measurements.
#pragma once

#include <cstdint>
#include <mutex>
#include <span>

#include "base/types.h"

namespace microtome::flow {

// An ask's *delay* is its time in the network and in its node's queues. The disks have their own rules.
// Returns the delay from which one of a job's asks lags, given those of all. It reorders them.
Duration lag_bar(std::span<Duration> delays);

// The *lag* is the part of the bar by which a delay exceeded it.
std::uint8_t lag_percent(Duration delay, Duration bar);

// The part of its work that a node with this mean lag gets, beside a holder that has none. Sound nodes have
// a mean lag of `usual_percent`.
float weight_for(float mean_lag_percent, float usual_percent = 0);

// The part of a mean lag that is left after so long without news.
float lag_left_after(Duration time);

// What all clients have lately told one node. Thread-safe.
class MeanLag {
 public:
  void add(std::uint8_t percent, Time now);
  [[nodiscard]] std::uint8_t percent(Time now) const;

 private:
  mutable std::mutex mutex_;
  Time told_at_;
  float percent_ = 0;  // At that time.
};

}  // namespace microtome::flow
