#include "control/versions.h"

#include "client/edits.h"

namespace microtome::control {
namespace {

// They bound a marker, which every holder stores and every open reads.
constexpr std::size_t kMaxInfoBytes = 64 * kKiB;
constexpr std::size_t kMostDeleted = 30;
constexpr std::size_t kMostDeletedBytes = 128 * kKiB;

void note_former_import(Marker& marker, const catalog::ScanRecord& record) {
  const std::uint64_t hash = import_hash(record);
  std::erase(marker.former_imports, hash);
  if (hash != 0) append_recent(marker.former_imports, hash, kMostEnded);
}

// Call it before the version gets another number.
void note_first_number(Marker& marker, const catalog::ScanRecord& record) {
  const VersionId id = record.id();
  if (std::ranges::count(marker.renumbered, id, &Numbered::id) > 0) return;
  std::uint64_t number = record.renames > 0 ? 0 : record.info.version;
  if (const auto gone = std::ranges::find(marker.departed, id, &Numbered::id); gone != marker.departed.end())
    number = gone->version;
  if (number != 0) append_recent(marker.renumbered, {id, number}, kMostEnded);
}

void expire_oldest(ScanEntry& entry, Change& change) {
  Marker& marker = entry.marker;
  const catalog::ScanRecord& record = marker.deleted.front().record;
  const Garbage order{record.id(), marker.name, record.info.version, entry.stored(record.id()).nodes()};
  marker.deleted.erase(marker.deleted.begin());
  if (marker.stored(order.id) != nullptr) return;  // A later version shares the extents.
  change.put(key::garbage(order.id), order);
  entry.whereabouts.erase(order.id);
  marker.end(order.id, order.version);
}

}  // namespace

void give_number(const Settings& settings, Marker& marker, ScanInfo& info) {
  marker.advance(std::max(settings.version_floor + 1, info.version) - 1);
  info.version = marker.version;
}

void succeed(const Context& context, const Settings& settings, ScanEntry& entry,
             std::optional<catalog::ScanRecord> next, Change& change) {
  Marker& marker = entry.marker;
  Whereabouts where{std::exchange(entry.target, std::nullopt), std::exchange(entry.strays, {})};
  if (auto& last = marker.record) {
    entry.whereabouts[last->id()] = std::move(where);
    note_former_import(marker, *last);
    last->info.is_protected = false;
    const AgreedClock& clock = context.view.clock();
    marker.deleted.push_back({*std::move(last), clock.unix_ms(context.runtime),
                              !clock.agreed_ms(context.runtime), marker.stamp_ms});
  }
  if (next) {
    const VersionId id = next->id();
    note_first_number(marker, *next);
    give_number(settings, marker, next->info);
    std::erase_if(marker.departed, [&](const Numbered& gone) { return gone.id == id; });
    if (auto known = entry.whereabouts.extract(id)) {
      entry.target = std::move(known.mapped().target);
      entry.strays = std::move(known.mapped().strays);
    }
  }
  marker.record = std::move(next);
  expire(entry, settings.keep_deleted_s == 0 ? marker.deleted.size() : 0, change);
}

catalog::ScanRecord revived(catalog::ScanRecord record, const catalog::ScanRecord& stored) {
  record.layout = stored.layout;
  record.layout_epoch = std::max(record.layout_epoch, stored.layout_epoch) + 1;
  return record;
}

void expire(ScanEntry& entry, std::size_t count, Change& change) {
  const auto& deleted = entry.marker.deleted;
  const std::size_t kept = std::min(deleted.size() - count, kMostDeleted);
  while (deleted.size() > kept || dump(deleted).size() > kMostDeletedBytes) expire_oldest(entry, change);
}

void let_go(ScanEntry& entry, VersionId id) {
  Marker& marker = entry.marker;
  const catalog::ScanRecord* record = marker.stored(id);
  MT_CHECK(record != nullptr);
  note_former_import(marker, *record);
  append_recent(marker.departed, {id, record->info.version}, kMostEnded);
  if (marker.is_current(id)) {
    marker.record.reset();
    entry.target.reset();
    entry.strays.clear();
  }
  std::erase_if(marker.deleted, [&](const Deleted& old) { return old.record.id() == id; });
  entry.whereabouts.erase(id);
}

std::uint64_t import_hash(const catalog::ScanRecord& record) {
  const auto found = record.info.attributes.find(client::kImportId);
  return found == record.info.attributes.end() ? 0 : name_hash(found->second);
}

Result<> check_unprotected(const Marker& marker) {
  if (!marker.record || !marker.record->info.is_protected) return {};
  return fail(Code::conflict, "{} is protected; an admin can lift that with `microtome protect --lift`",
              dump(marker.name));
}

Result<> check_description(const ScanInfo& info) {
  MT_TRY(geometry::check_shape(geometry::shape_of(info)));
  MT_TRY(check_attributes(info.attributes));
  if (dump(info).size() <= kMaxInfoBytes) return {};
  return fail(Code::invalid, "a scan's description is limited to {} bytes", kMaxInfoBytes);
}

}  // namespace microtome::control
