// When deleted versions end: once their time is up, or sooner if their nodes need the room. Idle drafts give
// way after them.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/members/fitness.h"
#include "control/names/version_records.h"
#include "control/names/versions.h"
#include "control/repair/holdings.h"
#include "control/repair/jobs.h"
#include "control/services/scan_service.h"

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

std::map<NodeId, Room> ask_room(const Context& context, ReplicaAudit& audit, const ControllerJob& job,
                                const Needs& needs) {
  const ExtentId extents =
      audit.with([&](Mirror& mirror) { return mirror.scan(mirror.subject_of(job.id).value_or("")).extents; });
  return ask_each(context, nodes_in(needs), AskRoom(job.id, extents), kSilence);
}

bool lies_on(const ScanState& scan, const NodeSet& nodes) {
  return std::ranges::any_of(scan.holders, [&](NodeId node) { return nodes.contains(node); });
}

// A draft may be only waiting for its next share, so it is given up later than a deleted version is.
bool nearly_full(const Vitals& vitals, std::uint64_t room_bytes, std::uint64_t coming_bytes) {
  return room_bytes < std::max(vitals.wanted_room(0) / 5, coming_bytes);
}

}  // namespace

std::span<const Deletion> Planner::overdue(std::span<const Deletion> deletions) const {
  const auto due = [&](const Deletion& one) { return older(one.since, view_.settings.keep_deleted_s); };
  return {deletions.begin(), std::ranges::find_if_not(deletions, due)};
}

bool Planner::is_silent(const Aged<Pending>& pending) const {
  const bool is_draft = !pending.row.value.draft.empty();
  const Settings& settings = view_.settings;
  return older(pending.since, std::max(settings.abandon_after_s, is_draft ? settings.keep_drafts_s : 0));
}

bool Planner::is_overdue(const ControllerJob& job) const {
  if (job.kind == ControllerJob::Kind::abandon) {
    const auto pending = mirror_.pending.find(job.subject);
    return pending != mirror_.pending.end() && is_silent(pending->second);
  }
  const auto list = mirror_.deletions.find(job.subject);
  return list != mirror_.deletions.end() &&
         std::ranges::any_of(overdue(list->second), [&](const Deletion& one) {
           return one.id == job.id && one.version == job.version;
         });
}

void Planner::plan_expiry(std::vector<ControllerJob>& jobs) const {
  for (const auto& [name, list] : mirror_.deletions) {
    if (const auto due = overdue(list); !due.empty()) jobs.push_back(expiry_of(name, due.back()));
  }
  NodeSet full = cramped();
  std::erase_if(full, [&](NodeId node) {
    const Vitals& vitals = mirror_.node(node).vitals;
    return !nearly_full(vitals, vitals.room_bytes, 0);
  });
  if (!expendable_on(cramped()).empty() || !idle_drafts_on(full).empty())
    jobs.push_back({ControllerJob::Kind::make_room, "/room", 1});
}

NodeSet Planner::cramped() const {
  NodeSet nodes;
  std::map<NodeId, Vitals> running;
  for (const auto& [id, node] : mirror_.nodes) {
    if (!node.up) continue;
    running[id] = node.vitals;
    if (node.vitals.cramped()) nodes.insert(id);
  }
  const auto in_doubt = [&](NodeId id) { return running.at(id).hidden_room; };
  if (std::ranges::none_of(nodes, in_doubt)) return nodes;
  // Their room is not needed while scans can be stored without it, and in as many racks.
  const Fitness without = fitness_of(view_, running);
  for (const NodeId node : nodes) running.at(node).writable |= in_doubt(node);
  if (without.stores && without.racks == fitness_of(view_, running).racks) std::erase_if(nodes, in_doubt);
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

std::vector<ControllerJob> Planner::idle_drafts_on(const NodeSet& nodes) const {
  std::vector<ControllerJob> jobs;
  for (const auto& [key, pending] : mirror_.pending) {
    const Pending& ingest = pending.row.value;
    const auto used = [&](NodeId node) { return ingest.nodes.contains(node); };
    if (!verified_ || !is_idle_draft(pending, view_.settings, now_) || std::ranges::none_of(nodes, used))
      continue;
    jobs.push_back({.kind = ControllerJob::Kind::abandon,
                    .subject = key,
                    .revision = pending.row.modified,
                    .id = catalog::version_id(ingest.name, ingest.nonce)});
  }
  std::ranges::sort(jobs, {}, [&](const ControllerJob& job) {
    return mirror_.pending.at(job.subject).row.value.renewed_ms;
  });
  return jobs;
}

std::optional<Grounds> Grounds::if_overdue(const Planner& planner, const ControllerJob& job) {
  return planner.is_overdue(job) ? std::optional(Grounds(job, std::nullopt)) : std::nullopt;
}

std::optional<Grounds> Grounds::if_room_lacks(const Context& context, ReplicaAudit& audit,
                                              const ControllerJob& job, Needs& needs) {
  const auto rooms = ask_room(context, audit, job, needs);
  const auto view = context.view.get();
  audit.with([&](Mirror& mirror) {
    // A disk may have gone out of use since the need arose. What the node's tenth was then says nothing now.
    const auto wants_its_tenth = [&](NodeId node, std::uint64_t bytes) {
      if (!rooms.at(node).hidden_room) return true;
      return mirror.node(node).vitals.hidden_room &&
             (bytes > 0 || Planner(mirror, *view, context.runtime.now()).cramped().contains(node));
    };
    std::erase_if(needs, [&](const auto& need) {
      const auto& [node, bytes] = need;
      if (!rooms.contains(node) || rooms.at(node).read_only) return true;
      return rooms.at(node).room_bytes >=
             (wants_its_tenth(node, bytes) ? mirror.node(node).vitals.wanted_room(bytes) : bytes);
    });
  });
  const bool is_draft = job.kind == ControllerJob::Kind::abandon;
  const auto holder = audit.with([&](const Mirror& mirror) {
    return std::ranges::find_if(needs, [&](const auto& need) {
      const auto& [node, bytes] = need;
      const Room& room = rooms.at(node);
      return room.freeable_extents() > 0 &&
             (!is_draft || nearly_full(mirror.node(node).vitals, room.room_bytes, bytes));
    });
  });
  return holder != needs.end() ? std::optional(Grounds(job, holder->first)) : std::nullopt;
}

Result<> Jobs::end_overdue(const ControllerJob& job) {
  const auto view = context_.view.get();
  const auto grounds = audit_.with([&](Mirror& mirror) {
    return Grounds::if_overdue(Planner(mirror, *view, context_.runtime.now()), job);
  });
  return grounds ? end(*grounds) : overtaken();
}

Result<> Jobs::end(const Grounds& grounds) {
  return grounds.job().kind == ControllerJob::Kind::abandon ? abandon_silent(grounds) : end_deleted(grounds);
}

Result<> Jobs::end_deleted(const Grounds& grounds) {
  const ControllerJob& job = grounds.job();
  Change change = fenced().require(MT_TRY(read_sound_meta(context_)));
  ScanRow row = MT_TRY(read_name(context_, job.subject));
  auto& deleted = row.value.commit.deleted;
  const auto last = std::ranges::find_if(
      deleted, [&](const Deleted& old) { return old.number() == job.version && old.record.id() == job.id; });
  if (last == deleted.end()) return {};
  MT_TRY(check_replicable(context_, job.subject));
  const catalog::ScanRecord record = last->record;
  stamp_change(context_, row.value);
  if (grounds.cramped()) std::rotate(deleted.begin(), last, std::next(last));
  expire(row.value, grounds.cramped() ? 1 : last - deleted.begin() + 1, change);
  MT_TRY(change.put(row).commit(context_.kv));
  tell_holders(context_, record, MT_TRY(read_name(context_, job.subject)).value);
  return {};
}

std::vector<ControllerJob> Jobs::expendable(const Needs& needs) {
  const auto view = context_.view.get();
  return audit_.with([&](Mirror& mirror) {
    const Planner planner(mirror, *view, context_.runtime.now());
    std::vector<ControllerJob> all = planner.expendable_on(nodes_in(needs));
    std::ranges::move(planner.idle_drafts_on(nodes_in(needs)), std::back_inserter(all));
    return all;
  });
}

Needs Jobs::freeable(Needs needs) {
  const Time deadline = context_.runtime.now() + kMakeRoomTime;
  Needs found;
  for (const ControllerJob& job : expendable(needs)) {
    if (needs.empty() || stopping_ || context_.runtime.now() >= deadline) break;
    for (const auto& [node, room] : ask_room(context_, audit_, job, needs)) {
      if (room.freeable_bytes() > 0) found[node] += room.freeable_bytes();
    }
    std::erase_if(needs, [&](const auto& need) {
      return found.contains(need.first) && found.at(need.first) >= need.second;
    });
  }
  return found;
}

Result<> Jobs::make_room_on_cramped() {
  const auto view = context_.view.get();
  Needs none;
  audit_.with([&](Mirror& mirror) {
    for (const NodeId node : Planner(mirror, *view, context_.runtime.now()).cramped()) none[node] = 0;
  });
  return make_room(none);
}

// The nodes are asked again after each version, so no more is given up than is needed.
Result<> Jobs::make_room(Needs needs) {
  const Time deadline = context_.runtime.now() + kMakeRoomTime;
  const std::vector<ControllerJob> jobs = expendable(needs);
  const auto may_go_on = [&] { return !stopping_ && context_.runtime.now() < deadline; };
  for (const ControllerJob& job : jobs) {
    // Callers take turns, or each would give up a version for the same want of room.
    while (making_room_.exchange(true)) {
      if (!may_go_on()) return {};
      context_.runtime.sleep(kRoomPoll);
    }
    const Result<> freed = give_up(job, needs);
    making_room_ = false;
    if (!freed || needs.empty() || !may_go_on()) return freed;
  }
  // Another caller may have ended the last version, and not yet have freed it.
  while (making_room_ && may_go_on()) context_.runtime.sleep(kRoomPoll);
  return {};
}

Result<> Jobs::give_up(const ControllerJob& expiry, Needs& needs) {
  const auto grounds = Grounds::if_room_lacks(context_, audit_, expiry, needs);
  if (!grounds) return {};
  const bool is_draft = expiry.kind == ControllerJob::Kind::abandon;
  spdlog::info("giving up {}, since node {} needs the room",
               is_draft ? "an idle draft"
                        : fmt::format("the deleted version {} of {}", expiry.version, dump(expiry.subject)),
               grounds->cramped().value_or(kAnyNode));
  MT_TRY(end(*grounds));
  std::ignore = MT_TRY(audit_.follow(Freshness::linearizable));
  return reclaim(key::garbage(expiry.id));
}

}  // namespace microtome::control
