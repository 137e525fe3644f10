#include "control/names/lineage.h"

#include "control/names/versions.h"

namespace microtome::control {
namespace {

void for_each_record(CommitRecord& commit, const auto& visit) {
  if (commit.record) visit(*commit.record);
  for (Deleted& old : commit.deleted) visit(old.record);
}

// No two departures give the same.
std::uint64_t left_by(const catalog::ScanRecord& record, std::uint32_t renames) {
  return mix64(mix64(record.id()) + renames);
}

// A replacement may be meant to remove the identity. So the hashes tell a reader nothing, and match no other
// scan's.
Attributes hashed_identity(const Attributes& attributes, std::uint64_t salt, std::string_view key) {
  constexpr std::size_t kDigits = 12;
  Attributes hashes;
  for (const auto& [name, value] : attributes) {
    if (names_patient(name) && !value.empty())
      hashes[name] = catalog::keyed_hash(key, fmt::format("patient/{}/{}", salt, value)).substr(0, kDigits);
  }
  return hashes;
}

}  // namespace

void inherit_lineage(const catalog::ScanRecord& current, catalog::ScanRecord& next, std::string_view key) {
  catalog::FormerPatient known = current.former_patient;
  if (known.hashes.empty()) known.salt = current.id();
  const Attributes stated = hashed_identity(next.info.attributes, known.salt, key);
  const bool differs_from_current = other_patients(current.info.attributes, next.info.attributes);
  for (auto& [name, hash] : hashed_identity(current.info.attributes, known.salt, key)) {
    if (differs_from_current || !stated.contains(name)) known.voxels_crc32 = current.info.voxels_crc32;
    known.hashes[name] = std::move(hash);
  }
  const bool differs = other_patients(known.hashes, stated);
  if (differs && known.voxels_crc32 != next.info.voxels_crc32) return;
  next.inherited_lineage = current.lineage();
  next.has_marks = current.has_marks;
  if (differs || !current.has_marks) return;  // The same voxels under another identity correct it.
  std::erase_if(known.hashes, [&](const auto& one) { return stated.contains(one.first); });
  next.former_patient = std::move(known);
}

void leave_behind(CommitRecord& commit, const catalog::ScanRecord& leaving) {
  for_each_record(commit, [&](catalog::ScanRecord& record) {
    if (record.id() == leaving.id() || record.lineage() != leaving.lineage()) return;
    record.inherited_lineage = left_by(leaving, leaving.renames);
    record.has_marks = false;
  });
}

void rejoin(CommitRecord& commit, const catalog::ScanRecord& returning) {
  for_each_record(commit, [&](catalog::ScanRecord& record) {
    for (std::uint32_t renames = 0; renames < returning.renames && !record.has_marks; ++renames) {
      if (record.inherited_lineage != left_by(returning, renames)) continue;
      record.inherited_lineage = returning.lineage();
      record.has_marks = returning.has_marks;
    }
  });
}

void part_from_lineage(catalog::ScanRecord& record) {
  record.inherited_lineage = mix64(record.lineage() + mix64(record.id()));
  record.has_marks = false;
}

void note_marks(CommitRecord& commit, std::uint64_t lineage) {
  for_each_record(commit,
                  [&](catalog::ScanRecord& record) { record.has_marks |= record.lineage() == lineage; });
}

bool share_marks(CommitRecord& commit, const CommitRecord& other) {
  const bool lacked = commit.record && !commit.record->has_marks;
  for (const CommitRecord* history : {&std::as_const(commit), &other}) {
    for (const catalog::ScanRecord* record : history->stored()) {
      if (record->has_marks) note_marks(commit, record->lineage());
    }
  }
  return lacked && commit.record->has_marks;
}

}  // namespace microtome::control
