#include "geometry/grid.h"

#include <algorithm>
#include <bit>

#include "base/frame_info.h"
#include "base/result.h"
#include "geometry/levels.h"

namespace microtome::geometry {
namespace {

// The last extent on an axis owns its far face too, so a side of 32 needs only one.
Dims extent_counts(const Dims& dims) {
  const auto count = [](std::uint32_t n) { return std::max(1U, (n + kExtentStep - 2) / kExtentStep); };
  return {count(dims[0]), count(dims[1]), count(dims[2])};
}

std::uint64_t extents_per_frame(const Shape& shape) {
  std::uint64_t total = 0;
  Dims dims = shape.dims;
  for (std::uint32_t level = 0; level < shape.levels; ++level) {
    if (level > 0) dims = halved(dims, shape.step_to(level));
    total += Box{.size = extent_counts(dims)}.voxels();
  }
  return total;
}

}  // namespace

Halvings Shape::halvings(std::uint32_t level) const {
  const auto count = [&](std::size_t axis) {
    return level - std::popcount(kept[axis] & ((2U << level) - 2));
  };
  return {count(0), count(1), count(2)};
}

Shape shape_of(const ScanInfo& scan) {
  Shape shape{.dims = scan.volume.dims,
              .type = scan.volume.type,
              .levels = scan.levels,
              .time_points = scan.volume.time_points,
              .channels = scan.volume.channels};
  for (std::size_t level = 1; level <= scan.volume.halved_axes.size() && level < kMaxLevels; ++level) {
    for (std::size_t axis = 0; axis < 3; ++axis) {
      if (!scan.volume.halved_axes[level - 1].contains("xyz"[axis])) shape.kept[axis] |= 1U << level;
    }
  }
  return shape;
}

Result<> check_shape(const Shape& shape) {
  const auto [x, y, z] = shape.dims;
  if (std::ranges::min(shape.dims) == 0 || std::ranges::max(shape.dims) > kMaxSide) {
    return fail(Code::invalid, "a scan of {} x {} x {} voxels is refused: each side must be 1 to {}", x, y, z,
                kMaxSide);
  }
  if (shape.type > VoxelType::uint64) return fail(Code::invalid, "unknown voxel type");
  if (shape.levels == 0 || shape.levels > kMaxLevels) {
    return fail(Code::invalid, "a scan must have 1 to {} levels", kMaxLevels);
  }
  if (const std::uint64_t frames = std::uint64_t{shape.time_points} * shape.channels;
      frames == 0 || frames > kMaxFrames) {
    return fail(Code::invalid,
                "a scan of {} time points and {} channels is refused: their product must be 1 to {}",
                shape.time_points, shape.channels, kMaxFrames);
  }
  if (shape.channels > kMaxChannels)
    return fail(Code::invalid, "a scan has at most {} channels, and this has {}", kMaxChannels,
                shape.channels);
  if (shape.type == VoxelType::rgb8 && shape.channels > 1)
    return fail(Code::invalid, "a scan of colours has one channel, and this has {}", shape.channels);
  if (extents_per_frame(shape) > kMaxExtents / shape.frames()) {
    return fail(Code::invalid, "a scan of {} x {} x {} voxels is too large: the limit is {} extents", x, y, z,
                kMaxExtents);
  }
  return {};
}

Result<Shape> select_frame(const Shape& shape, FrameIndex frame) {
  MT_TRY(check_frame(frame, shape.time_points, shape.channels));
  return shape.at_frame((frame.time * shape.channels) + frame.channel);
}

Box Grid::box(const Dims& cell) const {
  Box box;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    box.start[axis] = cell[axis] * kExtentStep;
    box.size[axis] = std::min(kExtentSide, dims[axis] - box.start[axis]);
  }
  return box;
}

Grid grid_of(const Shape& shape, std::uint32_t level) {
  Grid grid{shape.dims, extent_counts(shape.dims), 0};
  if (shape.frame > 0) grid.first = static_cast<ExtentId>(shape.frame * extents_per_frame(shape));
  for (std::uint32_t done = 0; done < level; ++done) {
    const Dims dims = halved(grid.dims, shape.step_to(done + 1));
    grid = {dims, extent_counts(dims), grid.first + grid.size()};
  }
  return grid;
}

std::uint32_t extent_count(const Shape& shape) {
  return static_cast<std::uint32_t>(extents_per_frame(shape) * shape.frames());
}

}  // namespace microtome::geometry
