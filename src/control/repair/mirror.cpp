#include "control/repair/mirror.h"

#include <algorithm>

#include "control/repair/mirror_join.h"
#include "geometry/grid.h"

namespace microtome::control {
namespace {

constexpr Duration kShortestPassOver = 30s;
constexpr Duration kLongestPassOver = 1h;

std::shared_ptr<const catalog::Layout> share(std::vector<std::weak_ptr<const catalog::Layout>>& known,
                                             const catalog::Layout& layout) {
  for (const auto& candidate : known) {
    if (auto shared = candidate.lock(); shared && *shared == layout) return shared;
  }
  std::erase_if(known, [](const auto& candidate) { return candidate.expired(); });
  auto shared = std::make_shared<const catalog::Layout>(layout);
  known.push_back(shared);
  return shared;
}

using Subjects = std::unordered_multimap<VersionId, std::string>;

std::vector<std::string> subjects_of(const Subjects& subjects, VersionId id) {
  std::vector<std::string> found;
  for (auto [next, end] = subjects.equal_range(id); next != end; ++next) found.push_back(next->second);
  std::ranges::sort(found);
  return found;
}

void unlist(Subjects& subjects, VersionId id, const std::string& subject) {
  const auto [first, end] = subjects.equal_range(id);
  const auto listed = std::ranges::find(first, end, subject, &Subjects::value_type::second);
  MT_CHECK(listed != end);
  subjects.erase(listed);
}

// Call it before `scan`, the subject's state, changes. `id` is what the subject is to store.
void note_stored(Mirror& mirror, const std::string& subject, const ScanState& scan,
                 std::optional<VersionId> id) {
  if (scan.layout) {
    unlist(mirror.stored_by, scan.id, subject);
    if (mirror.stored_by.count(scan.id) < 2) mirror.twins.erase(scan.id);
  }
  if (!id) return;
  if (mirror.stored_by.contains(*id)) mirror.twins.insert(*id);
  mirror.stored_by.emplace(*id, subject);
}

// `record` is null for a tombstone.
void place(Mirror& mirror, const std::string& subject, const catalog::ScanRecord* record,
           const Whereabouts& where, Time now, const catalog::Placement* placement = nullptr) {
  ScanState& scan = mirror.scans[subject];
  const auto layout = record != nullptr ? share(mirror.layouts, record->layout) : nullptr;
  const VersionId id = record != nullptr ? record->id() : 0;
  note_stored(mirror, subject, scan, record != nullptr ? std::optional(id) : std::nullopt);
  const bool placed_anew = layout != scan.layout || id != scan.id;
  if (placed_anew || (scan.target != nullptr) != where.target.has_value()) scan.placed = now;
  scan.layout = layout;
  if (std::exchange(scan.id, id) != id) scan.lost_extents = 0;
  scan.shape = record != nullptr ? record->shape() : geometry::Shape{};
  scan.extents = record != nullptr ? geometry::extent_count(scan.shape) : 0;
  scan.target = where.target ? share(mirror.layouts, *where.target) : nullptr;
  scan.strays.assign(where.strays.begin(), where.strays.end());
  if (placed_anew) {
    scan.holders.clear();
    if (record != nullptr)
      scan.holders = placement != nullptr ? placement->nodes() : record->placement()->nodes();
    scan.missing.clear();
    mirror.incomplete.erase(subject);
    scan.spares.clear();
    scan.stall.reset();
    mirror.reaudit(subject);
  }
  mirror.attention.insert(subject);
}

void place_deleted(Mirror& mirror, const ScanEntry& entry, Time now) {
  const CommitRecord& commit = entry.commit;
  auto extracted = mirror.deletions.extract(commit.name);
  const std::vector<Deletion> before = extracted ? std::move(extracted.mapped()) : std::vector<Deletion>();
  for (const Deleted& old : commit.deleted) {
    const VersionId id = old.record.id();
    const Deletion news{id, old.number(), now, old.own_clock ? std::nullopt : std::optional(old.unix_ms)};
    const auto known = std::ranges::find_if(
        before, [&](const Deletion& one) { return one.id == id && one.version == news.version; });
    mirror.deletions[commit.name].push_back(known == before.end() ? news : *known);
    if (commit.stored(id) != &old.record) continue;
    const std::string subject = deleted_subject(commit.name, id);
    const auto where = entry.whereabouts.find(id);
    ScanState& scan = mirror.scans[subject];
    mirror.totals.count(scan, -1);
    place(mirror, subject, &old.record, where == entry.whereabouts.end() ? Whereabouts() : where->second,
          now);
    scan.rank = commit.rank();
    scan.deleted_stamp_ms = old.stamp_ms;
    mirror.totals.count(scan, 1);
  }
  for (const Deletion& one : before) {
    if (commit.stored(one.id) != nullptr && !commit.is_current(one.id)) continue;
    const std::string subject = deleted_subject(commit.name, one.id);
    note_stored(mirror, subject, mirror.scan(subject), std::nullopt);
    mirror.by_serial.erase(mirror.scan(subject).serial);
    mirror.totals.count(mirror.scan(subject), -1);
    mirror.attention.erase(subject);
    mirror.incomplete.erase(subject);
    mirror.scans.erase(subject);
  }
}

// Moves the nodes of one sorted container to another. That takes no search if they stay neighbours.
template <class Sorted>
void splice(Sorted& to, Sorted& from) {
  for (auto next = to.end(); !from.empty();) next = to.insert(next, from.extract(std::prev(from.end())));
}

// The same for hash tables. Their own `merge` may rehash all of `to`, and leave no room for the next.
template <class Hashed>
void pour(Hashed& to, Hashed& from) {
  while (!from.empty()) to.insert(from.extract(from.begin()));
}

}  // namespace

bool join(Mirror& whole, Mirror& part) {
  if (part.scans.empty()) return true;
  if (const auto next = whole.scans.lower_bound(part.scans.begin()->first);
      next != whole.scans.end() && next->first <= part.scans.rbegin()->first)
    return false;
  std::map<const catalog::Layout*, std::shared_ptr<const catalog::Layout>> shared{{nullptr, nullptr}};
  for (const auto& known : part.layouts) {
    if (const auto layout = known.lock()) shared[layout.get()] = share(whole.layouts, *layout);
  }
  for (auto& [subject, scan] : part.scans) {
    scan.layout = shared.at(scan.layout.get());
    scan.target = shared.at(scan.target.get());
    if (scan.serial != 0) scan.serial += whole.last_serial;
    whole.totals.count(scan, 1);
  }
  while (!part.by_serial.empty()) {
    auto node = part.by_serial.extract(part.by_serial.begin());
    node.key() += whole.last_serial;
    whole.by_serial.insert(whole.by_serial.end(), std::move(node));
  }
  whole.last_serial += part.last_serial;
  for (const auto& [id, subject] : part.stored_by) {
    if (whole.stored_by.contains(id)) whole.twins.insert(id);
  }
  whole.twins.merge(part.twins);
  pour(whole.stored_by, part.stored_by);
  pour(whole.ended_by, part.ended_by);
  pour(whole.ranks_by_hash, part.ranks_by_hash);
  splice(whole.scans, part.scans);
  splice(whole.deletions, part.deletions);
  splice(whole.attention, part.attention);
  return true;
}

bool names_node(const catalog::Layout& layout, NodeId node) {
  return std::ranges::binary_search(layout.members, node, {}, &catalog::Layout::Member::node);
}

bool ScanState::may_be_mended() const {
  std::uint64_t copies = 0;
  for (const auto& [node, count] : missing) copies += count;
  const auto unexpected = [&](const auto& spare) { return !std::ranges::binary_search(strays, spare.first); };
  return copies > 0 && (copies != layout->copies() * lost_extents || std::ranges::any_of(spares, unexpected));
}

void Totals::count(const ScanState& scan, int sign) {
  const auto add = [sign](auto& counts, const auto& key) {
    const auto entry = counts.try_emplace(key).first;
    if ((entry->second += sign) == 0) counts.erase(entry);
  };
  for (const NodeId node : scan.replicas) add(replicas, node);
  if (!scan.layout) return;
  (scan.deleted_stamp_ms ? deleted_versions : scans) += sign;
  if (!scan.deleted_stamp_ms) extents += std::int64_t{sign} * scan.extents;
  add(layouts, scan.layout);
  if (scan.target) add(targets, scan.target);
  for (const NodeId node : scan.holders) add(holders, node);
}

bool NodeState::pass_over(Time now) {
  if (now < passed_over_until) return false;
  const bool again = passed_over_for > 0s && now - passed_over_until < kLongestPassOver;
  passed_over_for = again ? std::min(2 * passed_over_for, kLongestPassOver) : kShortestPassOver;
  passed_over_until = now + passed_over_for;
  return true;
}

Duration NodeState::absence(Time now) const {
  const Duration elapsed = now - since.value_or(now);
  return up ? std::max<Duration>(earlier_absence - elapsed, 0s) : earlier_absence + elapsed;
}

// One long absence is not held against a node, or a restart just after its return would lose it again.
void NodeState::set_up(bool is_up, Time now, Duration lost_after) {
  if (since && up == is_up) return;
  const Duration total = absence(now);
  if (is_up) flaps = earlier_absence > 0s && (flaps || total >= lost_after);
  earlier_absence = total < lost_after ? total : flaps ? lost_after : 0s;
  up = is_up;
  since = now;
}

Result<> Mirror::apply(const catalog::Entry& entry, Time now) {
  const std::string& key = entry.key;
  if (entry.value.empty()) {
    pending.erase(key);
    garbage.erase(key);
  } else if (key.starts_with(key::kScans)) {
    ScanEntry scan = MT_TRY(parse_row<ScanEntry>(entry)).value;
    const bool new_name = !scans.contains(scan.commit.name);
    apply_scan(scan, now);
    // Behind a name that appears while the mirror follows there is no earlier state for a search to want.
    // Otherwise each search of an import would help to finish every commit in flight.
    if (new_name && proven && !std::exchange(scan.replicated, true)) search_index.put(scan);
  } else if (key.starts_with(key::kPending)) {
    pending[key] = {MT_TRY(parse_row<Pending>(entry)), now};
  } else if (key.starts_with(key::kGarbage)) {
    auto row = MT_TRY(parse_row<Garbage>(entry));
    garbage.try_emplace(key, Aged<Garbage>{{}, now}).first->second.row = std::move(row);
  } else if (key.starts_with(key::kMembers)) {
    const auto row = MT_TRY(parse_row<Member>(entry));
    members[row.value.id] = row;
  } else if (key.starts_with(key::kDecisions)) {
    decisions[key] = MT_TRY(parse_row<Decision>(entry));
  } else if (key == key::kMeta) {
    meta = MT_TRY(parse_row<Meta>(entry));
  }
  return {};
}

void Mirror::apply_scan(const ScanEntry& entry, Time now) {
  search_index.put(entry);
  apply_unindexed(entry, now, nullptr);
}

void Mirror::apply_unindexed(const ScanEntry& entry, Time now, const catalog::Placement* placement) {
  const CommitRecord& commit = entry.commit;
  ScanState& scan = scans[commit.name];
  totals.count(scan, -1);
  scan.replicated = entry.replicated && !commit.renaming() && commit.ended_lineages.empty();
  for (const VersionId id : std::exchange(scan.ended, commit.ended)) unlist(ended_by, id, commit.name);
  for (const VersionId id : scan.ended) ended_by.emplace(id, commit.name);
  ranks_by_hash[name_hash(commit.name)] = commit.rank();
  scan.replicas.assign(entry.replicas.begin(), entry.replicas.end());
  if (scan.rebalance != entry.wants_rebalance()) {
    scan.stall.reset();
    scan.rebalance_refused = false;
  }
  scan.rebalance = entry.wants_rebalance();
  place(*this, commit.name, commit.record ? &*commit.record : nullptr, {entry.target, entry.strays}, now,
        placement);
  if (std::exchange(scan.rank, commit.rank()).layout_epoch != commit.rank().layout_epoch)
    reaudit(commit.name);
  if (const bool has_marks = commit.record && commit.record->has_marks;
      has_marks != (scan.marks_noted_ms != 0)) {
    scan.marks_noted_ms = has_marks ? commit.stamp_ms : 0;
    reaudit(commit.name);
  }
  totals.count(scan, 1);
  place_deleted(*this, entry, now);
}

void Mirror::reaudit(const std::string& subject) {
  ScanState& state = scan(subject);
  by_serial.erase(state.serial);
  state.serial = ++last_serial;
  if (state.layout) by_serial[state.serial] = subject;
}

ScanState& Mirror::scan(const std::string& subject) {
  const auto found = scans.find(subject);
  return found == scans.end() ? blank = {} : found->second;
}

ScanState& Mirror::scan(const catalog::ScanRecord& record) {
  ScanState& current = scan(record.info.name);
  return current.id == record.id() ? current : scan(deleted_subject(record.info.name, record.id()));
}

void Mirror::date_deletions(std::int64_t agreed_ms, Time now) {
  for (auto& [name, list] : deletions) {
    for (Deletion& one : list) {
      if (const auto then_ms = std::exchange(one.unix_ms, std::nullopt))
        one.since = std::min<Time>(one.since, now - (1ms * (agreed_ms - *then_ms)));
    }
  }
}

void Mirror::enter(std::uint64_t catalog_epoch) {
  if (std::exchange(epoch, catalog_epoch) == catalog_epoch) return;
  proven = false;
  for (auto& [id, node] : nodes) node.survey_stamp.reset();
}

Rank Mirror::rank_of(std::uint64_t hash) const {
  const auto found = ranks_by_hash.find(hash);
  return found == ranks_by_hash.end() ? Rank() : found->second;
}

std::vector<std::string> Mirror::storing(VersionId id) const { return subjects_of(stored_by, id); }

std::optional<std::string> Mirror::subject_of(VersionId id) const {
  if (auto subjects = storing(id); !subjects.empty()) return std::move(subjects.back());
  if (auto names = subjects_of(ended_by, id); !names.empty()) return std::move(names.front());
  return std::nullopt;
}

std::uint64_t Mirror::findings(const ScanState& scan) const {
  std::uint64_t digest = 0;
  for (const auto* counts : {&scan.missing, &scan.spares}) {
    for (const auto& [id, count] : *counts) digest = mix64(mix64(digest + id + node(id).audit_stamp) + count);
    ++digest;
  }
  return digest;
}

const NodeState& Mirror::node(NodeId id) const {
  static const NodeState kUnknown;
  const auto found = nodes.find(id);
  return found == nodes.end() ? kUnknown : found->second;
}

}  // namespace microtome::control
