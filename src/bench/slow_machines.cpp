#include "bench/slow_machines.h"

#include <algorithm>
#include <array>

#include "bench/random.h"

namespace microtome::bench {
namespace {

// Spells of slowness are of three kinds, each with exponential lengths.
constexpr std::array kMeanSpellMs{600.0, 9000.0, 55'000.0};
constexpr std::array kShareOfSlowTime{0.18, 0.42, 0.40};
constexpr std::array kFrequency{kShareOfSlowTime[0] / kMeanSpellMs[0], kShareOfSlowTime[1] / kMeanSpellMs[1],
                                kShareOfSlowTime[2] / kMeanSpellMs[2]};
// Pauses follow Pareto's law.
constexpr double kShortestPauseMs = 1.4;
constexpr double kPauseExponent = 2.2;
constexpr double kLongestPauseMs = 100;

}  // namespace

void add_slow_machines(Scenario& scenario, double end_ms, std::uint64_t seed) {
  Random random(~seed);
  // Each of these is always in a spell, and passes to another node when that ends.
  std::vector<Event> spells(std::max(1U, (scenario.nodes + 5) / 10));
  const auto end_of = [](const Event& spell) { return spell.t_ms + spell.for_ms; };
  while (true) {
    Event& spell = *std::ranges::min_element(spells, {}, end_of);
    const double t_ms = end_of(spell);
    if (t_ms >= end_ms) return;
    NodeId node = random.below(scenario.nodes);
    while (std::ranges::count(spells, node, &Event::node) > 0) node = random.below(scenario.nodes);
    // A run begins in the middle of spells, and so more often in long ones.
    const double mean_ms = kMeanSpellMs.at(random.weighted(t_ms == 0 ? kShareOfSlowTime : kFrequency));
    const double for_ms = 1 + std::floor(-mean_ms * std::log(1 - random.between(0, 1)));
    const double lost_percent = std::round(30 + (40 * std::pow(random.between(0, 1), 1.5)));
    spell = {.t_ms = t_ms,
             .action = Action::steal,
             .node = node,
             .speed = (100 - lost_percent) / 100,
             .for_ms = std::min(for_ms, std::ceil(end_ms - t_ms))};
    scenario.events.push_back(spell);
  }
}

double steal_time(const Faults& faults, const Event& event, const Timeline& timeline) {
  Random random(std::bit_cast<std::uint64_t>(event.t_ms) + event.node);
  const double start_ms = timeline.now_ms();
  const double end_ms = start_ms + event.for_ms;
  double paused_ms = 0;
  // The next pause is due by what has really been taken, so that this thread's own delays do not add up.
  for (double due_ms = start_ms; timeline.sleep_until(std::min(due_ms, end_ms)) && due_ms < end_ms;) {
    const double pause_ms =
        std::min(kLongestPauseMs, kShortestPauseMs * std::pow(1 - random.between(0, 1), -1 / kPauseExponent));
    const double from_ms = timeline.now_ms();
    faults.hold(event.node, [&] { (void)timeline.sleep_until(std::min(from_ms + pause_ms, end_ms)); });
    paused_ms += timeline.now_ms() - from_ms;
    due_ms = std::max(timeline.now_ms(), start_ms + (paused_ms / (1 - event.speed)));
  }
  return paused_ms / (timeline.now_ms() - start_ms);
}

}  // namespace microtome::bench
