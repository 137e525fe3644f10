// Which stripe group a version belongs in.
#pragma once

#include "control/members/cluster_view.h"

namespace microtome::control {

// Each group gets versions in proportion to its active nodes, and a new group takes versions only from the
// others. A group would serve slices slowly if it had under a quarter of the nodes that the version can use,
// which is `width` or the size of the largest group. Such a group gets none.
inline NodeId home_group(const ClusterView& view, VersionId id, std::size_t width = kGroupNodes) {
  struct Group {
    std::size_t size = 0;
    std::uint64_t lot = 0;
  };
  std::map<NodeId, Group> groups;
  std::size_t largest = 0;
  for (const auto& [node, member] : view.members) {
    if (member.duty > Duty::active) continue;
    Group& group = groups[group_of(node)];
    largest = std::max(largest, ++group.size);
    group.lot = std::max(group.lot, mix64(~id + mix64(node + 1ULL)));
  }
  const std::size_t least =
      std::max<std::size_t>((std::min(width, largest) + 3) / 4, view.settings.copies + 1);
  std::pair<std::uint64_t, NodeId> best{};
  for (const auto& [number, group] : groups) {
    if (group.size >= std::min(least, largest)) best = std::max(best, {group.lot, number});
  }
  return best.second;
}

}  // namespace microtome::control
