#include "control/repair/planner.h"

#include <algorithm>

namespace microtome::control {
namespace {

// A node that has come up is given data only after this long, so that nodes added together move data once.
constexpr Duration kSettleTime = 2s;
constexpr std::uint64_t kBacklogExtents = 256;  // See NodeState::backlog.

// The subjects of the jobs of each kind that are in the most danger: more than can be done in one tick.
std::set<std::string> most_urgent(std::span<const ControllerJob> jobs) {
  constexpr std::size_t kOfEachKind = 1024;
  std::map<ControllerJob::Kind, std::vector<const ControllerJob*>> by_kind;
  for (const ControllerJob& job : jobs) by_kind[job.kind].push_back(&job);
  std::set<std::string> subjects;
  for (auto& [kind, some] : by_kind) {
    std::ranges::sort(some, {}, [](const ControllerJob* job) { return std::pair(-job->urgency(), job); });
    some.resize(std::min(some.size(), kOfEachKind));
    for (const ControllerJob* job : some) subjects.insert(job->subject);
  }
  return subjects;
}

}  // namespace

Planner::Planner(Mirror& mirror, const ClusterView& view, Time now)
    : mirror_(mirror), view_(view), now_(now), outlook_(view.digest) {
  for (const auto& [id, member] : view.members) {
    const NodeState& node = mirror.node(id);
    if (!node.up && member.duty != Duty::forgotten) down_.insert(id);
    if (down_.contains(id) || node.vitals.read_only) unable_to_keep_.insert(id);
    const bool settled =
        node.up && node.since && now - *node.since >= kSettleTime && (!node.flaps || node.absence(now) == 0s);
    const bool open = settled && node.takes(now) && member.duty == Duty::active && !member.lost;
    if (node.up && (!settled || member.lost) && member.duty == Duty::active) returning_.insert(id);
    if (open) open_[group_of(id)].push_back({id, member.rack});
    outlook_ =
        mix64(outlook_ + (node.takes(now) ? 1 : 0) + (open ? 2 : 0) + (node.vitals.read_only ? 4 : 0) +
              (has_proven_disks(id) ? 8 : 0) + mix64(node.since.value_or(Time()).time_since_epoch().count()));
  }
  verified_ = verified();
}

bool Planner::verified() const {
  NodeSet unseen = view_.present();
  std::erase_if(unseen, [&](NodeId node) { return mirror_.node(node).survey_stamp.has_value(); });
  return mirror_.sound() && view_.tolerates(unseen);
}

bool Planner::all_up(const ScanState& scan) const {
  return std::ranges::all_of(scan.holders, [&](NodeId node) { return mirror_.node(node).up; });
}

// Extents that repair can do nothing about are no backlog.
// Metadata replicas that are only down or read-only stay metadata replicas, so that a reboot rewrites
// nothing.
bool Planner::needs_replicating(const std::string& name, const ScanState& scan) const {
  if (!scan.replicated || scan.commit_lost) return true;
  NodeSet skip = unable_to_keep_;
  for (const NodeId node : scan.replicas) skip.erase(node);
  const auto replicas = view_.replicas(name, view_.settings.quorums.write.copies(), skip);
  return replicas.size() >= 2 && !std::ranges::is_permutation(replicas, scan.replicas);
}

// How many of its nodes are short of copies, since the odds of a loss grow with the square of that.
// Among equals, the smallest goes first and is safe soonest. Extents that are lost are in no more danger.
double Planner::danger(const ScanState& scan) const {
  const bool mendable = scan.may_be_mended();
  const auto short_of_copies = std::ranges::count_if(scan.holders, [&](NodeId node) {
    return !mirror_.node(node).up || (mendable && scan.missing.contains(node));
  });
  const double danger = static_cast<double>(short_of_copies) + (1.0 / (scan.extents + 1));
  return scan.deleted_stamp_ms ? danger / (2 * kGroupNodes) : danger;  // After every scan that is short.
}

bool Planner::needs_placing(const ScanState& scan) {
  const auto [moves, first] = moves_.try_emplace({scan.layout.get(), situation_of(scan)});
  if (first) moves->second = wanted(*scan.layout, moves->first.second, {}) != *scan.layout;
  const auto refillable = [&](const auto& missing) { return mirror_.node(missing.first).up; };
  const bool cancels = scan.target && !awaits_holder(scan);
  return moves->second || cancels || !scan.sheds_from.empty() ||
         std::ranges::any_of(scan.missing, refillable);
}

bool Planner::plan_scan(const std::string& name, ScanState& scan, std::vector<ControllerJob>& jobs) {
  const bool marking = !scan.deleted_stamp_ms && needs_replicating(name, scan);
  const bool placing = scan.layout && needs_placing(scan);
  // A move ends by replicating the commit record, so these jobs go last, and are mostly not needed by then.
  if (marking)
    jobs.push_back({ControllerJob::Kind::replicate, name, !scan.replicated ? 2 : placing ? 0.9 : 1});
  if (!scan.layout) return marking;
  const std::uint64_t findings = mirror_.findings(scan);
  const std::uint64_t circumstances = mix64(outlook_ + findings);
  if (scan.stall && (!placing || scan.stall->circumstances != circumstances || now_ >= scan.stall->until))
    scan.stall.reset();
  if (placing && !scan.stall) {
    jobs.push_back({.kind = ControllerJob::Kind::place,
                    .subject = name,
                    .danger = danger(scan),
                    .circumstances = circumstances,
                    .id = scan.id,
                    .nodes = scan.holders,
                    .extents = scan.extents,
                    .viewed = now_ < scan.viewed_until && scan.layout->copies() == 2});
    return true;
  }
  const auto up = [&](const auto& spares) { return mirror_.node(spares.first).up; };
  const bool surplus = std::ranges::any_of(scan.strays, [&](NodeId node) { return can_free(node); }) ||
                       (scan.trimmed != findings && std::ranges::any_of(scan.spares, up));
  if (scan.target || !surplus) return marking || placing;
  // A node that is about to get its share back may still have it.
  const bool awaits =
      std::ranges::any_of(scan.strays, [&](NodeId node) { return returning_.contains(node); });
  if (!awaits && verified_ && older(scan.placed, view_.settings.grace_s) && !awaits_holder(scan)) {
    jobs.push_back({.kind = ControllerJob::Kind::trim,
                    .subject = name,
                    .rank = scan.rank,
                    .circumstances = findings,
                    .id = scan.id});
  }
  return true;
}

// A node that is lost beside others, or from a catalog in doubt, is awaited until its commit records are
// elsewhere.
Member Planner::judged(Member member, bool may_lose) const {
  const NodeState& node = mirror_.node(member.id);
  if (node.up) {
    member.returns += std::exchange(member.lost, false) ? 1 : 0;
    member.awaited = false;
  } else if (!member.lost && may_lose && !node.in_maintenance &&
             node.absence(now_) >= 1s * view_.settings.lost_after_s) {
    const auto silent = [&](NodeId other) { return !mirror_.node(other).up; };
    member.lost = true;
    member.awaited = !mirror_.proven || std::ranges::count_if(view_.witnesses(), silent) > 1;
  } else if (member.awaited && mirror_.proven) {
    member.awaited = std::ranges::any_of(mirror_.scans, [&](const auto& scan) {
      return std::ranges::binary_search(scan.second.replicas, member.id);
    });
  }
  return member;
}

// When most nodes seem down, the fault is more likely near the controller, and repair could not help.
void Planner::plan_members(std::vector<ControllerJob>& jobs) const {
  std::ptrdiff_t majority = 0;
  for (const auto& [id, member] : view_.members) {
    if (member.duty == Duty::active && !member.lost) majority += mirror_.node(id).up ? 1 : -1;
  }
  for (auto [id, member] : view_.members) {
    if (member.duty == Duty::unregistered) continue;
    const auto row = mirror_.members.find(id);
    const bool known = row != mirror_.members.end();
    if (known) member = row->second.value;
    member.catch_up(view_.members.at(id));
    if (mirror_.node(id).since && member.duty != Duty::forgotten) member = judged(member, majority >= 0);
    if (known && member == row->second.value) continue;
    jobs.push_back(
        {ControllerJob::Kind::enrol, key::member(id), 3, {}, known ? row->second.modified : 0, member});
  }
}

void Planner::plan_garbage(std::vector<ControllerJob>& jobs) const {
  for (const auto& [key, pending] : mirror_.pending) {
    if (is_silent(pending)) {
      jobs.push_back(
          {.kind = ControllerJob::Kind::abandon, .subject = key, .revision = pending.row.modified});
    }
  }
  for (const auto& [key, garbage] : mirror_.garbage) {
    const NodeSet& nodes = garbage.row.value.nodes;  // Empty if a job stopped just before its end.
    if (older(garbage.since, view_.settings.grace_s) &&
        (nodes.empty() || std::ranges::any_of(nodes, [&](NodeId node) { return can_free(node); }))) {
      jobs.push_back({ControllerJob::Kind::reclaim, key, 0.5});
    }
  }
}

void Planner::note_backlogs() {
  for (auto& [id, node] : mirror_.nodes) {
    node.backlog = mirror_.pass.lacked[id] >= (node.backlog ? 1 : kBacklogExtents);
    if (node.backlog) node.backlog_seen = now_;
  }
}

void Planner::plan_scans(std::vector<ControllerJob>& jobs) {
  std::set<std::string>& attention = mirror_.attention;
  PlanningPass& pass = mirror_.pass;
  auto next = attention.lower_bound(pass.next);
  auto end = next;
  for (std::size_t taken = 0; end != attention.end() && taken < kSubjectsPerTick; ++taken, ++end) {
    pass.urgent.erase(*end);
    const ScanState& scan = mirror_.scans.at(*end);
    if (scan.stall || !scan.may_be_mended()) continue;
    for (const auto& [node, extents] : scan.missing) pass.lacked[node] += extents;
  }
  const bool ends = end == attention.end();
  const bool whole = ends && next == attention.begin();
  if (ends) note_backlogs();

  const std::size_t first_job = jobs.size();
  while (next != end)
    next = plan_scan(*next, mirror_.scans.at(*next), jobs) ? std::next(next) : attention.erase(next);
  for (const std::string& subject : pass.urgent) {
    if (attention.contains(subject)) plan_scan(subject, mirror_.scans.at(subject), jobs);
  }
  const auto planned = std::span(jobs).subspan(first_job);
  pass.replicated &= std::ranges::count(planned, ControllerJob::Kind::replicate, &ControllerJob::kind) == 0;
  pass.urgent = whole ? std::set<std::string>() : most_urgent(planned);
  if (!ends) {
    pass.next = *end;
    return;
  }
  for (auto& [id, node] : mirror_.nodes)
    node.settled = mirror_.proven && pass.replicated && node.up && node.vitals.newcomer;
  pass = {.urgent = std::move(pass.urgent)};
}

std::vector<ControllerJob> Planner::jobs() {
  std::vector<ControllerJob> jobs;
  if (!mirror_.sound()) return jobs;
  if (std::exchange(mirror_.outlook, outlook_) != outlook_) {
    auto place = mirror_.attention.begin();
    for (const auto& [name, scan] : mirror_.scans) place = std::next(mirror_.attention.insert(place, name));
    mirror_.pass.replicated = mirror_.pass.next.empty();
  }
  plan_members(jobs);
  if (verified_) plan_garbage(jobs);
  if (verified_) plan_expiry(jobs);
  plan_scans(jobs);
  return jobs;
}

}  // namespace microtome::control
