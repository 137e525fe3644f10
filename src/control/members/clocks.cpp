#include "control/members/clocks.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace microtome::control {
namespace {

constexpr Duration kTolerance = 3s;  // Twice the time that the answers to a heartbeat may take.

bool near(std::int64_t a_ms, std::int64_t b_ms) { return std::abs(a_ms - b_ms) <= kTolerance / 1ms; }

std::int64_t monotonic_ms(Runtime& runtime) { return runtime.now().time_since_epoch() / 1ms; }

}  // namespace

std::optional<ClockComparison> compare_clocks(std::uint64_t round, const NodeSet& asked,
                                              const std::map<NodeId, std::int64_t>& unix_ms, Duration took) {
  if (unix_ms.empty() || took > kTolerance) return std::nullopt;
  const auto values = unix_ms | std::views::values;
  std::vector<std::int64_t> times(values.begin(), values.end());
  std::ranges::sort(times);
  const std::int64_t median = times[times.size() / 2];
  const auto agreeing = std::ranges::count_if(times, [&](std::int64_t time) { return near(time, median); });
  NodeSet unheard = asked;
  std::erase_if(unheard, [&](NodeId node) { return unix_ms.contains(node); });
  return ClockComparison{round, median, 2 * agreeing > std::ssize(asked), std::move(unheard)};
}

void AgreedClock::hear(Runtime& runtime, NodeId self, std::uint64_t round,
                       const std::optional<ClockComparison>& last) {
  const std::scoped_lock lock(mutex_);
  const auto then = std::exchange(answered_, Answered{round, monotonic_ms(runtime), runtime.unix_ms()});
  if (!last) return;
  if (!then || then->round != last->round || last->unheard.contains(self)) {
    missed_ |= last->agreed;
    return;
  }
  ahead_ms_ = near(then->unix_ms, last->median_ms) ? 0 : then->unix_ms - last->median_ms;
  if (!last->agreed) return;
  const std::int64_t own_offset_ms = then->unix_ms - then->monotonic_ms;
  const std::int64_t offset_ms = own_offset_ms - ahead_ms_;
  agreement_ = {offset_ms, std::min(offset_ms, agreement_ ? agreement_->least_offset_ms : offset_ms),
                own_offset_ms};
  missed_ = false;
}

std::int64_t AgreedClock::unix_ms(Runtime& runtime) const {
  const std::scoped_lock lock(mutex_);
  return agreement_ ? monotonic_ms(runtime) + agreement_->offset_ms : runtime.unix_ms();
}

bool AgreedClock::confirmed(Runtime& runtime) const { return earliest_ms(runtime).has_value(); }

std::optional<std::int64_t> AgreedClock::earliest_ms(Runtime& runtime) const {
  const std::scoped_lock lock(mutex_);
  const std::int64_t now_ms = monotonic_ms(runtime);
  if (!agreement_ || missed_ || !near(runtime.unix_ms() - now_ms, agreement_->own_offset_ms))
    return std::nullopt;
  return now_ms + agreement_->least_offset_ms;
}

std::int64_t AgreedClock::ahead_ms() const {
  const std::scoped_lock lock(mutex_);
  return ahead_ms_;
}

}  // namespace microtome::control
