// The lots by which a crowd's extents are dealt. journal/a-fixed-deal.md has the measurements.
#pragma once

#include "base/trial.h"
#include "microtome/scan.h"

namespace microtome::ops {

// A lattice spreads the cells of nearly any plane more evenly than a hash does. In a job of many extents,
// neighbours share a lot, so that a node borrows from few others.
inline std::uint32_t lattice_lot(const Dims& cell, std::size_t extents) {
  const unsigned shift = extents >= TRIAL(BLOCKFROM, 4000) ? 1 : 0;
  return ((cell[0] >> shift) * 3518319155U) + ((cell[1] >> shift) * 2882110345U) + ((cell[2] >> shift) * 2360945575U);
}

}  // namespace microtome::ops
