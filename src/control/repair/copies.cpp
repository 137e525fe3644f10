#include "control/repair/copies.h"

#include <algorithm>
#include <bit>
#include <ranges>

namespace microtome::control {
namespace {

std::uint8_t bit_of(const Holders& holders, NodeId node) {
  return holders.contains(node) ? 1U << holders.index_of(node) : 0;
}

bool lists(const Pulls& pulls, NodeId taker, NodeId source, ExtentId extent) {
  const auto sources = pulls.find(taker);
  if (sources == pulls.end()) return false;
  const auto extents = sources->second.find(source);
  return extents != sources->second.end() && extents->second.contains(extent);
}

// The items of one extent, in a vector that is sorted by `extent_of`. Nearly every search is for the extent
// of the `last` or for the next, and halving the whole vector for each took a tenth of a simulated repair's
// time.
template <class T>
std::span<const T> items_of(const std::vector<T>& items, ExtentId extent, ExtentId T::* extent_of,
                            std::size_t& last) {
  const auto is_before = [&](std::size_t at) { return at < items.size() && items[at].*extent_of < extent; };
  if (is_before(last)) ++last;
  if (is_before(last) || (last > 0 && !is_before(last - 1)))
    last = std::ranges::lower_bound(items, extent, {}, extent_of) - items.begin();
  std::size_t end = last;
  while (end < items.size() && items[end].*extent_of == extent) ++end;
  return std::span(items).subspan(last, end - last);
}

}  // namespace

ExtentCounts count_by_taker(const Pulls& pulls) {
  ExtentCounts counts;
  for (const auto& [taker, sources] : pulls) {
    for (const auto& [source, extents] : sources) counts[taker] += extents.ids.size();
  }
  return counts;
}

Copies::Copies(const catalog::Placed& version, const std::map<NodeId, Holding>& found, ExtentId first,
               ExtentId end)
    : id_(version.id),
      shape_(version.shape),
      dealing_(catalog::dealing_of(version.layout)),
      first_(first),
      end_(end),
      placement_(version.placement()),
      all_((1U << version.layout.copies()) - 1) {
  const ExtentId extents = version.extents();
  std::vector<ExtentId> short_extents;
  for (const auto& [node, holding] : found) {
    answered_.insert(answered_.end(), node);
    if (!holding.lacks.ids.empty()) lacking_.insert(node);
    short_extents.insert(short_extents.end(), holding.lacks.ids.begin(), holding.lacks.ids.end());
    for (const ExtentId extent : holding.spares.ids) {
      if (extent < extents) spares_.emplace_back(extent, node);
      if (holding.at_risk.contains(extent)) spares_at_risk_.emplace(extent, node);
    }
  }
  std::ranges::sort(spares_);
  std::vector<NodeId> silent;
  std::ranges::set_difference(placement_->nodes(), answered_, std::back_inserter(silent));
  std::ranges::copy(placement_->share(silent, first, end), std::back_inserter(short_extents));
  std::ranges::sort(short_extents);
  for (const ExtentId extent : short_extents) {
    if (extent >= extents || (!short_.empty() && short_.back().extent == extent)) continue;
    State& state = short_.emplace_back(extent);
    const Holders holders = placement_->holders(extent);
    for (const NodeId holder : holders) {
      const auto holding = found.find(holder);
      if (holding == found.end()) continue;
      if (!holding->second.lacks.contains(extent)) state.held |= bit_of(holders, holder);
      if (holding->second.at_risk.contains(extent)) state.served |= bit_of(holders, holder);
    }
    state.served |= state.held;
  }
}

Copies::State Copies::state_of(ExtentId extent) const {
  const auto found = items_of(short_, extent, &State::extent, last_short_);
  return found.empty() ? State{extent, all_, all_} : found.front();
}

const Copies::Move& Copies::move_to(const catalog::Layout& target) const {
  if (!last_move_.placement || last_move_.target != target) {
    const auto placement = catalog::Placement::of(target, id_, shape_);
    last_move_ = {target, placement, placement_->moved_in(*placement, first_, end_)};
  }
  return last_move_;
}

std::span<const Copies::Spare> Copies::spares_of(ExtentId extent) const {
  return items_of(spares_, extent, &Spare::first, last_spare_);
}

bool Copies::has(NodeId node, ExtentId extent) const {
  const std::uint8_t bit = bit_of(placement_->holders(extent), node);
  if (bit != 0) return (state_of(extent).held & bit) != 0;
  return serves(node, extent) && !spares_at_risk_.contains({extent, node});
}

bool Copies::serves(NodeId node, ExtentId extent) const {
  const std::uint8_t bit = bit_of(placement_->holders(extent), node);
  if (bit != 0) return (state_of(extent).served & bit) != 0;
  return std::ranges::count(spares_of(extent), node, &Spare::second) > 0;
}

std::vector<NodeId> Copies::sound_copies(ExtentId extent) const {
  std::vector<NodeId> nodes;
  std::ranges::copy_if(placement_->holders(extent), std::back_inserter(nodes),
                       [&](NodeId holder) { return has(holder, extent); });
  for (const Spare& spare : spares_of(extent)) {
    if (!spares_at_risk_.contains(spare)) nodes.push_back(spare.second);
  }
  return nodes;
}

void Copies::add_pull(Pulls& pulls, NodeId taker, ExtentId extent, std::span<const Pulls> tried) const {
  const auto offer = [&](NodeId source) {
    const auto was_tried = [&](const Pulls& round) { return lists(round, taker, source, extent); };
    if (std::ranges::any_of(tried, was_tried)) return false;
    pulls[taker][source].ids.push_back(extent);
    return true;
  };
  if (state_of(extent).served != 0 && offer(kAnyNode)) return;
  for (const Spare& spare : spares_of(extent)) {
    if (offer(spare.second)) break;
  }
}

Pulls Copies::pulls(const catalog::Layout& target, const NodeSet& takers,
                    std::span<const Pulls> tried) const {
  const Move& move = move_to(target);
  std::vector<ExtentId> extents;
  std::ranges::set_union(move.extents, short_ | std::views::transform(&State::extent),
                         std::back_inserter(extents));
  Pulls pulls;
  for (const ExtentId extent : extents) {
    for (const NodeId taker : move.placement->holders(extent)) {
      if (!has(taker, extent) && takers.contains(taker) && answered_.contains(taker))
        add_pull(pulls, taker, extent, tried);
    }
  }
  return pulls;
}

Pulls Copies::most_urgent(const Pulls& pulls) const {
  Pulls urgent;
  for (const auto& [taker, sources] : pulls) {
    for (const auto& [source, extents] : sources) {
      for (const ExtentId extent : extents.ids) {
        if (sound_copies(extent).size() < 2) urgent[taker][source].ids.push_back(extent);
      }
    }
  }
  return urgent;
}

Pulls Copies::spares_for_last_copies(const catalog::Layout& target, std::map<NodeId, std::uint64_t> room,
                                     const RackOf& rack_of) const {
  const Move& move = move_to(target);
  std::erase_if(room, [&](const auto& node) { return node.second == 0 || !answered_.contains(node.first); });
  Pulls pulls;
  const auto give = [&](NodeId taker, ExtentId extent) {
    add_pull(pulls, taker, extent, {});
    if (--room.at(taker) == 0) room.erase(taker);
  };
  std::vector<ExtentId> misplaced;
  for (const auto& [extent, held, served] : short_) {
    if (room.empty()) break;
    const std::vector<NodeId> sound = sound_copies(extent);
    const Holders heirs = move.placement->holders(extent);
    if (sound.size() >= 2 && !std::ranges::all_of(sound, [&](NodeId node) { return heirs.contains(node); }))
      misplaced.push_back(extent);
    if (sound.size() >= 2 || (served == 0 && spares_of(extent).empty())) continue;
    const std::uint32_t rack = sound.empty() ? 0 : rack_of(sound[0]);
    std::optional<std::tuple<bool, bool, std::uint64_t, NodeId>> best;
    for (const auto& [node, left] : room) {
      const std::tuple merit{rack == 0 || rack_of(node) != rack, heirs.contains(node), left, node};
      if (best < merit && !serves(node, extent)) best = merit;
    }
    if (best) give(std::get<NodeId>(*best), extent);
  }
  for (const ExtentId extent : misplaced) {
    if (std::ranges::all_of(placement_->holders(extent),
                            [&](NodeId node) { return answered_.contains(node); }))
      continue;
    for (const NodeId heir : move.placement->holders(extent)) {
      if (room.contains(heir) && !has(heir, extent)) give(heir, extent);
    }
  }
  for (auto& [taker, sources] : pulls) {
    for (auto& [source, extents] : sources) std::ranges::sort(extents.ids);
  }
  return pulls;
}

NodeSet Copies::sources_of(const Pulls::mapped_type& wanted) const {
  NodeSet sources;
  for (const auto& [source, extents] : wanted) {
    for (const ExtentId extent : extents.ids) {
      for (const NodeId holder : placement_->holders(extent)) {
        if (serves(holder, extent)) sources.insert(holder);
      }
      for (const Spare& spare : spares_of(extent)) sources.insert(spare.second);
    }
  }
  return sources;
}

Copies::Demand Copies::demand(const catalog::Layout& target) const {
  const Pulls all = pulls(target, nodes_of(target));
  Demand demand{count_by_taker(all), {}, count_by_taker(most_urgent(all)), {}};
  const Move& move = move_to(target);
  for (const ExtentId extent : move.extents) {
    const Holders before = placement_->holders(extent);
    const Holders after = move.placement->holders(extent);
    for (const NodeId node : after) {
      if (!before.contains(node)) demand.gainers.insert(node);
    }
    for (const NodeId node : before) {
      if (!after.contains(node)) ++demand.freed[node];
    }
  }
  return demand;
}

// The store salts its hash in a small layout, and the layout's size may have changed since. So both are
// tried.
Copies::DiskCounts Copies::disk_counts(NodeId node, std::uint32_t disks) const {
  DiskCounts all{{0, std::vector<DiskCount>(disks)}, {node, std::vector<DiskCount>(disks)}};
  for (const ExtentId extent : placement_->share({&node, 1}, first_, end_)) {
    const auto count = has(node, extent) ? &DiskCount::kept : &DiskCount::lacked;
    for (auto& [salt, counts] : all) ++(counts[dealing_.disk(id_, salt, extent, disks)].*count);
  }
  return all;
}

std::size_t Copies::weakened_by(const catalog::Layout& target, const NodeSet& gone) const {
  const Move& move = move_to(target);
  return std::ranges::count_if(move.extents, [&](ExtentId extent) {
    const Holders before = placement_->holders(extent);
    const Holders after = move.placement->holders(extent);
    const auto has_fewer = [&](auto holds) {
      const auto counts = [&](NodeId node) {
        return (this->*holds)(node, extent) ||
               (before.contains(node) && !answered_.contains(node) && !gone.contains(node));
      };
      return std::ranges::count_if(after, counts) <
             std::min(std::ranges::count_if(before, counts), std::ssize(after));
    };
    return has_fewer(&Copies::has) || has_fewer(&Copies::serves);
  });
}

Copies::Switch Copies::switch_to(const catalog::Layout& target, const NodeSet& gone) const {
  Switch effects{answered_, weakened_by(target, gone), strays_of(target)};
  for (const auto& [extent, held, served] : short_) {
    if (served != 0) continue;
    const Holders placed = placement_->holders(extent);
    const NodeSet holders(placed.begin(), placed.end());
    if (!spares_of(extent).empty()) {
      effects.only_spared.insert(holders);
    } else if (!std::ranges::includes(answered_, holders)) {
      ++effects.unfound[holders];
    }
  }
  return effects;
}

std::size_t Copies::Switch::hidden(const std::function<NodeSet()>& cut_off) const {
  const auto all_silent = [&](const NodeSet& holders) {
    return std::ranges::none_of(holders, [&](NodeId node) { return answered.contains(node); });
  };
  auto blocking = unfound;
  // If the move restores extents whose holders are all silent, only other such extents may block it.
  if (std::ranges::any_of(only_spared, all_silent))
    std::erase_if(blocking, [&](const auto& some) { return !all_silent(some.first); });
  if (blocking.empty()) return 0;
  const NodeSet nodes = cut_off();
  const auto may_be_in_reach = [&](const NodeSet& holders) {
    return std::ranges::any_of(holders, [&](NodeId holder) { return nodes.contains(holder); });
  };
  if (!std::ranges::all_of(only_spared, may_be_in_reach)) return 0;
  std::size_t count = 0;
  for (const auto& [holders, extents] : blocking) count += may_be_in_reach(holders) ? extents : 0;
  return count;
}

NodeSet Copies::strays_of(const catalog::Layout& target) const {
  const Move& move = move_to(target);
  NodeSet strays;
  for (const auto& [extent, node] : spares_) {
    if (!move.placement->holders(extent).contains(node)) strays.insert(node);
  }
  for (const ExtentId extent : move.extents) {
    const Holders after = move.placement->holders(extent);
    for (const NodeId holder : placement_->holders(extent)) {
      if (!after.contains(holder)) strays.insert(holder);
    }
  }
  return strays;
}

catalog::ExtentList Copies::unconfirmed() const {
  catalog::ExtentList extents{std::vector<ExtentId>(short_.size())};
  std::ranges::transform(short_, extents.ids.begin(), &State::extent);
  return extents;
}

catalog::ExtentList Copies::still_needed(std::span<const NodeId> nodes, const catalog::Layout& target,
                                         const NodeSet& claimed, const RackOf& rack_of) const {
  const auto next = catalog::Placement::of(target, id_, shape_);
  const NodeSet before(nodes.begin(), nodes.end() - 1);
  const auto wanted = static_cast<std::size_t>(std::popcount(all_));
  catalog::ExtentList extents = unconfirmed();
  std::erase_if(extents.ids, [&](ExtentId extent) {
    if (!std::ranges::binary_search(spares_, Spare(extent, nodes.back()))) return false;
    const Holders heirs = next->holders(extent);
    if (heirs.contains(nodes.back())) return false;
    std::vector<NodeId> others = sound_copies(extent);
    std::erase_if(others, [&](NodeId node) {
      return !before.contains(node) && !placement_->holders(extent).contains(node) &&
             !(heirs.contains(node) && claimed.contains(node));
    });
    std::set<std::uint32_t> racks;
    for (const NodeId node : others) racks.insert(rack_of(node));
    return others.size() >= wanted && (racks.size() >= wanted || racks.contains(rack_of(nodes.back())));
  });
  return extents;
}

NodeSet Copies::with_spares_of(const catalog::ExtentList& extents) const {
  NodeSet nodes;
  for (const auto& [extent, node] : spares_) {
    if (extents.contains(extent)) nodes.insert(node);
  }
  return nodes;
}

Condition Copies::condition(const NodeSet& away, const NodeSet& lost, const NodeSet& diskless,
                            const NodeSet& strays) const {
  const auto is_away = [&](NodeId node) { return away.contains(node); };
  const auto may_return = [&](NodeId node) { return is_away(node) || lost.contains(node); };
  const auto unread = [&](NodeId node) { return may_return(node) || diskless.contains(node); };
  NodeSet silent_strays;
  std::ranges::copy_if(strays, std::inserter(silent_strays, silent_strays.end()), may_return);
  const bool stray_is_away = std::ranges::any_of(silent_strays, is_away);
  Condition condition;
  bool needs_strays = false;
  for (const auto& [extent, held, served] : short_) {
    if (served != 0) {
      ++(std::popcount(held) < 2 ? condition.one_copy : condition.two_copies);
    } else if (const auto spares = spares_of(extent); !spares.empty()) {
      ++condition.unreachable;
      for (const Spare& spare : spares) condition.needed.insert(spare.second);
    } else {
      const Holders holders = placement_->holders(extent);
      ++(!silent_strays.empty() || std::ranges::any_of(holders, may_return) ? condition.unreachable
                                                                            : condition.lost);
      condition.damaged |= !stray_is_away && std::ranges::none_of(holders, is_away);
      std::ranges::copy_if(holders, std::inserter(condition.needed, condition.needed.end()), unread);
      needs_strays = true;
    }
  }
  if (needs_strays)
    std::ranges::copy_if(strays, std::inserter(condition.needed, condition.needed.end()), unread);
  return condition;
}

}  // namespace microtome::control
