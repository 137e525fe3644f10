// The lots by which a crowd's extents are dealt. journal/a-fixed-deal.md has the measurements.
#pragma once

#include "microtome/scan.h"

namespace microtome::ops {

// A lattice spreads the cells of nearly any plane more evenly than a hash does. In a job of many extents,
// neighbours share a lot, so that a node borrows from few others.
inline std::uint32_t lattice_lot(const Dims& cell, std::size_t extents) {
  constexpr std::size_t kManyExtents = 4000;
  constexpr Dims kSteps{3518319155, 2882110345,
                        2360945575};  // 2^32 over the powers of the root of x^4 = x + 1.
  const std::uint32_t side = extents >= kManyExtents ? 2 : 1;
  return (cell[0] / side * kSteps[0]) + (cell[1] / side * kSteps[1]) + (cell[2] / side * kSteps[2]);
}

}  // namespace microtome::ops
