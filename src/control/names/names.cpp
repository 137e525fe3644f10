#include "control/names/names.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/behind.h"
#include "control/members/fitness.h"
#include "control/names/commit_store.h"
#include "control/names/name_batches.h"
#include "control/names/rename.h"
#include "control/names/witnesses.h"

namespace microtome::control {
namespace {

constexpr Duration kMetaTime = 1s;  // For a new cluster to get its catalog.
constexpr Duration kSyncTime = 5s;  // For metadata replicas to sync a commit record.
constexpr Duration kSpareDelay =
    250ms;  // Before another node is asked to stand in for a slow metadata replica.
constexpr Duration kBatchPace = 20ms;

using catalog::behind_error;

Result<ScanRow> read_entry(const Context& context, const std::string& name) {
  ScanRow row = MT_TRY(read_row<ScanEntry>(context.kv, key::scan(name)));
  row.value.commit.name = name;
  return row;
}

// Takes back an entry that may not be replicated. The rebuild that follows restores the name from its commit
// records.
Result<> withdraw(const Context& context, const ScanRow& row) {
  auto meta = MT_TRY(read_sound_meta(context));
  meta.value.behind = true;
  const ScanRow blank{row.key, {.commit = {.name = row.value.commit.name}}, row.modified};
  std::ignore = MT_TRY(Change().put(meta).put(blank).attempt(context.kv));
  return {};
}

// Whether `held` is another change to the state that this unfinished one follows, and so one that the catalog
// has forgotten. A fast clock may have given the unfinished one the higher rank.
bool was_overtaken(const ScanEntry& entry, const Rank& held) {
  return !entry.replicated && entry.follows && *entry.follows < held && held < entry.commit.rank() &&
         held.may_follow(*entry.follows);
}

// Brings a row that was read before the inquiry up to at least what the metadata replicas hold, and marks it.
Result<> settle(const Context& context, ScanRow& row, const Inquiry& inquiry) {
  const std::string& name = inquiry.name;
  if (row.value.commit.rank() < inquiry.newest) row = MT_TRY(read_entry(context, name));
  if (row.value.commit.rank() < inquiry.newest) return raise_behind(context, name);
  if (!inquiry.conclusive()) return unwitnessed(*context.view.get(), dump(name), inquiry.silent());
  if (was_overtaken(row.value, inquiry.newest)) {
    spdlog::error("the catalog's unfinished change to {} was overtaken by one that it lacks", dump(name));
    MT_TRY(withdraw(context, row));
    return behind_error();
  }
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    if (!row.exists() || row.value.replicated || MT_TRY(replicate(context, row))) return {};
    const Rank before = row.value.commit.rank();
    row = MT_TRY(read_entry(context, name));
    if (row.value.commit.rank() < before) return behind_error();
  }
  return contended(name);
}

struct Synced {
  NodeSet nodes;
  Rank newest{};              // That any of them holds.
  bool discarded = false;     // One refused the commit record, since an operator discarded its version.
  std::size_t differing = 0;  // Those that hold another record under the same rank.
};

std::size_t least_copies(const Context& context) {
  return least_commit_copies(*context.view.get(), context.view.last_heartbeat().read_only);
}

// Fails unless a commit record on these nodes may be acknowledged.
Result<> check_copies(const Context& context, const std::string& name, const NodeSet& nodes) {
  if (may_acknowledge(*context.view.get(), context.view.last_heartbeat().read_only, nodes)) return {};
  const std::size_t least = least_copies(context);
  return fail(Code::unavailable,
              "{}{} on {} nodes{}; start more, or give up dead ones with "
              "`microtome drain NODE --forget`",
              catalog::kCannotSync, dump(name), least,
              nodes.size() < least ? "" : " of which two are outside any one rack");
}

// The draining nodes that every reader of the name asks.
NodeSet draining_witnesses(const ClusterView& view, const std::string& name) {
  NodeSet nodes;
  for (const NodeId node : view.witnesses(name, kNearWitnesses)) {
    if (view.members.at(node).duty == Duty::draining) nodes.insert(node);
  }
  return nodes;
}

// Racks take turns in a name's order, so all that work it out must skip the same nodes, as the planner does.
NodeSet unable_to_keep(Heartbeat heartbeat) {
  heartbeat.down.merge(heartbeat.read_only);
  return heartbeat.down;
}

// Sends the commit record to the first nodes in the name's order, and to spares if those fail.
Synced sync_commit(const Context& context, const ScanEntry& entry) {
  const auto view = context.view.get();
  const Heartbeat heartbeat = context.view.last_heartbeat();
  const NodeSet& down = heartbeat.down;
  const NodeSet unable = unable_to_keep(heartbeat);
  auto order = view->replicas(entry.commit.name, kAllWitnesses, unable);
  const auto witnesses = view->witnesses(entry.commit.name, kAllWitnesses);
  std::erase_if(order, [&](NodeId node) { return std::ranges::count(witnesses, node) == 0; });
  const Tolerance& tolerance = view->settings.quorums.write;
  const bool scarce = !tolerance.outlasted_by({order.begin(), order.end()});
  for (const NodeId node : view->replicas(entry.commit.name, scarce ? kNearWitnesses : tolerance.copies())) {
    if (unable.contains(node))
      order.push_back(node);  // It may be back, or cut off from the controller alone.
  }
  auto calls = context.calls();
  const Json request = with_known(*view, {{"marker", entry.commit}, {"first", !entry.replicated}});
  NodeSet chosen;
  const auto choose_another = [&] {
    if (chosen.size() == order.size()) return;
    const NodeId node = order[chosen.size()];
    chosen.insert(node);
    calls.start(view->peer(node), "marker.put", request, kSyncTime);
  };
  for (std::size_t k = 0; k < tolerance.copies(); ++k) choose_another();
  // The last metadata replicas are told too: they are the ones that a catalog which falls back would name.
  // So is any draining node among the near witnesses. So that it can leave, it becomes a metadata replica
  // only if there would otherwise not be two.
  const NodeSet draining = draining_witnesses(*view, entry.commit.name);
  NodeSet others = entry.replicas;
  others.insert(draining.begin(), draining.end());
  for (const NodeId node : others) {
    if (!chosen.contains(node) && (scarce || !down.contains(node)))
      calls.start(view->peer(node), "marker.put", request, kSyncTime);
  }
  NodeSet synced;
  NodeSet reserve;
  Rank newest;
  bool discarded = false;
  std::size_t differing = 0;
  const auto enough = [&] {
    return tolerance.outlasted_by(synced) || (synced.size() == 2 && least_copies(context) == 2 &&
                                              chosen.size() == order.size() && calls.in_flight() == 1);
  };
  for (bool overdue = false; calls.in_flight() > 0 && !(overdue && enough());) {
    const auto answer = calls.next(context.runtime.now() + kSpareDelay);
    overdue |= !answer;
    discarded |= answer && answer->fields && answer->fields->value("discarded", false);
    const auto rank = answer && answer->fields ? decode<Rank>(answer->fields->value("rank", Json()))
                                               : std::unexpected(Error{});
    const bool wanted = !answer || chosen.contains(answer->peer.id);
    if (rank) newest = std::max(newest, *rank);
    if (rank) learn_news(context.view, *answer->fields);
    if (rank && wanted) synced.insert(answer->peer.id);
    if (rank && draining.contains(answer->peer.id) && !answer->fields->value("differs", false))
      reserve.insert(answer->peer.id);
    if (rank && wanted && answer->fields->value("differs", false)) ++differing;
    // A spare may be in a rack that has enough copies already, so that another is needed though none has
    // failed.
    const bool short_of_one = (!rank && wanted) || calls.in_flight() == 0;
    if (short_of_one && !discarded && !tolerance.outlasted_by(synced)) choose_another();
  }
  while (synced.size() < 2 && !reserve.empty()) synced.insert(reserve.extract(reserve.begin()));
  return {synced, newest, discarded, differing};
}

Result<std::vector<Inquiry>> ask_witnesses(const Context& context, std::span<const ScanRow> rows,
                                           bool vouched) {
  MT_TRY(context.discover_members());
  std::vector<Inquiry> inquiries;
  for (const ScanRow& row : rows)
    inquiries.push_back({.name = row.value.commit.name, .replicas = row.value.replicas, .vouched = vouched});
  inquire(context, inquiries);
  // A node that is silent now may have shown another reader that the catalog is behind.
  const auto partial = [](const Inquiry& one) { return !std::ranges::includes(one.answered, one.asked); };
  if (std::ranges::any_of(inquiries, partial)) MT_TRY(read_sound_meta(context));
  return inquiries;
}

Result<> confirm_replicated(const Context& context, std::span<ScanRow> rows, bool vouched) {
  const std::vector<Inquiry> inquiries = MT_TRY(ask_witnesses(context, rows, vouched));
  for (std::size_t k = 0; k < rows.size(); ++k) MT_TRY(settle(context, rows[k], inquiries[k]));
  return {};
}

Result<ScanRow> read_replicated(const Context& context, const std::string& name) {
  ScanRow row = MT_TRY(read_entry(context, name));
  if (!row.exists() || context.view.last_heartbeat().catalog == CatalogState::behind)
    MT_TRY(read_sound_meta(context));
  if (!row.exists()) row = MT_TRY(read_entry(context, name));  // A rebuild may have just ended.
  MT_TRY(confirm_replicated(context, {&row, 1}, false));
  return row;
}

Result<> finish_rename(const Context& context, ScanRow& row) {
  for (int attempt = 0; row.value.commit.renaming(); ++attempt) {
    const std::string name = row.value.commit.name;
    if (attempt == kSwapAttempts) return contended(name);
    MT_TRY(advance_rename(context, row, MT_TRY(read_replicated(context, rename_partner(row.value.commit)))));
    row = MT_TRY(read_replicated(context, name));
  }
  return {};
}

}  // namespace

Result<ScanRow> read_name(const Context& context, const std::string& name) {
  if (context.name_batches != nullptr) return context.name_batches->read(name);
  ScanRow row = MT_TRY(read_replicated(context, name));
  MT_TRY(finish_rename(context, row));
  return row;
}

NameBatches::NameBatches(const Context& context)
    : context_(context),
      batched_(context),
      batcher_(context.runtime, kBatchPace, [&context](std::span<const std::string> names) {
        auto all = sight(context, names);
        return all ? *std::move(all)
                   : std::vector<Result<Sighting>>(names.size(), std::unexpected(all.error()));
      }) {
  batched_.name_batches = this;
}

// A name that has no row, or one that cannot be parsed, is left out as `not_found`.
Result<std::vector<Result<NameBatches::Sighting>>> NameBatches::sight(const Context& context,
                                                                      std::span<const std::string> names) {
  std::vector<std::string> keys(names.size());
  std::ranges::transform(names, keys.begin(), key::scan);
  const std::vector<catalog::Entry> entries = MT_TRY(context.kv.read_keys(keys));
  MT_TRY(check_entries(context.kv, entries));
  if (context.view.last_heartbeat().catalog == CatalogState::behind) MT_TRY(read_sound_meta(context));
  std::vector<ScanRow> rows;
  std::vector<std::size_t> places;
  for (std::size_t k = 0; k < names.size(); ++k) {
    const auto entry = std::ranges::find(entries, keys[k], &catalog::Entry::key);
    if (entry == entries.end()) continue;
    auto row = parse_row<ScanEntry>(*entry);
    if (!row) continue;
    rows.emplace_back(*std::move(row)).value.commit.name = names[k];
    places.push_back(k);
  }
  std::vector<Inquiry> inquiries = MT_TRY(ask_witnesses(context, rows, false));
  std::vector<Result<Sighting>> sightings(names.size(), std::unexpected(Error{Code::not_found}));
  for (std::size_t k = 0; k < rows.size(); ++k)
    sightings[places[k]] = Sighting(std::move(rows[k]), std::move(inquiries[k]));
  return sightings;
}

// Whatever one name needs beyond that is done on its caller's thread, and holds up no other.
Result<ScanRow> NameBatches::read(const std::string& name) {
  Result<Sighting> sighting = batcher_.get(name);
  if (!sighting && sighting.error().code == Code::not_found) return read_name(context_, name);
  auto [row, inquiry] = MT_TRY(std::move(sighting));
  MT_TRY(settle(context_, row, inquiry));
  MT_TRY(finish_rename(context_, row));
  return std::move(row);
}

Result<ScanRow> read_name_after_meta(const Context& context, const std::string& name) {
  ScanRow row = MT_TRY(read_entry(context, name));
  MT_TRY(confirm_names(context, {&row, 1}));
  return row;
}

Result<> confirm_names(const Context& context, std::span<ScanRow> rows, bool vouched) {
  MT_TRY(confirm_replicated(context, rows, vouched));
  for (ScanRow& row : rows) MT_TRY(finish_rename(context, row));
  return {};
}

Result<bool> replicate(const Context& context, ScanRow& row) {
  const std::int64_t rule_ms = context.view.get()->settings.quorums.stamp_ms;
  const auto [replicas, newest, discarded, differing] = sync_commit(context, row.value);
  if (newest > row.value.commit.rank()) {
    const std::string& name = row.value.commit.name;
    if (MT_TRY(read_entry(context, name)).value.commit.rank() < newest) return raise_behind(context, name);
    return false;
  }
  if (discarded || 2 * differing > replicas.size()) {
    MT_TRY(withdraw(context, row));
    return behind_error();
  }
  const Result<> enough = check_copies(context, row.value.commit.name, replicas);
  if (!enough && context.view.get()->settings.quorums.stamp_ms != rule_ms) return false;
  MT_TRY(enough);
  ScanRow next = row;
  next.value.replicas = replicas;
  next.value.replicated = true;
  const auto saved = Change().save(context.kv, next);
  if (!saved && saved.error().code == Code::conflict) return false;
  MT_TRY(saved);
  row = std::move(next);
  return true;
}

Result<> check_replicable(const Context& context, const std::string& name) {
  const auto view = context.view.get();
  const NodeSet unable = unable_to_keep(context.view.last_heartbeat());
  const auto serving = view->replicas(name, kAllWitnesses, unable);
  NodeSet able = least_copies(context) == 2 ? draining_witnesses(*view, name) : NodeSet();
  std::erase_if(able, [&](NodeId node) { return unable.contains(node); });
  able.insert(serving.begin(), serving.end());
  return check_copies(context, name, able);
}

void stamp_change(const Context& context, ScanEntry& entry) {
  if (entry.replicated || entry.commit.version == 0) entry.follows = entry.commit.rank();
  entry.replicated = false;
  ++entry.commit.serial;
  entry.commit.stamp_ms = std::max(entry.commit.stamp_ms + 1, context.runtime.unix_ms());
}

std::unexpected<Error> no_such_scan(const CommitRecord& commit) {
  const bool kept = !commit.deleted.empty() && commit.deleted.back().record.info.version == commit.version;
  return fail(Code::not_found, "no scan is named {}{}", dump(commit.name),
              kept ? "; it was removed, and `microtome undelete` brings it back" : "");
}

Result<Row<Meta>> read_sound_meta(const Context& context) {
  const Time deadline = context.runtime.now() + kMetaTime;
  auto meta = MT_TRY(read_row<Meta>(context.kv, key::kMeta));
  while (!meta.exists() &&
         context.runtime.now() < deadline) {  // A new cluster's controller is about to write it.
    context.runtime.sleep(50ms);
    meta = MT_TRY(read_row<Meta>(context.kv, key::kMeta));
  }
  if (meta.value.format > kCatalogFormat) {
    return fail(Code::invalid, "the catalog has format {}, and this program reads format {}",
                meta.value.format, kCatalogFormat);
  }
  context.view.adopt(meta.value.settings.quorums, meta.value.settings.formats);
  MT_TRY(check_readable(meta.value.settings.formats));
  if (!meta.exists() && context.view.get()->settings.stamp_ms == 0) return unfounded();
  // Readers do without one witness, and this is the only one.
  if (context.view.in_doubt() && context.view.get()->witnesses() == NodeSet{context.self}) return unfounded();
  if (!meta.exists() || meta.value.behind) return behind_error();
  if (std::exchange(meta.value.format, kCatalogFormat) < kCatalogFormat && !Change().save(context.kv, meta))
    return fail(Code::unavailable, "the catalog is being upgraded");
  return meta;
}

std::unexpected<Error> unfounded() {
  return fail(
      Code::unavailable,
      "this node remembers no cluster; if the cluster is new, run `microtome catalog found --dir NODE_DIR` "
      "on a first node's machine, and otherwise start its other nodes and mount their disks");
}

std::unexpected<Error> raise_behind(const Context& context, const std::string& name, Change guards) {
  auto meta = read_row<Meta>(context.kv, key::kMeta);
  if (meta && meta->exists() && !meta->value.behind) {
    meta->value.behind = true;
    if (guards.put(*meta).commit(context.kv))  // If this fails, the next reader tries.
      spdlog::error("the catalog is older than the commit record of {}", dump(name));
  }
  return behind_error();
}

}  // namespace microtome::control
