// Machines whose hosts take much of their time. journal/slow-machines-on-one.md has the fit to real ones.
#pragma once

#include "bench/faults.h"
#include "bench/timeline.h"

namespace microtome::bench {

inline constexpr const char* kSlowMachines = "slow-machines";  // The variant's name.

// Adds `steal` events, so that until `end_ms` a shifting tenth of the nodes lose 30 to 70% of their time.
void add_slow_machines(Scenario& scenario, double end_ms, std::uint64_t seed);

// Plays a `steal` event: pauses the node again and again, so that it runs for `speed` of the time. Returns
// the share of the time for which it was paused.
double steal_time(const Faults& faults, const Event& event, const Timeline& timeline);

}  // namespace microtome::bench
