// The cluster's settings, and what an operator's other changes share with them.
#pragma once

#include "control/context.h"

namespace microtome::control {

// cluster.settings. `context` must outlive the router's use.
void serve_settings(wire::Router& router, const Context& context);

// The catalog's row, with the nodes' settings if those are later, as they are just after a restore.
Result<Row<Meta>> read_settings(const Context& context);

// Logs the deed and then attempts the change, since a write that this node does not outlive may still take
// effect.
// One that `recovers` from a loss goes ahead even if its line cannot be written.
Result<bool> make_change(const Context& context, const wire::Principal& who, const std::string& deed,
                         const Change& change, bool recovers = false);

// A rebuild takes the members and settings from the nodes, so they store a change before it is answered.
// It fails unless more have than a rebuild can do without.
Result<> teach_nodes(const Context& context, const std::vector<Member>& members,
                     const std::optional<Settings>& settings);

inline std::unexpected<Error> overtaken_change() {
  return fail(Code::conflict, "a later change overtook this one");
}

}  // namespace microtome::control
