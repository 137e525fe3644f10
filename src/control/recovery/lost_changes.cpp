#include "control/recovery/lost_changes.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "catalog/edits.h"
#include "control/names/lineage.h"
#include "control/names/names.h"
#include "control/names/versions.h"

namespace microtome::control {
namespace {

// A protection that the lost history knew of was lifted there, or its change would have been refused.
bool protects_against(const CommitRecord& commit, const CommitRecord& lost) {
  return !check_unprotected(commit) && has_edit_beyond(commit, lost);
}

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
  } else if (!protects_against(commit, tombstone)) {
    succeed(context, settings, entry, std::nullopt, change);
    if (tombstone.stored(id) == nullptr) expire(entry, commit.deleted.size(), change);
  }
  commit.version = std::max(commit.version, tombstone.version);
  if (commit.record) give_number(settings, commit, commit.record->info);
  return true;
}

// Tags and protection make no version, so only the lists of edits show that they were lost. Returns whether
// the entry has changed.
bool repeat_tags(const CommitRecord& record, CommitRecord& commit) {
  const catalog::ScanRecord& lost = record.record.value();
  if (!commit.is_current(lost.id()) || !has_edit_beyond(record, commit) || has_edit_beyond(commit, record))
    return false;
  catalog::ScanRecord& current = commit.record.value();
  current.info.attributes = lost.info.attributes;
  current.info.is_protected = lost.info.is_protected;
  current.layout_epoch = std::max(current.layout_epoch, lost.layout_epoch) + 1;
  for (Deleted& old : commit.deleted) {
    if (record.stored(old.record.id()) != nullptr && commit.stored(old.record.id()) == &old.record)
      old.record.info.attributes = attributes_of(record, old.record);
  }
  drop_outdated_tags(commit);
  commit.edits = record.edits;
  return true;
}

// An undelete or a correction. The lost changes may have set tags or lifted a protection too, but the
// catalog's own later edits outweigh those. Returns whether the entry has changed.
bool repeat_version(const Context& context, const Settings& settings, const CommitRecord& record,
                    ScanEntry& entry, Change& change) {
  CommitRecord& commit = entry.commit;
  const catalog::ScanRecord& lost = record.record.value();
  const catalog::ScanRecord* stored = commit.stored(lost.id());
  if (stored == nullptr || protects_against(commit, record)) return false;
  catalog::ScanRecord next = revived(lost, *stored);
  if (!has_edit_beyond(commit, record)) {
    next.info.attributes = lost.info.attributes;
    commit.edits = record.edits;
  }
  succeed(context, settings, entry, std::move(next), change);
  return true;
}

// Whether `commit` lacks the last edit of `lost`, and no other.
bool lacks_one_edit(const CommitRecord& commit, const CommitRecord& lost) {
  if (!has_edit_beyond(lost, commit)) return false;
  if (lost.edits.size() == 1) return commit.edits.size() < catalog::kMostEdits;
  return std::ranges::count(commit.edits, lost.edits.at(lost.edits.size() - 2)) > 0;
}

// Gives the new name the tags and the protection that the version has had under the old one since its rename
// was lost. That could undo any other edit of the lost history, so the old name's tombstone must show that
// there was none. Returns whether the entry has changed.
bool carry_tags(const Context& context, VersionId id, const CommitRecord& from, ScanEntry& to) {
  if (!to.commit.is_current(id) || !has_edit_beyond(from, to.commit) || has_edit_beyond(to.commit, from))
    return false;
  const catalog::ScanRecord& left = *from.stored(id);
  catalog::ScanRecord& record = to.commit.record.value();
  if (record.renames != left.renames + 1) return false;
  if (record.info.attributes == left.info.attributes && record.info.is_protected == left.info.is_protected)
    return false;
  const auto tombstones = context.ask<CommitRecord>(context.view.get()->nodes(), "records.get",
                                                    {{"id", name_hash(from.name)}}, kSilence);
  const auto only_renamed = [&](const CommitRecord& tombstone) {
    return tombstone.has_departed(id) && lacks_one_edit(from, tombstone);
  };
  if (std::ranges::none_of(tombstones | std::views::values, only_renamed)) return false;
  stamp_change(context, to);
  record.info.attributes = left.info.attributes;
  record.info.is_protected = left.info.is_protected;
  ++record.layout_epoch;
  drop_outdated_tags(to.commit);
  append_recent(to.commit.edits, from.edits.back(), catalog::kMostEdits);
  return true;
}

}  // namespace

bool has_edit_beyond(const CommitRecord& one, const CommitRecord& other) {
  return !one.edits.empty() && std::ranges::count(other.edits, one.edits.back()) == 0;
}

Result<> replay_lost_change(const Context& context, Change guards, const CommitRecord& record,
                            const std::function<bool(VersionId)>& has_arrived) {
  const auto meta = MT_TRY(read_sound_meta(context));
  ScanRow row = MT_TRY(read_name(context, record.name));
  CommitRecord& commit = row.value.commit;
  stamp_change(context, row.value);
  const bool marked = share_marks(commit, record);
  if (record.record && record.version > commit.version) {
    if (!repeat_version(context, meta.value.settings, record, row.value, guards) && !marked) return {};
  } else if (record.record) {
    if ((record.version < commit.version || !repeat_tags(record, commit)) && !marked) return {};
  } else {
    if (commit.record && record.has_departed(commit.record->id()) && !has_arrived(commit.record->id()))
      return {};
    if (!repeat_removal(context, meta.value.settings, record, row.value, guards)) return {};
  }
  MT_TRY(guards.require(meta).put(row).commit(context.kv));
  spdlog::warn("{} version {} was {}, as a node remembers", dump(record.name), record.version,
               record.record ? "changed" : "removed");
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
    return std::pair(row.value.commit.stored(id)->renames, row.value.commit.is_current(id));
  };
  if (claim(loser) > claim(winner)) std::swap(loser, winner);
  if (carry_tags(context, id, loser.value.commit, winner.value)) {
    MT_TRY(Change(guards).require(loser).put(winner).commit(context.kv));
    winner = MT_TRY(read_name(context, winner.value.commit.name));  // That replicates them.
    if (!winner.value.stored(id)) return {};
  }
  stamp_change(context, loser.value);
  let_go(loser.value, id);
  MT_TRY(guards.require(winner).put(loser).commit(context.kv));
  spdlog::warn("{} had been renamed to {}", dump(loser.value.commit.name), dump(winner.value.commit.name));
  return {};
}

}  // namespace microtome::control
