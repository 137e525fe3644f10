// An extent whose last copy is on the only roomy node can only go to a cramped one. That node then makes room
// by shedding other copies onto the roomy one. journal/shedding-for-a-repair.md has the reasons.
#include <algorithm>
#include <ranges>

#include "control/repair/place_job.h"

namespace microtome::control {
namespace {

constexpr int kMostTries = 32;  // Each takes a look at all of the version.
constexpr std::uint32_t kMostAskedLots = catalog::kLots / 2;

// Those of the members that can take nothing, or are under a tenth free.
NodeSet without_ample_room(const Mirror& mirror, const catalog::Layout& layout, Time now) {
  NodeSet nodes = nodes_of(layout);
  std::erase_if(nodes,
                [&](NodeId id) { return mirror.node(id).takes(now) && !mirror.node(id).vitals.cramped(); });
  return nodes;
}

bool has_ample_room(const Mirror& mirror, const catalog::Layout& layout, Time now) {
  return without_ample_room(mirror, layout, now).size() < layout.members.size();
}

}  // namespace

// So shedding ends: each move takes some of the ample room, and no node sheds what it was given in its turn.
bool Jobs::Place::uses_ample_room(const Copies::Demand& demand) {
  if (std::ranges::includes(limits_.avoided, demand.gainers)) return false;
  const Needs needs = booking_.needs_of(demand.extents);
  return audit_.with([&](const Mirror& mirror) {
    return std::ranges::all_of(needs, [&](const auto& need) {
      const Vitals& vitals = mirror.node(need.first).vitals;
      return limits_.avoided.contains(need.first) || !vitals.cramped(vitals.wanted_room(0) + need.second);
    });
  });
}

// What a node sheds is freed only after the move. Until then it uses its room for ingests.
Result<bool> Jobs::Place::shed(Census& census, const NodeSet& answered, const NodeSet& cramped,
                               catalog::Rations lots) {
  const Planner::Limits before = limits_;
  const auto& announced = *row_.value.stored(job_.id).target;
  limits_.shed = std::move(lots);
  limits_.avoided.insert(cramped.begin(), cramped.end());
  const bool possible = record_.layout.has_cubes() && audit_.with([&](const Mirror& mirror) {
    limits_.avoided.merge(without_ample_room(mirror, record_.layout, context_.runtime.now()));
    return !std::ranges::includes(limits_.avoided, nodes_of(record_.layout));
  });
  const std::uint64_t share =
      1 + (geometry::extent_count(record_.shape()) * record_.layout.copies() / holders_.size());
  for (int tries = 0; possible && tries < kMostTries; ++tries) {
    target_ = wanted();
    Copies::Demand demand = MT_TRY(census.demand(target_));
    if (target_ == record_.layout || !unable(answered, demand).empty()) break;
    auto rooms = booking_.room_in_extents(limits_.avoided);
    const catalog::Rations last = limits_.shed;
    for (const auto& [node, extents] : demand.extents) {
      const std::uint64_t excess = extents - std::min(extents, rooms[node] + demand.freed[node]);
      if (excess > 0 && limits_.avoided.contains(node))
        limits_.shed[node] += 1 + (catalog::kLots * excess / share);
    }
    if (std::ranges::any_of(limits_.shed, [](const auto& node) { return node.second > catalog::kLots; }))
      break;
    if (limits_.shed != last) continue;
    if ((target_ == announced || uses_ample_room(demand)) &&
        booking_.book_against(demand.extents, demand.freed).empty())
      return true;
    break;
  }
  limits_ = before;
  return false;
}

// The copies that it has made have taken room that it must give back.
Result<bool> Jobs::Place::shed_as_announced(Census& census, const NodeSet& answered) {
  const auto& announced = *row_.value.stored(job_.id).target;
  const auto lots = announced ? catalog::shed_between(record_.layout, *announced) : catalog::Rations();
  const auto spared = lots | std::views::keys;
  return lots.empty() ? false : shed(census, answered, {spared.begin(), spared.end()}, lots);
}

// The copies whose twins are on the roomy node go to cramped ones, whose room limits how much can be shed.
Result<bool> Jobs::Place::shed_as_asked(Census& census, const NodeSet& answered) {
  const NodeSet nodes =
      audit_.with([&](Mirror& mirror) { return std::exchange(mirror.scan(job_.subject).sheds_from, {}); });
  if (nodes.empty() || repairs_ || wanted() != record_.layout) return false;
  for (std::uint32_t size = kMostAskedLots; size > 0; size /= 2) {
    catalog::Rations lots;
    for (const NodeId node : nodes) lots[node] = size;
    if (MT_TRY(shed(census, answered, nodes, lots))) return true;
  }
  return false;
}

// A version may have little to shed, as when one of each extent's copies is on the roomy node. The other is
// drawn by lot, since the same may be true of it.
void Jobs::Place::ask_another_to_shed(const NodeSet& cramped) {
  NodeSet nodes = cramped;
  const Time now = context_.runtime.now();
  const bool helps = audit_.with([&](const Mirror& mirror) {
    std::erase_if(nodes, [&](NodeId node) { return !mirror.node(node).vitals.cramped(); });
    return has_ample_room(mirror, record_.layout, now);
  });
  if (!helps || nodes.empty() || booking_.worth_waiting_for(nodes, repairs_)) return;
  audit_.with([&](Mirror& mirror) {
    const auto up = [&](NodeId node) { return mirror.node(node).up; };
    std::vector<const std::string*> able;
    for (const auto& [subject, scan] : mirror.scans) {
      if (scan.layout && !scan.target && !scan.stall && std::ranges::all_of(scan.holders, up) &&
          std::ranges::any_of(scan.holders, [&](NodeId node) { return nodes.contains(node); }))
        able.push_back(&subject);
    }
    if (able.empty()) return;
    const std::string& subject = *able[context_.runtime.random() % able.size()];
    mirror.scan(subject).sheds_from = nodes;
    mirror.attention.insert(subject);
  });
}

}  // namespace microtome::control
