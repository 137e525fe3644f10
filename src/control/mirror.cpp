#include "control/mirror.h"

#include <algorithm>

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

}  // namespace

bool names_node(const catalog::Layout& layout, NodeId node) {
  return std::ranges::binary_search(layout.members, node, {}, &catalog::Layout::Member::node);
}

bool ScanState::may_be_mended() const {
  std::uint64_t copies = 0;
  for (const auto& [node, count] : missing) copies += count;
  const auto unexpected = [&](const auto& spare) { return !std::ranges::binary_search(strays, spare.first); };
  return copies > 0 && (copies != 2 * lost_extents || std::ranges::any_of(spares, unexpected));
}

bool NodeState::pass_over(Time now) {
  if (now < passed_over_until) return false;
  const bool again = passed_over_for > 0s && now - passed_over_until < kLongestPassOver;
  passed_over_for = again ? std::min(2 * passed_over_for, kLongestPassOver) : kShortestPassOver;
  passed_over_until = now + passed_over_for;
  return true;
}

Result<> Mirror::apply(const catalog::Entry& entry, Time now) {
  const std::string& key = entry.key;
  if (entry.value.empty()) {
    pending.erase(key);
    garbage.erase(key);
  } else if (key.starts_with(key::kScans)) {
    apply_scan(MT_TRY(parse_row<ScanEntry>(entry)).value, now);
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
  const auto& record = entry.marker.record;
  ScanState& scan = scans[entry.marker.name];
  const auto layout = record ? share(layouts, record->layout) : nullptr;
  const VersionId id = record ? record->id() : 0;
  const bool placed_anew = layout != scan.layout || id != scan.id;
  if (placed_anew || (scan.target != nullptr) != entry.target.has_value()) scan.placed = now;
  scan.rank = entry.marker.rank();
  scan.marked = entry.marked;
  scan.ended = entry.marker.ended;
  scan.keepers.assign(entry.keepers.begin(), entry.keepers.end());
  scan.layout = layout;
  if (std::exchange(scan.id, id) != id) scan.lost_extents = 0;
  scan.shape = record ? geometry::shape_of(record->info) : geometry::Shape{};
  scan.extents = record ? geometry::extent_count(scan.shape) : 0;
  scan.target = entry.target ? share(layouts, *entry.target) : nullptr;
  if (scan.rebalance != entry.wants_rebalance()) {
    scan.stall.reset();
    scan.rebalance_refused = false;
  }
  scan.rebalance = entry.wants_rebalance();
  scan.strays.assign(entry.strays.begin(), entry.strays.end());
  if (placed_anew) {
    scan.holders = record ? record->placement()->nodes() : std::vector<NodeId>();
    scan.missing.clear();
    scan.spares.clear();
    scan.stall.reset();
    reaudit(entry.marker.name);
  }
  attention.insert(entry.marker.name);
}

void Mirror::reaudit(const std::string& name) {
  ScanState& scan = scans.at(name);
  by_serial.erase(scan.serial);
  scan.serial = ++last_serial;
  if (scan.layout) by_serial[scan.serial] = name;
}

void Mirror::enter(std::uint64_t catalog_epoch) {
  if (std::exchange(epoch, catalog_epoch) == catalog_epoch) return;
  proven = false;
  for (auto& [id, node] : nodes) node.survey_stamp.reset();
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
