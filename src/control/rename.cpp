#include "control/rename.h"

#include "control/record_shelf.h"
#include "control/versions.h"

namespace microtome::control {
namespace {

// Any move is called off, and planned again under the new name.
void take(const Context& context, const Settings& settings, const ScanEntry& from, ScanEntry& to,
          Change& change) {
  catalog::ScanRecord record = from.marker.record.value();
  // Only one name may store the extents, so the descriptions that corrections replaced go with them.
  for (Deleted old : from.marker.deleted) {
    if (old.record.id() != record.id()) continue;
    old.record.rename(to.marker.name);
    give_number(settings, to.marker, old.record.info);
    to.marker.deleted.push_back(std::move(old));
  }
  record.rename(to.marker.name);
  ++record.layout_epoch;
  succeed(context, settings, to, std::move(record), change);
  to.strays = from.strays;
  if (from.target) to.strays.merge(nodes_of(*from.target));
  to.marker.renaming_from = from.marker.name;
}

}  // namespace

const std::string& rename_partner(const Marker& marker) {
  return marker.renaming_to.empty() ? marker.renaming_from : marker.renaming_to;
}

Result<> advance_rename(const Context& context, ScanRow row, ScanRow partner) {
  const bool leaving = !row.value.marker.renaming_to.empty();
  ScanRow& from = leaving ? row : partner;
  ScanRow& to = leaving ? partner : row;
  Marker& old = from.value.marker;
  const auto& taken = to.value.marker.record;
  const auto meta = MT_TRY(read_sound_meta(context));
  Change change = Change().require(meta);
  if (taken && old.stored(taken->id()) != nullptr) {
    unmark(context, from.value);
    if (old.is_current(taken->id())) old.renaming_to.clear();
    let_go(from.value, taken->id());
    change.require(to).put(from);
  } else if (!leaving) {
    // The holders' records are about to pass to the new name, and the old name's numbers must outlast that.
    if (taken) tell_departure(context, *taken, from.value);
    unmark(context, to.value);
    to.value.marker.renaming_from.clear();
    change.require(from).put(to);
  } else if (!taken) {
    // A holder replaces its record only by one with a later stamp.
    to.value.marker.stamp_ms = std::max(to.value.marker.stamp_ms, old.stamp_ms);
    unmark(context, to.value);
    take(context, meta.value.settings, from.value, to.value, change);
    change.require(from).put(to);
  } else {
    // Another scan has taken the new name. With another id in its place, the edit counts as overtaken.
    unmark(context, from.value);
    old.renaming_to.clear();
    if (!old.edits.empty()) ++old.edits.back();
    change.require(to).put(from);
  }
  std::ignore = MT_TRY(change.attempt(context.kv));
  return {};
}

}  // namespace microtome::control
