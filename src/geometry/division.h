// How a level's extents are divided into cubes.
#pragma once

#include <optional>

#include "geometry/grid.h"

namespace microtome::geometry {

inline constexpr std::uint32_t kMaxCubeSide = 12;  // In cells.

// Each axis is cut into the fewest equal lengths of at most `side` cells, as a layout does it. Each of those
// is then cut into `parts`, so every cube lies within one of the layout's.
struct Division {
  std::uint8_t side = 0;  // With 0 there are no cubes.
  std::uint8_t parts = 1;

  [[nodiscard]] bool valid() const { return side >= 1 && side <= kMaxCubeSide && parts >= 1; }
  [[nodiscard]] std::uint32_t longest_side() const { return (side + parts - 1) / parts; }
  // How many cubes lie along an axis of so many cells.
  [[nodiscard]] std::uint32_t across(std::uint32_t cells) const;
  // The first cell of the next cube along such an axis.
  [[nodiscard]] std::uint32_t next_start(std::uint32_t cells, std::uint32_t cell) const;
  [[nodiscard]] Box cube_at(const Grid& grid, const Dims& cell) const;
  // Safe for any name and any division.
  [[nodiscard]] std::optional<Box> cube_named(const Grid& grid, ExtentId name) const;
};

}  // namespace microtome::geometry
