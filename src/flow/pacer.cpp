#include "flow/pacer.h"

#include <algorithm>

namespace microtome::flow {
namespace {

constexpr Duration kHarmless = 20ms;
constexpr Duration kLongest = 200ms;  // A longer wait counts as this, so every viewer keeps a slice a second.
constexpr int kGain = 5;              // The rest tends to this many times the excess.
constexpr int kSmoothing = 8;         // In jobs.

}  // namespace

void Pacer::on_job_ended(Time begun_at, Time now, std::span<Duration> queued, std::uint64_t lot) {
  if (queued.empty()) return;
  // A few busy nodes are a matter for steering, and slow no viewer down.
  const auto quartile = queued.begin() + ((std::ssize(queued) - 1) * 3 / 4);
  std::ranges::nth_element(queued, quartile);
  const Duration delay = std::min(*quartile, kLongest);
  if (begun_at - adapted_at_ >= kMemory) {
    limit_ = kNoLimit;
    rest_ = {};
  }
  if (delay <= kHarmless && rest_ == 0s) limit_ = std::min(limit_ + 1, kNoLimit);
  // Jobs that overlapped met the same queue, which counts once.
  if (begun_at < adapted_at_) return;
  adapted_at_ = now;
  if (delay > kHarmless) {
    const double kept = std::max(to_ms(kHarmless) / to_ms(delay), 0.5);
    limit_ = std::max(static_cast<std::size_t>(kept * static_cast<double>(std::min(limit_, running))), 1UZ);
  }
  if (limit_ > 1) return;
  rest_ = std::max(rest_ + (((kGain * (delay - kHarmless)) - rest_) / kSmoothing), Duration{});
  if (delay < kHarmless / 4) rest_ /= 2;
  // Viewers whose jobs ended together must not all come back together.
  rests_until_ = now + (rest_ * static_cast<int>(96 + (lot % 64)) / 128);
}

}  // namespace microtome::flow
