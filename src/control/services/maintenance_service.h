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
  std::optional<std::int64_t> after_maintenance;  // From cluster.stamp.
  MT_REQUEST(SetMaintenance, "cluster.maintenance", wire::Done, nodes, seconds, after_maintenance)
};

// `context` must outlive the router's use.
void serve_maintenance(wire::Router& router, const Context& context);

}  // namespace microtome::control
