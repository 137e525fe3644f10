#pragma once

#include "store/disk.h"

namespace microtome::store {

// See Store::plant.
Result<> plant_segments(Context& context, Disks& disks, VersionId version, const Arrangement& arrangement,
                        std::span<const ComputedBlob> blobs);

}  // namespace microtome::store
