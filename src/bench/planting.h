// Scans for a cluster with computed disks. See store/computed_files.h.
#pragma once

#include "bench/history.h"
#include "bench/random.h"
#include "bench/testbed.h"

namespace microtome::bench {

// A repeating phantom that computed disks can hold, of about the same size.
Phantom as_computed(Phantom scan);

// Adds computed cubes that nobody views, until there are `count` scans of about `gb` in all. Most are small,
// and the largest have eight times the mean.
Result<> add_resting_scans(std::vector<Phantom>& scans, std::uint32_t count, double gb, Random& random);

// Does what an ingest of the event's repeating phantom would, except that the holders make their own shares.
Result<> plant_phantom(const Testbed& testbed, EventRecord& record);

}  // namespace microtome::bench
