#include "control/repair/census.h"

#include "control/repair/holdings.h"

namespace microtome::control {
namespace {

void keep_common(NodeSet& answered, const NodeSet& of_part, std::size_t part) {
  if (part == 0) answered = of_part;
  std::erase_if(answered, [&](NodeId node) { return !of_part.contains(node); });
}

}  // namespace

Census::Census(ExtentId extents, ExtentId part_extents, Survey survey, std::shared_ptr<CensusNotes> notes)
    : extents_(extents), part_extents_(part_extents), survey_(std::move(survey)), notes_(std::move(notes)) {}

Census::Census(Copies whole) : last_copies_(std::move(whole)) {}

Ranges::Run Census::extents_of(std::size_t part) const {
  const ExtentId first = part * part_extents_;
  return {first, part + 1 < parts() ? first + part_extents_ : ~ExtentId{0}};
}

Result<const Copies*> Census::copies(std::size_t part) {
  if (std::exchange(last_part_, part) != part) last_copies_.reset();
  if (!last_copies_) last_copies_ = MT_TRY(survey_(extents_of(part)));
  notes_->parts[part].overview = last_copies_->overview();
  return &*last_copies_;
}

Result<Copies::Overview> Census::overview() {
  Copies::Overview sum;
  for (std::size_t part = 0; part < parts(); ++part) {
    if (notes_->parts[part].overview.answered.empty()) std::ignore = MT_TRY(copies(part));
    const Copies::Overview& some = notes_->parts.at(part).overview;
    keep_common(sum.answered, some.answered, part);
    sum.lacking.insert(some.lacking.begin(), some.lacking.end());
    sum.lost += some.lost;
  }
  return sum;
}

Result<Copies::Demand> Census::demand(const catalog::Layout& target, std::size_t part) {
  auto& noted = notes_->parts[part].demands;
  for (const auto& [layout, demand] : noted) {
    if (layout == target) return demand;
  }
  return noted.emplace_back(target, MT_TRY(copies(part))->demand(target)).second;
}

Result<Copies::Demand> Census::demand(const catalog::Layout& target) {
  Copies::Demand sum;
  for (std::size_t part = 0; part < parts(); ++part) {
    Copies::Demand some = MT_TRY(demand(target, part));
    for (const auto& [node, extents] : some.extents) sum.extents[node] += extents;
    for (const auto& [node, extents] : some.urgent) sum.urgent[node] += extents;
    for (const auto& [node, extents] : some.freed) sum.freed[node] += extents;
    sum.gainers.merge(some.gainers);
  }
  return sum;
}

Result<std::optional<catalog::Layout::DiskSet>> Census::emptied_disks(NodeId node, std::uint32_t disks) {
  if (disks == 0 || disks > catalog::Layout::DiskSet::kMaxDisks) disks = 1;
  Copies::DiskCounts sum;
  for (std::size_t part = 0; part < parts(); ++part) {
    auto& noted = notes_->parts[part].disk_counts[{node, disks}];
    if (noted.empty()) noted = MT_TRY(copies(part))->disk_counts(node, disks);
    for (const auto& [salt, counts] : noted) {
      sum[salt].resize(disks);
      for (std::uint32_t disk = 0; disk < disks; ++disk) {
        sum[salt][disk].lacked += counts[disk].lacked;
        sum[salt][disk].kept += counts[disk].kept;
      }
    }
  }
  std::optional<catalog::Layout::DiskSet> best;
  std::size_t most_covered = 0;
  for (const auto& [salt, counts] : sum) {
    catalog::Layout::DiskSet found{disks, 0, salt};
    std::size_t covered = 0;
    for (std::uint32_t disk = 0; disk < disks; ++disk) {
      const auto [lacked, kept] = counts[disk];
      if (lacked <= 4 * kept) continue;  // What it has kept would move too.
      found.mask |= std::uint64_t{1} << disk;
      covered += lacked;
    }
    if (covered > std::exchange(most_covered, std::max(most_covered, covered))) best = found;
  }
  return best;
}

Result<Copies::Switch> Census::switch_to(const catalog::Layout& target, const NodeSet& gone) {
  Copies::Switch sum;
  for (std::size_t part = 0; part < parts(); ++part) {
    Copies::Switch some = MT_TRY(copies(part))->switch_to(target, gone);
    keep_common(sum.answered, some.answered, part);
    sum.weakened += some.weakened;
    sum.strays.merge(some.strays);
    for (const auto& [holders, extents] : some.unfound) sum.unfound[holders] += extents;
    sum.only_spared.merge(some.only_spared);
  }
  return sum;
}

// No trim begins with more than `kMaxSent` extents short, so past those any hash will do.
Result<std::uint64_t> Census::shortfall() {
  catalog::ExtentList extents;
  for (std::size_t part = 0; part < parts() && extents.ids.size() <= catalog::ExtentList::kMaxSent; ++part)
    std::ranges::copy(MT_TRY(copies(part))->unconfirmed().ids, std::back_inserter(extents.ids));
  return hash_shortfall(extents);
}

}  // namespace microtome::control
