// Halved resolution levels, as docs/slice-definition.md defines them.
#pragma once

#include <span>

#include "base/bytes.h"
#include "geometry/grid.h"

namespace microtome::geometry {

inline constexpr Halvings kAllAxes{1, 1, 1};

// `step` is 1 on the axes to halve, and 0 on the others.
constexpr Dims halved(const Dims& dims, const Halvings& step = kAllAxes) {
  return {(dims[0] + step[0]) >> step[0], (dims[1] + step[1]) >> step[1], (dims[2] + step[2]) >> step[2]};
}

// Reduces a `part` of the dense `voxels` of `box` to the dense `out` of halved(part.size, step). Both boxes
// are in the level's coordinates. A part starts on even ones, and has an odd size only at the level's far
// edge.
void halve(VoxelType type, bool labels, ByteView voxels, const Box& box, const Box& part,
           std::span<std::byte> out, const Halvings& step = kAllAxes);

}  // namespace microtome::geometry
