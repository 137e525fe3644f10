// Whether some nodes can be stopped without any user noticing. No I/O.
#pragma once

#include "cluster/etcd/voters.h"
#include "control/members/quorums.h"

namespace microtome::cluster {

// By a voter's address, its own reply to catalog.health.
using VoterViews = std::map<std::string, CatalogHealth>;

// One sentence for each reason not to stop those nodes now, given the reply of cluster.status.
std::vector<std::string> reasons_not_to_stop(const control::NodeSet& stopping, const Json& status,
                                             VoterViews voters);

}  // namespace microtome::cluster
