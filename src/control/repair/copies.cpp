#include "control/repair/copies.h"

#include <algorithm>
#include <bit>

namespace microtome::control {
namespace {

constexpr std::uint8_t kBoth = 0b11;

std::uint8_t bit_of(const Holders& holders, NodeId node) {
  return (holders[0] == node ? 1 : 0) | (holders[1] == node ? 2 : 0);
}

bool lists(const Pulls& pulls, NodeId taker, NodeId source, ExtentId extent) {
  const auto sources = pulls.find(taker);
  if (sources == pulls.end()) return false;
  const auto extents = sources->second.find(source);
  return extents != sources->second.end() && extents->second.contains(extent);
}

}  // namespace

Copies::Copies(const catalog::Placed& version, const std::map<NodeId, Holding>& found)
    : id_(version.id),
      shape_(version.shape),
      placement_(version.placement()),
      held_(version.extents(), kBoth) {
  const std::size_t extents = held_.size();
  for (const auto& [node, holding] : found) {
    answered_.insert(node);
    if (!holding.lacks.ids.empty()) lacking_.insert(node);
    for (const ExtentId extent : holding.lacks.ids) {
      if (extent < extents) held_[extent] &= ~bit_of(placement_->holders(extent), node);
    }
    for (const ExtentId extent : holding.spares.ids) {
      if (extent < extents) spares_.emplace_back(extent, node);
    }
  }
  std::ranges::sort(spares_);
  std::vector<NodeId> silent;
  std::ranges::set_difference(placement_->nodes(), answered_, std::back_inserter(silent));
  for (ExtentId extent = 0; extent < extents && !silent.empty(); ++extent) {
    const Holders holders = placement_->holders(extent);
    for (const NodeId holder : holders) {
      if (std::ranges::binary_search(silent, holder)) held_[extent] &= ~bit_of(holders, holder);
    }
  }
  served_ = held_;
  for (const auto& [node, holding] : found) {
    for (const ExtentId extent : holding.at_risk.ids) {
      if (extent < extents) served_[extent] |= bit_of(placement_->holders(extent), node);
      if (holding.spares.contains(extent)) spares_at_risk_.emplace(extent, node);
    }
  }
}

std::span<const Copies::Spare> Copies::spares_of(ExtentId extent) const {
  return std::ranges::equal_range(spares_, extent, {}, &Spare::first);
}

bool Copies::has(NodeId node, ExtentId extent) const {
  const std::uint8_t bit = bit_of(placement_->holders(extent), node);
  return bit != 0 ? (held_[extent] & bit) != 0 : std::ranges::binary_search(spares_, Spare(extent, node));
}

bool Copies::serves(NodeId node, ExtentId extent) const {
  return has(node, extent) || (served_[extent] & bit_of(placement_->holders(extent), node)) != 0;
}

Pulls Copies::pulls(const catalog::Layout& target, const NodeSet& takers,
                    std::span<const Pulls> tried) const {
  const auto wanted = catalog::Placement::of(target, id_, shape_);
  Pulls pulls;
  for (ExtentId extent = 0; extent < held_.size(); ++extent) {
    for (const NodeId taker : wanted->holders(extent)) {
      if (has(taker, extent) || !takers.contains(taker) || !answered_.contains(taker)) continue;
      const auto offer = [&](NodeId source) {
        const auto was_tried = [&](const Pulls& round) { return lists(round, taker, source, extent); };
        if (std::ranges::any_of(tried, was_tried)) return false;
        pulls[taker][source].ids.push_back(extent);
        return true;
      };
      if (served_[extent] != 0 && offer(kAnyNode)) continue;
      for (const Spare& spare : spares_of(extent)) {
        if (offer(spare.second)) break;
      }
    }
  }
  return pulls;
}

Pulls Copies::most_urgent(const Pulls& pulls) const {
  const auto is_sound = [&](const Spare& spare) { return !spares_at_risk_.contains(spare); };
  Pulls urgent;
  for (const auto& [taker, sources] : pulls) {
    for (const auto& [source, extents] : sources) {
      for (const ExtentId extent : extents.ids) {
        if (std::popcount(held_[extent]) + std::ranges::count_if(spares_of(extent), is_sound) < 2)
          urgent[taker][source].ids.push_back(extent);
      }
    }
  }
  return urgent;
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

std::size_t Copies::weakened_by(const catalog::Layout& target, const NodeSet& gone) const {
  const auto wanted = catalog::Placement::of(target, id_, shape_);
  std::size_t weakened = 0;
  for (ExtentId extent = 0; extent < held_.size(); ++extent) {
    const Holders before = placement_->holders(extent);
    const Holders after = wanted->holders(extent);
    const auto counts = [&](NodeId node) {
      return serves(node, extent) ||
             (bit_of(before, node) != 0 && !answered_.contains(node) && !gone.contains(node));
    };
    if (std::ranges::count_if(after, counts) < std::ranges::count_if(before, counts)) ++weakened;
  }
  return weakened;
}

std::size_t Copies::hidden_by_a_move(const std::function<NodeSet()>& cut_off) const {
  const auto silent = [&](NodeId node) { return !answered_.contains(node); };
  const auto all_silent = [&](const Holders& holders) { return std::ranges::all_of(holders, silent); };
  std::vector<Holders> hidden;
  std::vector<Holders> with_spares;
  for (ExtentId extent = 0; extent < held_.size(); ++extent) {
    if (served_[extent] != 0) continue;
    const Holders holders = placement_->holders(extent);
    if (!spares_of(extent).empty()) {
      with_spares.push_back(holders);
    } else if (std::ranges::any_of(holders, silent)) {
      hidden.push_back(holders);
    }
  }
  // Or a bad copy beside a machine without power would make the next loss close many extents.
  if (std::ranges::any_of(with_spares, all_silent)) std::erase_if(hidden, std::not_fn(all_silent));
  if (hidden.empty()) return 0;
  const NodeSet nodes = cut_off();
  const auto may_be_in_reach = [&](const Holders& holders) {
    return nodes.contains(holders[0]) || nodes.contains(holders[1]);
  };
  return std::ranges::all_of(with_spares, may_be_in_reach) ? std::ranges::count_if(hidden, may_be_in_reach)
                                                           : 0;
}

NodeSet Copies::strays_of(const catalog::Layout& target) const {
  const auto wanted = catalog::Placement::of(target, id_, shape_);
  NodeSet strays;
  for (const auto& [extent, node] : spares_) {
    if (bit_of(wanted->holders(extent), node) == 0) strays.insert(node);
  }
  for (ExtentId extent = 0; extent < held_.size(); ++extent) {
    for (const NodeId holder : placement_->holders(extent)) {
      if (bit_of(wanted->holders(extent), holder) == 0) strays.insert(holder);
    }
  }
  return strays;
}

catalog::ExtentList Copies::unconfirmed() const {
  catalog::ExtentList extents;
  for (ExtentId extent = 0; extent < held_.size(); ++extent) {
    if (held_[extent] != kBoth) extents.ids.push_back(extent);
  }
  return extents;
}

catalog::ExtentList Copies::still_needed(std::span<const NodeId> nodes,
                                         const std::function<std::uint32_t(NodeId)>& rack_of) const {
  const NodeSet before(nodes.begin(), nodes.end() - 1);
  catalog::ExtentList extents = unconfirmed();
  std::erase_if(extents.ids, [&](ExtentId extent) {
    if (!std::ranges::binary_search(spares_, Spare(extent, nodes.back()))) return false;
    std::multiset<std::uint32_t> racks;  // One for each copy that counts.
    for (const NodeId holder : placement_->holders(extent)) {
      if (has(holder, extent)) racks.insert(rack_of(holder));
    }
    for (const Spare& spare : spares_of(extent)) {
      if (before.contains(spare.second) && !spares_at_risk_.contains(spare))
        racks.insert(rack_of(spare.second));
    }
    return racks.size() >= 2 && (*racks.begin() != *racks.rbegin() || racks.contains(rack_of(nodes.back())));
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
  for (ExtentId extent = 0; extent < held_.size(); ++extent) {
    if (served_[extent] != 0) {
      condition.one_copy += held_[extent] != kBoth ? 1 : 0;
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
