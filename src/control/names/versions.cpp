#include "control/names/versions.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <ranges>

#include "base/attributes.h"
#include "base/label_table.h"
#include "base/suv.h"
#include "catalog/edits.h"
#include "catalog/likeness.h"
#include "control/names/lineage.h"

namespace microtome::control {
namespace {

// They bound a commit record, which every holder stores and every open reads.
constexpr std::size_t kMaxInfoBytes = 64 * kKiB;
constexpr std::size_t kMostDeleted = 30;
constexpr std::size_t kMostDeletedBytes =
    560 * kKiB;  // Room for that many, though every attribute is escaped.
constexpr const char* kDoubtsDropped =
    "its doubts were dropped while it was deleted, since they were very long";
constexpr const char* kSourceDropped = "dropped while the scan was deleted, since it was very long";

bool has_undo_room(const CommitRecord& commit) { return dump(commit.deleted).size() <= kMostDeletedBytes; }

// Doubts and sources have no limit of their own, and are worth less than voxels.
void drop_long_notes(CommitRecord& commit) {
  const auto doubt_bytes = [](const Deleted& old) { return dump(old.record.info.volume.doubts).size(); };
  const auto source_bytes = [](const Deleted& old) { return dump(old.record.info.volume.source).size(); };
  while (!has_undo_room(commit)) {
    Deleted& doubted = *std::ranges::max_element(commit.deleted, {}, doubt_bytes);
    Deleted& sourced = *std::ranges::max_element(commit.deleted, {}, source_bytes);
    if (std::max(doubt_bytes(doubted), source_bytes(sourced)) <= 2 * std::strlen(kDoubtsDropped)) return;
    if (doubt_bytes(doubted) > source_bytes(sourced)) {
      doubted.record.info.volume.doubts = {kDoubtsDropped};
    } else {
      sourced.record.info.volume.source = kSourceDropped;
    }
  }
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

void expire_oldest(ScanEntry& entry, Change& change) {
  CommitRecord& commit = entry.commit;
  const catalog::ScanRecord& record = commit.deleted.front().record;
  const Garbage order{record.id(), commit.name, record.info.version, entry.stored(record.id()).nodes()};
  const std::uint64_t marks = record.has_marks ? record.lineage() : 0;
  commit.deleted.erase(commit.deleted.begin());
  if (marks != 0 && !commit.continues(marks)) commit.ended_lineages.insert(marks);
  if (commit.stored(order.id) != nullptr) return;  // A later version shares the extents.
  change.put(key::garbage(order.id), order);
  entry.whereabouts.erase(order.id);
  commit.end(order.id, order.version);
}

std::string value_of(const Attributes& attributes, const std::string& key) {
  return attributes.contains(key) ? attributes.at(key) : "";
}

}  // namespace

bool same_real_values(const ScanInfo& one, const ScanInfo& other) {
  return one.voxels_crc32 == other.voxels_crc32 && one.volume.slope == other.volume.slope &&
         one.volume.intercept == other.volume.intercept;
}

bool names_patient(const std::string& key) { return key == "pseudonym" || key.starts_with("patient"); }

bool other_patients(const Attributes& one, const Attributes& other) {
  const auto differs = [&](const auto& stated) {
    return names_patient(stated.first) && !stated.second.empty() && other.contains(stated.first) &&
           other.at(stated.first) != stated.second;
  };
  const auto pseudonym = one.find("pseudonym");
  if (pseudonym != one.end() && other.contains("pseudonym")) return differs(*pseudonym);
  return std::ranges::any_of(one, differs);
}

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
                              !clock.confirmed(context.runtime), commit.stamp_ms});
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

Result<bool> tag_replaced(CommitRecord& commit, const Tenure& tenure, const ScanInfo& tagged,
                          const Attributes& tags) {
  const Attributes& now = tagged.attributes;
  if (other_patients(tags, now)) return false;  // They say that these voxels are someone else's.
  const std::size_t bytes_before = dump(commit.deleted).size();
  bool changed = false;
  for (Deleted& old : commit.deleted) {
    const Attributes theirs = attributes_of(commit, old.record);
    if (commit.is_current(old.record.id()) || other_patients(theirs, now)) continue;
    const bool same_patient = theirs.contains("pseudonym") && now.contains("pseudonym");
    const std::uint64_t number = commit.stored(old.record.id())->info.version;
    if (number > tenure.last || (number <= tenure.after && !same_patient)) continue;
    const bool newest = commit.stored(old.record.id()) == &old.record;
    Attributes& kept = old.record.info.attributes;
    const Attributes before = kept;
    for (const auto& [key, value] : same_real_values(old.record.info, tagged) ? tags : without_suv(tags)) {
      const bool shared = theirs.contains(key) && theirs.at(key) == value_of(now, key);
      if (key.starts_with("import_") || !(same_patient || shared) || value_of(theirs, key) == value) continue;
      kept.erase(key);
      // An identity is only ever removed, since it may have been inherited by another patient's voxels.
      if (newest && !value.empty() && !names_patient(key)) kept.emplace(key, value);
      if (!check_attributes(kept)) kept.erase(key);
    }
    changed |= kept != before;
  }
  if (dump(commit.deleted).size() <= bytes_before) return changed;
  drop_long_notes(commit);
  MT_TRY(check_undo_room(commit));
  return changed;
}

Attributes inherit(const Attributes& current, Attributes proposed, std::set<std::string> stated) {
  const bool keyed = stated.contains("patient_key");
  const bool other_patient = keyed && value_of(proposed, "pseudonym") != value_of(current, "pseudonym");
  if (keyed) stated.insert("pseudonym");
  const auto inherited = [&](const auto& one) {
    return !stated.contains(one.first) && !one.first.starts_with("import_");
  };
  std::erase_if(proposed, inherited);
  std::ranges::copy_if(other_patient ? without_patient(current) : current,
                       std::inserter(proposed, proposed.end()), inherited);
  return proposed;
}

void expire(ScanEntry& entry, std::size_t count, Change& change) {
  auto& deleted = entry.commit.deleted;
  const std::size_t kept = std::min(deleted.size() - count, kMostDeleted);
  while (deleted.size() > kept) expire_oldest(entry, change);
  drop_long_notes(entry.commit);
}

Result<> check_undo_room(const CommitRecord& commit) {
  if (has_undo_room(commit)) return {};
  return fail(
      Code::invalid,
      "the descriptions of the deleted versions of {} would take over {} KiB, and their undo would end "
      "early; use another name, wait until the oldest expires, or end them with `microtome rm --purge`",
      dump(commit.name), kMostDeletedBytes / kKiB);
}

void expire_to_fit(ScanEntry& entry, Change& change) {
  expire(entry, 0, change);
  while (!has_undo_room(entry.commit)) {
    spdlog::warn("the deleted version {} of {} expires early, for lack of room in its commit record",
                 entry.commit.deleted.front().number(), dump(entry.commit.name));
    expire_oldest(entry, change);
  }
}

void let_go(ScanEntry& entry, VersionId id) {
  CommitRecord& commit = entry.commit;
  const catalog::ScanRecord* record = commit.stored(id);
  MT_CHECK(record != nullptr);
  note_former_import(commit, *record);
  append_recent(commit.departed, {id, record->info.version}, kMostEnded);
  leave_behind(commit, *record);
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
  if (hash == 0) return;
  std::vector<std::uint64_t>& list = commit.former_imports;
  catalog::forget_import(list, hash);
  const auto signs = record.info.attributes.find(catalog::kImportSigns);
  const std::string_view parts = signs == record.info.attributes.end() ? std::string_view() : signs->second;
  for (const auto sign : parts | std::views::split('.') | std::views::take(2)) {
    if (std::string_view(sign) == "-") continue;
    const std::uint64_t slice = name_hash(std::string(std::string_view(sign)));
    catalog::forget_import(list, slice);
    list.insert(list.end(), {catalog::Likeness(~slice, record.info).word(), slice});
  }
  if (record.info.attributes.contains("series_uid")) {
    const catalog::Likeness likeness(hash, record.info);
    if (const auto ends = likeness.ends_of(record.info)) list.push_back(ends->word());
    list.push_back(likeness.word());
  } else if (record.info.attributes.contains(catalog::Trace::kSource)) {
    list.push_back(catalog::Trace(hash, record.info.attributes).word());
  }
  list.push_back(hash);
  while (list.size() > kMostEnded) {  // No hash of an id gives way to a likeness or a slice.
    const auto likeness = std::ranges::adjacent_find(list, catalog::describes_import);
    const auto first = likeness == list.end() ? list.begin() : likeness;
    list.erase(first, first + (catalog::describes_slice(first[0], first[1]) ? 2 : 1));
  }
}

Result<> check_unprotected(const CommitRecord& commit) {
  if (!commit.record || !commit.record->info.is_protected) return {};
  return fail(Code::conflict, "{} is protected; an admin can lift that with `microtome protect --lift`",
              dump(commit.name));
}

Result<> check_description(const ScanInfo& info) {
  MT_TRY(geometry::check_shape(geometry::shape_of(info)));
  MT_TRY(check_attributes(info.attributes));
  MT_TRY(check_labels_of(info.volume));
  Json rest = info;
  rest.erase("label_table");  // It has a limit of its own.
  if (dump(rest).size() <= kMaxInfoBytes) return {};
  return fail(Code::invalid, "a scan's description is limited to {} bytes", kMaxInfoBytes);
}

}  // namespace microtome::control
