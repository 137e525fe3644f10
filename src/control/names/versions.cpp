#include "control/names/versions.h"

#include "base/attributes.h"
#include "catalog/edits.h"

namespace microtome::control {
namespace {

// They bound a commit record, which every holder stores and every open reads.
constexpr std::size_t kMaxInfoBytes = 64 * kKiB;
constexpr std::size_t kMostDeleted = 30;
constexpr std::size_t kMostDeletedBytes = 320 * kKiB;  // Room for that many with the most attributes.

// Call it before the version gets another number.
void note_first_number(CommitRecord& commit, const catalog::ScanRecord& record) {
  const VersionId id = record.id();
  if (std::ranges::count(commit.renumbered, id, &Numbered::id) > 0) return;
  std::uint64_t number = record.renames > 0 ? 0 : record.info.version;
  if (const auto gone = std::ranges::find(commit.departed, id, &Numbered::id); gone != commit.departed.end())
    number = gone->version;
  if (number != 0) append_recent(commit.renumbered, {id, number}, kMostEnded);
}

void expire_oldest(ScanEntry& entry, Change& change) {
  CommitRecord& commit = entry.commit;
  const catalog::ScanRecord& record = commit.deleted.front().record;
  const Garbage order{record.id(), commit.name, record.info.version, entry.stored(record.id()).nodes()};
  commit.deleted.erase(commit.deleted.begin());
  if (commit.stored(order.id) != nullptr) return;  // A later version shares the extents.
  change.put(key::garbage(order.id), order);
  entry.whereabouts.erase(order.id);
  commit.end(order.id, order.version);
}

}  // namespace

void give_number(const Settings& settings, CommitRecord& commit, ScanInfo& info) {
  commit.advance(std::max(settings.version_floor + 1, info.version) - 1);
  info.version = commit.version;
}

void succeed(const Context& context, const Settings& settings, ScanEntry& entry,
             std::optional<catalog::ScanRecord> next, Change& change) {
  CommitRecord& commit = entry.commit;
  Whereabouts where{std::exchange(entry.target, std::nullopt), std::exchange(entry.strays, {})};
  if (auto& last = commit.record) {
    entry.whereabouts[last->id()] = std::move(where);
    note_former_import(commit, *last);
    last->info.is_protected = false;
    const AgreedClock& clock = context.view.clock();
    commit.deleted.push_back({*std::move(last), clock.unix_ms(context.runtime),
                              !clock.agreed_ms(context.runtime), commit.stamp_ms});
  }
  if (next) {
    const VersionId id = next->id();
    note_first_number(commit, *next);
    give_number(settings, commit, next->info);
    std::erase_if(commit.departed, [&](const Numbered& gone) { return gone.id == id; });
    if (auto known = entry.whereabouts.extract(id)) {
      entry.target = std::move(known.mapped().target);
      entry.strays = std::move(known.mapped().strays);
    }
  }
  commit.record = std::move(next);
  drop_outdated_tags(commit);
  expire(entry, settings.keep_deleted_s == 0 ? commit.deleted.size() : 0, change);
}

catalog::ScanRecord revived(catalog::ScanRecord record, const catalog::ScanRecord& stored) {
  record.layout = stored.layout;
  record.info.attributes = stored.info.attributes;
  record.layout_epoch = std::max(record.layout_epoch, stored.layout_epoch) + 1;
  return record;
}

Attributes attributes_of(const CommitRecord& commit, const catalog::ScanRecord& record) {
  return commit.stored(record.id())->info.attributes;
}

void drop_outdated_tags(CommitRecord& commit) {
  if (!commit.record) return;
  const Attributes& now = commit.record->info.attributes;
  const auto outdated = [&](const auto& one) {
    return !now.contains(one.first) || now.at(one.first) != one.second;
  };
  for (Deleted& old : commit.deleted) {
    if (commit.is_current(old.record.id())) std::erase_if(old.record.info.attributes, outdated);
  }
}

Attributes inherit(const Attributes& current, Attributes proposed, std::set<std::string> stated) {
  const auto pseudonym = [](const Attributes& all) {
    return all.contains("pseudonym") ? all.at("pseudonym") : "";
  };
  const bool names_patient = stated.contains("patient_key");
  const bool other_patient = names_patient && pseudonym(proposed) != pseudonym(current);
  if (names_patient) stated.insert("pseudonym");
  const auto inherited = [&](const auto& one) {
    return !stated.contains(one.first) && !one.first.starts_with("import_");
  };
  std::erase_if(proposed, inherited);
  std::ranges::copy_if(other_patient ? without_patient(current) : current,
                       std::inserter(proposed, proposed.end()), inherited);
  return proposed;
}

void expire(ScanEntry& entry, std::size_t count, Change& change) {
  const auto& deleted = entry.commit.deleted;
  const std::size_t kept = std::min(deleted.size() - count, kMostDeleted);
  while (deleted.size() > kept || dump(deleted).size() > kMostDeletedBytes) expire_oldest(entry, change);
}

void let_go(ScanEntry& entry, VersionId id) {
  CommitRecord& commit = entry.commit;
  const catalog::ScanRecord* record = commit.stored(id);
  MT_CHECK(record != nullptr);
  note_former_import(commit, *record);
  append_recent(commit.departed, {id, record->info.version}, kMostEnded);
  if (commit.is_current(id)) {
    commit.record.reset();
    entry.target.reset();
    entry.strays.clear();
  }
  std::erase_if(commit.deleted, [&](const Deleted& old) { return old.record.id() == id; });
  entry.whereabouts.erase(id);
}

std::uint64_t import_hash(const catalog::ScanRecord& record) {
  const auto found = record.info.attributes.find(catalog::kImportId);
  return found == record.info.attributes.end() ? 0 : name_hash(found->second);
}

void note_former_import(CommitRecord& commit, const catalog::ScanRecord& record) {
  const std::uint64_t hash = import_hash(record);
  std::erase(commit.former_imports, hash);
  if (hash != 0) append_recent(commit.former_imports, hash, kMostEnded);
}

Result<> check_unprotected(const CommitRecord& commit) {
  if (!commit.record || !commit.record->info.is_protected) return {};
  return fail(Code::conflict, "{} is protected; an admin can lift that with `microtome protect --lift`",
              dump(commit.name));
}

Result<> check_description(const ScanInfo& info) {
  MT_TRY(geometry::check_shape(geometry::shape_of(info)));
  MT_TRY(check_attributes(info.attributes));
  if (dump(info).size() <= kMaxInfoBytes) return {};
  return fail(Code::invalid, "a scan's description is limited to {} bytes", kMaxInfoBytes);
}

}  // namespace microtome::control
