#include "control/names/families.h"

#include <algorithm>
#include <ranges>

#include "catalog/lineage.h"
#include "control/names/versions.h"
#include "control/names/visibility.h"

namespace microtome::control {
namespace {

constexpr std::uint32_t kEditsLevel = 2;

// Whatever the edit passes over must be among its own extents, or older voxels would show again.
Result<> check_patch(const CommitRecord& commit, const catalog::ScanRecord& current,
                     const catalog::Patch& patch) {
  std::vector<const catalog::ScanRecord*> chain = ancestors_of(commit, current);
  chain.insert(chain.begin(), &current);
  const auto parent = std::ranges::find(chain, patch.parent, &catalog::ScanRecord::id);
  const auto taken_over = [&](const catalog::ScanRecord* skipped) {
    return skipped->patch && skipped->patch->extents->without(*patch.extents).empty();
  };
  std::size_t runs = patch.extents->runs().size();
  for (const catalog::ScanRecord* kept : std::ranges::subrange(parent, chain.end()))
    runs += kept->patch ? kept->patch->extents->runs().size() : 0;
  if (parent == chain.end() || patch.base != current.family() || patch.extents->empty() ||
      patch.extents->runs().back()[1] > geometry::extent_count(current.shape()) ||
      !std::all_of(chain.begin(), parent, taken_over) || runs > catalog::kMostPatchRuns ||
      std::cmp_greater(chain.end() - parent, catalog::kMostAncestors))
    return fail(Code::invalid, "the edit's extents do not fit version {} of {}", commit.version,
                dump(commit.name));
  return {};
}

}  // namespace

std::vector<const catalog::ScanRecord*> ancestors_of(const CommitRecord& commit,
                                                     const catalog::ScanRecord& record) {
  std::vector<const catalog::ScanRecord*> found;
  for (const catalog::ScanRecord* next = &record; next->patch && found.size() < catalog::kMostAncestors;) {
    next = commit.stored(next->patch->parent);
    if (next == nullptr) break;
    found.push_back(next);
  }
  return found;
}

std::set<VersionId> ids_in_use(const CommitRecord& commit) {
  std::set<VersionId> used;
  const auto use = [&](const catalog::ScanRecord* record) {
    while (record != nullptr && used.insert(record->id()).second && record->patch)
      record = commit.stored(record->patch->parent);
  };
  if (commit.record) use(&*commit.record);
  for (const Deleted& old : commit.deleted) {
    if (old.revivable()) use(&old.record);
  }
  return used;
}

Result<catalog::ScanRecord> for_reading(const Context& context, const CommitRecord& commit,
                                        catalog::ScanRecord record) {
  record.add_pass(context.pass_key);
  if (!record.patch) return record;
  std::vector<catalog::ScanRecord> ancestors;
  for (const catalog::ScanRecord* ancestor : ancestors_of(commit, record))
    ancestors.emplace_back(catalog::without_description(*ancestor)).add_pass(context.pass_key);
  if (ancestors.empty() || ancestors.back().patch) {
    return fail(Code::damaged, "version {} of {} is an edit of a version that this name no longer has",
                record.info.version, dump(commit.name));
  }
  record.lineage = std::make_shared<const catalog::Lineage>(record.patch->extents, std::move(ancestors));
  return record;
}

Result<> check_editable(const Settings& settings) {
  if (settings.formats.written >= kEditsLevel) return {};
  return catalog::not_editable();
}

Result<> apply_edit(const Context& context, const Settings& settings, ScanEntry& entry,
                    catalog::ScanRecord uploaded, const catalog::Derivation& edit, Change& change) {
  MT_TRY(check_editable(settings));
  const CommitRecord& commit = entry.commit;
  if (!commit.record || commit.record->id() != edit.id || commit.version != edit.version)
    return fail(Code::conflict, "{} is no longer at version {}", dump(commit.name), edit.version);
  const catalog::ScanRecord& current = *commit.record;
  if (edit.patch) MT_TRY(check_patch(commit, current, *edit.patch));
  catalog::ScanRecord next{.info = current.info,
                           .nonce = uploaded.nonce,
                           .layout = std::move(uploaded.layout),
                           .withheld_levels = current.withheld_levels,
                           .patch = edit.patch};
  next.info.version = 0;
  next.info.voxels_crc32 = uploaded.info.voxels_crc32;
  next.info.voxels_hash = uploaded.info.voxels_hash;
  next.info.created_unix_ms = uploaded.info.created_unix_ms;
  // Otherwise an import, or the token that added the scan, could replace it by its unedited file.
  next.info.attributes.erase(kAddedBy);
  std::erase_if(next.info.attributes, [](const auto& one) { return one.first.starts_with("import_"); });
  succeed(context, settings, entry, std::move(next), change, Deleted::Kind::edited);
  if (dump(commit).size() <= kMostEditedRecordBytes) return {};
  return fail(
      Code::invalid,
      "the deleted versions of {} have too many edits for it to take another; rename the scan, or wait "
      "until they expire",
      dump(commit.name));
}

bool adopt_relative(const Context& context, ScanEntry& entry, const CommitRecord& other,
                    const catalog::ScanRecord& record) {
  CommitRecord& commit = entry.commit;
  const auto adopt = [&](catalog::ScanRecord relative, Deleted::Kind kind) {
    const VersionId id = relative.id();
    if (commit.stored(id) != nullptr) return false;
    if (relative.info.name != commit.name) relative.rename(commit.name);
    commit.deleted.push_back({std::move(relative), commit.stamp_ms, true, commit.stamp_ms, kind});
    std::erase_if(commit.departed, [&](const Numbered& gone) { return gone.id == id; });
    std::ranges::replace(commit.ended, id, VersionId{0});
    entry.whereabouts[id].strays = context.view.get()->nodes();
    return true;
  };
  if (commit.stored(record.id()) != nullptr) return false;
  for (const catalog::ScanRecord* ancestor : ancestors_of(other, record) | std::views::reverse)
    adopt(catalog::without_description(*ancestor), Deleted::Kind::expired);
  return adopt(record, Deleted::Kind::rival);
}

}  // namespace microtome::control
