// The job that frees a version which has ended.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/recovery/orphan_scan.h"
#include "control/repair/jobs.h"

namespace microtome::control {

Result<> Jobs::reclaim(const std::string& key) {
  auto row = MT_TRY(read_row<Garbage>(context_.kv, key));
  if (!row.exists()) return {};
  Garbage& garbage = row.value;
  // This marks the change that made it garbage, so no rebuild can bring the version back.
  const CommitRecord commit =
      garbage.name.empty() ? CommitRecord() : MT_TRY(read_name(context_, garbage.name)).value.commit;
  const auto& current = commit.record;
  const auto has_it = [&](const auto& scan) { return scan.second.layout && scan.second.id == garbage.id; };
  const bool named =
      audit_.with([&](const Mirror& mirror) { return std::ranges::any_of(mirror.scans, has_it); });
  // A rebuild may have found it committed, and it may have got another name since. See rivals.h.
  if (named || commit.stored(garbage.id) != nullptr || commit.has_departed(garbage.id)) garbage.nodes.clear();
  const bool listed = std::ranges::count(commit.ended, garbage.id) > 0;
  const bool uncommitted = !garbage.name.empty() && garbage.version == 0;
  if (uncommitted && !listed && !live(garbage.nodes).empty()) MT_TRY(outdate_catalogs(garbage.name));
  // The order must still stand after that, or the catalog has fallen back in between.
  MT_TRY(fenced().require(MT_TRY(read_sound_meta(context_))).save(context_.kv, row));
  NodeSet nodes = live(garbage.nodes);
  std::size_t asked = nodes.size();
  // Unless the order or the commit record shows that it was replaced or removed, it may have committed
  // unseen. An entry without a number, as release 0.3 wrote them, does not show that.
  const bool abandoned = uncommitted && (!listed || commit.number_of(garbage.id).value_or(0) == 0);
  if (abandoned) {
    // A record is written only after a commit, which the catalog has then forgotten.
    const auto replies = context_.ask(nodes, "records.committed", {{"id", garbage.id}}, kConfirmTime);
    nodes.clear();
    for (const auto& [node, reply] : replies) {
      if (reply.value("committed", false)) return undo_abandonment(row);
      if (reply.value("sure", false)) {
        nodes.insert(node);
      } else {  // It keeps its share, and the OrphanScan orders that freed again.
        garbage.nodes.erase(node);
        --asked;
      }
    }
  }
  // The holders keep a tombstone when they free the extents. One of an abandoned ingest would hide such a
  // record.
  if (!abandoned && !current && commit.version > 0)
    send_record(context_, garbage.id, commit, nodes, kClaimTime);
  const auto freed = context_.ask(nodes, "holdings.discard", {{"id", garbage.id}}, kDiskTime);
  const auto view = context_.view.get();
  std::erase_if(garbage.nodes, [&](NodeId node) { return freed.contains(node) || view->forgotten(node); });
  MT_TRY((garbage.nodes.empty() ? fenced().erase(row) : fenced().put(row)).commit(context_.kv));
  if (freed.size() < asked) return fail(Code::unavailable, "a node could not free its share");
  return {};
}

// A rebuild ends ingests without a change to their names. A copy of the catalog that still has one as pending
// would look current, and let it commit after its data has gone. A new stamp shows that copy to be behind.
Result<> Jobs::outdate_catalogs(const std::string& name) {
  const auto meta = MT_TRY(read_sound_meta(context_));
  ScanRow row = MT_TRY(read_name(context_, name));
  stamp_change(context_, row.value);
  MT_TRY(fenced().require(meta).put(row).commit(context_.kv));
  if (MT_TRY(read_name(context_, name)).value.commit.rank() < row.value.commit.rank())
    return fail(Code::unavailable, "the catalog has fallen back");
  return {};
}

// The version is then unaccounted for, and gets a name as any rival does.
Result<> Jobs::undo_abandonment(const Row<Garbage>& order) {
  Change change = fenced().require(MT_TRY(read_sound_meta(context_))).erase(order);
  ScanRow row = MT_TRY(read_name(context_, order.value.name));
  // Its place is kept, since a full list tells that older versions may have been dropped from it.
  std::ranges::replace(row.value.commit.ended, order.value.id, VersionId{0});
  stamp_change(context_, row.value);
  MT_TRY(change.put(row).commit(context_.kv));
  spdlog::warn("an abandoned ingest of {} had committed, so it is kept", dump(order.value.name));
  std::ignore = find_unaccounted(context_, false);  // Or else the OrphanScan names it.
  return {};
}

}  // namespace microtome::control
