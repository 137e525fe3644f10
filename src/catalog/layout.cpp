#include "catalog/layout.h"

#include <algorithm>
#include <ranges>

#include "catalog/cells.h"

namespace microtome::catalog {

using Kind = Layout::Step::Kind;

bool Layout::DiskSet::contains(VersionId version, ExtentId extent, const Dealing& dealing) const {
  return ((mask >> (salt < kLotSalt ? dealing : Dealing()).disk(version, salt, extent, count)) & 1) != 0;
}

std::vector<NodeId> Layout::nodes() const {
  std::vector<NodeId> all(members.size());
  std::ranges::transform(members, all.begin(), &Member::node);
  return all;
}

std::size_t Layout::copies() const {
  return 2 + std::ranges::count(steps, Kind::add_third, &Step::kind) -
         std::ranges::count(steps, Kind::drop_third, &Step::kind);
}

bool Layout::fresh() const {
  return initial_nodes == nodes() && (steps.empty() || steps == std::vector{Step{Kind::add_third}});
}

bool Layout::outgrown() const {
  const auto is_initial = [&](const Member& member) {
    return std::ranges::binary_search(initial_nodes, member.node);
  };
  const std::size_t remaining = std::ranges::count_if(members, is_initial);
  const std::size_t unsplit = whole ? first_members().value().size() : members.size();
  const bool needs_cells = unsplit >= 2 * initial_nodes.size() && cell_count(unsplit) > cell_count(*this);
  return has_cubes() && (needs_cells || 2 * remaining < initial_nodes.size());
}

bool Layout::separates(std::span<const NodeId> some) const {
  std::vector<std::uint32_t> racks;
  for (const Member& member : members) {
    if (std::ranges::binary_search(some, member.node)) racks.push_back(member.rack);
  }
  if (racks.size() < copies()) return true;
  const auto same = [&](std::uint32_t rack) { return rack == racks[0]; };
  return racks[0] != 0 && std::ranges::all_of(racks, same) &&
         !std::ranges::all_of(members, same, &Member::rack);
}

std::size_t Layout::racks_spanned() const { return count_racks(members, copies()); }

std::optional<std::vector<Layout::Member>> Layout::first_members() const {
  std::vector<Member> then = members;
  std::size_t count = copies();
  const auto possible = [&] { return count >= 2 && count <= Holders::kMaxCopies && then.size() >= count; };
  for (const Step& step : steps | std::views::reverse) {
    if (!possible()) return std::nullopt;
    if (step.kind == Kind::hand_over && (step.nodes.size() != 1 || then.size() == count)) return std::nullopt;
    count += (step.kind == Kind::drop_third ? 1 : 0) - (step.kind == Kind::add_third ? 1 : 0);
    for (const Member& member : step.nodes) {
      const auto place = std::ranges::lower_bound(then, member.node, {}, &Member::node);
      const bool present = place != then.end() && place->node == member.node;
      if (present == (step.kind == Kind::leave)) return std::nullopt;
      if (step.kind == Kind::leave) {
        then.insert(place, member);
      } else if (step.kind == Kind::join) {
        then.erase(place);
      }
    }
  }
  return possible() ? std::optional(std::move(then)) : std::nullopt;
}

std::uint64_t Layout::hash() const {
  std::uint64_t hash = 0;
  const auto add = [&](auto... fields) { ((hash = mix64(hash + fields + 1)), ...); };
  for (const Member& member : members) add(member.node, member.rack, member.seat ? *member.seat + 1U : 0);
  for (const NodeId node : initial_nodes) add(node);
  for (const auto& [kind, nodes, avoided, disks] : steps) {
    add(std::to_underlying(kind), nodes.size(), avoided.size(), disks.count, disks.mask, disks.salt);
    for (const Member& member : nodes) add(member.node, member.rack);
    for (const NodeId node : avoided) add(node);
  }
  if (whole) add(whole, width);
  return hash;
}

Layout founded_on(std::vector<Layout::Member> members, std::size_t copies, bool whole) {
  Layout layout{.members = std::move(members), .whole = whole};
  layout.initial_nodes = layout.nodes();
  if (copies > 2) layout.steps.push_back({Kind::add_third});
  return layout;
}

Layout refounded(const Layout& earlier, std::vector<Layout::Member> members, std::size_t copies) {
  Layout layout = founded_on(std::move(members), copies, earlier.whole);
  layout.width = earlier.width;
  return layout;
}

std::uint32_t width_for(std::uint64_t bytes, std::uint64_t step_bytes) {
  constexpr std::uint64_t kWidest = 15;  // A usual cell has no more nodes.
  if (bytes == 0 || step_bytes == 0) return 0;
  const std::uint64_t width = ((bytes - 1) / step_bytes) + 1;
  return width <= kWidest ? width : 0;
}

// Four blobs are about the longest read that slices join.
Dealing dealing_of(const Layout& layout) { return {.run = layout.whole ? 4U : 0U, .width = layout.width}; }

std::size_t count_racks(std::span<const Layout::Member> members, std::size_t most) {
  std::vector<std::uint32_t> racks;
  for (const auto& member : members) {
    if (racks.size() == most) break;
    if (member.rack == 0 || std::ranges::count(racks, member.rack) == 0) racks.push_back(member.rack);
  }
  return racks.size();
}

}  // namespace microtome::catalog
