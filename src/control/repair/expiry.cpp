// When deleted versions end: once their time is up, or sooner if their nodes need the room.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/names/version_records.h"
#include "control/names/versions.h"
#include "control/repair/holdings.h"
#include "control/repair/jobs.h"

namespace microtome::control {
namespace {

constexpr Duration kRoomPoll = 50ms;

ControllerJob expiry_of(const std::string& name, const Deletion& last) {
  return {.kind = ControllerJob::Kind::expire,
          .subject = name,
          .danger = 0.5,
          .id = last.id,
          .version = last.version};
}

NodeSet nodes_in(const Needs& needs) {
  NodeSet nodes;
  for (const auto& [node, bytes] : needs) nodes.insert(node);
  return nodes;
}

bool lies_on(const ScanState& scan, const NodeSet& nodes) {
  return std::ranges::any_of(scan.holders, [&](NodeId node) { return nodes.contains(node); });
}

}  // namespace

void Planner::plan_expiry(std::vector<ControllerJob>& jobs) const {
  const auto due = [&](const Deletion& one) { return older(one.since, view_.settings.keep_deleted_s); };
  for (const auto& [name, list] : mirror_.deletions) {
    if (const auto kept = std::ranges::find_if_not(list, due); kept != list.begin())
      jobs.push_back(expiry_of(name, *std::prev(kept)));
  }
  if (!expendable_on(cramped()).empty()) jobs.push_back({ControllerJob::Kind::make_room, "/room", 1});
}

NodeSet Planner::cramped(std::uint64_t coming_bytes) const {
  NodeSet nodes;
  for (const auto& [id, node] : mirror_.nodes) {
    if (node.up && node.vitals.cramped(coming_bytes)) nodes.insert(id);
  }
  return nodes;
}

std::vector<ControllerJob> Planner::expendable_on(const NodeSet& nodes) const {
  if (nodes.empty() || !verified_) return {};
  std::multimap<Time, ControllerJob> by_age;
  for (const auto& [name, list] : mirror_.deletions) {
    for (const Deletion& one : list) {
      if (!older(one.since, view_.settings.grace_s)) break;
      if (lies_on(mirror_.scan(deleted_subject(name, one.id)), nodes))
        by_age.emplace(one.since, expiry_of(name, one));
    }
  }
  std::vector<ControllerJob> jobs;
  for (auto& [since, job] : by_age) jobs.push_back(std::move(job));
  return jobs;
}

Result<> Jobs::end_deleted(const ControllerJob& job) {
  Change change = fenced().require(MT_TRY(read_sound_meta(context_)));
  ScanRow row = MT_TRY(read_name(context_, job.subject));
  const auto& deleted = row.value.commit.deleted;
  const auto last = std::ranges::find_if(deleted, [&](const Deleted& old) {
    return old.record.info.version == job.version && old.record.id() == job.id;
  });
  if (last == deleted.end()) return {};
  MT_TRY(check_replicable(context_, job.subject));
  const catalog::ScanRecord record = last->record;
  stamp_change(context_, row.value);
  expire(row.value, last - deleted.begin() + 1, change);
  MT_TRY(change.put(row).commit(context_.kv));
  tell_holders(context_, record, MT_TRY(read_name(context_, job.subject)).value);
  return {};
}

// The copying goes ahead whatever comes of this.
void Jobs::make_room_for(const catalog::ScanRecord& record, Filler& filler) {
  const auto view = context_.view.get();
  const geometry::Shape shape = record.shape();
  const std::uint64_t most_bytes = geometry::extent_count(shape) * geometry::extent_bytes(shape.type);
  const bool may_help = audit_.with([&](Mirror& mirror) {
    if (mirror.deletions.empty()) return false;
    const Planner planner(mirror, *view, context_.runtime.now());
    return !planner.expendable_on(planner.cramped(most_bytes)).empty();
  });
  if (!may_help) return;
  const catalog::Layout target = wanted(record, {});
  const Booking sizes(context_, audit_, record.id(), live(nodes_of(record.layout)));
  (void)make_room(sizes.needs_of(filler.survey({}).pulls(target, nodes_of(target))));
}

// The nodes are asked again after each version, so no more is given up than is needed.
Result<> Jobs::make_room(Needs needs) {
  const Time deadline = context_.runtime.now() + kMakeRoomTime;
  const auto view = context_.view.get();
  const std::vector<ControllerJob> jobs = audit_.with([&](Mirror& mirror) {
    std::erase_if(needs, [&](const auto& need) {
      return need.second == 0 && !mirror.node(need.first).vitals.cramped();
    });
    return Planner(mirror, *view, context_.runtime.now()).expendable_on(nodes_in(needs));
  });
  for (const ControllerJob& job : jobs) {
    // Callers take turns, or each would give up a version for the same want of room.
    while (making_room_.exchange(true)) {
      if (stopping_ || context_.runtime.now() >= deadline) return {};
      context_.runtime.sleep(kRoomPoll);
    }
    const Result<> freed = give_up(job, needs);
    making_room_ = false;
    if (!freed || needs.empty() || stopping_ || context_.runtime.now() >= deadline) return freed;
  }
  return {};
}

Result<> Jobs::give_up(const ControllerJob& expiry, Needs& needs) {
  const auto rooms = context_.ask<Room>(nodes_in(needs), "holdings.room", {{"id", expiry.id}}, kSilence);
  audit_.with([&](const Mirror& mirror) {
    std::erase_if(needs, [&](const auto& need) {
      const auto& [node, bytes] = need;
      return !rooms.contains(node) ||
             rooms.at(node).room_bytes >= mirror.node(node).vitals.wanted_room(bytes);
    });
  });
  const auto holder =
      std::ranges::find_if(needs, [&](const auto& need) { return rooms.at(need.first).held_extents > 0; });
  if (holder == needs.end()) return {};
  spdlog::info("giving up the deleted version {} of {}, since node {} needs the room", expiry.version,
               dump(expiry.subject), holder->first);
  MT_TRY(end_deleted(expiry));
  std::ignore = MT_TRY(audit_.follow(Freshness::linearizable));
  return reclaim(key::garbage(expiry.id));
}

}  // namespace microtome::control
