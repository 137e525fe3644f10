#include "wire/last_node.h"

#include <algorithm>
#include <array>

#include "base/metrics.h"

namespace microtome::wire {
namespace {

constexpr float kLeastLagMs = 10;  // Some node is last in every slice, and mostly nobody could tell.
constexpr std::array kLagNames{"overtaken", "queue", "disk", "cutting", "network"};

const auto& counters() {
  static const auto all = [] {
    std::array<metrics::Number*, kLagNames.size()> made{};
    std::ranges::transform(kLagNames, made.begin(), [](const char* name) {
      return &metrics::number(
          "slices_ended_last_total",
          "Viewers' slices that waited last for this node, 10 ms or more after half of their nodes.",
          {{"cause", name}});
    });
    return made;
  }();
  return all;
}

}  // namespace

std::optional<LastNode> LastNode::of(const Phases& phases) {
  const float lag_ms = phases.last_ms - phases.half_ms;
  if (lag_ms < kLeastLagMs) return std::nullopt;
  if (phases.overtaken_node) return LastNode{*phases.overtaken_node, Lag::overtaken};
  const AskPhases& ask = phases.last;
  const auto [longest_ms, lag] =
      std::max({std::pair(ask.queued_ms, Lag::queue), std::pair(ask.disk_ms, Lag::disk),
                std::pair(ask.cutting_ms, Lag::cutting), std::pair(ask.network_ms, Lag::network)});
  if (ask.unsent_ms - phases.sent_ms > longest_ms) return std::nullopt;
  return LastNode{phases.last_node, lag};
}

void count_last(ByteView body) {
  const auto lag = ByteReader(body).get<std::uint32_t>();
  if (lag < counters().size()) ++*counters().at(lag);
}

std::map<std::string, std::int64_t> last_counts() {
  std::map<std::string, std::int64_t> counts;
  for (std::size_t lag = 0; lag < kLagNames.size(); ++lag) counts[kLagNames.at(lag)] = *counters().at(lag);
  return counts;
}

}  // namespace microtome::wire
