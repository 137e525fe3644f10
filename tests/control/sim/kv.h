// Lets a story act between two reads of the catalog.
#pragma once

#include "sim/world.h"

namespace microtome::sim {

// If set, a node calls it with what it has just read, before it goes on.
inline std::function<void(NodeId, const std::vector<catalog::Entry>&)> after_read;

}  // namespace microtome::sim
