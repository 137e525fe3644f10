// The parts of a simulated machine whose host runs other machines too.
#pragma once

#include <algorithm>

#include "bench/random.h"

namespace microtome::flow {

// The times at which a host does not run one core. Most pauses are short, and the longest are five times the
// median.
class Pauses {
 public:
  Pauses() = default;
  Pauses(std::uint64_t seed, Time start, double stolen, Duration median)
      : random_(seed), stolen_(stolen), median_(median), begins_at_(start), ends_at_(start) {}

  // When work that is ready at `from` ends. No call may name a time before the last one's result.
  Time finish(Time from, Duration work) {
    while (stolen_ > 0 && from + work >= begins_at_) {
      work -= std::max(begins_at_ - from, Duration{});
      from = std::max(from, ends_at_);
      draw();
    }
    return from + work;
  }

 private:
  static constexpr double kSpread = 5;
  static constexpr double kMeanOverMedian = 1.235;

  void draw() {
    const auto times = [&](double factor) { return std::chrono::duration_cast<Duration>(median_ * factor); };
    const double gap = -std::log(1 - random_.between(0, 1)) * kMeanOverMedian * (1 - stolen_) / stolen_;
    begins_at_ = ends_at_ + times(gap);
    ends_at_ = begins_at_ + times(random_.spread(kSpread));
  }

  bench::Random random_{0};
  double stolen_ = 0;
  Duration median_{};
  Time begins_at_;  // The next pause.
  Time ends_at_;
};

// Serves work in order of arrival.
struct SimQueue {
  Time take(Time from, Duration work) {
    busy += work;
    return free_at = pauses.finish(std::max(free_at, from), work);
  }

  Pauses pauses;
  Time free_at;
  Duration busy{};
};

}  // namespace microtome::flow
