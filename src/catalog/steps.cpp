#include "catalog/steps.h"

#include <map>
#include <set>

#include "catalog/cells.h"

namespace microtome::catalog {
namespace {

using Kind = Layout::Step::Kind;

constexpr std::size_t kLeastHeirs =
    3;  // Fewer in a cell would be swamped, so the whole layout is drawn from.

// Copy 0 has one key for the whole cube, so that it stays on one node wherever the racks allow.
std::uint64_t key_of(const Steps::Stripe& stripe, std::size_t copy, NodeId node) {
  return lot_of(mix64(~stripe.cube_key + (copy == 0 ? 0 : stripe.number + 1)), node);
}

}  // namespace

// With whole cubes, the cells are split as the members grow. That moves no copy: only the copies that later
// steps move anyway keep to the new cells. journal/splitting-cells.md has the reasons.
Steps::Steps(const Layout& layout) : first_cells_(cell_count(layout)) {
  std::uint32_t cells = first_cells_;
  std::map<NodeId, std::uint32_t> latest_racks;
  for (const Layout::Step& step : layout.steps) {
    for (const Layout::Member& member : step.nodes) latest_racks[member.node] = member.rack;
  }
  for (const Layout::Member& member : layout.members) latest_racks[member.node] = member.rack;
  for (const auto& [node, rack] : latest_racks) racks_.push_back({node, rack});
  const std::vector<NodeId> first = Layout{layout.first_members().value()}.nodes();
  std::set<NodeId> members(first.begin(), first.end());
  for (const Layout::Step& step : layout.steps) {
    const std::vector<NodeId> nodes = Layout{step.nodes}.nodes();
    if (step.kind == Kind::join) {
      for (const NodeId joining : nodes) {
        members.insert(joining);
        if (layout.whole) cells = std::max(cells, cell_count(members.size()));
        Change& change =
            changes_.emplace_back(Change{step.kind, {joining}, {}, cells, cell_of(joining, cells)});
        for (const NodeId node : members) {
          if (cell_of(node, cells) == change.cell) change.seats.push_back({node, rack_of(node)});
        }
      }
      continue;
    }
    Change& change = changes_.emplace_back(Change{step.kind, nodes, step.disks, cells});
    change.cells.resize(cells);
    for (const NodeId node : members) {
      if (std::ranges::binary_search(nodes, node)) continue;
      change.seats.push_back({node, rack_of(node), std::ranges::binary_search(step.avoided, node)});
      change.cells[cell_of(node, cells)].push_back(change.seats.back());
    }
    if (step.kind == Kind::leave) std::ranges::for_each(nodes, [&](NodeId node) { members.erase(node); });
  }
}

std::uint64_t Steps::rack_of(NodeId node) const {
  const std::uint32_t rack = std::ranges::lower_bound(racks_, node, {}, &Layout::Member::node)->rack;
  return rack != 0 ? rack : (std::uint64_t{1} << 32) + node;
}

const Layout::DiskSet* Steps::advance(Stripe& stripe) const {
  for (Holders& holders = stripe.holders; stripe.steps_done < changes_.size(); ++stripe.steps_done) {
    switch (const Change& change = changes_[stripe.steps_done]; change.kind) {
      case Kind::join:
        join_cell(change, stripe);
        break;
      case Kind::leave:
        replace_holders(change, stripe);
        break;
      case Kind::hand_over:
        if (holders.contains(change.nodes[0])) return &change.disks;
        break;
      case Kind::add_third:
        holders[2] = draw(change, key_of(stripe, 2, kAnyNode), cell_of(holders[0], change.cell_count),
                          holders.first_two());
        break;
      case Kind::drop_third:
        drop_third(holders);
        break;
    }
  }
  return nullptr;
}

void Steps::branch(Stripe& stripe, bool on_disks) const {
  if (on_disks) replace_holders(changes_[stripe.steps_done], stripe);
  ++stripe.steps_done;
}

// Since a split, a stripe's holders may be in different cells. The node then takes a copy only if its partner
// is to be one of its own cell.
void Steps::join_cell(const Change& change, Stripe& stripe) const {
  const auto in_cell = [&](NodeId node) { return cell_of(node, change.cell_count) == change.cell; };
  if (change.cell_count == first_cells_) {
    if (in_cell(stripe.holders[0])) join(change, stripe);
  } else if (std::ranges::any_of(stripe.holders, in_cell)) {
    Stripe joined = stripe;
    join(change, joined);
    if (in_cell(joined.holders[joined.holders[0] == change.nodes[0] ? 1 : 0])) stripe = joined;
  }
}

// The node takes its share of the cell's cubes, and of the other copies of cubes that other racks hold. It
// displaces the holder in its own rack if there is one, so no other copy has to move.
void Steps::join(const Change& change, Stripe& stripe) const {
  Holders& holders = stripe.holders;
  const NodeId node = change.nodes[0];
  std::size_t copy = 0;
  if (key_of(stripe, 0, node) % change.seats.size() != 0) {
    const std::uint64_t first_rack = rack_of(holders[0]);
    const std::size_t beside = std::ranges::count(change.seats, first_rack, &Seat::rack);
    const bool one_rack =
        rack_of(holders[1]) == first_rack && rack_of(holders[holders.size() - 1]) == first_rack;
    if (!one_rack && rack_of(node) == first_rack) return;
    const std::size_t rivals =
        one_rack ? change.seats.size() - 1 : std::max(change.seats.size() - beside, 2 * beside / 3);
    copy = 1 + (key_of(stripe, 1, node) % rivals);
    if (copy >= holders.size()) return;
  }
  const auto in_its_rack = [&](NodeId holder) { return rack_of(holder) == rack_of(node); };
  if (auto* const twin = std::ranges::find_if(holders, in_its_rack);
      twin != holders.end() && !in_its_rack(holders[copy]))
    *twin = holders[copy];
  holders[copy] = node;
}

void Steps::replace_holders(const Change& change, Stripe& stripe) const {
  Holders& holders = stripe.holders;
  const auto stays = [&](NodeId node) { return !std::ranges::binary_search(change.nodes, node); };
  for (std::size_t copy = 0; copy < holders.size(); ++copy) {
    if (stays(holders[copy])) continue;
    std::array<NodeId, Holders::kMaxCopies> staying{};
    auto* const end = std::ranges::copy_if(holders, staying.data(), stays).out;
    const NodeId neighbour =
        change.cell_count > first_cells_ && end != staying.data() ? staying[0] : holders[copy];
    holders[copy] = draw(change, key_of(stripe, copy, holders[copy]), cell_of(neighbour, change.cell_count),
                         {staying.data(), end});
  }
}

// A rack of its own counts for most, then room, and then the cell.
NodeId Steps::draw(const Change& change, std::uint64_t key, std::uint32_t cell,
                   std::span<const NodeId> staying) const {
  constexpr int kBestMerit = 3;
  std::array<std::uint64_t, Holders::kMaxCopies> racks{};
  std::ranges::transform(staying, racks.begin(), [&](NodeId node) { return rack_of(node); });
  std::tuple<int, std::uint64_t, NodeId> best{-1, 0, kAnyNode};
  for (const auto* seats : {&change.cells[cell], &change.seats}) {
    std::size_t heirs = 0;
    for (const Seat& seat : *seats) {
      if (std::ranges::count(staying, seat.node) > 0) continue;
      const int merit = (std::ranges::count(racks, seat.rack) == 0 ? 2 : 0) + (seat.avoided ? 0 : 1);
      heirs += merit == kBestMerit ? 1 : 0;
      if (merit >= std::get<0>(best)) best = std::max(best, {merit, lot_of(key, seat.node), seat.node});
    }
    if (heirs >= kLeastHeirs) break;
  }
  MT_CHECK(std::get<2>(best) != kAnyNode);
  return std::get<2>(best);
}

// With only two racks, the first two holders may have come to share one.
void Steps::drop_third(Holders& holders) const {
  const std::uint64_t rack = rack_of(holders[0]);
  holders = {holders[0],
             rack_of(holders[1]) == rack && rack_of(holders[2]) != rack ? holders[2] : holders[1]};
}

}  // namespace microtome::catalog
