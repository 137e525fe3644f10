#include "control/members/fitness.h"

#include <algorithm>
#include <cmath>

namespace microtome::control {
namespace {

using Running = std::map<NodeId, Vitals>;

bool can_commit(const ClusterView& view, const Running& running) {
  NodeSet read_only;
  for (const auto& [id, vitals] : running) {
    if (vitals.read_only) read_only.insert(id);
  }
  // A draining node keeps a commit record only where there would otherwise not be two copies.
  const Duty last = least_commit_copies(view, read_only) == 2 ? Duty::draining : Duty::active;
  NodeSet keepers;
  for (const auto& [id, vitals] : running) {
    if (!vitals.read_only && view.members.at(id).duty <= last) keepers.insert(id);
  }
  return may_acknowledge(view, read_only, keepers);
}

// As in a repair, each node keeps its room for ingests, and no copy joins another of its extent in one place.
// A place is a rack while there is one for each copy, and otherwise a node. The lost node is taken to share
// its extents with the other places in proportion to what they hold.
bool has_room_for_loss(const ClusterView& view, const Running& group, NodeId lost) {
  const std::size_t copies = view.settings.copies;
  std::vector<catalog::Layout::Member> others;
  for (const auto& [id, vitals] : group) {
    if (id != lost) others.push_back({id, view.members.at(id).rack});
  }
  const bool by_rack = catalog::count_racks(others, copies) == copies;
  const auto place_of = [&](NodeId id) {
    const std::uint32_t rack = by_rack ? view.members.at(id).rack : 0;
    return std::pair(rack, rack == 0 ? id : 0);
  };
  struct Place {
    double room = 0;
    double shared = 0;
  };
  std::map<std::pair<std::uint32_t, NodeId>, Place> places;
  double all_shared = 0;
  for (const auto& other : others) {
    const Vitals& vitals = group.at(other.node);
    Place& place = places[place_of(other.node)];
    place.room +=
        static_cast<double>(vitals.room_bytes - std::min(vitals.room_bytes, vitals.room_for_ingests()));
    const double shared = place_of(other.node) == place_of(lost) ? 0 : static_cast<double>(vitals.used_bytes);
    place.shared += shared;
    all_shared += shared;
  }
  const auto needed = static_cast<double>(group.at(lost).used_bytes);
  double usable = 0;
  for (const auto& [name, place] : places) {
    const double twins = static_cast<double>(copies - 1) * place.shared / std::max(all_shared, 1.0);
    usable += std::min(place.room, std::ceil(needed * std::max(1 - twins, 0.0)));
  }
  return needed <= usable;
}

// `group` has the active nodes of one stripe group.
void judge_group(const ClusterView& view, const Running& group, Fitness& fitness) {
  const std::size_t copies = view.settings.copies;
  std::vector<catalog::Layout::Member> takers;
  for (const auto& [id, vitals] : group) {
    if (vitals.writable) takers.push_back({id, view.members.at(id).rack});
  }
  if (takers.size() >= copies) {
    fitness.stores = true;
    fitness.racks = std::max(fitness.racks, catalog::count_racks(takers, copies));
  }
  const auto changeable = [](const auto& node) { return !node.second.read_only; };
  if (std::cmp_less_equal(std::ranges::count_if(group, changeable), copies)) return;
  for (const auto& [id, vitals] : group) {
    if (!has_room_for_loss(view, group, id)) fitness.irreparable.insert(id);
  }
}

}  // namespace

Vitals vitals_of(std::span<const store::DiskStatus> disks) {
  Vitals vitals;
  for (const auto& disk : disks) {
    vitals.writable |= disk.writable();
    vitals.readable |= disk.readable();
    vitals.failed_disk |= !disk.readable();
    vitals.hidden_room |= !disk.changeable();
    vitals.used_bytes += disk.changeable() ? disk.used_bytes : 0;
    vitals.room_bytes += disk.room_bytes;
  }
  vitals.disks = disks.size();
  vitals.read_only = vitals.readable && std::ranges::none_of(disks, &store::DiskStatus::changeable);
  return vitals;
}

Fitness fitness_of(const ClusterView& view, const Running& running) {
  Running working = running;
  std::erase_if(
      working, [&](const auto& node) { return !node.second.readable || !view.members.contains(node.first); });
  NodeSet silent = view.witnesses();
  std::map<NodeId, Running> groups;
  for (const auto& [id, vitals] : working) {
    silent.erase(id);
    if (view.members.at(id).duty == Duty::active) groups[group_of(id)].emplace(id, vitals);
  }
  Fitness fitness{.reads = view.tolerates(silent), .commits = can_commit(view, working)};
  for (const auto& [number, group] : groups) judge_group(view, group, fitness);
  return fitness;
}

std::size_t least_commit_copies(const ClusterView& view, const NodeSet& read_only) {
  const Tolerance& tolerance = view.settings.quorums.write;
  const auto stores = [&](const auto& member) {
    return member.second.serves() && !read_only.contains(member.first);
  };
  const bool few = std::cmp_less_equal(std::ranges::count_if(view.members, stores), kMetadataReplicas);
  return few && tolerance == Tolerance() ? 2 : tolerance.copies();
}

bool may_acknowledge(const ClusterView& view, const NodeSet& read_only, const NodeSet& keepers) {
  return least_commit_copies(view, read_only) == 2 ? keepers.size() >= 2
                                                   : view.settings.quorums.write.outlasted_by(keepers);
}

}  // namespace microtome::control
