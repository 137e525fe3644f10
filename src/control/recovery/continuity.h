// Shows that the catalog has run without a break since a set of Runs was written in it.
#pragma once

#include "control/context.h"

namespace microtome::control {

// How long a reader waits for that. It has other proofs to try.
inline constexpr Duration kRunsTime = 200ms;

// Whether so many of these runs still go on that every quorum includes one, and at least two. Then nothing
// that was read from the catalog between the reading of `runs` and this call came from a copy. Forgotten
// nodes alone prove nothing, since the others may have founded a catalog without them.
bool etcd_ran_continuously(const Context& context, const Runs& runs, Duration timeout);
// The same in two steps, for a caller that has other questions to ask meanwhile.
wire::Calls ask_runs(const Context& context, const Runs& runs, Duration timeout);
bool etcd_ran_continuously(const Context& context, wire::Calls calls, const Runs& runs);

}  // namespace microtome::control
