#include <algorithm>
#include <cmath>
#include <deque>
#include <ranges>

#include "control/repair/replica_audit.h"

namespace microtome::control {
namespace {

constexpr Duration kAuditTime = 5s;
constexpr Duration kAssessTime = 4s;
// Past either, the shares of one absent rack are estimated as even ones, which needs no placement.
constexpr std::uint64_t kMaxCountedExtents = 50'000'000;
constexpr std::size_t kMaxPlacedScans = 10'000;  // That are degraded.

// Every member is in one of the first three, unless it is forgotten.
struct Attendance {
  NodeSet present;
  NodeSet away;
  NodeSet lost;
  NodeSet diskless;           // Among the present.
  NodeSet with_failed_disks;  // The others of them that cannot read a disk.
  std::uint64_t digest = 0;
};

Attendance take_attendance(const ClusterView& view, const LiveNodes& live, const NodeSet& unaudited) {
  Attendance nodes;
  for (const auto& [node, vitals] : live) {
    if (unaudited.contains(node)) continue;
    nodes.present.insert(node);
    if (vitals.readable && vitals.failed_disk) nodes.with_failed_disks.insert(node);
    if (vitals.readable) continue;
    nodes.diskless.insert(node);
    nodes.digest = mix64(nodes.digest - node - 1);
  }
  for (const NodeId node : view.nodes()) {
    if (nodes.present.contains(node)) continue;
    const bool lost = view.members.at(node).lost && !live.contains(node);
    (lost ? nodes.lost : nodes.away).insert(node);
    nodes.digest = mix64(nodes.digest + (2ULL * node) + (lost ? 1 : 2));
  }
  return nodes;
}

// Placement::shares_among. Without cubes it takes milliseconds, and is the same for all versions of a layout.
class Shares {
 public:
  catalog::Shares among(const ScanState& scan, const std::vector<NodeId>& nodes) {
    if (scan.layout->has_cubes()) return scan.version().placement()->shares_among(nodes);
    const auto [known, first] = known_.try_emplace({scan.layout.get(), nodes});
    if (first) known->second = scan.version().placement()->shares_among(nodes);
    return known->second;
  }

 private:
  std::map<std::pair<const catalog::Layout*, std::vector<NodeId>>, catalog::Shares> known_;
};

bool overlap(const catalog::Shares& shares) { return shares[2] + shares[3] > 0; }

// A version that is short of copies, taken out of the mirror so that nodes can be asked about it.
struct DegradedScan {
  std::string name;
  ScanState scan;
  std::vector<NodeId> absent;  // Of its holders.
};

// The condition of the extents from `first` to before `end`, or nothing if a node did not answer. Nodes of
// which the audits found nothing to say are not asked.
std::optional<Condition> assess(const Context& context, const ScanState& scan, const Attendance& nodes,
                                ExtentId first, ExtentId end) {
  std::map<NodeId, Duration> waits;
  for (const auto* counts : {&scan.missing, &scan.spares}) {
    for (const auto& [node, count] : *counts) waits[node] = kAssessTime;
  }
  NodeSet strays(scan.strays.begin(), scan.strays.end());
  if (scan.target) strays.merge(nodes_of(*scan.target));
  for (const NodeId node : strays) waits[node] = kAssessTime;
  std::erase_if(waits, [&](const auto& wait) { return !nodes.present.contains(wait.first); });
  auto found = locate(context, {scan.version(), first, end}, waits);
  if (found.size() < waits.size()) return std::nullopt;
  for (const NodeId node : nodes.present) found.try_emplace(node);
  // A silent holder has its own share. Taking it for a stray too would make it needed for every other extent.
  std::erase_if(strays, [&](NodeId node) { return names_node(*scan.layout, node); });
  return Copies(scan.version(), found, first, end).condition(nodes.away, nodes.lost, nodes.diskless, strays);
}

// Extends the scan's assessment until it is complete, a node fails to answer, or the deadline has passed.
void assess_further(const Context& context, ScanState& scan, const Attendance& nodes, Time deadline) {
  while (scan.assessed_end < scan.extents && context.runtime.now() < deadline) {
    const ExtentId end = std::min(scan.extents, scan.assessed_end + context.part_extents);
    auto part = assess(context, scan, nodes, scan.assessed_end, end);
    if (!part) return;
    Condition& sum = scan.condition;
    sum.two_copies += part->two_copies;
    sum.one_copy += part->one_copy;
    sum.unreachable += part->unreachable;
    sum.lost += part->lost;
    sum.damaged |= part->damaged;
    sum.needed.merge(part->needed);
    scan.assessed_end = end;
  }
}

// Another tally may have got further meanwhile.
void keep_assessment(ScanState& kept, const ScanState& scan) {
  if (kept.assessed == scan.assessed && kept.assessed_end >= scan.assessed_end) return;
  kept.condition = scan.condition;
  kept.assessed = scan.assessed;
  kept.assessed_end = scan.assessed_end;
}

// From counts alone, so it takes no extent to be missing on two nodes that answer.
Condition estimate(const ScanState& scan, const catalog::Shares& absent) {
  const auto part = [&](double share) { return static_cast<std::uint64_t>(std::ceil(scan.extents * share)); };
  const bool three = scan.layout->copies() == 3;
  Condition condition{.one_copy = three ? part(absent[2]) : 0, .unreachable = part(absent[three ? 3 : 2])};
  std::uint64_t lack_one = part(absent[1]);
  for (const auto& [node, missing] : scan.missing) lack_one += missing;
  const std::uint64_t rest =
      scan.extents - std::min<std::uint64_t>(scan.extents, condition.one_copy + condition.unreachable);
  (three ? condition.two_copies : condition.one_copy) = std::min(lack_one, rest);
  return condition;
}

void add(Tally& tally, const std::string& name, const Condition& condition, const Attendance& nodes) {
  const std::uint64_t short_of_copies =
      condition.two_copies + condition.one_copy + condition.unreachable + condition.lost;
  tally.under_replicated += short_of_copies;
  tally.two_copies += condition.two_copies;
  tally.one_copy += condition.one_copy;
  tally.unreachable += condition.unreachable;
  tally.lost += condition.lost;
  tally.degraded_scans += short_of_copies > 0 ? 1 : 0;
  if (condition.damaged) tally.damaged_scans.push_back(name);
  if (!condition.damaged && condition.unreachable > 0) tally.unreachable_scans.push_back(name);
  for (const NodeId node : condition.needed) {
    ++tally.needed_by[node];
    tally.in_use.insert(node);
  }
  // Nothing remembers what a failed disk holds. It does not keep its node in use, or no drain would end.
  for (const NodeId node : nodes.with_failed_disks) {
    if (condition.damaged && !condition.needed.contains(node)) ++tally.needed_by[node];
  }
}

void check_racks(Tally& tally, const ClusterView& view, const catalog::Layout& layout) {
  std::map<std::uint32_t, std::vector<NodeId>> racks;
  for (const auto& placed : layout.members) {
    const auto member = view.members.find(placed.node);
    if (member != view.members.end() && member->second.rack != 0)
      racks[member->second.rack].push_back(placed.node);
  }
  for (const auto& [rack, nodes] : racks) {
    if (!layout.separates(nodes)) tally.racks_with_both_copies.insert(rack);
  }
}

// Whether some of its extents may have three copies in fewer racks, though the cluster has three.
bool lacks_third_rack(const ClusterView& view, const catalog::Layout& layout) {
  if (layout.copies() < 3) return false;
  std::vector<catalog::Layout::Member> all;
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::active) all.push_back({id, member.rack});
  }
  const auto moved = [&](const catalog::Layout::Member& placed) {
    return view.members.contains(placed.node) && view.members.at(placed.node).rack != placed.rack;
  };
  return catalog::count_racks(all, 3) == 3 &&
         (layout.racks_spanned() < 3 || std::ranges::any_of(layout.members, moved));
}

// Whether one rack may hold two of an extent's three copies.
bool doubles_in_a_rack(const catalog::Layout& layout) {
  return layout.copies() == 3 && layout.racks_spanned() < 3;
}

// For absent holders that are all in one rack, as if every holder had an equal share. Where that rack may
// hold two copies of an extent, it errs towards too many such extents.
catalog::Shares even_shares(const DegradedScan& degraded) {
  const catalog::Layout& layout = *degraded.scan.layout;
  const auto absent = static_cast<double>(degraded.absent.size());
  const auto holders = static_cast<double>(degraded.scan.holders.size());
  const double copies = static_cast<double>(layout.copies()) * absent / holders;
  const double any = std::min(1.0, copies);
  const double two =
      absent > 1 && doubles_in_a_rack(layout) ? std::min(any, copies * (absent - 1) / (holders - 1)) : 0;
  return {1 - any, any - two, two};
}

// The holders that are absent or lack extents, in rising order.
std::vector<NodeId> short_nodes_of(const DegradedScan& degraded) {
  std::vector<NodeId> nodes = degraded.absent;
  for (const auto& [node, missing] : degraded.scan.missing) nodes.push_back(node);
  std::ranges::sort(nodes);
  return nodes;
}

// Whether the layout alone shows that every extent has a copy, and `even_shares` can tell how many.
bool fits_even_shares(const ScanState& scan, const std::vector<NodeId>& short_nodes) {
  if (short_nodes.size() < 2) return true;
  return short_nodes.size() >= scan.layout->copies() && scan.layout->separates(short_nodes) &&
         (scan.missing.empty() || !doubles_in_a_rack(*scan.layout));
}

// Until the scan has been assessed, any holder that cannot be read may have its only copies.
void add_unassessed(Tally& tally, const ScanState& scan, const Attendance& nodes) {
  ++tally.unassessed_scans;
  tally.unassessed_extents += scan.extents - scan.assessed_end;
  for (const NodeId node : scan.holders) {
    if (!nodes.present.contains(node) || nodes.diskless.contains(node) ||
        nodes.with_failed_disks.contains(node))
      ++tally.needed_by[node];
  }
}

// Removing a damaged scan ends the alarm. But `undelete` can bring it back, so its only copies are still
// needed. The layout may have dropped their nodes, so any that cannot be read may have them.
void add_deleted(Tally& tally, const Condition& condition, bool unassessed, const Attendance& nodes,
                 const ClusterView& view) {
  if (condition.unreachable + condition.lost == 0) {
    tally.under_replicated += condition.one_copy + condition.two_copies;
    tally.two_copies += condition.two_copies;
    tally.one_copy += condition.one_copy;
    if (!unassessed) return;
  }
  for (const auto& [node, member] : view.members) {
    const bool readable = nodes.present.contains(node) && !nodes.diskless.contains(node);
    const bool unread = !readable || nodes.with_failed_disks.contains(node);
    const bool needed = condition.needed.contains(node);
    if (needed || (unread && (condition.damaged || unassessed))) ++tally.needed_by[node];
    if (needed && readable) tally.in_use.insert(node);
  }
}

// Counts what needs no call.
class Counter {
 public:
  Counter(Tally& tally, const Attendance& nodes, const ClusterView& view)
      : tally_(tally), nodes_(nodes), view_(view) {}

  void count_pending(const Mirror& mirror, Time now) {
    for (const auto& [key, pending] : mirror.pending) {
      if (is_idle_draft(pending, view_.settings, now)) continue;
      ++tally_.pending_ingests;
      tally_.in_use.insert(pending.row.value.nodes.begin(), pending.row.value.nodes.end());
    }
  }

  // Returns whether a version can be short of copies though its audits found nothing missing.
  bool count_totals(const Totals& totals) {
    tally_.scans = totals.scans;
    tally_.deleted_versions = totals.deleted_versions;
    tally_.extents = totals.extents;
    for (const auto& [node, count] : totals.replicas) tally_.in_use.insert(node);
    for (const auto& [target, count] : totals.targets) {
      tally_.moving_scans += count;
      tally_.in_use.merge(nodes_of(*target));
    }
    bool lacks_copy = false;
    for (const auto& [layout, count] : totals.layouts) {
      tally_.in_use.merge(nodes_of(*layout));
      check_racks(tally_, view_, *layout);
      if (lacks_third_rack(view_, *layout)) tally_.scans_in_two_racks += count;
      lacks_copy |= layout->copies() < view_.settings.copies;
    }
    return lacks_copy || !std::ranges::includes(nodes_.present, totals.holders | std::views::keys);
  }

  void note_if_degraded(const Mirror& mirror, const std::string& name, const ScanState& scan) {
    if (!scan.layout) return;
    const LayoutFacts& layout = facts_of(scan.layout);
    std::vector<NodeId> absent;
    if (!layout.absent.empty())
      std::ranges::set_intersection(scan.holders, layout.absent, std::back_inserter(absent));
    if (absent.empty() && scan.missing.empty() && !layout.lacks_copy) return;
    const std::uint64_t digest = mix64(mix64(nodes_.digest + scan.serial) + mirror.findings(scan));
    DegradedScan& added = degraded_.emplace_back(name, scan, std::move(absent));
    if (std::exchange(added.scan.assessed, digest) != digest) {
      added.scan.condition = {};
      added.scan.assessed_end = 0;
    }
    std::erase_if(added.scan.missing,
                  [&](const auto& missing) { return !nodes_.present.contains(missing.first); });
  }

  // The versions that are short of copies.
  [[nodiscard]] std::deque<DegradedScan>& degraded() { return degraded_; }

 private:
  struct LayoutFacts {
    std::vector<NodeId> absent;
    bool lacks_copy = false;
  };

  const LayoutFacts& facts_of(const std::shared_ptr<const catalog::Layout>& layout) {
    const auto [known, first] = layouts_.try_emplace(layout, LayoutFacts{});
    LayoutFacts& facts = known->second;
    if (!first) return facts;
    std::ranges::set_difference(layout->nodes(), nodes_.present, std::back_inserter(facts.absent));
    facts.lacks_copy = layout->copies() < view_.settings.copies;
    return facts;
  }

  Tally& tally_;
  const Attendance& nodes_;
  const ClusterView& view_;
  std::unordered_map<std::shared_ptr<const catalog::Layout>, LayoutFacts> layouts_;
  std::deque<DegradedScan> degraded_;
};

}  // namespace

// Where no extent has two of its holders among the nodes that are short, counts are enough.
Tally ReplicaAudit::tally(const LiveNodes& live) {
  Tally tally{.unaudited = audit(live, kAuditTime)};
  const auto view = context_.view.get();
  const Attendance nodes = take_attendance(*view, live, tally.unaudited);
  Shares shares;
  Counter counter(tally, nodes, *view);
  const bool any_may_be_short = with([&](const Mirror& mirror) {
    counter.count_pending(mirror, context_.runtime.now());
    tally.garbage_versions = mirror.garbage.size();
    return counter.count_totals(mirror.totals);
  });
  const ScanVisitor note = std::bind_front(&Counter::note_if_degraded, &counter);
  any_may_be_short ? for_each_scan(note) : for_each_in(&Mirror::incomplete, note);
  const bool many = counter.degraded().size() > kMaxPlacedScans || tally.extents > kMaxCountedExtents;
  const Time deadline = context_.runtime.now() + kAssessTime;
  for (DegradedScan& degraded : counter.degraded()) {
    ScanState& scan = degraded.scan;
    const std::vector<NodeId> short_nodes = short_nodes_of(degraded);
    const bool even = many && fits_even_shares(scan, short_nodes);
    const ExtentId resumed_at = scan.assessed_end;
    const bool in_doubt = resumed_at < scan.extents && !even && short_nodes.size() > 1 &&
                          (!scan.layout->has_cubes() || overlap(shares.among(scan, short_nodes)));
    const bool worth_counting = !many && !degraded.absent.empty();
    if (in_doubt || worth_counting) assess_further(context_, scan, nodes, deadline);
    if (scan.assessed_end > resumed_at)
      with([&](Mirror& mirror) { keep_assessment(mirror.scan(degraded.name), scan); });
    MT_CHECK(scan.assessed_end <= scan.extents);
    Condition found = scan.condition;
    if (scan.assessed_end < scan.extents) {
      found = estimate(scan, even || degraded.absent.empty() ? even_shares(degraded)
                                                             : shares.among(scan, degraded.absent));
      if (in_doubt && !scan.deleted_stamp_ms) add_unassessed(tally, scan, nodes);
    }
    if (scan.layout->copies() < view->settings.copies)
      found.two_copies = scan.extents - found.one_copy - found.unreachable - found.lost;
    if (!scan.deleted_stamp_ms) {
      add(tally, degraded.name, found, nodes);
    } else {
      add_deleted(tally, found, in_doubt && scan.assessed_end < scan.extents, nodes, *view);
    }
  }
  return tally;
}

}  // namespace microtome::control
