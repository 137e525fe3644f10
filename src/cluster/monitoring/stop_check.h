// Whether some nodes can be stopped without any user noticing. No I/O.
#pragma once

#include "cluster/etcd/voters.h"
#include "control/members/quorums.h"

namespace microtome::cluster {

// One sentence for each reason not to stop those nodes now, given the reply of cluster.status.
std::vector<std::string> reasons_not_to_stop(const control::NodeSet& stopping, const Json& status,
                                             const CatalogHealth& catalog);

}  // namespace microtome::cluster
