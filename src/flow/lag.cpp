#include "flow/lag.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace microtome::flow {
namespace {

constexpr Duration kLeastMargin = 3ms;
constexpr std::uint8_t kMostPercent = 200;  // So one long pause counts for little more than a short one.
constexpr Duration kMemory = 2s;
// A lag stands for the time since the last one, so the mean moves at one pace for any number of clients.
constexpr Duration kLongestSpan = 50ms;
constexpr float kHarmlessPercent = 5;  // One pause that a lone client meets gives no more.
constexpr float kPercentPerFold = 6;   // A node's weight falls e-fold with so much more.

}  // namespace

// The upper quartile is that of a sound node, as long as at most a quarter are slow.
Duration lag_bar(std::span<Duration> delays) {
  const auto quartile = delays.begin() + ((std::ssize(delays) - 1) * 3 / 4);
  std::ranges::nth_element(delays, quartile);
  return *quartile + std::max(kLeastMargin, *quartile / 4);
}

std::uint8_t lag_percent(Duration delay, Duration bar) {
  return static_cast<std::uint8_t>(std::clamp<std::int64_t>(100 * (delay - bar) / bar, 0, kMostPercent));
}

// It has no floor, so that of two slow holders the less slow one gets the work. Where all nodes have queues,
// each lags now and then, and their means differ by chance. Neither holder is then better off, and a move
// only costs reads. So the scale grows with the usual lag.
float weight_for(float mean_lag_percent, float usual_percent) {
  const float excess =
      std::min<float>(mean_lag_percent, kMostPercent) - kHarmlessPercent - (2 * usual_percent);
  return excess <= 0 ? 1 : std::exp(-excess / (kPercentPerFold + usual_percent));
}

float lag_left_after(Duration time) { return static_cast<float>(std::exp(-to_ms(time) / to_ms(kMemory))); }

void MeanLag::add(std::uint8_t percent, Time now) {
  const std::scoped_lock lock(mutex_);
  if (now <= told_at_) return;
  const Duration passed = now - std::exchange(told_at_, now);
  const float part = 1 - lag_left_after(std::min(passed, kLongestSpan));
  percent_ =
      (percent_ * lag_left_after(passed)) + (part * static_cast<float>(std::min(percent, kMostPercent)));
}

std::uint8_t MeanLag::percent(Time now) const {
  const std::scoped_lock lock(mutex_);
  return static_cast<std::uint8_t>(percent_ * lag_left_after(std::max(now - told_at_, Duration{})));
}

}  // namespace microtome::flow
