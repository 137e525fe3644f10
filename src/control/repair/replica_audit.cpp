#include "control/repair/replica_audit.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/kv/parallel_scan.h"
#include "control/kv/seal.h"
#include "control/recovery/rebuild.h"
#include "control/repair/mirror_join.h"

namespace microtome::control {
namespace {

constexpr std::size_t kBatchScans = 256;
constexpr std::size_t kScansAtOnce = 8192;  // Under the lock.
constexpr std::size_t kParsedAtOnce = 64;   // So many parsed entries stay in a core's cache.

// Returns whether the scan needs looking at.
bool note_count(std::map<NodeId, std::uint32_t>& counts, NodeId node, std::uint32_t count) {
  if (count > 0) counts[node] = count;
  return count > 0 || counts.erase(node) > 0;
}

}  // namespace

Result<> ReplicaAudit::load(catalog::Revision revision) {
  with([&](Mirror& mirror) {
    followed_ = revision;
    mirror.search_index = {};  // An earlier attempt may have left a part.
  });
  const auto apply = [&](const catalog::Entry& entry) -> Result<bool> {
    const std::scoped_lock lock(mutex_);
    if (const auto applied = mirror_.apply(entry, context_.runtime.now()); !applied)
      spdlog::error("{}", applied.error().message);
    return true;
  };
  MT_TRY(scan_range(context_.kv, {key::kMeta}, Freshness::linearizable, apply));
  for (const char* prefix : {key::kMembers, key::kDecisions, key::kPending})
    MT_TRY(scan_range(context_.kv, catalog::Range::under(prefix), Freshness::linearizable, apply));
  // The work under the lock is what limits many threads, so each page gets an index of its own.
  const auto take_in_page = [&](std::span<const catalog::Entry> page) {
    SearchIndex index;
    for (std::size_t first = 0; first < page.size(); first += kParsedAtOnce)
      take_in_scans(page.subspan(first, std::min(kParsedAtOnce, page.size() - first)), index);
    with([&](Mirror& mirror) { mirror.search_index.merge(std::move(index)); });
  };
  MT_TRY(scan_in_parallel(context_.runtime, context_.kv, catalog::Range::under(key::kScans), take_in_page));
  return scan_range(context_.kv, catalog::Range::under(key::kGarbage), Freshness::linearizable, apply);
}

void ReplicaAudit::take_in_scans(std::span<const catalog::Entry> entries, SearchIndex& index) {
  std::vector<std::pair<ScanEntry, bool>> scans;  // With whether each is sealed.
  scans.reserve(entries.size());
  for (const catalog::Entry& entry : entries) {
    auto row = parse_row<ScanEntry>(entry);
    if (!row) {
      spdlog::error("{}", row.error().message);
      continue;
    }
    if (entry.key == key::scan(row->value.commit.name)) index.put(row->value);
    scans.emplace_back(std::move(row->value), is_sealed(entry.value));
  }
  const auto apply_to = [&, now = context_.runtime.now()](Mirror& mirror) {
    for (const auto& [scan, sealed] : scans) {
      std::optional<catalog::Placement> placement;  // The process's shared ones would only be pushed out.
      if (const auto& record = scan.commit.record)
        placement.emplace(record->layout, record->id(), record->shape());
      mirror.apply_unindexed(scan, now, placement ? &*placement : nullptr);
      // An earlier release's entry is replicated again, which compares it with its commit records and adds
      // its checksum.
      if (!sealed) mirror.scan(scan.commit.name).commit_lost = true;
    }
  };
  Mirror part;
  apply_to(part);
  const std::scoped_lock lock(mutex_);
  if (!join(mirror_, part)) apply_to(mirror_);  // As when an earlier attempt has left some of them.
}

Result<> ReplicaAudit::load_commits(const NodeSet& nodes) {
  const auto live = [](const std::string&, const Rank& rank) { return !rank.removed; };
  return visit_newest(context_, survey_commits(context_, nodes), live,
                      [&](const ScanEntry& entry) -> Result<> {
                        with([&](Mirror& mirror) { mirror.apply_scan(entry, context_.runtime.now()); });
                        return {};
                      });
}

void ReplicaAudit::for_each_scan(const ScanVisitor& visit) {
  for (std::string from;;) {
    const std::scoped_lock lock(mutex_);
    auto next = mirror_.scans.lower_bound(from);
    for (std::size_t visited = 0; next != mirror_.scans.end() && visited < kScansAtOnce; ++next, ++visited)
      visit(mirror_, next->first, next->second);
    if (next == mirror_.scans.end()) return;
    from = next->first;
  }
}

void ReplicaAudit::for_each_in(std::set<std::string> Mirror::* subjects, const ScanVisitor& visit) {
  for (std::string from;;) {
    const std::scoped_lock lock(mutex_);
    const std::set<std::string>& all = mirror_.*subjects;
    auto next = all.lower_bound(from);
    for (std::size_t visited = 0; next != all.end() && visited < kScansAtOnce; ++next, ++visited)
      visit(mirror_, *next, mirror_.scan(*next));
    if (next == all.end()) return;
    from = *next;
  }
}

// One read is one snapshot, so whatever is no newer than the last snapshot's newest has been applied.
Result<std::vector<catalog::Entry>> ReplicaAudit::follow(Freshness freshness) {
  auto range = catalog::Range::under(key::kChanges);
  if (freshness == Freshness::linearizable) range.modified_after = followed();
  auto changes = MT_TRY(freshness == Freshness::any ? context_.kv.peek(range) : context_.kv.read(range));
  MT_TRY(check_entries(context_.kv, changes));
  const std::scoped_lock lock(mutex_);
  const catalog::Revision before = followed_;
  for (const auto& change : changes) {
    if (change.modified <= before) continue;
    followed_ = std::max(followed_, change.modified);
    const auto applied = mirror_.apply({change.key.substr(range.from.size()), change.value, change.modified},
                                       context_.runtime.now());
    if (!applied) spdlog::error("{}", applied.error().message);
  }
  return changes;
}

// A pass that a new loss stamp has voided still goes on to its end. Or a disk on which flaws keep turning up
// would keep the later scans from ever being audited.
std::optional<ReplicaAudit::Batch> ReplicaAudit::next_batch(NodeId node, std::uint64_t goal) {
  const std::scoped_lock lock(mutex_);
  NodeState& state = mirror_.nodes[node];
  const auto following = mirror_.by_serial.upper_bound(state.audit_cursor);
  const bool at_end = following == mirror_.by_serial.end() || following->first > goal;
  state.audit_cursor = at_end ? state.audited : std::max(state.audit_cursor, state.audited);
  Batch batch{state.audit_cursor, goal};
  std::map<const catalog::Layout*, std::uint32_t> layouts;
  for (auto next = mirror_.by_serial.upper_bound(batch.after);
       next != mirror_.by_serial.end() && next->first <= goal; ++next) {
    const ScanState& scan = mirror_.scans.at(next->second);
    auto& version = batch.request.versions.emplace_back(scan.id, scan.shape, AuditRequest::kNoShare);
    if (std::ranges::binary_search(scan.holders, node)) {
      const auto [layout, first] = layouts.try_emplace(scan.layout.get(), layouts.size());
      if (first) batch.request.layouts.push_back(*scan.layout);
      version.layout = layout->second;
    }
    batch.serials.push_back(next->first);
    if (batch.serials.size() == kBatchScans) {
      batch.last = next->first;
      break;
    }
  }
  if (!batch.serials.empty()) return batch;
  state.audited = std::max(state.audited, goal);
  return std::nullopt;
}

void ReplicaAudit::record(NodeId node, const Batch& batch, const AuditReply& reply) {
  const std::scoped_lock lock(mutex_);
  NodeState& state = mirror_.nodes[node];
  if (std::exchange(state.audit_stamp, reply.loss_stamp) != reply.loss_stamp) state.audited = 0;
  if (state.audited >= batch.after) state.audited = std::max(state.audited, batch.last);
  if (state.audit_cursor == batch.after) state.audit_cursor = batch.last;
  for (std::size_t k = 0; k < batch.serials.size(); ++k) {
    const auto name = mirror_.by_serial.find(batch.serials[k]);
    if (name == mirror_.by_serial.end()) continue;
    ScanState& scan = mirror_.scans.at(name->second);
    const bool lacks = note_count(scan.missing, node, reply.missing[k]);
    if (lacks) mirror_.incomplete.insert(name->second);
    if (scan.missing.empty()) mirror_.incomplete.erase(name->second);
    if (note_count(scan.spares, node, reply.spares[k]) || lacks) mirror_.attention.insert(name->second);
  }
}

NodeSet ReplicaAudit::audit(const LiveNodes& live, Duration budget) {
  const Time deadline = context_.runtime.now() + budget;
  const std::uint64_t goal = with([&](Mirror& mirror) {
    for (const auto& [node, vitals] : live) {
      NodeState& state = mirror.nodes[node];
      if (std::exchange(state.audit_stamp, vitals.loss_stamp) != vitals.loss_stamp) state.audited = 0;
    }
    return mirror.last_serial;
  });
  const auto view = context_.view.get();
  auto calls = context_.calls();
  std::map<NodeId, Batch> unfinished;
  const auto ask = [&](NodeId node) {
    unfinished.erase(node);
    if (auto batch = next_batch(node, goal)) {
      calls.start(view->peer(node), "holdings.audit", std::exchange(batch->request, {}), budget);
      unfinished[node] = *std::move(batch);
    }
  };
  for (const auto& [node, vitals] : live) ask(node);
  while (const auto answer = calls.next(deadline)) {
    const auto reply = Context::reply_as<AuditReply>(*answer);
    const Batch& batch = unfinished.at(answer->peer.id);
    if (!reply || reply->missing.size() != batch.serials.size() ||
        reply->spares.size() != batch.serials.size())
      continue;
    record(answer->peer.id, batch, *reply);
    if (context_.runtime.now() < deadline) ask(answer->peer.id);
  }
  NodeSet late;
  for (const auto& [node, batch] : unfinished) late.insert(node);
  return late;
}

}  // namespace microtome::control
