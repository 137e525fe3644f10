// Scores a cluster at and past its capacity, between the marks that the variants `ramp` and `surge` leave.
#pragma once

#include "bench/history.h"

namespace microtome::bench {

inline constexpr const char* kRampMark = "ramp";  // At the start of each step.
inline constexpr const char* kSurgeMark = "surge";
inline constexpr const char* kSurgeEndMark = "surge-end";

// Adds `timely_by_second`, and if the scenario has their events, `capacity_per_s`, `surge` and `bulk_reads`.
void add_overload(const Scenario& scenario, const History& history, Json& summary);

// Those for a person to read, in whole lines.
std::string describe_overload(const Json& summary);

}  // namespace microtome::bench
