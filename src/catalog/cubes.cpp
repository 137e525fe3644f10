#include "catalog/cubes.h"

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <ranges>

#include "catalog/cells.h"
#include "geometry/division.h"

namespace microtome::catalog {
namespace {

constexpr std::uint32_t kLongestSide = 12;  // In extents.
constexpr std::uint64_t kLeastCubes = 48;   // A smaller scan gets smaller cubes, so that it is still spread.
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

// Many frames would fill the few cells that suit one, so they spread as far as a cube of as many extents.
std::uint64_t cells_wanted(const geometry::Shape& shape) {
  Dims counts = geometry::grid_of(shape, 0).counts;
  std::ranges::sort(counts);
  const std::uint64_t extents = Box{{}, counts}.voxels() * shape.frames();
  std::uint64_t side = 0;
  while (shape.frames() > 1 && side * side * side < extents) ++side;
  return (std::max(std::uint64_t{counts[1]} * counts[2], side * side) + kSliceExtentsPerCell - 1) /
         kSliceExtentsPerCell;
}

// A layout's nodes, divided into cells.
class Cells {
 public:
  explicit Cells(const Layout& layout)
      : layout_(layout), count_(cell_count(layout)), members_(count_), entrants_(count_) {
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

  [[nodiscard]] std::uint32_t of(NodeId node) const { return cell_of(node, count_); }

  // The initial nodes of `wanted` cells that the version draws, in the order in which its cubes are dealt to
  // them.
  [[nodiscard]] std::vector<NodeId> deal(VersionId version, std::uint64_t wanted) const {
    std::vector<std::pair<std::uint64_t, NodeId>> lots;
    lots.reserve(layout_.initial_nodes.size());
    for (const NodeId node : layout_.initial_nodes) lots.emplace_back(lot_of(version, node), node);
    std::ranges::sort(lots);
    std::vector<NodeId> order(lots.size());
    std::ranges::copy(lots | std::views::values, order.begin());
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
  // The node whose turn it is takes the place of any other initial node of the cell, if it can.
  [[nodiscard]] NodeId second_holder(std::uint64_t key, NodeId first, NodeId in_turn = kAnyNode) const {
    const std::uint32_t rack = std::ranges::lower_bound(everyone_, first, {}, &Seat::node)->rack;
    const auto apart = [&](const Seat& seat) {
      return seat.node != first && (rack == 0 || seat.rack != rack);
    };
    const std::vector<Seat>& cell = members_[of(first)];
    const std::uint64_t others = std::ranges::count_if(cell, apart);
    const bool stays = (key >> 48) * 2 * (cell.size() - others) < (3 * others) << 16;
    const std::vector<Seat>& seats = stays ? cell : everyone_;
    const NodeId drawn =
        rendezvous(key, seats | std::views::filter(apart) | std::views::transform(&Seat::node))
            .value_or(first);
    const auto seat = std::ranges::find(cell, in_turn, &Seat::node);
    return stays && is_initial(drawn) && seat != cell.end() && apart(*seat) ? in_turn : drawn;
  }

  // In each round of the deal, every node of a cell is the partner of one other, and in the next of another.
  // So the nodes get even shares, as they would not by lot from so few cubes.
  [[nodiscard]] NodeId partner(std::span<const NodeId> order, std::size_t at, std::uint64_t round) const {
    const std::uint32_t cell = of(order[at]);
    const std::size_t size = std::ranges::count(order, cell, [&](NodeId node) { return of(node); });
    for (std::size_t steps = size < 2 ? 0 : 1 + (round % (size - 1)); steps > 0;) {
      at = at + 1 == order.size() ? 0 : at + 1;
      steps -= of(order[at]) == cell ? 1 : 0;
    }
    return order[at];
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

struct Cubes::Rules {
  Rules(const Layout& layout, VersionId version, const geometry::Shape& shape)
      : before_steps{layout.steps.empty() ? layout.members : layout.first_members().value(),
                     layout.initial_nodes},
        cells(before_steps),
        order(cells.deal(version, cells_wanted(shape))),
        steps(layout.steps.empty() ? std::nullopt : std::optional(Steps(layout))),
        members(layout.members.size()) {}

  Layout before_steps;
  Cells cells;
  std::vector<NodeId> order;
  std::optional<Steps> steps;
  std::size_t members;
};

Cubes::Cubes(const Layout& layout, VersionId version, const geometry::Shape& shape)
    : version_(version), stripes_(layout.whole ? 1 : kStripes) {
  const Dims counts = geometry::grid_of(shape, 0).counts;
  const std::uint32_t side = side_for(counts);
  std::uint32_t cubes = 0;
  for (std::uint32_t level = 0; level < shape.levels; ++level) {
    Level& added = levels_.emplace_back(geometry::grid_of(shape.at_frame(0), level));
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

  frames_ = shape.frames();
  frame_extents_ = levels_.back().grid.first + levels_.back().grid.size();
  frame_cubes_ = cubes;
  count_ = cubes * frames_;
  rules_ = std::make_unique<const Rules>(layout, version, shape);
  blocks_ = decltype(blocks_)(pieces(count_, kBlockCubes));
}

Cubes::~Cubes() {
  for (const Block* block : blocks_) delete block;
}

const Cubes::Block& Cubes::deal_block(std::uint32_t number) const {
  const std::vector<NodeId>& order = rules_->order;
  auto block = std::make_unique<Block>();
  for (std::uint32_t cube = number * kBlockCubes; cube < std::min(count_, (number + 1) * kBlockCubes);
       ++cube) {
    // Each round of the deal starts somewhere else, or a whole column of cubes could fall to one node.
    const std::uint64_t turn = cube + (mix64(version_ + (cube / order.size())) % order.size());
    const std::uint64_t key = mix64(version_ + mix64(cube + 1ULL));
    CubeHolders& holders = block->holders[cube % kBlockCubes];
    holders.first = rules_->cells.first_holder(key, order[turn % order.size()]);
    const NodeId partner =
        stripes_ > 1 ? kAnyNode : rules_->cells.partner(order, turn % order.size(), cube / order.size());
    for (std::uint32_t stripe = 0; stripe < stripes_; ++stripe)
      holders.stripes[stripe] = rules_->cells.second_holder(mix64(key + stripe + 1), holders.first, partner);
    if (const auto& steps = rules_->steps) block->amend(holders, key, stripes_, *steps);
  }
  const Block* rival = nullptr;  // Another thread may have dealt the same cubes meanwhile.
  return blocks_[number].compare_exchange_strong(rival, block.get()) ? *block.release() : *rival;
}

std::size_t Cubes::width_of(const geometry::Shape& shape) {
  return kMostCells * std::min<std::size_t>(cells_wanted(shape), kMostCells);
}

void Cubes::Block::amend(CubeHolders& cube, std::uint64_t key, std::uint32_t stripes, const Steps& steps) {
  std::array<Outcome, kStripes> outcomes;
  bool changed = false;
  for (std::uint32_t stripe = 0; stripe < stripes; ++stripe) {
    const Holders dealt{cube.first, cube.stripes[stripe]};
    outcomes[stripe] = follow(steps, {key, stripe, dealt});
    changed = changed || outcomes[stripe].fork != kNone || outcomes[stripe].holders != dealt;
  }
  if (!changed) return;
  cube.amended = amended.size();
  amended.push_back(outcomes);
}

Cubes::Outcome Cubes::Block::follow(const Steps& steps, Steps::Stripe stripe,
                                    int depth) {  // NOLINT(misc-no-recursion)
  const Layout::DiskSet* disks = steps.advance(stripe);
  for (; disks != nullptr && depth == kMostForks; disks = steps.advance(stripe)) steps.branch(stripe, false);
  if (disks == nullptr) return {stripe.holders};
  Fork fork{*disks};
  for (const bool on_disks : {true, false}) {
    Steps::Stripe side = stripe;
    steps.branch(side, on_disks);
    fork.sides[on_disks ? 1 : 0] = follow(steps, side, depth + 1);
    if (std::cmp_greater_equal(std::countr_one(disks->mask), disks->count)) return fork.sides[1];
  }
  forks.push_back(fork);
  return {{}, static_cast<std::uint32_t>(forks.size() - 1)};
}

Holders Cubes::Block::resolve(Outcome outcome, VersionId version, ExtentId extent) const {
  while (outcome.fork != kNone) {
    const Fork& fork = forks[outcome.fork];
    outcome = fork.sides[fork.disks.contains(version, extent) ? 1 : 0];
  }
  return outcome.holders;
}

template <class Visit>
void Cubes::Block::visit_leaves(const Outcome& outcome, double share,
                                const Visit& visit) const {  // NOLINT(misc-no-recursion)
  if (outcome.fork == kNone) return visit(outcome.holders, share);
  const Fork& fork = forks[outcome.fork];
  const double on_disks = static_cast<double>(std::popcount(fork.disks.mask)) / fork.disks.count;
  visit_leaves(fork.sides[0], share * (1 - on_disks), visit);
  visit_leaves(fork.sides[1], share * on_disks, visit);
}

template <class Visit>
void Cubes::visit_holders(std::uint32_t cube, const Visit& visit) const {
  const Block& block = block_of(cube);
  for (std::uint32_t stripe = 0; stripe < stripes_; ++stripe)
    block.visit_leaves(block.outcome(cube, stripe), 1.0 / stripes_, visit);
}

std::uint32_t Cubes::side() const { return side_for(levels_.front().grid.counts); }

CubeExtents Cubes::extents_around(ExtentId extent) const {
  const ExtentId within = extent % frame_extents_;
  const geometry::Grid& grid =
      std::ranges::find_if(levels_, [&](const Level& level) { return level.grid.holds(within); })->grid;
  const Box box = geometry::Division{static_cast<std::uint8_t>(side())}.cube_at(grid, grid.cell(within));
  return {extent - within + grid.id(box.start), box.size, grid.counts[0], grid.counts[0] * grid.counts[1]};
}

std::size_t Cubes::whole_copies(std::uint32_t cube) const {
  std::optional<Holders> first;
  std::size_t whole = Holders::kMaxCopies;
  visit_holders(cube, [&](const Holders& holders, double /*share*/) {
    if (!first) first = holders;
    whole = std::min(whole, holders == *first ? holders.size() : holders[0] == (*first)[0] ? 1 : 0);
  });
  return whole;
}

// A row of extents crosses the same cubes as most of its neighbours, so the stretches of a row that lie in
// wanted cubes are worked out once for all of them.
template <class CubeTest, class Visit>
void Cubes::visit_first_frame(ExtentId first, ExtentId end, const CubeTest& cube_wanted,
                              const Visit& visit) const {
  for (const auto& [grid, steps] : levels_) {
    if (first >= grid.first + grid.size() || end <= grid.first) continue;
    const std::uint32_t width = grid.counts[0];
    std::map<std::uint32_t, std::vector<std::uint32_t>> columns;  // By what y and z add to a cube's number.
    const ExtentId last = std::min(end, grid.first + grid.size()) - 1;
    for (std::uint32_t row = (std::max(first, grid.first) - grid.first) / width;
         row <= (last - grid.first) / width; ++row) {
      const std::uint32_t base = steps[1][row % grid.counts[1]] + steps[2][row / grid.counts[1]];
      const auto [known, added] = columns.try_emplace(base);
      bool inside = false;
      for (std::uint32_t x = 0; added && x < width; ++x) {
        if (x == 0 || steps[0][x] != steps[0][x - 1]) inside = cube_wanted(base + steps[0][x]);
        if (inside) known->second.push_back(x);
      }
      for (const std::uint32_t x : known->second) {
        const ExtentId extent = grid.first + (row * width) + x;
        if (extent >= first && extent < end) visit(base + steps[0][x], extent);
      }
    }
  }
}

template <class CubeTest, class ExtentTest>
std::vector<ExtentId> Cubes::select(ExtentId first, ExtentId end, const CubeTest& cube_wanted,
                                    const ExtentTest& wanted) const {
  std::vector<ExtentId> found;
  for (std::uint32_t frame = first / frame_extents_; frame < frames_ && frame * frame_extents_ < end;
       ++frame) {
    const ExtentId start = frame * frame_extents_;
    const std::uint32_t first_cube = frame * frame_cubes_;
    visit_first_frame(
        std::max(first, start) - start, end - start,
        [&](std::uint32_t cube) { return cube_wanted(first_cube + cube); },
        [&](std::uint32_t cube, ExtentId extent) {
          if (wanted(first_cube + cube, start + extent)) found.push_back(start + extent);
        });
  }
  return found;
}

std::vector<ExtentId> Cubes::share(std::span<const NodeId> nodes, ExtentId first, ExtentId end) const {
  const auto named = [&](const Holders& holders) {
    return std::ranges::any_of(holders, [&](NodeId node) { return std::ranges::binary_search(nodes, node); });
  };
  const auto touched = [&](std::uint32_t cube) {
    bool any = false;
    visit_holders(cube, [&](const Holders& holders, double) { any = any || named(holders); });
    return any;
  };
  return select(first, end, touched,
                [&](std::uint32_t cube, ExtentId extent) { return named(holders(cube, extent)); });
}

std::vector<ExtentId> Cubes::moved_in(const Cubes& other, ExtentId first, ExtentId end) const {
  const auto differs = [&](std::uint32_t cube) {
    return stripes_ != other.stripes_ ||
           std::ranges::any_of(std::views::iota(0U, stripes_), [&](std::uint32_t stripe) {
             const Outcome mine = block_of(cube).outcome(cube, stripe);
             const Outcome theirs = other.block_of(cube).outcome(cube, stripe);
             return mine.fork != kNone || theirs.fork != kNone || mine.holders != theirs.holders;
           });
  };
  return select(first, end, differs, [&](std::uint32_t cube, ExtentId extent) {
    return !std::ranges::is_permutation(holders(cube, extent), other.holders(cube, extent));
  });
}

std::uint32_t Cubes::cube(ExtentId extent) const {
  const std::uint32_t frame = extent < frame_extents_ ? 0 : extent / frame_extents_;
  if (frame >= frames_) return count_ - 1;
  extent -= frame * frame_extents_;
  for (const Level& level : levels_) {
    if (!level.grid.holds(extent)) continue;
    const Dims cell = level.grid.cell(extent);
    return (frame * frame_cubes_) + level.steps[0][cell[0]] + level.steps[1][cell[1]] +
           level.steps[2][cell[2]];
  }
  return count_ - 1;
}

// The cubes of a level count as equal, as they nearly are.
Shares Cubes::shares_among(std::span<const NodeId> nodes) const {
  const auto among = [&](NodeId node) { return std::ranges::binary_search(nodes, node); };
  const double extents = frame_extents_ * frames_;
  Shares shares{};
  for (const Level& level : levels_) {
    const std::uint32_t first = cube(level.grid.first);
    const std::uint32_t cubes = cube(level.grid.first + level.grid.size() - 1) + 1 - first;
    for (std::uint32_t index = 0; index < cubes * frames_; ++index) {
      visit_holders((index / cubes * frame_cubes_) + first + (index % cubes), [&](const Holders& holders,
                                                                                  double share) {
        shares.at(std::ranges::count_if(holders, among)) += share * level.grid.size() / extents / cubes;
      });
    }
  }
  return shares;
}

std::vector<NodeId> Cubes::nodes() const {
  std::vector<NodeId> nodes;
  for (std::uint32_t cube = 0; cube < count_ && nodes.size() < rules_->members; ++cube) {
    visit_holders(cube, [&](const Holders& holders, double) {
      for (const NodeId node : holders) {
        const auto place = std::ranges::lower_bound(nodes, node);
        if (place == nodes.end() || *place != node) nodes.insert(place, node);
      }
    });
  }
  return nodes;
}

}  // namespace microtome::catalog
