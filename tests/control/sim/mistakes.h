// One seeded run of a cluster made as docs/deployment.md says, in which an operator makes large mistakes.
#pragma once

#include "sim/schedule.h"

namespace microtome::sim {

Outcome run_mistakes(std::uint64_t seed);
// With clients that also edit voxels.
Outcome run_mistakes_with_edits(std::uint64_t seed);

}  // namespace microtome::sim
