// The changes that repair makes to a layout. Each adds a step to a layout of cubes, or takes one back, and
// only changes the members of any other. Lists of nodes are in rising order.
#pragma once

#include <map>

#include "catalog/layout.h"

namespace microtome::catalog {

// At least `layout.copies()` members must remain.
void remove_nodes(Layout& layout, std::span<const NodeId> nodes, std::span<const NodeId> avoided);

// With `restore`, a node that was a member before gets its old share back, which it may still have. That can
// also move a few copies between other nodes.
void add_nodes(Layout& layout, std::span<const Layout::Member> nodes, bool restore);

// The layout must have cubes, and that many members.
void set_copies(Layout& layout, std::size_t copies, std::span<const NodeId> avoided);

// Does nothing unless the layout has cubes, and the other members span as many racks.
void hand_over(Layout& layout, NodeId node, const Layout::DiskSet& disks, std::span<const NodeId> avoided);
// The lots of a node that has left stay where they are.
void take_back(Layout& layout, NodeId node);

// The copies of nodes that leave fall into this many lots, by a hash.
inline constexpr std::uint32_t kLots = Layout::DiskSet::kMaxDisks;
// For each node that has room for only a part of its share of those copies, how many lots avoid it.
using Rations = std::map<NodeId, std::uint32_t>;

// Call it just before the nodes are removed. It hands those lots over, in a step for each size of ration.
void hand_over_in_lots(Layout& layout, std::span<const NodeId> nodes, const Rations& rations,
                       std::span<const NodeId> avoided);
// The rations in the steps that `next` has beyond those of `layout`.
Rations rations_between(const Layout& layout, const Layout& next);

// Each of the nodes stays a member, and hands over so many lots of its copies, to make room for a repair.
// They are never taken back. It does nothing if that would take very many steps.
void shed(Layout& layout, const Rations& lots, std::span<const NodeId> avoided);
// The lots that are shed in the steps that `next` has beyond those of `layout`. The other members that those
// steps avoid have an entry of 0.
Rations shed_between(const Layout& layout, const Layout& next);

// Call it after the other changes. A step keeps copies in as many racks as they were in. So once there are
// racks to spread them further, or very many steps, the members are placed as if there had been none.
void settle_steps(Layout& layout);

}  // namespace microtome::catalog
