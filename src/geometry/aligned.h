// The kernel for axial, coronal and sagittal planes. All rows of such a tile have the same columns and
// weights, so each line of voxels is resampled once, and a row of pixels is a blend of whole lines.
// journal/real-scans.md has the measurements.
#pragma once

#include <cstdint>
#include <cstdlib>

#include "geometry/sheet.h"
#include "geometry/spans.h"

namespace microtome::geometry {

// Whether rows run along one axis, with at most a voxel between pixels, and columns along a later one.
inline bool is_aligned(const Plane& plane) {
  const Fixed& u = plane.u;
  const Fixed& v = plane.v;
  if (u[2] != 0 || v[0] != 0 || std::abs(u[0] + u[1]) > kOne) return false;
  return u[1] == 0 ? v[1] == 0 || v[2] == 0 : u[0] == 0 && v[1] == 0;
}

// Some pixels of plane k, which is aligned. There is at least one, and the cell owns them.
struct AlignedTile {
  const Plane& plane;
  const Dims& cell;
  std::int32_t k;
  const Spans& spans;
  Order order;
};

struct AlignedScratch {
  Scratch<std::uint32_t> rows;
  Scratch<std::uint16_t> raster;
};

// As Sampler::sample.
void sample_aligned(const AlignedTile& tile, const Sheet& sheet, Prefetches& prefetches,
                    AlignedScratch& scratch, const Channels& values);

}  // namespace microtome::geometry
