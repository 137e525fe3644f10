// What the cluster can do with some of its nodes. Whatever must know which nodes count asks here. No I/O and
// no clock.
#pragma once

#include <span>

#include "control/members/cluster_view.h"
#include "control/members/vitals.h"

namespace microtome::control {

// The part of a node's vitals that its disks decide.
Vitals vitals_of(std::span<const store::DiskStatus> disks);

struct Fitness {
  bool reads = false;    // Names can be listed and opened without the other nodes.
  bool commits = false;  // A commit record can be synced on enough nodes.
  bool stores = false;   // One stripe group has a node with room for each copy of a new scan.
  // How many racks those copies can span, at most one for each. See Layout::racks_spanned.
  std::size_t racks = 0;
  // The nodes whose copies the rest of their stripe group has no room to make again. A node is not listed if
  // the rest are too few to hold every copy, since no room would help then.
  NodeSet irreparable{};
};

// Judges the cluster as if only the members in `running` ran. It uses each member's duty, rack and loss, and
// the settings `copies` and `quorums`. A node that runs without a working disk counts as silent.
Fitness fitness_of(const ClusterView& view, const std::map<NodeId, Vitals>& running);

// The fewest copies with which a commit record may be acknowledged. Two must do where one node's failure
// leaves no more.
std::size_t least_commit_copies(const ClusterView& view, const NodeSet& read_only);
// Whether a commit record that the `keepers` have synced may be acknowledged.
bool may_acknowledge(const ClusterView& view, const NodeSet& read_only, const NodeSet& keepers);

}  // namespace microtome::control
