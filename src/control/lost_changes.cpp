#include "control/lost_changes.h"

#include <spdlog/spdlog.h>

#include "control/names.h"
#include "control/versions.h"

namespace microtome::control {
namespace {

// The name's numbers go on from the tombstone's. A version that stays, as one that a second founding has
// numbered below it, gets the next. Returns whether the entry has changed.
bool repeat_removal(const Context& context, const Settings& settings, const Marker& tombstone,
                    ScanEntry& entry, Change& change) {
  Marker& marker = entry.marker;
  const VersionId id = marker.record ? marker.record->id() : 0;
  if (!tombstone.ends(marker)) {
    if (marker.record ? marker.version > tombstone.version || marker.origin_ms == tombstone.origin_ms
                      : marker.version >= tombstone.version)
      return false;
  } else if (tombstone.has_departed(id)) {
    let_go(entry, id);
  } else if (check_unprotected(marker)) {
    succeed(context, settings, entry, std::nullopt, change);
    if (tombstone.stored(id) == nullptr) expire(entry, marker.deleted.size(), change);
  }
  marker.version = std::max(marker.version, tombstone.version);
  if (marker.record) marker.record->info.version = ++marker.version;
  return true;
}

}  // namespace

Result<> replay_lost_change(const Context& context, Change guards, const Marker& record,
                            const std::function<bool(VersionId)>& has_arrived) {
  const auto meta = MT_TRY(read_sound_meta(context));
  ScanRow row = MT_TRY(read_name(context, record.name));
  const Marker& marker = row.value.marker;
  unmark(context, row.value);
  if (record.record) {
    const catalog::ScanRecord* stored = marker.stored(record.record->id());
    if (stored == nullptr || record.version <= marker.version || !check_unprotected(marker)) return {};
    succeed(context, meta.value.settings, row.value, revived(*record.record, *stored), guards);
  } else {
    if (marker.record && record.has_departed(marker.record->id()) && !has_arrived(marker.record->id()))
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
    return std::pair(row.value.marker.stored(id)->renames, row.value.marker.is_current(id));
  };
  if (claim(loser) > claim(winner)) std::swap(loser, winner);
  unmark(context, loser.value);
  let_go(loser.value, id);
  MT_TRY(guards.require(winner).put(loser).commit(context.kv));
  spdlog::warn("{} had been renamed to {}", dump(loser.value.marker.name), dump(winner.value.marker.name));
  return {};
}

}  // namespace microtome::control
