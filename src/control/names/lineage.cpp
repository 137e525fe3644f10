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

}  // namespace

void inherit_lineage(const catalog::ScanRecord& current, catalog::ScanRecord& next) {
  if (other_patients(current.info.attributes, next.info.attributes) &&
      current.info.voxels_crc32 != next.info.voxels_crc32)
    return;
  next.inherited_lineage = current.lineage();
  next.has_marks = current.has_marks;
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
