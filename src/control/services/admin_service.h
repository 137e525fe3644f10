// The methods behind `status`, `drain`, `settings` and `rebuild`.
#pragma once

#include "control/members/election.h"

namespace microtome::control {

// cluster.status, cluster.stamp, cluster.drain, cluster.settings, cluster.rebuild, controller.report and
// controller.vouch. Both arguments must outlive the router's use.
void serve_admin(wire::Router& router, const Context& context, const Election& election);

}  // namespace microtome::control
