// Halved resolution levels, as docs/slice-definition.md defines them.
#pragma once

#include <span>

#include "base/bytes.h"
#include "microtome/scan.h"

namespace microtome::geometry {

constexpr Dims halved(const Dims& dims) { return {(dims[0] + 1) / 2, (dims[1] + 1) / 2, (dims[2] + 1) / 2}; }

// Reduces a `part` of the dense `voxels` of `size`, in their own coordinates, to the dense `out` of
// halved(part.size). To halve a level in parts, start each part on even coordinates of the level, and give it
// an odd size only at the level's far edge.
void halve(VoxelType type, bool labels, ByteView voxels, const Dims& size, const Box& part,
           std::span<std::byte> out);

}  // namespace microtome::geometry
