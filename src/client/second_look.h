// Checking a report's damaged scans from where the client stands.
#pragma once

#include "catalog/directory.h"

namespace microtome::client {

// Asks `nodes` what they hold of the scans that `report` calls damaged or unreachable, for a few seconds.
// Takes each scan that this client can read off those lists, and returns whether there was one.
bool drop_readable_scans(Json& report, const std::vector<wire::Peer>& nodes, catalog::Directory& directory,
                         wire::Rpc& rpc, Runtime& runtime);

}  // namespace microtome::client
