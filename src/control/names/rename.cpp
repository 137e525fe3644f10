#include "control/names/rename.h"

#include "control/names/lineage.h"
#include "control/names/purge_log.h"
#include "control/names/rename_log.h"
#include "control/names/version_records.h"
#include "control/names/versions.h"

namespace microtome::control {
namespace {

// Any move is called off, and planned again under the new name.
void take(const Context& context, const Settings& settings, const ScanEntry& from, ScanEntry& to,
          Change& change) {
  catalog::ScanRecord record = from.commit.record.value();
  to.commit.admit();
  rejoin(to.commit, record);
  const std::uint64_t last = std::max(settings.version_floor, to.commit.version);
  // Only one name may store the extents, so the descriptions that corrections replaced go with them. None may
  // get a number above the scan's own, since earlier releases would give that out again.
  for (Deleted old : from.commit.deleted) {
    if (old.record.id() != record.id()) continue;
    old.record.rename(to.commit.name);
    if (record.info.version > last && old.record.info.version <= last) {
      old.record.info.version = 0;  // See Deleted::number.
    } else {
      give_number(settings, to.commit, old.record.info);
    }
    to.commit.deleted.push_back(std::move(old));
  }
  record.rename(to.commit.name);
  ++record.layout_epoch;
  succeed(context, settings, to, std::move(record), change);
  to.strays = from.strays;
  if (from.target) to.strays.merge(nodes_of(*from.target));
  to.commit.renaming_from = from.commit.name;
  // Tags must still reach the versions that stay behind.
  to.commit.former_names = from.commit.former_names;
  if (const CommitRecord& left = from.commit; left.stored().size() > 1)
    append_recent(to.commit.former_names, {left.name, left.vacant_after, left.version}, kMostEnded);
}

}  // namespace

Result<> check_rename(const Context& context, const Settings& settings, const ScanEntry& from, ScanEntry to) {
  if (to.commit.record) return fail(Code::conflict, "a scan named {} exists", dump(to.commit.name));
  Change unused;
  take(context, settings, from, to, unused);
  return check_undo_room(to.commit);
}

const std::string& rename_partner(const CommitRecord& commit) {
  return commit.renaming_to.empty() ? commit.renaming_from : commit.renaming_to;
}

Result<> advance_rename(const Context& context, ScanRow row, ScanRow partner) {
  const bool leaving = !row.value.commit.renaming_to.empty();
  ScanRow& from = leaving ? row : partner;
  ScanRow& to = leaving ? partner : row;
  CommitRecord& old = from.value.commit;
  const auto& taken = to.value.commit.record;
  const auto meta = MT_TRY(read_sound_meta(context));
  Change change = Change().require(meta);
  if (taken && old.stored(taken->id()) != nullptr) {
    stamp_change(context, from.value);
    if (old.is_current(taken->id())) old.renaming_to.clear();
    let_go(from.value, taken->id());
    log_departure(old, change);
    change.require(to).put(from);
  } else if (!leaving) {
    // The holders' records are about to pass to the new name, and the old name's numbers must outlast that.
    if (taken) tell_departure(context, *taken, from.value);
    stamp_change(context, to.value);
    to.value.commit.renaming_from.clear();
    change.require(from).put(to);
  } else if (!taken) {
    // A holder replaces its record only by one with a later stamp.
    to.value.commit.stamp_ms = std::max(to.value.commit.stamp_ms, old.stamp_ms);
    stamp_change(context, to.value);
    take(context, meta.value.settings, from.value, to.value, change);
    expire_to_fit(to.value, change);  // The name may have changed since `check_rename`.
    MT_TRY(log_rename(context, {old.record.value().id(), old.name, to.value.commit.name}, change));
    change.require(from).put(to);
  } else {
    // Another scan has taken the new name. With another id in its place, the edit counts as overtaken.
    stamp_change(context, from.value);
    old.renaming_to.clear();
    if (!old.edits.empty()) ++old.edits.back();
    change.require(to).put(from);
  }
  std::ignore = MT_TRY(change.attempt(context.kv));
  return {};
}

}  // namespace microtome::control
