// The parts of the reference that do not depend on where the voxels come from.
#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "microtome/slice.h"

namespace microtome::reference {

inline constexpr std::int64_t kOne = std::int64_t{1} << 24;
inline constexpr std::int64_t kHalf = kOne / 2;

using Point = std::array<std::int64_t, 3>;

// A request's vectors, in 2^-24 voxels of its level.
struct FixedPlane {
  Point origin{};
  Point u{};
  Point v{};
  Point w{};
  Point own_origin{};  // The request's. In a slab, `origin` is that of the first plane.
};
FixedPlane fix_plane(const SliceRequest& request, const Dims& halvings = {});

// A volume. A voxel is its bytes, in the low end of a word.
struct Source {
  VoxelType type = VoxelType::uint16;
  Dims dims{};
  std::function<std::uint64_t(const Dims&)> voxel;
  Dims halvings{};  // How many times each axis of the scan was halved to make it.
};

// The next level, which halves `axes`, computed on demand.
Source halved_source(const Source& source, bool labels, std::string_view axes);

// Cuts `level`, which is the source of the level that the request names.
void extract(const Source& level, const SliceRequest& request, Bytes& out);

}  // namespace microtome::reference
