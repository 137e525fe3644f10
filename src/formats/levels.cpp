#include "formats/levels.h"

#include "geometry/lattice.h"

namespace microtome::formats {

std::vector<ScanInfo> levels_of(const ScanInfo& scan) {
  std::vector<ScanInfo> levels(scan.levels, scan);
  for (std::uint32_t level = 1; level < scan.levels; ++level)
    levels[level].volume = level_volume(scan, level);
  return levels;
}

SliceRequest from_level(SliceRequest request, const ScanInfo& scan, std::uint32_t level) {
  if (level == 0) return request;
  const Vec3 factors = level_factors(scan, level);
  // With no spacing, a slab through the whole scan is at right angles in voxels too.
  const bool whole_in_voxels = std::isinf(request.thickness) && coordinates_of(scan.volume) == "voxels";
  if (request.thickness_unit == LengthUnit::voxels || whole_in_voxels)
    request.thickness_unit = LengthUnit::level_voxels;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    for (Vec3* vector : {&request.origin, &request.u, &request.v, &request.w})
      (*vector)[axis] *= factors[axis];
    request.origin[axis] += (factors[axis] - 1) / 2;
  }
  request.level = static_cast<std::int32_t>(level);
  return request;
}

std::array<Vec3, 3> vectors_in_level(const SliceRequest& request, const ScanInfo& scan, std::uint32_t level) {
  const Vec3 factors = level_factors(scan, level);
  std::array vectors{request.origin, request.u, request.v};
  for (std::size_t axis = 0; axis < 3; ++axis) vectors[0][axis] -= (factors[axis] - 1) / 2;
  for (Vec3& vector : vectors) vector = geometry::divided(vector, factors);
  return vectors;
}

}  // namespace microtome::formats
