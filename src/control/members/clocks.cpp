#include "control/members/clocks.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace microtome::control {
namespace {

constexpr std::int64_t kToleranceMs = 3000;  // Twice the time that the answers to a heartbeat may take.

}  // namespace

std::optional<Skews> find_skews(const std::map<NodeId, std::int64_t>& unix_ms, std::size_t nodes) {
  if (unix_ms.empty()) return std::nullopt;
  const auto values = unix_ms | std::views::values;
  std::vector<std::int64_t> times(values.begin(), values.end());
  std::ranges::sort(times);
  const std::int64_t median = times[times.size() / 2];
  Skews skews;
  for (const auto& [node, time] : unix_ms) {
    if (std::abs(time - median) > kToleranceMs) skews[node] = time - median;
  }
  return (unix_ms.size() - skews.size()) * 2 > nodes ? std::optional(skews) : std::nullopt;
}

void AgreedClock::correct(Runtime& runtime, NodeId self, const std::optional<Skews>& skews) {
  const std::scoped_lock lock(mutex_);
  const Time now = runtime.now();
  const std::int64_t own_ms = runtime.unix_ms();
  const std::int64_t offset_ms = own_ms - (now.time_since_epoch() / 1ms);
  const bool first = !offset_ms_;  // The skews may then be of this node's last run.
  const bool was_set =
      std::abs(offset_ms - std::exchange(offset_ms_, offset_ms).value_or(offset_ms)) > kToleranceMs;
  if (!skews || was_set) return;
  if (!first) compared_offset_ms_ = offset_ms;
  reading_.reset();
  if (skews->contains(self)) reading_.emplace(now, own_ms - skews->at(self));
}

std::int64_t AgreedClock::unix_ms(Runtime& runtime) const {
  const std::scoped_lock lock(mutex_);
  return reading_ ? reading_->second + ((runtime.now() - reading_->first) / 1ms) : runtime.unix_ms();
}

std::optional<std::int64_t> AgreedClock::agreed_ms(Runtime& runtime) const {
  const std::int64_t time_ms = unix_ms(runtime);
  const std::int64_t offset_ms = time_ms - (runtime.now().time_since_epoch() / 1ms);
  const std::scoped_lock lock(mutex_);
  if (!compared_offset_ms_ || (!reading_ && std::abs(offset_ms - *compared_offset_ms_) > kToleranceMs))
    return std::nullopt;
  return time_ms;
}

}  // namespace microtome::control
