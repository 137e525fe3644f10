// Where the time of a run's slices went.
#pragma once

#include "bench/history.h"

namespace microtome::bench {

// A slice's `phases` in a history.
Json write_phases(const Phases& phases);
Phases read_phases(const Json& in);

// `phases` in a summary: the means for the `typical` slices, whose waits lie between the 40th and the 60th
// percentile, and for the `slowest` 1% of those delivered. Null if no slice after the warm-up has phases, as
// behind a gateway.
Json summarise_phases(const Scenario& scenario, const History& history);

// The same as a table for a person. Empty for null.
std::string describe_phases(const Json& phases);

}  // namespace microtome::bench
