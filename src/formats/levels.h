// A resolution level taken as a scan of its own, with planes in its own voxels.
#pragma once

#include <vector>

#include "microtome/slice.h"

namespace microtome::formats {

// The scan's description with each level's volume in turn, the full one first.
std::vector<ScanInfo> levels_of(const ScanInfo& scan);

// A request in the voxels of `level`, as one in full-resolution voxels that reads that level.
SliceRequest from_level(SliceRequest request, const ScanInfo& scan, std::uint32_t level);
// The other way, for a request's origin, u and v.
std::array<Vec3, 3> vectors_in_level(const SliceRequest& request, const ScanInfo& scan, std::uint32_t level);

}  // namespace microtome::formats
