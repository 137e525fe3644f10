#include "node/pull_schedule.h"

#include <algorithm>
#include <utility>

namespace microtome::node {
namespace {

constexpr Duration kQueue = 5ms;  // What a batch may wait in the network, beyond its distance.
// All nodes start at once, so their first answers would pass for distance. That is believed only step by
// step.
constexpr Duration kDistanceStep = 1ms;
constexpr double kLargestBatch = 64;
constexpr double kMostGrowth = 2;
constexpr Duration kStallTime = 10s;  // A full queue, or a lack of descriptors, shows sooner.

Holders sorted(Holders holders) {
  std::ranges::sort(holders);
  return holders;
}

}  // namespace

bool PullSchedule::has_stalled(const Holders& holders, Time now) const {
  const auto found = stalled_until_.find(sorted(holders));
  return found != stalled_until_.end() && now < found->second;
}

PullSchedule::Turn PullSchedule::take(Strand& strand, Time now) {
  MT_CHECK(!strand.left.empty());
  Source& source = sources_[strand.source];
  if (std::ranges::count(source.waiting, &strand) == 0) source.waiting.push_back(&strand);
  Turn turn;
  if (source.out > 0 || source.waiting.front() != &strand || is_full()) return turn;
  if (now < source.rests_until) {
    turn.retry_at = source.rests_until;
    return turn;
  }
  source.waiting.pop_front();
  for (; !strand.left.empty() && turn.batch.size() < static_cast<std::size_t>(source.size);
       strand.left.pop_front()) {
    const Wanted& next = strand.left.front();
    (strand.skips_stalled && has_stalled(next.holders, now) ? turn.passed_over : turn.batch).push_back(next);
  }
  source.out = turn.batch.size();
  source.asked_at = now;
  batches_ += source.out > 0 ? 1 : 0;
  return turn;
}

void PullSchedule::finish(NodeId source, std::span<const Wanted> unread, const Result<>& outcome,
                          std::optional<Duration> transit, Time now) {
  Source& state = sources_.at(source);
  const std::size_t asked = std::exchange(state.out, 0);
  MT_CHECK(asked > 0);
  --batches_;
  if (!outcome && outcome.error().code == Code::overloaded && now - state.asked_at >= kStallTime) {
    for (const Wanted& wanted : unread) stalled_until_[sorted(wanted.holders)] = now + kStallMemory;
  }
  double gain = kMostGrowth;  // Also if nothing came, so that extents out of reach are soon passed.
  if (transit) {
    state.least_transit = std::min(state.least_transit, *transit);
    state.distance = std::min(state.least_transit, state.distance + kDistanceStep);
    // A pause of either machine holds up one batch, but a queue holds up the next one too.
    const Duration lasting = std::min(*transit, std::exchange(state.last_transit, *transit));
    const Duration goal = state.distance + kQueue;
    gain = std::min(gain, to_ms(goal) / to_ms(lasting + 1us));
    if (*transit > goal) gain = std::min(gain, 1.0);
  }
  // A strand's last few extents do not show that more would fit.
  if (gain < 1 || asked == static_cast<std::size_t>(state.size))
    state.size = std::clamp(gain * state.size, kLeastBatch, kLargestBatch);
}

void PullSchedule::rest(NodeId source, Time until) {
  Time& rests_until = sources_[source].rests_until;
  rests_until = std::max(rests_until, until);
}

void PullSchedule::leave(const Strand& strand) { std::erase(sources_[strand.source].waiting, &strand); }

}  // namespace microtome::node
