#include "control/repair/place_job.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

namespace microtome::control {

Result<> Jobs::place(const ControllerJob& job) {
  ScanRow row = MT_TRY(read_name(context_, name_in(job.subject)));
  if (!row.value.stored(job.id) || row.value.commit.is_current(job.id) == job.subject.contains('/'))
    return {};
  return Place(*this, job, std::move(row)).run();
}

Jobs::Place::Place(Jobs& jobs, const ControllerJob& job, ScanRow row)
    : jobs_(jobs),
      context_(jobs.context_),
      audit_(jobs.audit_),
      job_(job),
      row_(std::move(row)),
      record_(*row_.value.stored(job.id).record),
      holders_(sharers(record_, record_.layout)),
      filler_(
          context_, audit_, record_, jobs.copied_extents_, jobs.slow_links_, jobs.taker_queues_,
          jobs.stopping_, [this] { return is_current(); }, job.others_wait, job.viewed),
      booking_(context_, audit_, record_, jobs.live(holders_)) {}

// Every move asks twice a second, and `wanted` holds the mirror's lock for a look at every node.
bool Jobs::Place::is_current() {
  const auto [id, circumstances] = audit_.with([&](Mirror& mirror) {
    const ScanState& scan = mirror.scan(job_.subject);
    return std::pair(scan.id, mix64(mirror.outlook + mirror.findings(scan)) + (scan.rebalance ? 1 : 0));
  });
  if (jobs_.stopping_ || id != job_.id) return false;
  return stall_ || std::exchange(confirmed_, circumstances) == circumstances || wanted() == target_;
}

Result<> Jobs::Place::run() {
  const Time start = context_.runtime.now();
  const Result<> outcome = take_turn();
  log_slow_turn(context_.runtime.now() - start);
  if (!outcome && outcome.error().code == Code::overloaded) filler_.leave_notes();
  return outcome;
}

void Jobs::Place::log_slow_turn(Duration took) const {
  constexpr Duration kSlowTurn = 1s;
  const Filler::Spent& spent = filler_.spent();
  if (took < kSlowTurn || !filler_.has_copied()) return;
  spdlog::info(
      "copying for version {:016x} took {} ms: {} in surveys, {} to announce, {} to switch, and {} in {} "
      "rounds, in which half of the takers had ended after {} ms, the busiest had {} extents, and the last "
      "{}",
      job_.id, took / 1ms, spent.surveying / 1ms, announcing_ / 1ms, switching_ / 1ms, spent.copying / 1ms,
      spent.rounds, spent.until_half_ended / 1ms, spent.most_extents, spent.last_takers_extents);
}

// A move that cannot finish does not keep the present layout from being refilled.
Result<> Jobs::Place::take_turn() {
  // An audit does not show what an earlier turn has copied.
  const StoredVersion version = row_.value.stored(job_.id);
  NodeSet written = *version.strays;
  if (const auto& announced = *version.target) written.merge(sharers(record_, *announced));
  Census census = filler_.begin_turn(std::move(written));
  repairs_ = jobs_.live(holders_) != holders_ ||
             audit_.with([&](Mirror& mirror) { return mirror.scan(job_.subject).may_be_mended(); });
  const Result<> told = repairs_ ? stop_outdated_trims(census) : Result<>();
  MT_TRY(choose_target_making_room(census));
  if (stall_ && !stall_->reason.empty() && row_.value.wants_rebalance() &&
      row_.value.commit.is_current(job_.id))
    MT_TRY(drop_hopeless_rebalance());
  const bool moves = target_ != record_.layout;
  const Result<Obstacle> moved = moves ? move(census) : Obstacle();
  if (moves && moved && !*moved) return {};
  if (!moved && moved.error().code != Code::unavailable) return std::unexpected(moved.error());
  // A move that can go no further is called off, since nothing of a version is freed while it is announced.
  if (moved && jobs_.live(holders_) == jobs_.present(holders_)) MT_TRY(announce(std::nullopt));
  const auto missing = audit_.with([&](Mirror& mirror) { return mirror.scan(job_.subject).missing; });
  const auto refilled = refill(moves ? nullptr : &census);
  audit_.with([&](Mirror& mirror) {
    if (stall_ && !filler_.has_copied()) return;
    // The audit may be far behind. Until it came, this job would be planned again and crowd out others.
    ScanState& scan = mirror.scan(job_.subject);
    if (refilled && !*refilled && scan.missing == missing) scan.missing.clear();
    mirror.reaudit(job_.subject);
  });
  const Obstacle against_move = MT_TRY(moved);
  const Obstacle against_refill = MT_TRY(refilled);
  if (const Obstacle& reason = against_move ? against_move : against_refill; reason && !stall_)
    stall_ = {.until = context_.runtime.now() + kStallTime, .reason = *reason};
  if (!stall_) return {};
  MT_TRY(told);  // Extents still lack copies, so the job is tried again until every trim has heard of that.
  if (against_refill && stall_->reason.empty()) stall_->reason = *against_refill;
  if (!stall_->reason.empty()) spdlog::warn("cannot do more for {}: {}", dump(job_.subject), stall_->reason);
  stall_->circumstances = job_.circumstances;
  audit_.with([&](Mirror& mirror) { mirror.scan(job_.subject).stall = stall_; });
  return {};
}

// A trim that began after the loss goes on, since a full node may need it to make room for this repair.
Result<> Jobs::Place::stop_outdated_trims(Census& census) {
  const NodeSet nodes = jobs_.live(*row_.value.stored(job_.id).strays);
  if (nodes.empty()) return {};
  const std::uint64_t shortfall = MT_TRY(census.shortfall());
  const auto told = ask_each(context_, nodes, TellShortfall(job_.id, shortfall), kClaimTime);
  for (const NodeId node : nodes) {
    if (!told.contains(node)) return fail(Code::unavailable, "node {} may still be freeing copies", node);
  }
  return {};
}

// `microtome rebalance` asks again for as long as it runs, so the request ends only if that has been stopped.
Result<> Jobs::Place::drop_hopeless_rebalance() {
  const bool again = audit_.with(
      [&](Mirror& mirror) { return std::exchange(mirror.scan(job_.subject).rebalance_refused, true); });
  if (!again) return {};
  row_.value.rebalance = 0;
  return jobs_.fenced().save(context_.kv, row_);
}

// No layout fits, so what room there is goes to spares of the extents that have one copy.
Result<> Jobs::Place::copy_last_copies(Census& census) {
  limits_ = {};
  const auto view = context_.view.get();
  for (std::size_t part = 0; part < census.parts(); ++part) {
    const Copies& copies = *MT_TRY(census.copies(part));
    const Pulls pulls = copies.spares_for_last_copies(
        wanted(), booking_.room_in_extents(filler_.takers(nodes_of(record_.layout))),
        [&](NodeId node) { return rack_in(*view, node); });
    if (pulls.empty() || !booking_.book(count_by_taker(pulls)).empty()) continue;
    for (const auto& [node, sources] : pulls) row_.value.stored(job_.id).strays->insert(node);
    MT_TRY(jobs_.fenced().save(context_.kv, row_));
    std::ignore =
        MT_TRY(filler_.pull(copies, pulls, record_.layout.members.size(), TakerQueues::Urgency::last_copies));
  }
  return {};
}

// Announce, claim, fill, switch. A trim keeps the share that its node had when it was claimed, so only the
// nodes whose share grows need a new claim.
Result<Jobs::Place::Obstacle> Jobs::Place::move(Census& before) {
  const Time start = context_.runtime.now();
  MT_TRY(announce(target_));
  const NodeSet gainers = MT_TRY(before.demand(target_)).gainers;
  const auto claims = ask_each(context_, gainers, ClaimVersion(job_.id), kClaimTime);
  announcing_ = context_.runtime.now() - start;
  const bool claimed = claims.size() == gainers.size();
  NodeSet nodes = sharers(record_, target_);
  NodeSet involved = holders_;
  involved.insert(nodes.begin(), nodes.end());
  std::erase_if(nodes, [&](NodeId node) { return gainers.contains(node) && !claims.contains(node); });
  // The holders that stay count alike before and after the move, unless it drops a copy.
  const bool drops = target_.copies() < record_.layout.copies();
  Census after = MT_TRY(filler_.fill(target_, nodes, {drops ? involved : gainers, involved}, &before));
  NodeSet gone;
  for (const auto& [id, member] : context_.view.get()->members) {
    if (member.lost || member.duty == Duty::forgotten) gone.insert(id);
  }
  const Copies::Switch effects = MT_TRY(after.switch_to(target_, gone));
  if (claimed && effects.weakened == 0 && std::ranges::includes(effects.answered, gainers)) {
    if (const std::size_t hidden = effects.hidden([&] { return may_be_cut_off(gone); }); hidden > 0) {
      return fmt::format(
          "{} extents are only on silent nodes, which clients may still reach; start those nodes or "
          "forget them",
          hidden);
    }
    const Time filled_at = context_.runtime.now();
    MT_TRY(switch_layout(effects.strays));
    switching_ = context_.runtime.now() - filled_at;
    return std::nullopt;
  }
  Obstacle found = claimed ? MT_TRY(obstacle(target_, after)) : std::nullopt;
  if (!found) return fail(Code::unavailable, "a node is not ready to take its share");
  return found;
}

// A machine that refuses the connection runs no node. Silence may be only a split that clients do not share.
NodeSet Jobs::Place::may_be_cut_off(NodeSet nodes) {
  const auto view = context_.view.get();
  std::erase_if(nodes, [&](NodeId node) { return view->forgotten(node); });
  auto calls = context_.calls();
  for (const NodeId node : nodes) calls.start(view->peer(node), "node.ping", Json::object(), kSilence);
  while (const auto answer = calls.next()) {
    // One that answers has no disk that works, or has only just returned.
    const auto vitals = Context::reply_as<Vitals>(*answer);
    if (answer->fields ? vitals && !vitals->readable : answer->fields.error().os_error == ECONNREFUSED)
      nodes.erase(answer->peer.id);
  }
  return nodes;
}

Result<Jobs::Place::Obstacle> Jobs::Place::refill(Census* known) {
  Census census = MT_TRY(filler_.fill(record_.layout, holders_, {}, known));
  // An audit misses a copy that lands after it, so every node is asked before an extent is given up.
  if (MT_TRY(census.overview()).lost > 0)
    census = MT_TRY(filler_.fill(record_.layout, holders_, {context_.view.get()->nodes()}));
  if (stall_ && repairs_) MT_TRY(copy_last_copies(census));
  Obstacle found = MT_TRY(obstacle(record_.layout, census));
  const std::uint64_t lost = MT_TRY(census.overview()).lost;
  audit_.with([&](Mirror& mirror) { mirror.scan(record_).lost_extents = found ? 0 : lost; });
  if (found || lost == 0) return found;
  return fmt::format("{} extents have no good copy on a node that is up", lost);
}

// Fails if trying again may help.
Result<Jobs::Place::Obstacle> Jobs::Place::obstacle(const catalog::Layout& layout, Census& census) {
  const ExtentCounts left = MT_TRY(census.demand(layout)).extents;
  const NodeSet answered = MT_TRY(census.overview()).answered;
  for (const NodeId node : jobs_.live(context_.view.get()->nodes())) {
    if (!answered.contains(node)) return fail(Code::unavailable, "node {} did not say what it holds", node);
  }
  const NodeSet nodes = sharers(record_, layout);
  const NodeSet takers = filler_.takers(nodes);
  for (const auto& [node, sources] : left) {
    if (takers.contains(node))
      return fail(Code::unavailable, "node {} could not copy all that it lacks", node);
  }
  if (!left.empty()) return fmt::format("node {} cannot store its share", left.begin()->first);
  for (const NodeId node : nodes) {
    if (!answered.contains(node)) return fmt::format("node {} is down", node);
  }
  return std::nullopt;
}

// The guard on the membership means that a node which is reported as drained cannot be given data afterwards.
Result<> Jobs::Place::announce(const std::optional<catalog::Layout>& target) {
  const StoredVersion version = row_.value.stored(job_.id);
  if (*version.target == target) return {};
  Change change = jobs_.fenced();
  NodeSet added;
  if (target)
    std::ranges::set_difference(target->nodes(), record_.layout.nodes(), std::inserter(added, added.end()));
  if (!added.empty()) {
    change.require(MT_TRY(read_row<NodeId>(context_.kv, key::kMembership)));
    std::ignore = MT_TRY(audit_.follow(Freshness::linearizable));
    const bool leaving = audit_.with([&](const Mirror& mirror) {
      return std::ranges::any_of(mirror.members, [&](const auto& member) {
        return member.second.value.duty > Duty::active && added.contains(member.first);
      });
    });
    if (leaving) return overtaken();
  }
  if (const auto last = std::exchange(*version.target, target)) version.strays->merge(nodes_of(*last));
  return change.save(context_.kv, row_);
}

Result<> Jobs::Place::switch_layout(NodeSet strays) {
  ScanRow row = MT_TRY(read_name(context_, record_.info.name));
  ScanEntry& entry = row.value;
  const StoredVersion version = entry.stored(job_.id);
  // The copies were counted against the record's layout, so that must still be the version's.
  if (!version || *version.target != target_ || version.record->layout != record_.layout) return overtaken();
  MT_TRY(check_replicable(context_, record_.info.name));
  version.strays->merge(strays);
  if (target_.fresh() && entry.commit.is_current(job_.id)) entry.rebalance = 0;
  version.record->layout = target_;
  ++version.record->layout_epoch;
  version.target->reset();
  stamp_change(context_, entry);
  for (Deleted& old : entry.commit.deleted) {
    if (&old.record == version.record) old.stamp_ms = entry.commit.stamp_ms;
  }
  MT_TRY(jobs_.fenced().save(context_.kv, row));
  std::ignore = MT_TRY(replicate(context_, row));
  return {};
}

}  // namespace microtome::control
