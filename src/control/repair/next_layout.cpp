// The part of the Planner that decides which layout a version should have.
#include <algorithm>

#include "catalog/sides.h"
#include "control/repair/groups.h"
#include "control/repair/planner.h"

namespace microtome::control {
namespace {

using catalog::Layout;

// A disk that was emptied or replaced gets its share back only after it has worked for this long.
constexpr Duration kDiskProbation = 10min;

}  // namespace

bool is_gone(const Mirror& mirror, const ClusterView& view, NodeId node) {
  const auto member = view.members.find(node);
  return member != view.members.end() && !mirror.node(node).up && !member->second.serves();
}

bool Planner::awaits_holder(const ScanState& scan) const {
  return std::ranges::any_of(scan.holders,
                             [&](NodeId node) { return !mirror_.node(node).up && !is_gone(node); });
}

bool Planner::is_retiring(NodeId node) const {
  const auto member = view_.members.find(node);
  return member != view_.members.end() && member->second.duty > Duty::active;
}

bool Planner::has_proven_disks(NodeId id) const {
  const NodeState& node = mirror_.node(id);
  return !node.vitals.failed_disk && (!node.backlog_seen || now_ - *node.backlog_seen >= kDiskProbation);
}

Planner::Situation Planner::situation_of(const ScanState& scan) const {
  Situation situation{.repairs = std::ranges::any_of(scan.holders, std::bind_front(&Planner::is_gone, this)),
                      .all_up = all_up(scan)};
  if (scan.rebalance) situation.new_home = home_group(view_, scan.id, catalog::Cubes::width_of(scan.shape));
  for (const Layout::Step& step : scan.layout->steps) {
    if (step.kind != Layout::Step::Kind::hand_over) continue;
    const NodeId id = step.nodes[0].node;
    const NodeState& node = mirror_.node(id);
    const bool disk_returned = !node.vitals.failed_disk && !node.backlog && scan.spares.contains(id);
    if (node.takes(now_) && (has_proven_disks(id) || disk_returned)) situation.refillable.push_back(id);
  }
  return situation;
}

std::vector<Layout::Member> Planner::wanted_members(const Layout& layout, const Situation& situation,
                                                    const Limits& limits, bool reshapes) const {
  std::vector<Layout::Member> members = layout.members;
  const NodeId group =
      reshapes ? situation.new_home.value_or(group_of(members[0].node)) : group_of(members[0].node);
  std::erase_if(members, [&](const Layout::Member& member) {
    return is_gone(member.node) || limits.unfit.contains(member.node) ||
           (reshapes && (is_retiring(member.node) || (situation.new_home && group_of(member.node) != group)));
  });
  if (!reshapes && !limits.widens) return members;
  const auto add = [&](const std::vector<Layout::Member>& nodes) {
    std::ranges::copy_if(nodes, std::back_inserter(members), [&](const Layout::Member& member) {
      return !names_node(layout, member.node) && !limits.avoided.contains(member.node);
    });
  };
  if (const auto own = open_.find(group); own != open_.end()) add(own->second);
  const auto largest =
      std::ranges::max_element(open_, {}, [](const auto& other) { return other.second.size(); });
  // Too little of its group is left, so it moves to the largest.
  if (members.size() < view_.settings.copies && largest != open_.end() && largest->first != group &&
      largest->second.size() > members.size()) {
    members.clear();
    add(largest->second);
  }
  std::ranges::sort(members, {}, &Layout::Member::node);
  return members;
}

Layout Planner::wanted(const Layout& layout, const Situation& situation, const Limits& limits) const {
  const bool repairs = situation.repairs || limits.refills;
  if (!repairs && !situation.all_up) return layout;  // The holder will be back, or lost, soon.
  const bool reshapes =
      !repairs || wanted_members(layout, situation, {.unfit = limits.unfit}, false).size() < layout.copies();
  std::vector<Layout::Member> members = wanted_members(layout, situation, limits, reshapes);
  const std::size_t copies = std::min<std::size_t>(
      members.size(),
      reshapes ? view_.settings.copies : std::min<std::size_t>(layout.copies(), view_.settings.copies));
  // Only the loss of nodes may cost the third copy, and not a drain or a want of room.
  const bool too_few =
      copies < std::min<std::size_t>(layout.copies(), view_.settings.copies) &&
      std::cmp_less(copies,
                    std::ranges::count_if(layout.nodes(), [&](NodeId node) { return !is_gone(node); }));
  if (copies < 2 || too_few) return layout;

  const bool deals = reshapes && (situation.new_home || (copies > 2 && !layout.has_cubes()));
  Layout next = deals ? Layout() : stepped(layout, members, copies, limits);
  if (!deals && reshapes) {
    follow_racks(next);
    for (const NodeId node : situation.refillable) {
      if (!limits.avoided.contains(node)) catalog::take_back(next, node);
    }
  }
  catalog::settle_steps(next);
  if (!deals && !(reshapes && next.outgrown())) {
    // A lost node that holds nothing of the version stays in its layout until something else changes.
    Layout without_lost = layout;
    std::vector<NodeId> lost = layout.nodes();
    std::erase_if(lost, [&](NodeId node) { return !is_gone(node) || is_retiring(node); });
    if (!situation.repairs)
      catalog::remove_nodes(without_lost, lost, std::vector(limits.avoided.begin(), limits.avoided.end()));
    if (next == without_lost) return layout;
    if (!layout.has_sides()) return next;
    if (auto sided = catalog::keeping_sides(next)) return *std::move(sided);
  }
  for (auto& member : members) member = {member.node, rack_of(member.node)};
  return catalog::refounded(layout, std::move(members), copies);
}

// Nodes join first, so that they can be heirs of those that leave.
Layout Planner::stepped(Layout layout, const std::vector<Layout::Member>& members, std::size_t copies,
                        const Limits& limits) {
  const std::vector avoided(limits.avoided.begin(), limits.avoided.end());
  std::vector<Layout::Member> joining;
  std::vector<NodeId> leaving;
  std::ranges::set_difference(members, layout.members, std::back_inserter(joining));
  std::ranges::set_difference(layout.nodes(), Layout{members}.nodes(), std::back_inserter(leaving));
  catalog::set_copies(layout, std::min(copies, layout.copies()), avoided);
  catalog::add_nodes(layout, joining, avoided.empty());
  catalog::hand_over_in_lots(layout, leaving, limits.rations, avoided);
  catalog::remove_nodes(layout, leaving, avoided);
  for (const auto& [node, disks] : limits.emptied) catalog::hand_over(layout, node, disks, avoided);
  catalog::shed(layout, limits.shed, avoided);
  catalog::set_copies(layout, copies, avoided);
  return layout;
}

void Planner::follow_racks(Layout& layout) const {
  for (auto& member : layout.members) {
    const Layout::Member racked{member.node, rack_of(member.node)};
    if (member.rack != (member.seat ? catalog::side_of(racked) : racked.rack)) member = racked;
  }
}

}  // namespace microtome::control
