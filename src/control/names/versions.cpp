#include "control/names/versions.h"

#include <ranges>

#include "catalog/edits.h"
#include "catalog/lineage.h"
#include "control/names/families.h"

namespace microtome::control {
namespace {

// They bound a commit record, which every holder stores and every open reads.
constexpr std::size_t kMaxInfoBytes = 64 * kKiB;
constexpr std::size_t kMostDeleted = 30;
constexpr std::size_t kMostEdited = 10;
constexpr std::size_t kMostRecordBytes = 512 * kKiB;
constexpr std::size_t kMostDeletedBytes = 128 * kKiB;

void note_former_import(CommitRecord& commit, const catalog::ScanRecord& record) {
  const std::uint64_t hash = import_hash(record);
  std::erase(commit.former_imports, hash);
  if (hash != 0) append_recent(commit.former_imports, hash, kMostEnded);
}

// Call it before the version gets another number.
void note_first_number(CommitRecord& commit, const catalog::ScanRecord& record) {
  const VersionId id = record.id();
  if (std::ranges::count(commit.renumbered, id, &Numbered::id) > 0) return;
  std::uint64_t number = record.renames > 0 ? 0 : record.info.version;
  if (const auto gone = std::ranges::find(commit.departed, id, &Numbered::id); gone != commit.departed.end())
    number = gone->version;
  if (number != 0) append_recent(commit.renumbered, {id, number}, kMostEnded);
}

// Patches have a bound of their own.
void expire_excess(CommitRecord& commit, Deleted::Kind kind, std::size_t most) {
  std::size_t count = 0;
  std::size_t bytes = 1;
  for (Deleted& old : commit.deleted | std::views::reverse) {
    if (old.kind != kind) continue;
    Deleted described = old;
    described.record.patch.reset();
    bytes += dump(described).size() + 1;
    if (++count > most || bytes > kMostDeletedBytes) old.kind = Deleted::Kind::expired;
  }
}

// Drops the records of expired versions, but for those that say where extents in use are. It ends no
// more than a commit record can list, and the controller does the rest.
void free_unused(ScanEntry& entry, Change& change) {
  CommitRecord& commit = entry.commit;
  std::set<VersionId> used = ids_in_use(commit);
  for (const auto stored = commit.stored();
       const catalog::ScanRecord* record : stored | std::views::reverse) {
    if (stored.size() <= used.size() + kMostEnded) break;
    used.insert(record->id());
    for (const catalog::ScanRecord* ancestor : ancestors_of(commit, *record)) used.insert(ancestor->id());
  }
  for (auto old = commit.deleted.begin(); old != commit.deleted.end();) {
    const VersionId id = old->record.id();
    if (old->revivable()) {
      ++old;
    } else if (commit.stored(id) != &old->record) {  // A later version shares the extents.
      old = commit.deleted.erase(old);
    } else if (used.contains(id)) {
      old->record = catalog::without_description(std::move(old->record));
      ++old;
    } else {
      const Garbage order{id, commit.name, old->record.info.version, entry.stored(id).nodes()};
      change.put(key::garbage(id), order);
      entry.whereabouts.erase(id);
      commit.end(id, order.version);
      old = commit.deleted.erase(old);
    }
  }
}

void shrink(ScanEntry& entry, Deleted::Kind kind, std::size_t most_bytes, Change& change) {
  for (auto& deleted = entry.commit.deleted;; free_unused(entry, change)) {
    const auto oldest = std::ranges::find(deleted, kind, &Deleted::kind);
    if (oldest == deleted.end() || dump(entry.commit).size() <= most_bytes) return;
    oldest->kind = Deleted::Kind::expired;
  }
}

}  // namespace

void note_arrival(CommitRecord& commit, const catalog::ScanRecord& record) {
  note_first_number(commit, record);
  std::erase_if(commit.departed, [id = record.id()](const Numbered& gone) { return gone.id == id; });
}

void give_number(const Settings& settings, CommitRecord& commit, ScanInfo& info) {
  commit.advance(std::max(settings.version_floor + 1, info.version) - 1);
  info.version = commit.version;
}

void succeed(const Context& context, const Settings& settings, ScanEntry& entry,
             std::optional<catalog::ScanRecord> next, Change& change, Deleted::Kind kind) {
  CommitRecord& commit = entry.commit;
  entry.rebalance = 0;
  Whereabouts where{std::exchange(entry.target, std::nullopt), std::exchange(entry.strays, {})};
  if (auto& last = commit.record) {
    entry.whereabouts[last->id()] = std::move(where);
    note_former_import(commit, *last);
    last->info.is_protected = false;
    const AgreedClock& clock = context.view.clock();
    commit.deleted.push_back({*std::move(last), clock.unix_ms(context.runtime),
                              !clock.agreed_ms(context.runtime), commit.stamp_ms, kind});
  }
  if (next) {
    const VersionId id = next->id();
    note_arrival(commit, *next);
    give_number(settings, commit, next->info);
    if (auto known = entry.whereabouts.extract(id)) {
      entry.target = std::move(known.mapped().target);
      entry.strays = std::move(known.mapped().strays);
    }
  }
  commit.record = std::move(next);
  expire(entry, settings.keep_deleted_s == 0 ? commit.deleted.size() : 0, change);
}

catalog::ScanRecord revived(catalog::ScanRecord record, const catalog::ScanRecord& stored) {
  record.layout = stored.layout;
  record.layout_epoch = std::max(record.layout_epoch, stored.layout_epoch) + 1;
  return record;
}

void expire(ScanEntry& entry, std::size_t count, Change& change) {
  for (Deleted& old : entry.commit.deleted | std::views::take(count)) {
    if (old.expires()) old.kind = Deleted::Kind::expired;
  }
  expire_excess(entry.commit, Deleted::Kind::removed, kMostDeleted);
  expire_excess(entry.commit, Deleted::Kind::edited, kMostEdited);
  free_unused(entry, change);
  shrink(entry, Deleted::Kind::edited, kMostEditedRecordBytes, change);
  shrink(entry, Deleted::Kind::removed, kMostRecordBytes, change);
}

void purge_deleted(ScanEntry& entry, Change& change) {
  for (Deleted& old : entry.commit.deleted) old.kind = Deleted::Kind::expired;
  free_unused(entry, change);
}

void let_go(ScanEntry& entry, VersionId id) {
  CommitRecord& commit = entry.commit;
  MT_CHECK(commit.stored(id) != nullptr);
  const VersionId family = commit.stored(id)->family();
  const std::vector<const catalog::ScanRecord*> newest_first = commit.stored();
  for (const catalog::ScanRecord* record : newest_first | std::views::reverse) {
    if (record->family() != family) continue;
    note_former_import(commit, *record);
    append_recent(commit.departed, {record->id(), record->info.version}, kMostEnded);
    entry.whereabouts.erase(record->id());
  }
  if (commit.record && commit.record->family() == family) {
    commit.record.reset();
    entry.target.reset();
    entry.strays.clear();
  }
  std::erase_if(commit.deleted, [&](const Deleted& old) { return old.record.family() == family; });
}

std::uint64_t import_hash(const catalog::ScanRecord& record) {
  const auto found = record.info.attributes.find(catalog::kImportId);
  return found == record.info.attributes.end() ? 0 : name_hash(found->second);
}

Result<> check_unprotected(const CommitRecord& commit) {
  if (!commit.record || !commit.record->info.is_protected) return {};
  return fail(Code::conflict, "{} is protected; an admin can lift that with `microtome protect --lift`",
              dump(commit.name));
}

Result<> check_description(const ScanInfo& info) {
  MT_TRY(geometry::check_shape(geometry::shape_of(info)));
  MT_TRY(check_attributes(info.attributes));
  MT_TRY(check_label_table(info.volume.label_table));
  if (dump(info).size() <= kMaxInfoBytes) return {};
  return fail(Code::invalid, "a scan's description is limited to {} bytes", kMaxInfoBytes);
}

}  // namespace microtome::control
