// The side of a scan's cubes. Stored layouts and the bytes of 3-D views depend on it, so it must never
// change.
#pragma once

#include "geometry/division.h"

namespace microtome::geometry {

// In cells, given level 0's. A smaller scan gets smaller cubes, so that it is still spread.
inline std::uint8_t cube_side(const Dims& cells) {
  constexpr std::uint64_t kLeastCubes = 48;
  Division division{.side = kMaxCubeSide};
  const auto cubes = [&] {
    return std::uint64_t{division.across(cells[0])} * division.across(cells[1]) * division.across(cells[2]);
  };
  while (division.side > 1 && cubes() < kLeastCubes) --division.side;
  return division.side;
}

}  // namespace microtome::geometry
