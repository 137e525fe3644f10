#include "bench/latency.h"

#include <algorithm>
#include <cmath>

namespace microtome::bench {

Latency Latency::of(std::vector<double> waits_ms) {
  if (waits_ms.empty()) return {};
  std::ranges::sort(waits_ms);
  const auto per_mille = [&](std::size_t rank) {
    return std::round(waits_ms[(((waits_ms.size() * rank) + 999) / 1000) - 1] * 100) / 100;
  };
  return {.slices = waits_ms.size(),
          .errors = static_cast<std::size_t>(std::ranges::count(waits_ms, kNoLimit)),
          .over_200_ms = static_cast<std::size_t>(waits_ms.end() - std::ranges::upper_bound(waits_ms, 200.0)),
          .p50_ms = per_mille(500),
          .p99_ms = per_mille(990),
          .p999_ms = per_mille(999),
          .max_ms = per_mille(1000)};
}

double wait_ms(const Request& request, const SliceRecord& slice) {
  return slice.ok() && !slice.coarse() ? slice.end_ms - request.t_ms : kNoLimit;
}

Latency latency_of(const Scenario& scenario, const History& history,
                   const std::function<bool(const Request&)>& wanted) {
  std::vector<double> waits_ms;
  for (const SliceRecord& slice : history.slices) {
    const Request& request = scenario.trace.at(slice.line);
    if (request.t_ms >= scenario.warmup_ms && wanted(request)) waits_ms.push_back(wait_ms(request, slice));
  }
  return Latency::of(std::move(waits_ms));
}

std::set<std::uint32_t> limited_viewers(const Scenario& scenario) {
  std::set<std::uint32_t> viewers;
  for (const Event& event : scenario.events) {
    if (event.action == Action::stall_viewer || event.action == Action::throttle_viewer)
      viewers.insert(event.viewer);
  }
  return viewers;
}

}  // namespace microtome::bench
