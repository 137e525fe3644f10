// Orders an operator's changes to duties and settings.
//
// Of two values the one with the later stamp wins. If neither was set in knowledge of the other, that rests
// on the clocks. But a value that the catalog lacks was set before the catalog went back, and so before any
// change that has been made in it since. Where either clock is in doubt, the catalog's own change therefore
// wins.
#pragma once

#include "control/context.h"
#include "control/repair/mirror.h"

namespace microtome::control {

// A change that is made now, with a stamp past `last_ms`.
Decision decide(const Context& context, std::uint32_t value, std::int64_t last_ms);

// Stamps anew one of the catalog's decisions that an earlier value in the view outranks, if there is any.
std::optional<Change> restate_decision(const Mirror& mirror, const ClusterView& view);

}  // namespace microtome::control
