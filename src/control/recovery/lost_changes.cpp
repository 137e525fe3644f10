#include "control/recovery/lost_changes.h"

#include <spdlog/spdlog.h>

#include "control/names/families.h"
#include "control/names/names.h"
#include "control/names/versions.h"

namespace microtome::control {
namespace {

// The name's numbers go on from the tombstone's. A version that stays, as one that a second founding has
// numbered below it, gets the next. Returns whether the entry has changed.
bool repeat_removal(const Context& context, const Settings& settings, const CommitRecord& tombstone,
                    ScanEntry& entry, Change& change) {
  CommitRecord& commit = entry.commit;
  const VersionId id = commit.record ? commit.record->id() : 0;
  if (!tombstone.ends(commit)) {
    if (commit.record ? commit.version > tombstone.version || commit.origin_ms == tombstone.origin_ms
                      : commit.version >= tombstone.version)
      return false;
  } else if (tombstone.has_departed(id)) {
    let_go(entry, id);
  } else if (check_unprotected(commit)) {
    succeed(context, settings, entry, std::nullopt, change);
    if (tombstone.stored(id) == nullptr) expire(entry, commit.deleted.size(), change);
  }
  commit.version = std::max(commit.version, tombstone.version);
  if (commit.record) commit.record->info.version = ++commit.version;
  return true;
}

// The scan may have been edited under its old name, while the catalog had forgotten the rename.
bool adopt_edits(const Context& context, ScanEntry& winner, const CommitRecord& loser, VersionId shared) {
  const VersionId family = loser.stored(shared)->family();
  ScanEntry next = winner;
  stamp_change(context, next);
  bool any = false;
  const auto offer = [&](const catalog::ScanRecord& record) {
    if (record.family() == family && winner.commit.number_of(record.id()).value_or(0) == 0)
      any |= adopt_relative(context, next, loser, record);
  };
  for (const Deleted& old : loser.deleted) {
    if (old.kind == Deleted::Kind::rival) offer(old.record);
  }
  if (loser.record) offer(*loser.record);
  if (any) winner = std::move(next);
  return any;
}

}  // namespace

Result<> replay_lost_change(const Context& context, Change guards, const CommitRecord& record,
                            const std::function<bool(VersionId)>& has_arrived) {
  const auto meta = MT_TRY(read_sound_meta(context));
  ScanRow row = MT_TRY(read_name(context, record.name));
  const CommitRecord& commit = row.value.commit;
  stamp_change(context, row.value);
  if (record.record) {
    const catalog::ScanRecord* stored = commit.stored(record.record->id());
    if (stored == nullptr || record.version <= commit.version || !check_unprotected(commit)) return {};
    succeed(context, meta.value.settings, row.value, revived(*record.record, *stored), guards);
  } else {
    if (commit.record && record.has_departed(commit.record->id()) && !has_arrived(commit.record->id()))
      return {};
    if (!repeat_removal(context, meta.value.settings, record, row.value, guards)) return {};
  }
  MT_TRY(guards.require(meta).put(row).commit(context.kv));
  spdlog::warn("{} version {} was {}, as a node remembers", dump(record.name), record.version,
               record.record ? "committed" : "removed");
  return {};
}

// The audits find any copies that only the loser's layout names.
Result<> part_twins(const Context& context, Change guards, VersionId id,
                    const std::array<std::string, 2>& names) {
  guards.require(MT_TRY(read_sound_meta(context)));
  ScanRow loser = MT_TRY(read_name(context, names[0]));
  ScanRow winner = MT_TRY(read_name(context, names[1]));
  if (!loser.value.stored(id) || !winner.value.stored(id)) return {};
  const auto claim = [&](const ScanRow& row) {
    const catalog::ScanRecord& record = *row.value.commit.stored(id);
    const auto& current = row.value.commit.record;
    return std::pair(record.renames, current && current->family() == record.family());
  };
  if (claim(loser) > claim(winner)) std::swap(loser, winner);
  if (adopt_edits(context, winner.value, loser.value.commit, id)) {
    MT_TRY(Change(guards).require(loser).put(winner).commit(context.kv));
    return part_twins(context, guards, id, names);
  }
  stamp_change(context, loser.value);
  let_go(loser.value, id);
  MT_TRY(guards.require(winner).put(loser).commit(context.kv));
  spdlog::warn("{} had been renamed to {}", dump(loser.value.commit.name), dump(winner.value.commit.name));
  return {};
}

}  // namespace microtome::control
