// Announcing work on nodes, so that their silence starts no repair.
#pragma once

#include "control/context.h"
#include "wire/request.h"

namespace microtome::control {

inline constexpr std::uint32_t kLongestMaintenanceS = 7 * 24 * 3600;

// Replaces those nodes' windows. 0 seconds ends them.
struct SetMaintenance {
  NodeSet nodes;
  std::uint32_t seconds;
  MT_REQUEST(SetMaintenance, "cluster.maintenance", wire::Done, nodes, seconds)
};

// `context` must outlive the router's use.
void serve_maintenance(wire::Router& router, const Context& context);

}  // namespace microtome::control
