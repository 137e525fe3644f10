#include "catalog/cubes.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <ranges>

namespace microtome::catalog {
namespace {

constexpr std::uint32_t kLongestSide = 12;  // In extents.
constexpr std::uint64_t kLeastCubes = 48;   // A smaller scan gets smaller cubes, so that it is still spread.
constexpr std::size_t kLeastCell = 12;      // Founders in a cell, unless there is only one.
constexpr std::uint32_t kMostCells = 16;
constexpr std::uint64_t kSliceExtentsPerCell = 500;  // A scan whose slices are small keeps to a few cells.

std::uint32_t pieces(std::uint32_t extents, std::uint32_t side) { return (extents + side - 1) / side; }

std::uint32_t side_for(const Dims& counts) {
  std::uint32_t side = kLongestSide;
  const auto cubes = [&] {
    return std::uint64_t{pieces(counts[0], side)} * pieces(counts[1], side) * pieces(counts[2], side);
  };
  while (side > 1 && cubes() < kLeastCubes) --side;
  return side;
}

// Of the candidates, the one whose hash with `key` is highest. Adding or removing another changes nothing.
template <class Nodes>
std::optional<NodeId> rendezvous(std::uint64_t key, Nodes&& candidates) {
  std::optional<NodeId> best;
  std::uint64_t best_score = 0;
  for (const NodeId node : candidates) {
    const std::uint64_t score = mix64(key + mix64(node + 1ULL));
    if (!best || score > best_score) best = node;
    best_score = std::max(best_score, score);
  }
  return best;
}

// A layout's nodes, divided into cells.
class Cells {
 public:
  explicit Cells(const Layout& layout)
      : layout_(layout),
        count_(std::clamp<std::uint32_t>(std::bit_floor(layout.initial_nodes.size() / kLeastCell), 1,
                                         kMostCells)),
        members_(count_),
        entrants_(count_) {
    const bool one_rack = std::ranges::all_of(
        layout.members, [&](const auto& member) { return member.rack == layout.members[0].rack; });
    for (const auto& member : layout.members) {
      const Seat seat{member.node, one_rack ? 0 : member.rack};
      everyone_.push_back(seat);
      members_[of(member.node)].push_back(seat);
      if (!is_initial(member.node)) entrants_[of(member.node)].push_back(member.node);
    }
    for (const NodeId initial : layout.initial_nodes) entrants_[of(initial)].push_back(initial);
  }

  // Nodes whose ids are consecutive, or a few apart as when racks are numbered in turn, are likely to share a
  // rack. The ids of a cell are mostly 17 apart, so it gets some of each rack either way.
  [[nodiscard]] std::uint32_t of(NodeId node) const { return (node - (node / kMostCells)) % count_; }

  // The initial nodes of `wanted` cells that the version draws, in the order in which its cubes are dealt to
  // them.
  [[nodiscard]] std::vector<NodeId> deal(VersionId version, std::uint64_t wanted) const {
    std::vector<NodeId> order = layout_.initial_nodes;
    std::ranges::sort(order, {}, [&](NodeId node) { return mix64(version + mix64(node + 1ULL)); });
    std::uint32_t drawn = 0;
    for (const NodeId node : order) {
      if (std::cmp_less(std::popcount(drawn), wanted)) drawn |= 1U << of(node);
    }
    std::erase_if(order, [&](NodeId node) { return (drawn & (1U << of(node))) == 0; });
    return order;
  }

  // A node that has joined the cell since takes its share of the cubes, and an initial node that has left
  // passes its own to the rest.
  [[nodiscard]] NodeId first_holder(std::uint64_t key, NodeId dealt) const {
    const std::uint32_t cell = of(dealt);
    if (const NodeId drawn = rendezvous(key, entrants_[cell]).value_or(dealt); !is_initial(drawn))
      return drawn;
    if (std::ranges::binary_search(members_[cell], dealt, {}, &Seat::node)) return dealt;
    const auto& heirs = members_[cell].empty() ? everyone_ : members_[cell];
    return rendezvous(key, heirs | std::views::transform(&Seat::node)).value_or(dealt);
  }

  // The second copy goes to a node of the cell in another rack. Where the first holder's rack has most of the
  // cell, the few others would be swamped, so some stripes go to any node in another rack.
  [[nodiscard]] NodeId second_holder(std::uint64_t key, NodeId first) const {
    const std::uint32_t rack = std::ranges::lower_bound(everyone_, first, {}, &Seat::node)->rack;
    const auto apart = [&](const Seat& seat) {
      return seat.node != first && (rack == 0 || seat.rack != rack);
    };
    const std::vector<Seat>& cell = members_[of(first)];
    const std::uint64_t others = std::ranges::count_if(cell, apart);
    const bool stays = (key >> 48) * 2 * (cell.size() - others) < (3 * others) << 16;
    std::vector<NodeId> nodes;
    nodes.reserve(cell.size());
    for (const Seat& seat : stays ? cell : everyone_) {
      if (apart(seat)) nodes.push_back(seat.node);
    }
    return rendezvous(key, nodes).value_or(first);
  }

 private:
  struct Seat {
    NodeId node;
    std::uint32_t rack;  // 0 if it is unknown, or if there is only one.
  };

  [[nodiscard]] bool is_initial(NodeId node) const {
    return std::ranges::binary_search(layout_.initial_nodes, node);
  }

  const Layout& layout_;
  const std::uint32_t count_;
  std::vector<Seat> everyone_;
  std::vector<std::vector<Seat>> members_;
  std::vector<std::vector<NodeId>> entrants_;  // The initial nodes, present or not, and the later members.
};

}  // namespace

Cubes::Cubes(const Layout& layout, VersionId version, const geometry::Shape& shape) {
  Dims counts = geometry::grid_of(shape, 0).counts;
  const std::uint32_t side = side_for(counts);
  std::uint32_t cubes = 0;
  for (std::uint32_t level = 0; level < shape.levels; ++level) {
    Level& added = levels_.emplace_back(geometry::grid_of(shape, level));
    std::uint32_t stride = 1;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      // An axis is cut into equal pieces, so that no cube is a sliver.
      const std::uint64_t length = added.grid.counts[axis];
      const std::uint32_t across = pieces(length, side);
      for (std::uint64_t at = 0; at < length; ++at)
        added.steps[axis].push_back((axis == 0 ? cubes : 0) + (at * across / length * stride));
      stride *= across;
    }
    cubes += stride;
  }

  std::ranges::sort(counts);
  const Cells cells(layout);
  const std::vector<NodeId> order = cells.deal(
      version, ((std::uint64_t{counts[1]} * counts[2]) + kSliceExtentsPerCell - 1) / kSliceExtentsPerCell);
  holders_.resize(cubes);
  for (std::uint32_t cube = 0; cube < cubes; ++cube) {
    // Each round of the deal starts somewhere else, or a whole column of cubes could fall to one node.
    const std::uint64_t turn = cube + (mix64(version + (cube / order.size())) % order.size());
    const std::uint64_t key = mix64(version + mix64(cube + 1ULL));
    CubeHolders& holders = holders_[cube];
    holders.first = cells.first_holder(key, order[turn % order.size()]);
    for (std::uint32_t stripe = 0; stripe < kStripes; ++stripe)
      holders.stripes[stripe] = cells.second_holder(mix64(key + stripe + 1), holders.first);
  }
}

std::uint32_t Cubes::cube(ExtentId extent) const {
  for (const Level& level : levels_) {
    if (!level.grid.holds(extent)) continue;
    const Dims cell = level.grid.cell(extent);
    return level.steps[0][cell[0]] + level.steps[1][cell[1]] + level.steps[2][cell[2]];
  }
  return holders_.size() - 1;
}

// The cubes of a level count as equal, as they nearly are.
std::array<double, 3> Cubes::shares_among(std::span<const NodeId> nodes) const {
  const auto among = [&](NodeId node) { return std::ranges::binary_search(nodes, node); };
  const double extents = levels_.back().grid.first + levels_.back().grid.size();
  std::array<double, 3> shares{};
  for (const Level& level : levels_) {
    const std::uint32_t first = cube(level.grid.first);
    const std::uint32_t cubes = cube(level.grid.first + level.grid.size() - 1) + 1 - first;
    const double stripe = level.grid.size() / extents / cubes / kStripes;
    for (const CubeHolders& holders : std::span(holders_).subspan(first, cubes)) {
      const std::size_t own = among(holders.first) ? 1 : 0;
      for (const NodeId second : holders.stripes) shares.at(own + (among(second) ? 1 : 0)) += stripe;
    }
  }
  return shares;
}

std::vector<NodeId> Cubes::nodes() const {
  std::vector<NodeId> nodes;
  for (const CubeHolders& holders : holders_) {
    nodes.push_back(holders.first);
    nodes.insert(nodes.end(), holders.stripes.begin(), holders.stripes.end());
  }
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

}  // namespace microtome::catalog
