// The coarse picture that stands in for a slice while the cluster is past its capacity.
#pragma once

#include "microtome/slice.h"

namespace microtome::geometry {

// The same view, in pixels that each cover `factor` by `factor` of the request's. It keeps the level.
SliceRequest coarsened(const SliceRequest& request, std::uint32_t factor);

// Coarsens a resolved request, raises its level to suit, and returns the factor. That is 1 for a reformat, and
// for a picture that is cheap anyway.
std::uint32_t coarsen(const ScanInfo& scan, SliceRequest& request);

}  // namespace microtome::geometry
