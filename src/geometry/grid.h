// How a scan and its halved levels are divided into extents.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/types.h"
#include "microtome/scan.h"

namespace microtome::geometry {

inline constexpr std::uint32_t kExtentSide = 32;  // Voxels along an extent's edge.
inline constexpr std::uint32_t kExtentStep = 31;  // Neighbours overlap by one voxel.

inline constexpr std::uint32_t kMaxSide = 1U << 20;
inline constexpr std::uint32_t kMaxLevels = 16;
inline constexpr std::uint32_t kMaxExtents = 1U << 29;  // A cube of 24,000 voxels a side, with its levels.

// An extent's size in memory.
constexpr std::size_t extent_bytes(VoxelType type) {
  return std::size_t{kExtentSide} * kExtentSide * kExtentSide * voxel_bytes(type);
}

// How many times each axis is halved.
using Halvings = std::array<std::uint32_t, 3>;

// All that cutting needs to know about a version.
struct Shape {
  Dims dims{};
  VoxelType type = VoxelType::uint16;
  std::uint32_t levels = 1;
  std::array<std::uint16_t, 3> kept{};  // For each axis, bit L is set if level L does not halve it.
  std::uint32_t time_points = 1;
  std::uint32_t channels = 1;
  std::uint32_t frame = 0;  // The number of the frame whose extents `grid_of` gives.

  [[nodiscard]] std::uint32_t frames() const { return time_points * channels; }
  [[nodiscard]] Shape at_frame(std::uint32_t number) const {
    Shape selected = *this;
    selected.frame = number;
    return selected;
  }

  // From the level before to `level`: 0 or 1 on each axis.
  [[nodiscard]] Halvings step_to(std::uint32_t level) const {
    const auto step = [&](std::size_t axis) { return ~(std::uint32_t{kept[axis]} >> level) & 1U; };
    return {step(0), step(1), step(2)};
  }
  // From level 0 to `level`.
  [[nodiscard]] Halvings halvings(std::uint32_t level) const;
};

Shape shape_of(const ScanInfo& scan);

// Refuses an empty shape, an unknown type, a side above 2^20, or too many levels, frames or extents.
Result<> check_shape(const Shape& shape);

// Fails as `invalid` if the shape has no such frame.
Result<Shape> select_frame(const Shape& shape, FrameIndex frame);

// One level's extents. They are numbered from `first`, x fastest.
struct Grid {
  Dims dims{};    // The level's voxels.
  Dims counts{};  // Extents along each axis.
  ExtentId first = 0;

  [[nodiscard]] std::uint32_t size() const { return counts[0] * counts[1] * counts[2]; }
  [[nodiscard]] bool holds(ExtentId extent) const { return extent - first < size(); }
  [[nodiscard]] ExtentId id(const Dims& cell) const {
    return first + cell[0] + (counts[0] * (cell[1] + (counts[1] * cell[2])));
  }
  [[nodiscard]] Dims cell(ExtentId extent) const {
    const std::uint32_t index = extent - first;
    const std::uint32_t row = index / counts[0];
    return {index % counts[0], row % counts[1], row / counts[1]};
  }
  // The level's voxels that the extent holds: 32 a side, fewer at the far edges.
  [[nodiscard]] Box box(const Dims& cell) const;
};

Grid grid_of(const Shape& shape, std::uint32_t level);

// Extents in all levels of all frames. They are numbered from 0 with no gaps, frame after frame.
std::uint32_t extent_count(const Shape& shape);

}  // namespace microtome::geometry
