// A request in the fixed-point coordinates of its level, and which of its samples can lie in a box.
#pragma once

#include <array>
#include <cstdint>

#include "geometry/grid.h"
#include "microtome/slice.h"

namespace microtome::geometry {

inline constexpr int kFractionBits = 24;
inline constexpr std::int64_t kOne = std::int64_t{1} << kFractionBits;  // One voxel.
inline constexpr std::int64_t kHalf = kOne / 2;
inline constexpr std::int64_t kCell = kExtentStep * kOne;

inline constexpr std::uint32_t kMaxImageSide = 16384;
inline constexpr std::uint64_t kMaxSlicePixels = 1U << 26;
inline constexpr std::uint64_t kMaxSlabPixels = 1U << 24;
inline constexpr std::uint32_t kMaxSlabPlanes = 1024;
inline constexpr std::uint64_t kMaxSlabSamples = 1U << 30;
// In voxels, on any axis: how far a slab's planes may lie from the request's own. A caller's `w` and `shift`
// have tighter limits, but a slab by thickness can need this much where the spacing is very uneven.
inline constexpr int kSlabReachBits = 27;

inline constexpr std::uint32_t kNan = 0x7FC00000;  // The only NaN that arithmetic yields.

using Fixed = std::array<std::int64_t, 3>;

// The whole numbers from `begin` up to, and not including, `end`.
struct Range {
  std::int32_t begin = 0;
  std::int32_t end = 0;

  [[nodiscard]] bool empty() const { return end <= begin; }
  [[nodiscard]] std::size_t size() const { return empty() ? 0 : end - begin; }
};

// The points with low <= p < high on every axis.
struct Region {
  Fixed low{};
  Fixed high{};
};

// A linear function of position, and its least and greatest values over a region.
struct Gauge {
  struct Reading {
    double low = 0;
    double high = 0;
  };

  Vec3 slope{};

  [[nodiscard]] double at(const Fixed& p) const {
    return (slope[0] * static_cast<double>(p[0])) + (slope[1] * static_cast<double>(p[1])) +
           (slope[2] * static_cast<double>(p[2]));
  }
  // Measured from `origin`, and widened by more than any rounding error.
  [[nodiscard]] Reading over(const Region& region, const Fixed& origin) const;
};

// Sample (i, j, k) lies at origin_of(k) + i * u + j * v. A slice has only k = 0. A slab's planes are w apart,
// but for one `extra` that may stand among them, and are numbered in the order in which they lie.
struct Plane {
  static constexpr std::int32_t kNoExtra = INT32_MAX;

  // Takes a request as `resolve` leaves it. Both arguments may be untrusted. Fails as `invalid`, with the
  // reason.
  static Result<Plane> make(const Shape& shape, const SliceRequest& request);

  [[nodiscard]] Fixed origin_of(std::int64_t k) const {
    if (k == extra) return extra_origin;
    if (k > extra) --k;
    return {origin[0] + (k * w[0]), origin[1] + (k * w[1]), origin[2] + (k * w[2])};
  }
  [[nodiscard]] std::int32_t even_planes() const { return extra == kNoExtra ? planes : planes - 1; }
  // The least and the greatest reading at the planes' origins, measured from `origin`.
  [[nodiscard]] Gauge::Reading sweep(const Gauge& gauge) const;
  [[nodiscard]] std::size_t image_bytes() const { return voxel_bytes(type) * width * height; }
  // The points inside the scan.
  [[nodiscard]] Region scan_region() const;
  // The points that an extent owns. These regions divide the scan's exactly.
  [[nodiscard]] Region owned_region(const Dims& cell) const;
  [[nodiscard]] Region owned_region(const Box& cells) const;
  // The cell that owns a coordinate, or the nearest if it is outside the scan.
  [[nodiscard]] std::uint32_t owner(std::size_t axis, std::int64_t coordinate) const;
  // Whether the cell is at a face of the scan, where samples are clamped.
  [[nodiscard]] bool on_rim(const Dims& cell) const;
  // Every k, and every row j or column i of plane k, that has a sample in the region; perhaps a few more.
  [[nodiscard]] Range planes_in(const Region& region) const;
  [[nodiscard]] Range rows_in(const Region& region, std::int32_t k) const;
  [[nodiscard]] Range columns_in(const Region& region, std::int32_t k) const;

  Grid grid;
  VoxelType type = VoxelType::uint16;
  std::uint32_t level = 0;
  Halvings halvings{};  // Of that level.
  Interp interp = Interp::linear;
  SlabMode slab = SlabMode::none;
  std::uint64_t fill = 0;  // The pixel's bytes, from the low end.
  std::int32_t width = 0;
  std::int32_t height = 0;
  std::int32_t planes = 1;
  Fixed origin{};
  Fixed u{};
  Fixed v{};
  Fixed w{};
  std::int32_t extra = kNoExtra;
  Fixed extra_origin{};

  // Derived from the above.
  Gauge depth;                      // Along the unit normal, in fixed-point units.
  Gauge column;                     // The i of the nearest point of the plane.
  Gauge row;                        // Its j.
  std::array<Gauge, 3> row_seen{};  // The j of a point of the plane, as seen along each axis that shows it.
  std::size_t views = 0;            // How many of those there are: 1 to 3.
  std::size_t up = 0;               // The axis nearest the normal.
  Vec3 columns_per_unit{};          // 1 / u.
  double pixel_area = 0;            // In square voxels.
  bool vast = false;                // So large that doubles cannot place its pixels exactly.
};

// If every sample is on a voxel's centre, blending would change nothing but a float's NaN.
Plane without_needless_blending(Plane plane);

inline Gauge::Reading Gauge::over(const Region& region, const Fixed& origin) const {
  constexpr std::int64_t kSlack = 64;  // Distances are below 2^51, so their error is a few units.
  Reading reading;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double a = slope[axis] * static_cast<double>(region.low[axis] - origin[axis] - kSlack);
    const double b = slope[axis] * static_cast<double>(region.high[axis] - origin[axis] + kSlack);
    reading.low += a < b ? a : b;
    reading.high += a < b ? b : a;
  }
  return reading;
}

inline Region Plane::scan_region() const {
  const auto end = [&](std::size_t axis) { return (grid.dims[axis] * kOne) - kHalf; };
  return {{-kHalf, -kHalf, -kHalf}, {end(0), end(1), end(2)}};
}

inline bool Plane::on_rim(const Dims& cell) const {
  const auto outer = [&](std::size_t axis) { return cell[axis] == 0 || cell[axis] + 1 == grid.counts[axis]; };
  return outer(0) || outer(1) || outer(2);
}

inline Region Plane::owned_region(const Box& cells) const {
  Region region = scan_region();
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::uint32_t end = cells.start[axis] + cells.size[axis];
    if (cells.start[axis] > 0) region.low[axis] = cells.start[axis] * kCell;
    if (end < grid.counts[axis]) region.high[axis] = end * kCell;
  }
  return region;
}

inline Region Plane::owned_region(const Dims& cell) const { return owned_region(Box{cell, {1, 1, 1}}); }

}  // namespace microtome::geometry
