#include "catalog/layout_changes.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <set>

namespace microtome::catalog {
namespace {

using Member = Layout::Member;
using Step = Layout::Step;
using Kind = Step::Kind;

constexpr std::size_t kMostSteps = 256;    // Every record carries them, and every reader replays them.
constexpr std::size_t kMostLotSteps = 32;  // For one move.
constexpr std::size_t kMostSizes = 8;      // Of rations. No more hand-overs apply to one extent.
constexpr std::uint32_t kLotSalt = Layout::DiskSet::kLotSalt;
constexpr std::uint32_t kShedSalt = 3U << 30;

bool sheds(const Step& step) { return step.disks.salt >= kShedSalt; }
bool hands_over_lots(const Step& step) { return step.disks.salt >= kLotSalt && !sheds(step); }

void insert(std::vector<Member>& members, const Member& member) {
  members.insert(std::ranges::lower_bound(members, member), member);
}

void erase(std::vector<Member>& members, NodeId node) {
  std::erase_if(members, [&](const Member& member) { return member.node == node; });
}

std::vector<NodeId> members_among(const Layout& layout, std::span<const NodeId> nodes) {
  std::vector<NodeId> found;
  std::ranges::set_intersection(layout.nodes(), nodes, std::back_inserter(found));
  return found;
}

// Makes the steps such that the node has been a member all along, or since it last joined.
bool undo_absence(Layout& layout, NodeId node) {
  for (auto step = layout.steps.end(); step != layout.steps.begin();) {
    if (std::ranges::count((--step)->nodes, node, &Member::node) == 0) continue;
    MT_CHECK(step->kind == Kind::leave);
    erase(step->nodes, node);
    if (step->nodes.empty()) layout.steps.erase(step);
    return true;
  }
  return std::ranges::binary_search(layout.initial_nodes, node);
}

// The fewest racks that any extent can be in after the steps.
std::size_t racks_kept(const Layout& layout) {
  std::vector<Member> members = layout.first_members().value();
  std::size_t racks = count_racks(members, 2);
  for (const Step& step : layout.steps) {
    std::vector<Member> takers = members;
    for (const Member& member : step.nodes)
      step.kind == Kind::join ? insert(takers, member) : erase(takers, member.node);
    if (step.kind == Kind::add_third) ++racks;
    racks = count_racks(takers, step.kind == Kind::drop_third ? std::min<std::size_t>(racks, 2) : racks);
    if (step.kind != Kind::hand_over) members = std::move(takers);
  }
  return racks;
}

// A node's rack may have been corrected since a step named it.
void follow_racks(Layout& layout) {
  for (Step& step : layout.steps) {
    for (Member& named : step.nodes) {
      const auto member = std::ranges::lower_bound(layout.members, named.node, {}, &Member::node);
      if (member != layout.members.end() && member->node == named.node) named = *member;
    }
  }
}

}  // namespace

void remove_nodes(Layout& layout, std::span<const NodeId> nodes, std::span<const NodeId> avoided) {
  const auto leaves = [&](const Member& member) { return std::ranges::binary_search(nodes, member.node); };
  Step step{Kind::leave};
  std::ranges::copy_if(layout.members, std::back_inserter(step.nodes), leaves);
  std::erase_if(layout.members, leaves);
  MT_CHECK(layout.members.size() >= layout.copies());
  step.avoided = members_among(layout, avoided);
  if (layout.has_cubes() && !step.nodes.empty()) layout.steps.push_back(std::move(step));
}

void add_nodes(Layout& layout, std::span<const Member> nodes, bool restore) {
  for (const Member& member : nodes) {
    insert(layout.members, member);
    if (!layout.has_cubes() || (restore && undo_absence(layout, member.node))) continue;
    std::vector<Step>& steps = layout.steps;
    // The nodes of a step join one by one, so a higher id can be added to the last such step.
    if (steps.empty() || steps.back().kind != Kind::join || steps.back().nodes.back() > member)
      steps.push_back({Kind::join});
    steps.back().nodes.push_back(member);
  }
}

void set_copies(Layout& layout, std::size_t copies, std::span<const NodeId> avoided) {
  if (copies == layout.copies()) return;
  MT_CHECK(layout.has_cubes() && layout.members.size() >= copies);
  const bool raises = copies > layout.copies();
  const Kind opposite = raises ? Kind::drop_third : Kind::add_third;
  if (!layout.steps.empty() && layout.steps.back().kind == opposite && (!raises || avoided.empty())) {
    layout.steps.pop_back();
  } else {
    layout.steps.push_back(raises ? Step{Kind::add_third, {}, members_among(layout, avoided)}
                                  : Step{Kind::drop_third});
  }
}

void hand_over(Layout& layout, NodeId node, const Layout::DiskSet& disks, std::span<const NodeId> avoided) {
  const auto member = std::ranges::find(layout.members, node, &Member::node);
  std::vector<Member> others = layout.members;
  erase(others, node);
  if (layout.has_cubes() && member != layout.members.end() && others.size() >= layout.copies() &&
      count_racks(others, layout.copies()) == layout.racks_spanned())
    layout.steps.push_back({Kind::hand_over, {*member}, members_among(layout, avoided), disks});
}

void take_back(Layout& layout, NodeId node) {
  std::vector<Step> kept;
  bool has_left = false;
  for (Step& step : layout.steps | std::views::reverse) {
    const bool names_it = std::ranges::count(step.nodes, node, &Member::node) > 0;
    has_left = has_left || (names_it && step.kind == Kind::leave);
    if (!names_it || step.kind != Kind::hand_over || sheds(step) || (has_left && hands_over_lots(step)))
      kept.push_back(std::move(step));
  }
  layout.steps.assign(kept.rbegin(), kept.rend());
}

// A lot that one step has handed over is no longer the node's, so each mask can include the earlier ones.
void hand_over_in_lots(Layout& layout, std::span<const NodeId> nodes, const Rations& rations,
                       std::span<const NodeId> avoided) {
  if (nodes.empty()) return;
  const std::size_t most_sizes =
      std::bit_floor(std::clamp<std::size_t>(kMostLotSteps / nodes.size(), 1, kMostSizes));
  const std::uint32_t grain = rations.size() > most_sizes ? kLots / most_sizes : 1;
  const auto rounded = [&](std::uint32_t lots) { return (lots + grain - 1) / grain * grain; };
  std::set<std::uint32_t> sizes;
  for (const auto& [node, lots] : rations) sizes.insert(rounded(lots));
  const std::uint32_t salt = kLotSalt + layout.steps.size();
  for (const std::uint32_t size : sizes) {
    MT_CHECK(size > 0 && size <= kLots);
    std::set<NodeId> spared(avoided.begin(), avoided.end());
    spared.insert(nodes.begin(), nodes.end());
    for (const auto& [node, lots] : rations) {
      if (rounded(lots) >= size) spared.insert(node);
    }
    for (const NodeId node : nodes) {
      hand_over(layout, node, {kLots, ~std::uint64_t{0} >> (kLots - size), salt},
                std::vector(spared.begin(), spared.end()));
    }
  }
}

Rations rations_between(const Layout& layout, const Layout& next) {
  Rations rations;
  for (const Step& step : next.steps | std::views::drop(layout.steps.size())) {
    if (!hands_over_lots(step)) continue;
    for (const NodeId node : step.avoided) {
      if (std::ranges::binary_search(next.members, node, {}, &Member::node))
        rations[node] = std::popcount(step.disks.mask);
    }
  }
  return rations;
}

// Each step has its own salt, or the next node would hand over the twins of the same copies.
void shed(Layout& layout, const Rations& lots, std::span<const NodeId> avoided) {
  const auto sheds_some = [](const auto& node) { return node.second > 0; };
  if (std::cmp_greater(std::ranges::count_if(lots, sheds_some), kMostLotSteps)) return;
  for (const auto& [node, size] : lots | std::views::filter(sheds_some)) {
    MT_CHECK(size <= kLots);
    const std::uint32_t salt = kShedSalt + layout.steps.size();
    hand_over(layout, node, {kLots, ~std::uint64_t{0} >> (kLots - size), salt}, avoided);
  }
}

Rations shed_between(const Layout& layout, const Layout& next) {
  Rations lots;
  for (const Step& step : next.steps | std::views::drop(layout.steps.size()) | std::views::filter(sheds)) {
    for (const NodeId node : step.avoided) lots.try_emplace(node);
    lots[step.nodes[0].node] = std::popcount(step.disks.mask);
  }
  return lots;
}

void settle_steps(Layout& layout) {
  if (layout.steps.empty()) return;
  follow_racks(layout);
  if (layout.steps.size() > kMostSteps || racks_kept(layout) < layout.racks_spanned())
    layout.steps = founded_on(layout.members, layout.copies()).steps;
}

}  // namespace microtome::catalog
