// How long viewers waited. A slice is timed from its t_ms, and one that failed or came coarse is infinitely late.
#pragma once

#include <functional>
#include <set>

#include "bench/history.h"

namespace microtome::bench {

struct Latency {
  std::size_t slices = 0;
  std::size_t errors = 0;
  std::size_t over_200_ms = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  double max_ms = 0;

  static Latency of(std::vector<double> waits_ms);
};
// An infinite wait becomes null.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Latency, slices, errors, over_200_ms, p50_ms, p99_ms, p999_ms, max_ms)

double wait_ms(const Request& request, const SliceRecord& slice);

// Of the slices after the warm-up that `wanted` accepts.
Latency latency_of(const Scenario& scenario, const History& history,
                   const std::function<bool(const Request&)>& wanted);

// The viewers that are stalled or slowed at any time.
std::set<std::uint32_t> limited_viewers(const Scenario& scenario);

}  // namespace microtome::bench
