// The methods of catalog/marks.h.
#pragma once

#include "control/context.h"

namespace microtome::control {

// `context` must outlive the router's use.
void serve_marks(wire::Router& router, const Context& context);

}  // namespace microtome::control
