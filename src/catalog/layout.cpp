#include "catalog/layout.h"

#include <algorithm>
#include <array>

namespace microtome::catalog {
namespace {

using Sides = std::array<std::vector<std::optional<NodeId>>, 2>;  // By seat.

Json describe_sides(const Layout& layout) {
  Sides sides;
  for (const auto& member : layout.members) {
    auto& side = sides.at(member.rack - 1);
    side.resize(std::max<std::size_t>(side.size(), member.seat.value() + 1));
    side[member.seat.value()] = member.node;
  }
  return {{"sides", sides}};
}

Json describe_racks(const Layout& layout) {
  std::vector<NodeId> nodes;
  std::vector<std::uint32_t> racks;
  for (const auto& member : layout.members) {
    nodes.push_back(member.node);
    racks.push_back(member.rack);
  }
  Json out = {{"nodes", nodes}};
  if (std::ranges::any_of(racks, std::identity())) out["racks"] = racks;
  return out;
}

// These two give no members if the lists are malformed.
std::vector<Layout::Member> parse_sides(const Sides& sides) {
  std::vector<Layout::Member> members;
  for (const std::uint32_t side : {1, 2}) {
    const auto& seats = sides.at(side - 1);
    if (seats.size() > Layout::kMaxMembers) return {};
    for (std::size_t seat = 0; seat < seats.size(); ++seat) {
      if (const auto node = seats[seat]) members.push_back({*node, side, seat});
    }
  }
  std::ranges::sort(members);
  return members;
}

std::vector<Layout::Member> parse_racks(const Json& in) {
  const auto nodes = in.at("nodes").get<std::vector<NodeId>>();
  const auto racks = in.value("racks", std::vector<std::uint32_t>(nodes.size()));
  if (racks.size() != nodes.size()) return {};
  std::vector<Layout::Member> members(nodes.size());
  for (std::size_t k = 0; k < nodes.size(); ++k) members[k] = {nodes[k], racks[k]};
  return members;
}

}  // namespace

std::vector<NodeId> Layout::nodes() const {
  std::vector<NodeId> all(members.size());
  std::ranges::transform(members, all.begin(), &Member::node);
  return all;
}

bool Layout::outgrown() const {
  const auto is_initial = [&](const Member& member) {
    return std::ranges::binary_search(initial_nodes, member.node);
  };
  const std::size_t remaining = std::ranges::count_if(members, is_initial);
  return has_cubes() && (members.size() >= 2 * initial_nodes.size() || 2 * remaining < initial_nodes.size());
}

bool Layout::separates(std::span<const NodeId> some) const {
  std::vector<std::uint32_t> racks;
  for (const Member& member : members) {
    if (std::ranges::binary_search(some, member.node)) racks.push_back(member.rack);
  }
  if (racks.size() < 2) return true;
  const auto same = [&](std::uint32_t rack) { return rack == racks[0]; };
  return racks[0] != 0 && std::ranges::all_of(racks, same) &&
         !std::ranges::all_of(members, same, &Member::rack);
}

Layout founded_on(std::vector<Layout::Member> members) {
  Layout layout{std::move(members)};
  layout.initial_nodes = layout.nodes();
  return layout;
}

void to_json(Json& out, const Layout& layout) {
  out = layout.has_sides() ? describe_sides(layout) : describe_racks(layout);
  if (!layout.has_cubes()) return;
  if (!layout.fresh()) out["founders"] = layout.initial_nodes;
  out = {{"cubes", std::move(out)}};  // No earlier release can take it for a layout that it knows.
}

void from_json(const Json& in, Layout& layout) {
  const bool cubes = in.contains("cubes");
  if (cubes) {
    layout = founded_on(parse_racks(in.at("cubes")));
    layout.initial_nodes = in.at("cubes").value("founders", layout.initial_nodes);
  } else {
    layout = {in.contains("sides") ? parse_sides(in.at("sides")) : parse_racks(in)};
  }
  const auto sound = [](const std::vector<NodeId>& nodes) {
    return nodes.size() >= 2 && nodes.size() <= Layout::kMaxMembers &&
           std::ranges::adjacent_find(nodes, std::greater_equal()) == nodes.end();
  };
  if (!sound(layout.nodes()) || (cubes && !sound(layout.initial_nodes)))
    throw Json::other_error::create(501, "a layout needs at least two nodes, in rising order", &in);
}

}  // namespace microtome::catalog
