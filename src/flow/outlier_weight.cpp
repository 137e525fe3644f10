#include "flow/outlier_weight.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "flow/trial.h"

namespace microtome::flow {
namespace {

constexpr Duration kLeastMargin = 3ms;
constexpr int kMostLagPercent = 200;  // So one long pause counts for little more than a short one.
// A node loses weight while its mean lag is above this, and the faster the further above.
constexpr int kBearableLagPercent = 5;
// A report stands for the time since the last one, so the pace does not depend on the number of clients.
constexpr Duration kLongestSpan = 20ms;
// A weight changes only past this debt, so that chance moves no work.
constexpr Duration kSlack = OutlierWeight::kRecovery / 2;
constexpr Duration kMostDebt = kSlack + (3 * OutlierWeight::kRecovery);

}  // namespace

// The upper quartile is that of a sound node, as long as at most a quarter are slow.
Duration lag_bar(std::span<Duration> delays) {
  const auto quartile = delays.begin() + ((std::ssize(delays) - 1) * 3 / 4);
  std::ranges::nth_element(delays, quartile);
  return *quartile + std::max(kLeastMargin, *quartile / 4);
}

std::uint8_t lag_percent(Duration delay, Duration bar) {
  return static_cast<std::uint8_t>(std::clamp<std::int64_t>(static_cast<std::int64_t>(trial::kGain * 100) * (delay - bar) / bar, 0, kMostLagPercent));
}

void OutlierWeight::on_lag(std::uint8_t percent, Time now) {
  const std::scoped_lock lock(mutex_);
  if (now <= told_at_) return;
  const Duration passed = now - std::exchange(told_at_, now);
  mean_ = (mean_ * std::exp(-to_ms(passed) / 2000)) + (percent * std::min(to_ms(passed), 50.0) / 2000);
}

std::uint8_t OutlierWeight::shed_percent(Time now) const {
  const std::scoped_lock lock(mutex_);
  return static_cast<std::uint8_t>(std::min(250.0, mean_ * std::exp(-std::max(0.0, to_ms(now - told_at_)) / 2000)));
}

}  // namespace microtome::flow
