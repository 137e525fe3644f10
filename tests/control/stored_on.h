// How many extents a simulated machine stores.
#pragma once

#include "sim/world.h"

namespace microtome::sim {

inline std::size_t stored_on(const Machine& machine) {
  std::size_t extents = 0;
  for (const auto& [id, held] : machine.disks.extents) extents += held.size();
  return extents;
}

}  // namespace microtome::sim
