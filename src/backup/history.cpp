#include "backup/history.h"

#include "client/voxel_summary.h"

namespace microtome::backup {
namespace {

// Whether nodes that may have known more have been given up since the record was made.
bool was_forced(const Record& record, const catalog::NameState& state) {
  return state.history.version_floor > record.version_floor;
}

// A full list that shares no edit with the record's has only moved on, unless the cluster `was_forced`.
bool may_have_lost_an_edit(const Record& record, const catalog::NameState& state) {
  if (record.edits.empty()) return false;
  const std::vector<std::uint64_t>& edits = state.history.edits;
  const auto has = [&](std::uint64_t edit) { return std::ranges::count(edits, edit) > 0; };
  return !has(record.edits.back()) && (edits.size() < catalog::kMostEdits ||
                                       std::ranges::any_of(record.edits, has) || was_forced(record, state));
}

bool differ_in_tags(const ScanInfo& saved, const ScanInfo& current) {
  return same_ingest(saved, current) &&
         (saved.attributes != current.attributes || saved.is_protected != current.is_protected);
}

}  // namespace

bool had(const catalog::NameState& state, std::uint64_t version) {
  const auto covers = [&](const auto& skip) { return skip.first < version && version < skip.second; };
  return version <= state.version && std::ranges::none_of(state.history.skips, covers);
}

bool is_another_history(const Record& record, const catalog::NameState& state) {
  return record.origin_ms != 0 && state.history.origin_ms != 0 && state.history.origin_ms != record.origin_ms;
}

void mark_foreign(Record& record, const std::vector<Path>& copies) {
  for (const Path& copy : copies) {
    if (is_finished(copy) && !record.ended.contains(copy.filename())) record.foreign.insert(copy.filename());
  }
  record.origin_ms = 0;
}

void follow_history(Record& record, const catalog::NameState& state, const std::vector<Path>& copies) {
  if (is_another_history(record, state)) mark_foreign(record, copies);
  if (record.origin_ms == 0) record.origin_ms = state.history.origin_ms;
}

bool may_be_renamed(const catalog::NameState& state, std::uint64_t version) {
  return state.history.last_renamed >= version && std::ranges::count(state.history.ended, version) == 0;
}

bool same_ingest(const ScanInfo& a, const ScanInfo& b) {
  return a.created_unix_ms == b.created_unix_ms && client::same_voxels(a, b);
}

bool is_retagged(const Record& record, const ScanInfo& current) {
  return !record.removed && record.scan && record.scan->version == current.version &&
         differ_in_tags(*record.scan, current);
}

Result<> check_not_behind(const Record& record, const ScanInfo* current, const catalog::NameState& state) {
  if (record.removed || !record.scan) return {};
  const ScanInfo& saved = *record.scan;
  if (current == nullptr) {
    if (state.removed_version == 0 || state.removed_version >= saved.version) return {};
    return fail(Code::conflict,
                "the cluster is behind the backup: it removed version {}, and never had the backup's version "
                "{}; to bring that back, run `microtome restore DIR NAME`",
                state.removed_version, saved.version);
  }
  // A correction or an undelete gives the lost tags' scan a higher number.
  const bool renumbered = current->version > saved.version && was_forced(record, state);
  if ((current->version == saved.version || renumbered) && differ_in_tags(saved, *current) &&
      may_have_lost_an_edit(record, state)) {
    return fail(Code::conflict,
                "the cluster is behind the backup: it may have lost a change to the tags or the protection "
                "of version {}; to bring that back, run `microtome restore DIR NAME --replace`",
                saved.version);
  }
  if (scan_digest(*current) == scan_digest(saved)) return {};
  // A correction or an undelete gives older voxels a higher number.
  if (current->version > saved.version &&
      (had(state, saved.version) || current->created_unix_ms > saved.created_unix_ms))
    return {};
  return fail(
      Code::conflict,
      "the cluster is behind the backup: it has version {}, and never had the backup's version {}; to "
      "bring that back, run `microtome restore DIR NAME --replace`, or rename the cluster's scan first "
      "to keep both",
      current->version, saved.version);
}

Result<> check_tags_went_along(const Record& record, const ScanInfo& other, const catalog::NameState& state) {
  if (record.removed || !record.scan || !was_forced(record, state) || !differ_in_tags(*record.scan, other) ||
      !may_have_lost_an_edit(record, state))
    return {};
  return fail(Code::conflict,
              "the cluster is behind the backup: it may have lost a change to the tags or the protection of "
              "version {}, which is now called {}; to bring that back, give it this name again, and run "
              "`microtome restore DIR NAME --replace`",
              record.scan->version, dump(other.name));
}

}  // namespace microtome::backup
