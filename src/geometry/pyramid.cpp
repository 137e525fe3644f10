#include "geometry/pyramid.h"

#include <algorithm>
#include <limits>
#include <numbers>

#include "geometry/grid.h"
#include "geometry/lattice.h"

namespace microtome::geometry {
namespace {

constexpr double kCoarsestSide = 64;
constexpr double kFewestStackSlices = 256;
constexpr std::uint32_t kSmallSide = 256;  // A scan no longer than this is quick to cut at any level.

// Whether reducing this axis by `factor` merges slices that people look at one by one: thick or few ones.
bool merges_stack(const Dims& dims, const Vec3& spacing, std::size_t axis, double factor) {
  const bool stack = spacing[axis] > std::numbers::sqrt2 * std::ranges::min(spacing) ||
                     std::uint64_t{dims[axis]} * 8 <= std::ranges::max(dims);
  return stack && dims[axis] > 1 && dims[axis] / factor < kFewestStackSlices;
}

// The stack with the fewest slices, or 3 if no axis is one. Sparing a second would double the levels' bytes.
std::size_t spared_axis(const Dims& dims, const Vec3& spacing) {
  std::size_t spared = 3;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (merges_stack(dims, spacing, axis, kMaxSide) && (spared == 3 || dims[axis] <= dims[spared]))
      spared = axis;
  }
  return spared;
}

// The axes that the scan's next level halves. None if it needs no more levels.
std::string next_axes(const ScanInfo& scan) {
  const Dims& dims = scan.volume.dims;
  const Vec3 factors = level_factors(scan, scan.levels - 1);
  if (std::ranges::max(dims) <= kSmallSide)
    return std::ranges::max(dims) / factors[0] > kCoarsestSide ? "xyz" : "";

  const Vec3 spacing = Lattice::of(scan.volume).spacing();
  const std::size_t spared = spared_axis(dims, spacing);
  const auto held = [&](std::size_t axis) {
    return axis == spared && merges_stack(dims, spacing, axis, 2 * factors[axis]);
  };
  double finest = std::numeric_limits<double>::infinity();
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (!held(axis) && dims[axis] / factors[axis] > kCoarsestSide)
      finest = std::min(finest, spacing[axis] * factors[axis]);
  }
  std::string axes;
  for (std::size_t axis = 0; axis < 3 && std::isfinite(finest); ++axis) {
    if (dims[axis] == 1 || (!held(axis) && spacing[axis] * factors[axis] <= std::numbers::sqrt2 * finest))
      axes += "xyz"[axis];
  }
  return axes;
}

}  // namespace

ScanInfo with_levels(const Volume& volume) {
  ScanInfo scan{.volume = volume};
  scan.volume.halved_axes.clear();
  for (; scan.levels < kMaxLevels; ++scan.levels) {
    std::string axes = next_axes(scan);
    if (axes.empty()) break;
    scan.volume.halved_axes.push_back(std::move(axes));
  }
  if (std::ranges::all_of(scan.volume.halved_axes, [](const std::string& axes) { return axes == "xyz"; }))
    scan.volume.halved_axes.clear();
  return scan;
}

std::int32_t automatic_level(const ScanInfo& scan, const SliceRequest& request) {
  const Dims& dims = scan.volume.dims;
  const Lattice lattice = Lattice::of(scan.volume);
  const Vec3 spacing = lattice.spacing();
  const auto squared = [](const Vec3& step) { return dot(step, step); };
  const double pixel_squared =
      std::min(squared(lattice.step_mm(request.u)), squared(lattice.step_mm(request.v)));
  const std::size_t facing = main_axis(cross(request.u, request.v));
  const auto suits = [&](const Vec3& factors) {
    for (const Vec3& step : {request.u, request.v}) {
      if (2 * squared(divided(step, factors)) < std::min(1.0, squared(step))) return false;
    }
    for (std::size_t axis = 0; axis < 3; ++axis) {
      if (dims[axis] == 1 || factors[axis] == 1) continue;
      const double side = spacing[axis] * factors[axis];
      if (side * side > 2 * pixel_squared * (1 + 1e-9)) return false;
      if (axis == facing && merges_stack(dims, spacing, axis, factors[axis])) return false;
    }
    return true;
  };
  std::uint32_t level = 0;
  while (level + 1 < scan.levels && suits(level_factors(scan, level + 1))) ++level;
  return static_cast<std::int32_t>(level);
}

}  // namespace microtome::geometry
