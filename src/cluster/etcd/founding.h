// The command that creates a catalog. It needs a node's folder, for that node's key.
#pragma once

#include "base/files.h"
#include "cluster/etcd/decisions.h"
#include "cluster/waiting.h"

namespace microtome::cluster {

// Has the node create a catalog unless the cluster has one that works, and waits until that commits. It is
// safe to repeat. If no node remembers a cluster, this declares a new one.
Result<Founding> found_catalog(const Path& node_dir, const Waiting& waiting);

}  // namespace microtome::cluster
