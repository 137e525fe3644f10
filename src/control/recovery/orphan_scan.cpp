#include "control/recovery/orphan_scan.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <unordered_map>

#include "control/kv/read_ahead.h"
#include "control/names/commit_store.h"
#include "control/names/names.h"
#include "control/names/rename_log.h"
#include "control/recovery/lost_changes.h"
#include "control/recovery/rebuild.h"

namespace microtome::control {
namespace {

constexpr Duration kCallTime = 10s;
constexpr Duration kTick = 500ms;
constexpr Duration kRevisitTime = 10min;  // A copy can land late, without any sign.
constexpr Duration kRevisitSpread = 2min;
constexpr Duration kRetryTime = 30s;
constexpr std::size_t kNodesPerStep = 16;
constexpr std::size_t kRecordsAtOnce = 16;  // A node syncs so many at a time.

// Each node has a period of its own, so the lists reach the controller as a trickle and not all at once.
Duration revisit_time(NodeId node) {
  return kRevisitTime - kRevisitSpread / 2 + Duration(mix64(node + 1) % kRevisitSpread.count());
}

// A version goes from pending to committed to garbage, so reading in that order cannot miss one. It can
// also go to a name that has been read already, which only the log of renames shows.
Result<> drop_accounted(const Context& context, Unaccounted& held) {
  const catalog::Revision mark = MT_TRY(rename_mark(context));
  for (const auto& row : MT_TRY(read_rows<Pending>(context.kv, key::kPending)))
    held.erase(catalog::version_id(row.value.name, row.value.nonce));
  MT_TRY(scan_range(context.kv, catalog::Range::under(key::kScans), Freshness::linearizable,
                    [&](const catalog::Entry& entry) -> Result<bool> {
                      const CommitRecord commit = MT_TRY(parse_row<ScanEntry>(entry)).value.commit;
                      for (const auto* record : commit.stored()) held.erase(record->id());
                      for (const VersionId id : commit.ended) held.erase(id);
                      return true;
                    }));
  for (const auto& row : MT_TRY(read_rows<Garbage>(context.kv, key::kGarbage))) held.erase(row.value.id);
  if (held.empty()) return {};
  for (const Renamed& one : MT_TRY(renamed_since(context, mark))) held.erase(one.id);
  return {};
}

// A commit record on any disk that is away could make a version current.
Result<> require_all(const Context& context, const NodeSet& whole) {
  NodeSet wanting = context.view.get()->nodes();
  std::erase_if(wanting, [&](NodeId node) { return whole.contains(node); });
  if (wanting.empty()) return {};
  return fail(Code::unavailable,
              "nothing was discarded, since nodes {} are silent or lack a disk; bring back or replace what "
              "`microtome status` names, or give them up with `microtome drain NODE --forget`",
              fmt::join(wanting, ", "));
}

Result<> fence_all(const Context& context, const Json& request) {
  NodeSet whole;
  for (const auto& [node, reply] :
       context.ask(context.view.get()->nodes(), "marker.fence", request, kCallTime)) {
    if (reply.value("every_disk", false)) whole.insert(node);
  }
  return require_all(context, whole);
}

// A discard must outlast the machines that took part in it. So this node and the others tell one another.
void share_discards(const Context& context, NodeSet nodes) {
  nodes.insert(context.self);
  const auto fences = context.ask<Fence>(nodes, "marker.fences", Json::object(), kSilence);
  std::set<VersionId> all;
  for (const auto& [node, fence] : fences) all.insert(fence.discarded.begin(), fence.discarded.end());
  std::erase_if(nodes, [&](NodeId node) {
    return !fences.contains(node) || fences.at(node).discarded.size() == all.size();
  });
  std::ignore = context.ask(nodes, "marker.fence", {{"ids", all}, {"discarded", all}}, kSilence);
}

// A version may have only two holders, so the rule for their records is "all but one" under any Quorums.
// A version floor shows that an operator has done without the commit records of lost nodes.
bool all_but_one(const Context& context, const NodeSet& nodes) {
  const auto view = context.view.get();
  const NodeSet wanted = view->settings.version_floor == 0 ? view->nodes() : view->witnesses();
  return std::ranges::count_if(wanted, [&](NodeId node) { return !nodes.contains(node); }) <= 1;
}

bool is_outdated(const RecordTag& record, const std::string& subject, const ScanState& scan) {
  if (record.name_hash != name_hash(name_in(subject))) return true;
  if (record.rank.stamp_ms < scan.marks_noted_ms) return true;
  return scan.deleted_stamp_ms ? record.rank.stamp_ms < *scan.deleted_stamp_ms
                               : std::pair(record.rank.version, record.rank.layout_epoch) <
                                     std::pair(scan.rank.version, scan.rank.layout_epoch);
}

// A rank does not show tags. So a record of the current version from before a forced rebuild is read once,
// and then replaced.
bool may_have_lost_tags(const Rank& held, const Rank& known, const Settings& settings) {
  return std::cmp_less(held.stamp_ms, settings.version_floor) && held < known && !held.removed &&
         !known.removed && held.version == known.version;
}

struct Stock {
  Unaccounted unaccounted;
  NodeSet listed;  // The nodes that answered.
};

Result<Stock> take_stock(const Context& context) {
  NodeSet nodes;
  for (const auto& [node, vitals] : context.probe(context.view.get()->nodes(), "node.ping"))
    nodes.insert(node);
  Unaccounted found;
  RecordIndex records;
  const NodeSet listed = list_held(context, nodes, [&](NodeId node, const std::vector<HeldVersion>& page) {
    for (const HeldVersion& held : page) {
      if (held.has_extents) found[held.id].insert(node);
      records.add(node, held);
    }
  });
  MT_TRY(drop_accounted(context, found));
  if (all_but_one(context, listed)) MT_TRY(name_rivals(context, records, found));
  return Stock{std::move(found), listed};
}

}  // namespace

Result<Unaccounted> find_unaccounted(const Context& context, bool discard) {
  const auto meta = MT_TRY(read_sound_meta(context));
  const std::uint64_t epoch = context.kv.epoch();
  const auto [found, listed] = MT_TRY(take_stock(context));
  if (!discard || found.empty()) return found;
  MT_TRY(require_all(context, listed));
  std::vector<VersionId> ids;
  MT_TRY(fence_all(context, {{"ids", ids}}));  // A fence stays, so an empty one shows first who lacks a disk.
  // The nodes first agree to refuse a late commit record of these versions. Then none may have one already.
  for (const auto& [id, holders] : found) ids.push_back(id);
  MT_TRY(fence_all(context, {{"ids", ids}}));
  const RebuildReport again = MT_TRY(rebuild(context, false));
  if (again.nodes < context.view.get()->nodes().size() || again.restored > 0 ||
      MT_TRY(read_sound_meta(context)).modified != meta.modified || context.kv.epoch() != epoch) {
    return fail(Code::conflict, "nothing was discarded, since the cluster changed meanwhile; try again");
  }
  MT_TRY(fence_all(context, {{"ids", ids}, {"discarded", ids}}));
  for (const auto& [id, holders] : found)
    MT_TRY(Change().require(meta).put(key::garbage(id), Garbage{id, "", 0, holders}).commit(context.kv));
  return found;
}

Duration OrphanScan::step() {
  const bool ready = audit_.with([&](const Mirror& mirror) {
    std::erase_if(visits_, [&](const auto& last) { return !mirror.node(last.first).up; });
    if (!mirror.proven || !mirror.sound()) return false;
    const std::uint64_t last = last_serial_.value_or(mirror.last_serial);
    for (auto next = mirror.by_serial.upper_bound(last); next != mirror.by_serial.end(); ++next)
      unsent_.insert(next->second);
    last_serial_ = mirror.last_serial;
    const auto discarded = [&](VersionId id) { return mirror.garbage.contains(key::garbage(id)); };
    for (const std::scoped_lock lock(mutex_); auto& [node, ids] : unaccounted_) std::erase_if(ids, discarded);
    return true;
  });
  if (!ready) return kTick;
  if (const LiveNodes nodes = due(); !nodes.empty()) (void)visit(nodes);  // A node that fails stays due.
  const Time start = context_.runtime.now();
  while (!unsent_.empty() && context_.runtime.now() < start + kTick) {
    if (send_records()) continue;
    unsent_.clear();
    visits_.clear();
  }
  if (!unsent_.empty()) return 0s;
  if (!suspects_.empty() && context_.runtime.now() >= next_judgement_) judge_suspects();
  return kTick;
}

// It lists what every node holds, so it is done once for each suspect.
void OrphanScan::judge_suspects() {
  NodeSet up;
  audit_.with([&](const Mirror& mirror) {
    for (const auto& [id, node] : mirror.nodes) {
      if (node.up) up.insert(id);
    }
  });
  if (!all_but_one(context_, up)) return;
  const auto stock = take_stock(context_);
  if (!stock || !all_but_one(context_, stock->listed)) {
    next_judgement_ = context_.runtime.now() + kCallTime;
    return;
  }
  judged_.merge(std::exchange(suspects_, {}));
  visits_.clear();
}

// Whatever fails here is found again by the next visit to that node, which is brought forward.
Result<> OrphanScan::send_records() {
  std::vector<std::string> subjects;
  std::vector<std::string> keys;
  while (!unsent_.empty() && subjects.size() < kRecordsAtOnce)
    keys.push_back(
        key::scan(name_in(subjects.emplace_back(std::move(unsent_.extract(unsent_.begin()).value())))));
  ReadAhead ahead(context_);
  MT_TRY(ahead.fetch(keys));
  const auto view = context_.view.get();
  const auto retry = [&](NodeId node) {
    visits_[node].next = std::min(visits_[node].next, context_.runtime.now() + kRetryTime);
  };
  auto calls = context_.calls();
  for (const std::string& subject : subjects) {
    const std::string name = name_in(subject);
    ScanRow row = MT_TRY(read_row<ScanEntry>(ahead, key::scan(name)));
    if (!row.value.replicated || row.value.commit.renaming()) row = MT_TRY(read_name(context_, name));
    const CommitRecord& commit = row.value.commit;
    const auto* record = commit.stored(audit_.with([&](Mirror& mirror) { return mirror.scan(subject).id; }));
    if (!commit.record && commit.version > 0 && subject == name)
      tell_holders(context_, std::nullopt, row.value);
    if (record == nullptr) continue;
    const Json request{{"id", record->id()}, {"marker", commit}};
    for (const NodeId node : holders_of(*record))
      visits_[node].listed ? calls.start(view->peer(node), "records.put", request, kSilence) : retry(node);
  }
  while (const auto answer = calls.next()) {
    if (!answer->fields) retry(answer->peer.id);
  }
  return {};
}

LiveNodes OrphanScan::due() {
  return audit_.with([&](const Mirror& mirror) {
    LiveNodes nodes;
    for (const auto& [id, node] : mirror.nodes) {
      const Visit& last = visits_[id];
      const bool wanted = last.loss_stamp != node.vitals.loss_stamp || (last.full && node.vitals.writable) ||
                          context_.runtime.now() >= last.next;
      if (node.up && wanted && nodes.size() < kNodesPerStep) nodes[id] = node.vitals;
    }
    return nodes;
  });
}

// The catalog is read after the nodes, so it knows whatever they listed, unless it has forgotten it.
Result<> OrphanScan::visit(const LiveNodes& nodes) {
  NodeSet ids;
  for (const auto& [node, vitals] : nodes) ids.insert(node);
  const auto own =
      audit_.with([&](const Mirror& mirror) { return mirror.node(context_.self).vitals.discards; });
  if (std::ranges::any_of(nodes, [&](const auto& node) { return node.second.discards != own; }))
    share_discards(context_, ids);
  Held held;
  const NodeSet listed = list_held(context_, ids, [&](NodeId node, const std::vector<HeldVersion>& page) {
    held[node].insert(held[node].end(), page.begin(), page.end());
  });
  std::ignore = MT_TRY(audit_.follow(Freshness::linearizable));
  Findings found = audit_.with([&](const Mirror& mirror) { return compare(mirror, held); });
  if (found.ahead) return raise_behind(context_, fmt::format("version {:016x}", *found.ahead), fenced_);
  for (const auto& [id, ended] : found.ended) MT_TRY(order_freed(ended));
  for (const auto& [id, names] : found.twins) MT_TRY(part_twins(context_, fenced_, id, names));
  for (const auto& [record, node] : found.further_on) MT_TRY(replay(record.first, node));
  std::ranges::set_difference(found.recorded, judged_, std::inserter(suspects_, suspects_.end()));
  const std::scoped_lock lock(mutex_);
  for (const auto& [node, vitals] : nodes) {
    visits_[node] = {vitals.loss_stamp,
                     context_.runtime.now() + (listed.contains(node) ? revisit_time(node) : kRetryTime),
                     !vitals.writable, listed.contains(node)};
    if (!listed.contains(node)) continue;
    unaccounted_[node] = std::move(found.unaccounted[node]);
    unfreeable_[node] = std::move(found.unfreeable[node]);
  }
  return {};
}

OrphanScan::Findings OrphanScan::compare(const Mirror& mirror, const Held& held) {
  Findings found;
  for (const VersionId id : mirror.twins) {
    const std::vector<std::string> subjects = mirror.storing(id);
    found.twins[id] = {name_in(subjects.at(subjects.size() - 2)), name_in(subjects.back())};
  }
  for (const auto& [node, versions] : held) {
    for (const auto& [id, has_extents, record, unfreeable] : versions) {
      bool doubtful = false;
      if (record) {
        const Rank known = mirror.rank_of(record->name_hash);
        if (record->rank > known) found.ahead = id;
        doubtful = may_have_lost_tags(record->rank, known, mirror.meta.value.settings);
        if (doubtful ||
            std::pair(record->rank.version, record->rank.removed) > std::pair(known.version, known.removed))
          found.further_on[{id, record->rank}] = node;
      }
      const auto name = mirror.subject_of(id);
      if (unfreeable && !name && !mirror.pending.contains(key::pending(id)) &&
          !mirror.garbage.contains(key::garbage(id)))
        found.unfreeable[node].push_back(id);
      if (!has_extents) continue;
      const ScanState* scan = name ? &mirror.scans.at(*name) : nullptr;
      if (scan != nullptr && scan->id == id) {
        const bool lacks = !record || doubtful || is_outdated(*record, *name, *scan);
        if (lacks && !mirror.node(node).vitals.read_only && names_node(*scan->layout, node))
          unsent_.insert(*name);
        continue;
      }
      const auto order = mirror.garbage.find(key::garbage(id));
      if (order != mirror.garbage.end() && order->second.row.value.nodes.contains(node)) continue;
      if (scan != nullptr) {
        found.ended.try_emplace(id, Garbage{id, *name}).first->second.nodes.insert(node);
      } else if (!mirror.pending.contains(key::pending(id))) {
        found.unaccounted[node].push_back(id);
        if (record) found.recorded.insert(id);
      }
    }
  }
  find_missing_removals(mirror, held);
  return found;
}

// A metadata replica may have had no room for the record of a removal.
void OrphanScan::find_missing_removals(const Mirror& mirror, const Held& held) {
  for (const auto& [name, scan] : mirror.scans) {
    if (scan.layout || scan.rank.version == 0) continue;
    const VersionId id = name_hash(name);
    const auto lacks_it = [&](NodeId node) {
      if (!held.contains(node) || mirror.node(node).vitals.read_only) return false;
      const std::vector<HeldVersion>& all = held.at(node);
      const auto one = std::ranges::lower_bound(all, id, {}, &HeldVersion::id);
      return one == all.end() || one->id != id || !one->record ||
             one->record->rank.version < scan.rank.version;
    };
    if (std::ranges::any_of(scan.replicas, lacks_it)) unsent_.insert(name);
  }
}

// The order that ended the version was lost with a catalog, or the node has come back with old disks.
Result<> OrphanScan::order_freed(const Garbage& ended) {
  const auto meta = MT_TRY(read_sound_meta(context_));
  const CommitRecord commit = MT_TRY(read_name(context_, ended.name)).value.commit;
  if (std::ranges::count(commit.ended, ended.id) == 0 || commit.stored(ended.id) != nullptr) return {};
  auto order = MT_TRY(read_row<Garbage>(context_.kv, key::garbage(ended.id)));
  if (!order.exists()) order.value = ended;
  order.value.version = std::max(order.value.version, commit.number_of(ended.id).value_or(0));
  order.value.nodes.insert(ended.nodes.begin(), ended.nodes.end());
  return Change(fenced_).require(meta).put(order).commit(context_.kv);
}

Result<> OrphanScan::replay(VersionId id, NodeId node) {
  const auto records = context_.ask<CommitRecord>({node}, "records.get", {{"id", id}}, kCallTime);
  if (records.empty()) return fail(Code::unavailable, "node {} cannot read a record that it listed", node);
  const CommitRecord& record = records.at(node);
  return replay_lost_change(context_, fenced_, record, [&](VersionId departed) {
    return audit_.with([&](const Mirror& mirror) {
      return std::ranges::any_of(mirror.scans, [&](const auto& scan) {
        return (scan.second.id == departed || std::ranges::count(scan.second.ended, departed) > 0) &&
               name_in(scan.first) != record.name;
      });
    });
  });
}

Json OrphanScan::unaccounted() { return describe(unaccounted_); }
Json OrphanScan::unfreeable() { return describe(unfreeable_); }

Json OrphanScan::describe(const ByNode& found) {
  const auto view = context_.view.get();
  Unaccounted versions;
  for (const std::scoped_lock lock(mutex_); const auto& [node, ids] : found) {
    if (view->forgotten(node)) continue;
    for (const VersionId id : ids) versions[id].insert(node);
  }
  Json list = Json::array();
  for (const auto& [id, nodes] : versions)
    list.push_back({{"id", fmt::format("{:016x}", id)}, {"nodes", nodes}});
  return list;
}

}  // namespace microtome::control
