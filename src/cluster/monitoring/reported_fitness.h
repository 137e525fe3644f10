// What a cluster can do, by a reply to "cluster.status". The reply may be an earlier release's.
#pragma once

#include "control/members/fitness.h"

namespace microtome::cluster {

// How many copies a new scan gets.
std::uint32_t copies_in(const Json& status);

// As if the nodes in `stopped` did not run.
control::Fitness reported_fitness(const Json& status, const control::NodeSet& stopped = {});

}  // namespace microtome::cluster
