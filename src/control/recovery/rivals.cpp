#include "control/recovery/rivals.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "control/names/commit_store.h"
#include "control/names/lineage.h"
#include "control/names/names.h"
#include "control/names/versions.h"
#include "control/recovery/lost_changes.h"
#include "control/recovery/rebuild.h"

namespace microtome::control {
namespace {

constexpr Duration kCallTime = 10s;

// Stamps only rise within a history, which tells of a commit record from before origins were kept.
bool share_origin(const CommitRecord& found, const CommitRecord& other) {
  if (other.origin_ms == 0) return true;
  return found.origin_ms != 0 ? found.origin_ms == other.origin_ms : found.stamp_ms >= other.origin_ms;
}

// A version leaves `departed` only after the earlier ones, and only when a full list of later ones has come.
// The list's length tells nothing, since a version that is renamed back leaves it too.
bool may_have_departed(const CommitRecord& found, const CommitRecord& other) {
  const auto no_later = [&](const Numbered& gone) { return gone.version <= found.version; };
  return other.version >= found.version + kMostEnded && std::ranges::none_of(other.departed, no_later) &&
         std::ranges::count(other.ended_as, found.version) == 0;
}

// Whether `other` lists the version as ended or departed, or may have dropped it from either list.
bool may_have_ended(const CommitRecord& found, const CommitRecord& other) {
  const VersionId id = found.record.value().id();
  if (other.is_current(id)) return false;
  if (other.stored(id) != nullptr || other.has_departed(id)) return other.ends(found);
  if (std::ranges::count(other.ended, id) > 0) return other.number_of(id) != 0;  // A record disproves a 0.
  if (other.skipped(found.version) || !share_origin(found, other)) return false;
  if (may_have_departed(found, other)) return true;
  const auto no_later = [&](std::uint64_t number) { return number != 0 && number <= found.version; };
  return other.version >= found.version && !other.number_of(id) &&
         std::ranges::none_of(other.ended_as, no_later);
}

bool takes_name(const CommitRecord& found, const CommitRecord& current) {
  if (share_origin(found, current) || floor_between(found.version, current.version) ||
      floor_between(current.version, found.version))
    return found.version > current.version;
  return !current.record || found.origin_ms < current.origin_ms;
}

// Gives `found` what `last` knows of the name's earlier versions.
void merge_pasts(CommitRecord& found, const CommitRecord& last) {
  // The version that gives way stays as deleted only if `found` replaced it. Otherwise it gets a name of its
  // own.
  const bool replaced = last.record && found.stored(last.record->id()) != nullptr && found.ends(last);
  // Of a version that both list, the catalog has followed the moves. One that either has ended may be freed.
  std::erase_if(found.deleted, [&](const Deleted& old) {
    return last.is_current(old.record.id()) || last.number_of(old.record.id()).value_or(0) != 0;
  });
  if (replaced) found.deleted.push_back({*last.record, found.stamp_ms, true, found.stamp_ms});
  const std::vector<VersionId> listed = found.ended;
  std::ranges::copy_if(last.deleted, std::back_inserter(found.deleted), [&](const Deleted& old) {
    return std::ranges::count(listed, old.record.id()) == 0 &&
           (replaced || !last.is_current(old.record.id()));
  });
  std::ranges::sort(found.deleted, {}, [](const Deleted& old) {
    return std::pair(old.record.info.version, old.record.layout_epoch);
  });
  // Each addition drops the oldest of a full list, which must not then be taken for missing.
  for (const VersionId id : last.ended) {
    if (std::ranges::count(listed, id) == 0) found.end(id, last.number_of(id).value_or(0));
  }
  for (const Numbered& gone : last.departed) {
    if (!found.has_departed(gone.id)) append_recent(found.departed, gone, kMostEnded);
  }
  std::erase_if(found.departed, [&](const Numbered& gone) { return found.stored(gone.id) != nullptr; });
  for (const std::uint64_t hash : last.former_imports) {
    if (std::ranges::count(found.former_imports, hash) == 0)
      append_recent(found.former_imports, hash, kMostEnded);
  }
  found.serial = std::max(found.serial, last.serial);
  found.ended_lineages = last.ended_lineages;
  share_marks(found, last);
  // With fewer edits than its own, the version would take back the tags of any older record.
  if (has_edit_beyond(last, found)) found.edits = last.edits;
}

// Makes `found` the next state of the row's name. The version that the row held is not ended.
Result<bool> install(const Context& context, ScanRow row, CommitRecord found, Change change) {
  const CommitRecord& last = row.value.commit;
  catalog::ScanRecord& record = found.record.value();
  if (found.name != last.name) {
    if (record.renames == 0) record.stored_as = record.stored_name();
    found.name = record.info.name = last.name;
    found.ended.clear();
    found.ended_as.clear();
    found.deleted.clear();
    found.departed.clear();
  }
  merge_pasts(found, last);
  found.version = record.info.version = std::max(found.version, last.version + 1);
  found.stamp_ms = std::max(found.stamp_ms, last.stamp_ms);
  if (found.origin_ms == 0 && last.origin_ms != 0) found.origin_ms = 1;  // Before any other.
  row.value = {.commit = std::move(found)};
  for (const catalog::ScanRecord* stored : row.value.commit.stored())
    *row.value.stored(stored->id()).strays = possible_strays(*context.view.get(), *stored);
  stamp_change(context, row.value);
  expire_to_fit(row.value, change);
  if (!MT_TRY(change.put(row).attempt(context.kv))) return false;
  const CommitRecord& commit = row.value.commit;
  spdlog::warn("a version from another history of {} is now {} version {}",
               dump(commit.record.value().stored_name()), dump(commit.name), commit.version);
  MT_TRY(read_name(context, commit.name));
  return true;
}

// Returns whether the commit record's version has or has had a name. It never has two at once, since removing
// one would free the other's data.
Result<bool> give_name(const Context& context, CommitRecord found) {
  for (int attempt = 0; attempt < kSwapAttempts; ++attempt) {
    const VersionId id = found.record.value().id();
    const auto meta = MT_TRY(read_sound_meta(context));
    const ScanRow own = MT_TRY(read_name(context, rival_name(found.record.value().info.name, id)));
    const ScanRow row = MT_TRY(read_name(context, found.name));
    const CommitRecord& current = row.value.commit;
    const auto& record = current.record;
    if (own.value.commit.version != 0 || current.stored(id) != nullptr ||
        std::ranges::count(current.ended, id) > 0)
      return true;
    if (may_have_ended(found, current)) return false;
    const Change change = Change().require(meta);
    if (!takes_name(found, current)) {
      if (current.continues(found.record.value().lineage())) part_from_lineage(found.record.value());
      if (MT_TRY(install(context, own, found, Change(change).require(row)))) return true;
      continue;
    }
    // Until the version that gives way has its own name, only its records tell of it.
    if (record) send_record(context, record->id(), current, holders_of(*record), kCallTime);
    Change swap = Change(change).require(own);
    // An order from before a rebuild is void only while the version has a name.
    if (record) swap.erase(MT_TRY(read_row<Garbage>(context.kv, key::garbage(record->id()))));
    if (!MT_TRY(install(context, row, found, swap))) continue;
    if (!record) return true;
    found = current;
  }
  return contended(found.name);
}

bool is_discarded(const Context& context, VersionId id) {
  const auto fences =
      context.ask<Fence>(context.view.get()->nodes(), "marker.fences", Json::object(), kCallTime);
  return std::ranges::any_of(fences | std::views::values,
                             [&](const Fence& fence) { return std::ranges::count(fence.discarded, id) > 0; });
}

}  // namespace

std::string rival_name(std::string name, VersionId id) {
  const std::string suffix = fmt::format("~{:016x}", id);
  while (!name.empty() && !check_scan_name(name + suffix)) name.pop_back();
  return name + suffix;
}

void RecordIndex::add(NodeId node, const HeldVersion& held) {
  if (!held.record) return;
  auto& newest = records_.try_emplace(held.id, *held.record, node).first->second;
  if (newest.first.rank < held.record->rank) newest = {*held.record, node};
}

Result<std::map<VersionId, CommitRecord>> RecordIndex::read_namesakes(const Context& context,
                                                                      VersionId id) const {
  std::map<VersionId, CommitRecord> commits;
  const auto own = records_.find(id);
  if (own == records_.end()) return commits;
  for (const auto& [other, newest] : records_) {
    const auto& [tag, node] = newest;
    if (tag.name_hash != own->second.first.name_hash) continue;
    auto replies = context.ask<CommitRecord>({node}, "records.get", {{"id", other}}, kCallTime);
    if (replies.empty()) return fail(Code::unavailable, "node {} cannot read a record that it listed", node);
    commits[other] = std::move(replies.at(node));
  }
  return commits;
}

Result<> name_rivals(const Context& context, const RecordIndex& records, Unaccounted& versions) {
  for (const auto& [id, holders] : Unaccounted(versions)) {
    const auto commits = MT_TRY(records.read_namesakes(context, id));
    if (!commits.contains(id)) continue;
    const CommitRecord& found = commits.at(id);
    const auto follows = [&](const CommitRecord& other) { return may_have_ended(found, other); };
    if (!found.record || found.record->id() != id ||
        std::ranges::any_of(commits | std::views::values, follows))
      continue;
    if (!is_discarded(context, id) && MT_TRY(give_name(context, found))) versions.erase(id);
  }
  return {};
}

}  // namespace microtome::control
