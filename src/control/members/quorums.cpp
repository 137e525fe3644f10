#include "control/members/quorums.h"

#include <algorithm>

namespace microtome::control {
namespace {

// Drops the racks that add nothing, so that equal tolerances compare equal.
Tolerance reduced(std::size_t nodes, const std::set<NodeSet>& racks) {
  Tolerance tolerance{nodes};
  for (const NodeSet& rack : racks) {
    const auto holds_it = [&](const NodeSet& other) {
      return other.size() > rack.size() && std::ranges::includes(other, rack);
    };
    if (rack.size() > nodes && std::ranges::none_of(racks, holds_it)) tolerance.racks.insert(rack);
  }
  return tolerance;
}

std::size_t count_outside(const NodeSet& nodes, const NodeSet& rack) {
  return std::ranges::count_if(nodes, [&](NodeId node) { return !rack.contains(node); });
}

}  // namespace

bool Tolerance::tolerates(const NodeSet& silent) const {
  return silent.size() <= nodes ||
         std::ranges::any_of(racks, [&](const NodeSet& rack) { return count_outside(silent, rack) == 0; });
}

bool Tolerance::outlasted_by(const NodeSet& copies) const {
  return copies.size() >= this->copies() &&
         std::ranges::all_of(racks, [&](const NodeSet& rack) { return count_outside(copies, rack) >= 2; });
}

Tolerance operator|(const Tolerance& one, const Tolerance& other) {
  std::set<NodeSet> racks = one.racks;
  racks.insert(other.racks.begin(), other.racks.end());
  return reduced(std::max(one.nodes, other.nodes), racks);
}

Tolerance operator&(const Tolerance& one, const Tolerance& other) {
  std::set<NodeSet> racks;
  for (const NodeSet& first : one.racks) {
    for (const NodeSet& second : other.racks) {
      NodeSet common;
      std::ranges::set_intersection(first, second, std::inserter(common, common.end()));
      racks.insert(std::move(common));
    }
  }
  return reduced(std::min(one.nodes, other.nodes), racks);
}

Tolerance tolerance_of(const std::map<NodeId, std::uint32_t>& racks) {
  if (racks.size() < kNodesToTolerateTwo) return {};
  std::map<std::uint32_t, NodeSet> candidates;
  for (const auto& [node, rack] : racks) {
    if (rack != 0) candidates[rack].insert(node);
  }
  // A writer needs two nodes outside the rack, also while it lacks any two nodes or another rack.
  const auto leaves_two = [&](const NodeSet& rack, std::size_t silent) {
    return rack.size() + silent + 2 <= racks.size();
  };
  std::erase_if(candidates, [&](const auto& rack) { return !leaves_two(rack.second, 2); });
  std::set<NodeSet> tolerated;
  for (const auto& [number, rack] : candidates) {
    const auto fits_beside = [&](const auto& other) {
      return other.first == number || leaves_two(rack, other.second.size());
    };
    if (std::ranges::all_of(candidates, fits_beside)) tolerated.insert(rack);
  }
  return reduced(2, tolerated);
}

Quorums step_towards(const Quorums& now, const Tolerance& wanted, Uptake uptake) {
  Quorums joint{now.stamp_ms, now.read & wanted, now.write | wanted};
  if (joint != now || uptake == Uptake::announced) return joint;
  if (now.write != wanted) return {now.stamp_ms, now.read, wanted};
  return uptake == Uptake::complete ? Quorums{now.stamp_ms, wanted, wanted} : now;
}

}  // namespace microtome::control
