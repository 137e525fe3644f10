// Gives an ingest the nodes that it needs for all its copies and racks. See catalog/widening.h.
#pragma once

#include "control/context.h"

namespace microtome::control {

// ingest.widen.
void serve_widening(wire::Router& router, const Context& context);

}  // namespace microtome::control
