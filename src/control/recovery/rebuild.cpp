#include "control/recovery/rebuild.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/names/commit_store.h"
#include "control/names/names.h"
#include "control/names/witnesses.h"
#include "control/recovery/void_commits.h"

namespace microtome::control {
namespace {

constexpr Duration kCallTime = 10s;
constexpr std::size_t kBatchNames = 12;  // The largest commit records still fit one message.

using Holders = std::map<std::string, std::pair<Rank, NodeSet>>;

Holders newest_holders(const Survey& survey) {
  Holders newest;
  for (const auto& [node, ranks] : survey) {
    for (const auto& [name, rank] : ranks) {
      auto& [best, nodes] = newest[name];
      if (best < rank) nodes.clear();
      if (best <= rank) nodes.insert(node);
      best = std::max(best, rank);
    }
  }
  return newest;
}

Result<std::map<std::string, ScanEntry>> fetch_commits(
    const Context& context, const std::map<NodeId, std::vector<std::string>>& wanted) {
  const auto view = context.view.get();
  auto calls = context.calls();
  for (const auto& [node, names] : wanted)
    calls.start(view->peer(node), "marker.get", {{"names", names}}, kCallTime);
  std::map<std::string, ScanEntry> entries;

  while (const auto answer = calls.next()) {
    for (CommitRecord& commit :
         MT_TRY(decode<std::vector<CommitRecord>>(MT_TRY(answer->fields).value("markers", Json())))) {
      ScanEntry& entry = entries[commit.name];
      if (commit.rank() < entry.commit.rank()) continue;
      if (entry.commit.rank() < commit.rank()) entry = {std::move(commit)};
      entry.replicas.insert(answer->peer.id);
      entry.replicated = !view->settings.quorums.write.tolerates(entry.replicas);
    }
  }
  return entries;
}

// Adds the records that are newer than any commit record, as they are once a name's metadata replicas have
// lost their disks. A node that cannot list its records counts as silent.
Result<> survey_records(const Context& context, Survey& survey, Voided& voided) {
  struct Newest {
    Rank rank;
    std::map<NodeId, VersionId> records;  // Empty if a commit record is as new.
  };
  std::map<std::uint64_t, Newest> newest;
  for (const auto& [name, held] : newest_holders(survey)) newest[name_hash(name)].rank = held.first;
  NodeSet nodes;
  for (const auto& [node, ranks] : survey) nodes.insert(node);
  const NodeSet listed = list_held(context, nodes, [&](NodeId node, const std::vector<HeldVersion>& page) {
    for (const auto& [id, has_extents, record, unfreeable] : page) {
      if (!record) continue;
      if (voided.has(record->name_hash, record->rank)) continue;
      voided.recorded.emplace(record->name_hash, record->rank);
      auto& [rank, records] = newest[record->name_hash];
      if (rank < record->rank) records = {{node, id}};
      if (rank == record->rank && records.size() == 1) records.emplace(node, id);
      rank = std::max(rank, record->rank);
    }
  });
  std::map<NodeId, std::vector<VersionId>> wanted;
  for (const auto& [hash, one] : newest) {
    for (const auto& [node, id] : one.records) wanted[node].push_back(id);
  }
  for (const auto& [node, ids] : wanted) {
    for (std::size_t first = 0; first < ids.size(); first += kBatchNames) {
      const auto batch = std::span(ids).subspan(first, std::min(kBatchNames, ids.size() - first));
      const auto ranks =
          context.ask<Survey::mapped_type>({node}, "records.ranks", {{"ids", batch}}, kCallTime);
      if (ranks.empty() || ranks.at(node).size() < batch.size())
        return fail(Code::conflict, "node {} cannot read a record that it listed", node);
      for (const auto& [name, rank] : ranks.at(node)) survey[node][name] = rank;
    }
  }
  std::erase_if(survey, [&](const auto& node) { return !listed.contains(node.first); });
  return {};
}

// The rows of the names whose commit records are newer, including those that the catalog lacks.
Result<std::map<std::string, ScanRow>> find_stale(const Context& context, const Survey& survey) {
  const Holders newest = newest_holders(survey);
  std::map<std::string, ScanRow> stale;
  for (const auto& [name, held] : newest) stale[name].key = key::scan(name);
  if (stale.empty()) return stale;
  const catalog::Range range{stale.begin()->second.key, stale.rbegin()->second.key + '\0'};
  MT_TRY(scan_range(context.kv, range, Freshness::linearizable,
                    [&](const catalog::Entry& entry) -> Result<bool> {
                      ScanRow row = MT_TRY(parse_row<ScanEntry>(entry));
                      const auto found = stale.find(row.value.commit.name);
                      if (found == stale.end()) return true;
                      if (row.value.commit.rank() < newest.at(found->first).first) {
                        found->second = std::move(row);
                      } else {
                        stale.erase(found);
                      }
                      return true;
                    }));
  return stale;
}

// An ingest that a stale catalog shows as pending may since have ended either way, and must not commit again.
// Its data is freed only if the nodes that would know of a commit were `heard`.
Result<> end_pending(const Context& context, const Row<Meta>& meta, bool heard,
                     const std::map<std::string, ScanRow>& stale, const Voided& voided) {
  for (const auto& pending : MT_TRY(read_rows<Pending>(context.kv, key::kPending))) {
    const Pending& ingest = pending.value;
    if (!stale.contains(ingest.name) && !voided.ranks.contains(ingest.name)) continue;
    const VersionId id = catalog::version_id(ingest.name, ingest.nonce);
    Change change;
    if (heard && ingest.version_floor >= meta.value.settings.version_floor)
      change.put(key::garbage(id), Garbage{id, ingest.name, 0, ingest.nodes});
    MT_TRY(change.require(meta).erase(pending).commit(context.kv));
  }
  return {};
}

// The version that the row held is not freed here. The OrphanScan does that, if the commit record lists it as
// ended.
void restore(const ClusterView& view, ScanRow row, ScanEntry entry, Change& change) {
  for (const catalog::ScanRecord* record : entry.commit.stored()) {
    NodeSet& strays = *entry.stored(record->id()).strays;
    if (const StoredVersion was = row.value.stored(record->id())) strays = was.nodes();
    strays.merge(possible_strays(view, *record));
  }
  row.value = std::move(entry);
  change.put(row);
}

// Nodes that never registered are not expected, unless that may have been forgotten too.
NodeSet silent_nodes(const ClusterView& view, const Survey& survey, bool forgetful) {
  NodeSet silent;
  for (const auto& [id, member] : view.members) {
    const bool expected = member.duty == Duty::unregistered ? forgetful : member.witnesses();
    if (expected && !survey.contains(id)) silent.insert(id);
  }
  return silent;
}

// This node may have lost its roster with the catalog. Of two others, one has not.
void recall_members(const Context& context, const Survey& survey) {
  NodeSet others;
  for (const auto& [node, ranks] : survey) {
    if (node != context.self && others.size() < 2) others.insert(node);
  }
  const Json request{{"members", Json::array()}, {"settings", nullptr}};
  for (const auto& [node, reply] : context.ask(others, "node.learn", request, kCallTime)) {
    if (auto members = decode<std::vector<Member>>(reply.value("members", Json())))
      context.view.merge_unknown(*members);
    context.view.learn_settings(reply);
  }
}

Result<RebuildReport> try_rebuild(const Context& context, bool force) {
  auto meta = MT_TRY(read_row<Meta>(context.kv, key::kMeta));
  MT_TRY(context.read_members());
  Survey survey = survey_commits(context, context.view.get()->nodes());
  if (!meta.exists()) recall_members(context, survey);
  const auto view = context.view.get();
  // Listing the records is costly, and a closed catalog that waits for silent nodes tries every second.
  const bool closed = !meta.exists() || meta.value.behind;
  const bool thorough = force || !closed || view->tolerates(silent_nodes(*view, survey, false));
  Voided voided;
  std::map<std::string, ScanRow> stale;
  for (bool again = true; again;) {
    if (thorough) MT_TRY(survey_records(context, survey, voided));
    stale = MT_TRY(find_stale(context, survey));
    again = thorough && MT_TRY(pass_over_void(context, stale, survey, voided));
  }
  const bool behind = !stale.empty() || !voided.ranks.empty();
  RebuildReport report{survey.size(), silent_nodes(*view, survey, behind || survey.size() < 2), stale.size()};
  if (meta.exists() && !meta.value.behind && !behind) return report;
  // Blank machines in place of the first ones look just as those did on their first day.
  if (!meta.exists() && !behind && view->settings.stamp_ms == 0 && !force) return unfounded();
  meta.value.settings.catch_up(view->settings);
  meta.value.settings.stamp_ms = std::max(meta.value.settings.stamp_ms, kFounded);
  if (behind && !meta.value.behind) {
    meta.value.behind = true;
    MT_TRY(Change().save(context.kv, meta));
  }
  const bool heard = view->tolerates(report.silent);
  if (!heard && !force) return too_silent(*view, report.silent);
  MT_TRY(end_pending(context, meta, heard, stale, voided));
  Change change;
  std::size_t restored = 0;
  const auto wanted = [&](const std::string& name, const Rank&) { return stale.contains(name); };
  MT_TRY(visit_newest(context, survey, wanted, [&](ScanEntry entry) -> Result<> {
    const ScanRow& row = stale.at(entry.commit.name);
    if (entry.commit.rank() <= row.value.commit.rank()) return {};
    if (voided.has(name_hash(entry.commit.name), entry.commit.rank())) return {};
    // Even if no roster has survived, a layout shows that there are more nodes.
    NodeSet unheard;
    for (const auto* record : entry.commit.stored()) unheard.merge(nodes_of(record->layout));
    std::erase_if(unheard, [&](NodeId node) { return view->members.contains(node); });
    unheard.insert(report.silent.begin(), report.silent.end());
    if (!view->tolerates(unheard) && !force) return too_silent(*view, unheard);
    restore(*view, row, std::move(entry), change);
    ++restored;
    if (change.full()) MT_TRY(std::exchange(change, {}).require(meta).commit(context.kv));
    return {};
  }));
  if (restored < stale.size())
    return fail(Code::conflict, "a node lost its commit records during the rebuild");
  if (!voided.ranks.empty()) MT_TRY(std::exchange(change, {}).require(meta).commit(context.kv));
  MT_TRY(outrank(context, meta, voided));
  meta.value.behind = false;
  MT_TRY(change.put(meta).commit(context.kv));
  if (restored > 0) spdlog::warn("rebuilt {} names of the catalog from the nodes' commit records", restored);
  return report;
}

}  // namespace

NodeSet possible_strays(const ClusterView& view, const catalog::ScanRecord& record) {
  const NodeSet used = nodes_of(record.layout);
  NodeSet nodes = view.nodes();
  std::erase_if(
      nodes, [&](NodeId node) { return group_of(node) != group_of(*used.begin()) || used.contains(node); });
  return nodes;
}

std::unexpected<Error> too_silent(const ClusterView& view, const NodeSet& nodes) {
  if (view.settings.stamp_ms == 0) return unfounded();
  return fail(Code::unavailable,
              "nodes {} are silent or lack disks, and may hold newer commit records; bring them back, or run "
              "`microtome rebuild --force`",
              fmt::join(nodes, ", "));
}

Survey survey_commits(const Context& context, const NodeSet& nodes, const NameRange& names) {
  const auto view = context.view.get();
  auto calls = context.calls();
  const auto ask = [&](NodeId node, const std::string& after) {
    calls.start(view->peer(node), "marker.list",
                with_known(*view, {{"prefix", names.prefix}, {"after", after}, {"last", names.last}}),
                kCallTime);
  };
  for (const NodeId node : nodes) ask(node, names.after);
  Survey survey;
  while (const auto answer = calls.next()) {
    auto page = Context::reply_as<RankPage>(*answer);
    if (!page) {
      survey.erase(answer->peer.id);
      continue;
    }
    learn_news(context.view, *answer->fields);
    if (page->more && !page->ranks.empty()) ask(answer->peer.id, page->ranks.rbegin()->first);
    survey[answer->peer.id].merge(page->ranks);
  }
  return survey;
}

Result<> visit_newest(const Context& context, const Survey& survey,
                      const std::function<bool(const std::string&, const Rank&)>& wanted,
                      const std::function<Result<>(ScanEntry)>& visit) {
  const Holders newest = newest_holders(survey);
  for (auto next = newest.begin(); next != newest.end();) {
    std::map<NodeId, std::vector<std::string>> batch;
    for (std::size_t names = 0; next != newest.end() && names < kBatchNames; ++next) {
      if (!wanted(next->first, next->second.first)) continue;
      for (const NodeId node : next->second.second) batch[node].push_back(next->first);
      ++names;
    }
    for (auto& [name, entry] : MT_TRY(fetch_commits(context, batch))) MT_TRY(visit(std::move(entry)));
  }
  return {};
}

Result<RebuildReport> rebuild(const Context& context, bool force) {
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    auto report = try_rebuild(context, force);
    if (report || report.error().code != Code::conflict) return report;
    context.runtime.sleep(200ms * (attempt + 1));  // Most likely another rebuild is running.
  }
  return contended("the catalog");
}

Result<> check_names(const Context& context, const NameRange& names) {
  MT_TRY(context.read_members());
  NodeSet live;  // A frozen node is passed over sooner than a survey would give up on it.
  for (const auto& [node, vitals] : context.probe(context.view.get()->nodes(), "node.ping"))
    live.insert(node);
  const Survey survey = survey_commits(context, live, names);
  if (const auto stale = MT_TRY(find_stale(context, survey)); !stale.empty())
    return raise_behind(context, stale.begin()->first);
  if (const NodeSet silent = silent_nodes(*context.view.get(), survey, false);
      !context.view.get()->tolerates(silent))
    return unwitnessed(*context.view.get(), "the list of scans", silent);
  return {};
}

}  // namespace microtome::control
