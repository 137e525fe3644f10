// Orders a slice's tiles so that, on a slow link, the picture sharpens first where its reader is looking.
#pragma once

#include "ops/relay.h"

namespace microtome::gateway {

// The same tiles, as a part each, by the distance of their extents from a full-resolution voxel. It takes
// time for each tile, so keep it off the network threads.
ops::Tiles nearest_first(const ops::Tiles& tiles, const ScanInfo& scan, std::uint32_t level,
                         const Vec3& focus);

}  // namespace microtome::gateway
