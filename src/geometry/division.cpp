#include "geometry/division.h"

#include <algorithm>

#include "base/cube_name.h"

namespace microtome::geometry {
namespace {

// Of the cube that is `later` after the one that holds the cell. An axis has under 2^16 cells.
std::uint32_t start_of(std::uint32_t cells, std::uint32_t cubes, std::uint32_t cell, std::uint32_t later) {
  return ((((cell * cubes / cells) + later) * cells) + cubes - 1) / cubes;
}

}  // namespace

std::uint32_t Division::across(std::uint32_t cells) const {
  return std::min(cells, (cells + side - 1) / side * parts);
}

std::uint32_t Division::next_start(std::uint32_t cells, std::uint32_t cell) const {
  return start_of(cells, across(cells), cell, 1);
}

Box Division::cube_at(const Grid& grid, const Dims& cell) const {
  Box cube;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::uint32_t cells = grid.counts[axis];
    const std::uint32_t cubes = across(cells);
    cube.start[axis] = start_of(cells, cubes, cell[axis], 0);
    cube.size[axis] = start_of(cells, cubes, cell[axis], 1) - cube.start[axis];
  }
  return cube;
}

std::optional<Box> Division::cube_named(const Grid& grid, ExtentId name) const {
  if (!valid() || !names_cube(name) || !grid.holds(first_extent(name))) return std::nullopt;
  const Dims cell = grid.cell(first_extent(name));
  const Box cube = cube_at(grid, cell);
  return cube.start == cell ? std::optional(cube) : std::nullopt;
}

}  // namespace microtome::geometry
