// How a move finds a layout that fits. journal/moving-only-what-must-move.md has the reasons.
#include <algorithm>
#include <numeric>
#include <ranges>

#include "catalog/cells.h"
#include "control/repair/place_job.h"

namespace microtome::control {
namespace {

constexpr Duration kRoomWait = 5s;
constexpr Duration kNoRoomTime = 30s;  // Nothing tells the planner when a disk gains room.
// With fewer members, sharing the work gains too little to pay for copying the extents back later.
constexpr std::size_t kLeastToHandOver = 8;
// A node that was emptied copies a share of fewer extents sooner than a layout can be switched.
constexpr std::size_t kSmallShare = 64;
constexpr int kMostRationings = 32;  // Each takes a look at all of the version.

}  // namespace

// The mirror may not have seen the record's layout yet.
catalog::Layout Jobs::Place::wanted() {
  const auto view = context_.view.get();
  ScanState scan;
  scan.layout = std::make_shared<const catalog::Layout>(record_.layout);
  scan.id = job_.id;
  scan.shape = record_.shape();
  scan.holders.assign(holders_.begin(), holders_.end());
  return audit_.with([&](Mirror& mirror) {
    if (const ScanState& known = mirror.scan(job_.subject); known.id == job_.id) {
      scan.rebalance = known.rebalance;
      scan.spares = known.spares;
    }
    const Planner planner(mirror, *view, context_.runtime.now());
    return planner.wanted(record_.layout, planner.situation_of(scan), limits_);
  });
}

// A move gives nothing up unless it then fits. A repair does, since any room lets it make more copies.
Result<> Jobs::Place::choose_target_making_room(Census& census) {
  MT_TRY(choose_target(census));
  if (!stall_ || !(repairs_ || stall_->no_room)) return {};
  const auto choose_again = [&](Needs extra) {
    limits_ = {};
    stall_.reset();
    booking_.start_again(std::move(extra));
    return choose_target(census);
  };
  const Planner::Limits limits = std::exchange(limits_, {});
  Needs needs = booking_.needs_of(MT_TRY(census.demand(wanted())).extents);
  limits_ = limits;
  const Needs freeable = jobs_.freeable(needs);
  if (freeable.empty()) return {};
  MT_TRY(choose_again(freeable));
  if (!stall_) needs = booking_.needs_of(MT_TRY(census.demand(target_)).extents);
  if (!stall_ || repairs_) std::ignore = jobs_.make_room(needs);
  return choose_again({});
}

// One node would need as long to refill a disk as its link takes to carry it, so its cell shares the work.
Result<> Jobs::Place::find_emptied_disks(Census& census, const NodeSet& lacking) {
  if (!record_.layout.has_cubes()) return {};
  for (const NodeId id : holders_) {
    if (!lacking.contains(id)) continue;
    const NodeState node = audit_.with([&](const Mirror& mirror) { return mirror.node(id); });
    const std::size_t lacked = audit_.with([&](Mirror& mirror) {
      const auto& missing = mirror.scan(job_.subject).missing;
      return missing.contains(id) ? missing.at(id) : 0;
    });
    const bool small_share =
        census.parts() == 1 && lacked < kSmallShare && lacked == record_.placement()->share({&id, 1}).size();
    const bool slow = ((node.backlog && !small_share) || node.vitals.failed_disk) &&
                      record_.layout.members.size() >= kLeastToHandOver;
    if (!slow && node.takes(context_.runtime.now())) continue;
    if (const auto disks = MT_TRY(census.emptied_disks(id, node.vitals.disks))) {
      limits_.emptied[id] = *disks;
      limits_.avoided.insert(id);
      limits_.refills = true;
    }
  }
  return {};
}

// A node that cannot write keeps its place while it has all that the layout asks of it.
NodeSet Jobs::Place::unable(const NodeSet& answered, const Copies::Demand& demand) {
  NodeSet nodes = sharers(record_, target_);
  for (const NodeId node : filler_.takers(nodes)) nodes.erase(node);
  if (nodes.empty()) return nodes;
  const NodeSet up = jobs_.live(nodes);
  std::erase_if(nodes, [&](NodeId node) {
    return up.contains(node) ? !demand.extents.contains(node) && answered.contains(node)
                             : !demand.gainers.contains(node);
  });
  return nodes;
}

// A node is first only given nothing more. It leaves the layout if that is not enough, as when it lacks a
// part of its present share.
bool Jobs::Place::exclude(const NodeSet& nodes, const NodeSet& lacking) {
  NodeSet& list = std::ranges::includes(limits_.avoided, nodes) ? limits_.unfit : limits_.avoided;
  if (std::ranges::includes(list, nodes)) return false;
  list.insert(nodes.begin(), nodes.end());
  limits_.refills |= std::ranges::any_of(limits_.unfit, [&](NodeId node) { return lacking.contains(node); });
  return true;
}

bool Jobs::Place::keeps_racks(std::size_t racks) const {
  return target_.racks_spanned() >= std::min(racks, record_.layout.racks_spanned()) &&
         (target_.copies() <= record_.layout.copies() || target_.racks_spanned() >= racks);
}

// They are judged by cell, since heirs from another cell would raise the odds of loss.
NodeSet Jobs::Place::laggards(const NodeSet& takers) const {
  std::map<std::uint32_t, NodeSet> cells;
  for (const NodeId node : takers) cells[catalog::cell_of(node, catalog::cell_count(target_))].insert(node);
  NodeSet behind;
  for (const auto& [cell, nodes] : cells) behind.merge(jobs_.taker_queues_.laggards(nodes));
  return behind;
}

// An extent whose last copy is on the roomiest node can only go to another. So if nodes filled up one after
// another, the last scans would find no place. Where all have room, the slowest taker would set the pace of
// every move. A move that has begun keeps its choice.
Result<bool> Jobs::Place::spare_the_fullest(Census& census, const NodeSet& answered, std::size_t racks) {
  if (jobs_.present(holders_) == holders_) return false;
  NodeSet fullest;
  if (const auto& announced = *row_.value.stored(job_.id).target) {
    for (const auto& step : announced->steps | std::views::drop(record_.layout.steps.size())) {
      if (step.kind == catalog::Layout::Step::Kind::leave)
        fullest.insert(step.avoided.begin(), step.avoided.end());
    }
    if (!catalog::rations_between(record_.layout, *announced).empty()) return false;
  } else {
    const NodeSet takers = filler_.takers(nodes_of(target_));
    fullest = booking_.fullest(takers);
    if (fullest.empty()) fullest = laggards(takers);
  }
  if (std::ranges::includes(limits_.avoided, fullest)) return false;
  const Planner::Limits before = limits_;
  limits_.avoided.merge(fullest);
  target_ = wanted();
  if (keeps_racks(racks) && target_ != record_.layout) {
    const Copies::Demand demand = MT_TRY(census.demand(target_));
    if (unable(answered, demand).empty() && booking_.book(demand.extents).empty()) return true;
  }
  limits_ = before;
  target_ = wanted();
  return false;
}

// Sparing one node gives the others more, so rations only ever grow, and by no more than seems needed. They
// start from those of the announced move, since the copies that it has made have taken room.
Result<bool> Jobs::Place::ration(Census& census, const Copies::Overview& overview) {
  if (const auto& announced = *row_.value.stored(job_.id).target)
    limits_.rations = catalog::rations_between(record_.layout, *announced);
  target_ = wanted();
  const std::size_t racks = target_.racks_spanned();
  if (!target_.has_cubes() || std::ranges::includes(target_.nodes(), record_.layout.nodes())) return false;
  for (int tries = 0; tries < kMostRationings && keeps_racks(racks); ++tries, target_ = wanted()) {
    const Copies::Demand demand = MT_TRY(census.demand(target_));
    if (const NodeSet blocked = unable(overview.answered, demand); !blocked.empty()) {
      if (!exclude(blocked, overview.lacking)) break;
      continue;
    }
    const NodeSet cramped = booking_.book(demand.extents);
    if (cramped.empty()) return target_ != record_.layout;
    auto rooms = booking_.room_in_extents(nodes_of(target_));
    const auto add = [](std::uint64_t sum, const auto& node) { return sum + node.second; };
    if (std::accumulate(demand.extents.begin(), demand.extents.end(), std::uint64_t{0}, add) >
        std::accumulate(rooms.begin(), rooms.end(), std::uint64_t{0}, add))
      break;
    const catalog::Rations before = limits_.rations;
    for (const NodeId node : cramped) {
      const std::uint64_t extents = demand.extents.at(node);
      std::uint32_t& lots = limits_.rations[node];
      const std::uint64_t more =
          (catalog::kLots - lots) * (extents - std::min(extents, rooms[node])) / extents;
      lots = std::min<std::uint64_t>(lots + std::max<std::uint64_t>(more, 1), catalog::kLots);
    }
    if (limits_.rations == before) break;
  }
  return false;
}

Result<bool> Jobs::Place::exclude_until_it_fits(Census& census, const Copies::Overview& overview,
                                                std::size_t racks, NodeSet& cramped) {
  for (; keeps_racks(racks); target_ = wanted()) {
    const Copies::Demand demand = MT_TRY(census.demand(target_));
    NodeSet blocked = unable(overview.answered, demand);
    if (blocked.empty() && target_ == record_.layout) {
      if (limits_.avoided.size() == limits_.emptied.size()) return true;
      break;
    }
    if (blocked.empty()) {
      blocked = booking_.book(demand.extents, repairs_);
      if (blocked.empty()) return true;
      cramped.insert(blocked.begin(), blocked.end());
      // Room that is about to be freed is cheaper than moving a node's whole share.
      if (!repairs_ && std::ranges::includes(limits_.avoided, blocked) &&
          booking_.worth_waiting_for(blocked, repairs_))
        break;
    }
    if (!exclude(blocked, overview.lacking)) break;
  }
  return false;
}

// The nodes that join take their share too, so this copies more than a repair must.
Result<bool> Jobs::Place::widen(Census& census, const Copies::Overview& overview, std::size_t racks) {
  limits_.widens = true;
  target_ = wanted();
  if (std::ranges::includes(record_.layout.nodes(), target_.nodes())) return false;
  NodeSet cramped;
  return MT_TRY(exclude_until_it_fits(census, overview, racks, cramped)) && target_ != record_.layout;
}

Result<> Jobs::Place::choose_target(Census& census) {
  const Copies::Overview overview = MT_TRY(census.overview());
  MT_TRY(find_emptied_disks(census, overview.lacking));
  if (MT_TRY(shed_as_announced(census, overview.answered)) ||
      MT_TRY(shed_as_asked(census, overview.answered)))
    return {};
  target_ = wanted();
  const std::size_t racks = target_.racks_spanned();
  if (MT_TRY(spare_the_fullest(census, overview.answered, racks))) return {};
  const Planner::Limits first_limits = limits_;
  NodeSet cramped;
  if (MT_TRY(exclude_until_it_fits(census, overview, racks, cramped))) return {};
  if (!cramped.empty()) {
    const Planner::Limits last_limits = std::exchange(limits_, first_limits);
    if (MT_TRY(ration(census, overview))) return {};
    limits_ = first_limits;
    if (repairs_ && MT_TRY(widen(census, overview, racks))) return {};
    limits_ = first_limits;
    if (jobs_.present(holders_) != holders_) {
      if (MT_TRY(shed(census, overview.answered, cramped, {}))) return {};
      ask_another_to_shed(cramped);
    }
    limits_ = last_limits;
  }
  stall_ = explain_stall(cramped);
  target_ = record_.layout;
  return {};
}

Stall Jobs::Place::explain_stall(const NodeSet& cramped) {
  const Time now = context_.runtime.now();
  const bool soon = booking_.worth_waiting_for(cramped, repairs_);
  if (soon && !repairs_) return {.until = now + kRoomWait};
  const Time until = now + (soon ? kRoomWait : kNoRoomTime);
  const bool asked = audit_.with([&](Mirror& mirror) { return mirror.scan(job_.subject).rebalance; });
  const NodeSet& blocked = cramped.empty() ? limits_.avoided : cramped;
  const auto blocker =
      std::ranges::find_if(blocked, [&](NodeId node) { return asked || names_node(record_.layout, node); });
  // A new node that cannot take its share of a version is only left out of it.
  if (blocker == blocked.end()) return {.until = repairs_ ? until : now + kStallTime};
  if (cramped.empty() &&
      audit_.with([&](const Mirror& mirror) { return !mirror.node(*blocker).vitals.cramped(); }))
    return {.until = until, .reason = fmt::format("node {} cannot store its share", *blocker)};
  return {
      .until = until,
      .reason = fmt::format("node {} has no room for its share, beside what is left for ingests", *blocker),
      .no_room = true};
}

}  // namespace microtome::control
