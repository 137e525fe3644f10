#include "control/marks/erasure.h"

#include "control/marks/library.h"
#include "control/names/purge_log.h"

namespace microtome::control {
namespace {

// A sheet's name stays, as a removed scan's does, so that no node's older copy comes back.
Result<> erase_sheets(const Context& context, const ScanRow& owner, std::uint64_t lineage) {
  const auto meta = MT_TRY(read_sound_meta(context));
  // That fails if the catalog lacks the last sheet.
  if (const auto whole = Library().read(context, lineage); !whole && whole.error().code != Code::damaged)
    return std::unexpected(whole.error());
  for (ScanRow& row : MT_TRY(read_sheet_rows(context, lineage))) {
    MT_TRY(confirm_names(context, {&row, 1}));
    CommitRecord& commit = row.value.commit;
    if (commit.sheet.empty()) continue;
    commit.sheet.clear();
    stamp_change(context, row.value);
    Change change = Change().require(meta).require(owner);
    log_departure(commit, change);
    MT_TRY(change.put(row).commit(context.kv));
    MT_TRY(read_name(context, commit.name));
  }
  return {};
}

}  // namespace

Result<ScanRow> erase_ended_marks(const Context& context, ScanRow row) {
  CommitRecord& commit = row.value.commit;
  Change change = Change().require(MT_TRY(read_sound_meta(context)));
  for (const std::uint64_t lineage : commit.ended_lineages) {
    // A version of it may have come back from another history of the name.
    if (!commit.continues(lineage)) MT_TRY(erase_sheets(context, row, lineage));
  }
  commit.ended_lineages.clear();
  stamp_change(context, row.value);
  log_purge(context, change);
  MT_TRY(change.put(row).commit(context.kv));
  return read_name(context, commit.name);
}

}  // namespace microtome::control
