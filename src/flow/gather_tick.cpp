// What Gather does as time passes: about jobs that are stuck, that wait for stragglers, or that get nothing.
#include <fmt/format.h>

#include "flow/run.h"

namespace microtome::flow {
namespace {

constexpr std::size_t kMaxMoved = 32768;
constexpr Duration kLongestTick = 30ms;  // A longer gap means that this process was not running.
constexpr Duration kLingering = 300ms;   // A job that is not yet all asked for is screened from then on.
constexpr Duration kQueued = 50ms;
constexpr int kScreensPerTick = 2;
constexpr Duration kLeastStuck = 50ms;  // Time for a probe's answer, however late the request is.
constexpr Duration kProbeTime = 250ms;  // Likewise for a new connection, unless the request's time is up.
constexpr Duration kStuckRetry = 300ms;
constexpr std::size_t kStuckSample = 64;
// A node can answer pings while a disk of its own hangs.
constexpr Duration kStallHedge = 1s;
constexpr Duration kStallLimit = 20s;

using State = Health::State;

// Advances the clock. True if that passes a multiple of the period.
bool crosses(Duration& clock, Duration step, Duration period) {
  clock += step;
  return clock / period != (clock - step) / period;
}

}  // namespace

bool Gather::hopeless(const Run& run, const Token& token) {
  std::vector<const Health::Node*> away;
  for (int side = 0; const NodeId node : run.holders(token)) {
    if ((token.lacks & (1 << side++)) == 0) away.push_back(&health_.node(node));
  }
  const Time since = run.stuck_for < kProbeTime ? ticked_at_ : verdict_.outage_since().value_or(ticked_at_);
  return Verdict::due(health_, away, run.asked_at, since, ticked_at_);
}

bool Gather::gave_up(NodeId node, Time asked_at) {
  if (answers(node)) return false;
  const Health::Node* away = &health_.node(node);
  return Verdict::due(health_, {&away, 1}, asked_at, away->changed_at, ticked_at_);
}

void Gather::watch_stuck(Run& run, Duration passed) {
  if (run.stuck.empty()) return;
  const bool retry_now = crosses(run.stuck_for, passed, kStuckRetry);
  const bool saving = run.job->salvages && run.stuck.size() < run.remaining;
  if (!saving && run.stuck_for >= kLeastStuck && ticked_at_ - run.asked_at >= Verdict::kGrace) {
    for (const Token& token : run.stuck | std::views::take(kStuckSample)) {
      if (hopeless(run, token)) return run.fail(unavailable(run, token));
    }
  }
  if (retry_now && run.stuck_for < Verdict::kGrace) {  // Repair may have brought the extents.
    for (Token& token : run.stuck) token.lacks = 0;
    run.wake();
  }
}

// Asks the other holders too for all that is still out. The first answer for an extent counts.
void Gather::hedge(JobId id, Run& run) {
  std::vector<std::pair<Token, NodeId>> twins;
  for (auto& [node, lane] : run.lanes) {
    for (Token& token : lane.open()) {
      const Holders holders = run.holders(token);
      if (token.insist || !usable(token, holders, 1 - token.side)) continue;
      token.twin = true;
      Token& twin = twins.emplace_back(token, holders[1 - token.side]).first;
      twin.side ^= 1;
      twin.insist = true;  // Declined, it would leave the extent with the straggler.
    }
    if (!lane.empty()) health_.doubt(*lane.node, ticked_at_);
  }
  for (const auto& [token, node] : twins) assign(run, token, node);
  run.job->stats.moved_extents += twins.size();
  send(id, run);
}

void Gather::watch_tail(JobId id, Run& run, Duration listened) {
  if (!run.begun || run.job->order.leaf != wire::Leaf::cut) return;
  const bool all_asked = run.in_flight >= run.remaining;
  const std::size_t owing =
      std::ranges::count_if(run.lanes, [](const auto& entry) { return !entry.second.empty(); });
  if (!run.tail.lags(listened, all_asked ? owing : 0, run.lanes.size()) || !shift_replicas_) return;
  for (auto& [node, lane] : run.lanes) {
    lane.empty() ? relief_.kept_up(node) : relief_.lagged(node, run.lanes.size(), ticked_at_);
  }
  // A slice that had to queue is late for want of capacity, and a repeat would cost a read and a place in a
  // cache.
  if (run.begun_at - run.asked_at < kQueued && ration_.spend(run.in_flight)) hedge(id, run);
}

void Gather::watch_stalled(Run& run, Duration listened) {
  if (run.in_flight == 0) return;
  const bool was_moving = run.stalled_for < kStallHedge;
  if (!crosses(run.stalled_for, listened, kStallHedge)) return;
  if (run.stalled_for >= kStallLimit)
    return run.fail({Code::overloaded, "the nodes answer, but have sent nothing of this request for 20 s"});
  if (!was_moving || !shift_replicas_) return;
  for (auto& [node, lane] : run.lanes) recall(run, lane, true);
}

Error Gather::unavailable(const Run& run, const Token& token) {
  for (const NodeId id : run.holders(token)) {
    if (const Health::Node& node = health_.node(id); node.state == State::down && !node.shortage.empty())
      return {Code::overloaded, node.shortage};
  }
  const auto excuse = [&](int side) {
    const Health::Node& node = health_.node(run.holders(token)[side]);
    const char* reason = node.state == State::down ? "is down" : "does not answer";
    return fmt::format("node {} {}", node.id, (token.lacks & (1 << side)) != 0 ? "lacks it" : reason);
  };
  return {Code::unavailable,
          fmt::format("{} extents of {} are unavailable; for extent {}, {} and {}", run.stuck.size(),
                      dump(run.job->order.scan), token.extent, excuse(0), excuse(1))};
}

void Gather::tick(Time now, bool listening) {
  Health::Spell spell{.length = now - std::exchange(ticked_at_, now), .listening = listening};
  const Duration passed = std::min(spell.length, kLongestTick);
  Duration time_left = Verdict::kLatest;
  for (int screens = 0; const auto& [id, run] : runs_) {
    if (run->outcome) continue;
    const Duration age = now - run->asked_at;
    if (age >= kLingering && (!run->listed || run->released < run->extents.size())) {
      spell.lingering = true;
      if (run->screened_at != health_.departures() && screens++ < kScreensPerTick) screen(*run);
    }
    spell.stuck = spell.stuck || !run->stuck.empty();
    if (age < Verdict::kPromise) time_left = std::min(time_left, Verdict::kLatest - run->job->spent);
  }
  relief_.fade(now);
  pace_.advance(passed, health_.crowded(now));
  spell.round_trip = pace_.round_trip();
  spell.backlogged = pace_.backlogged();
  spell.wasteful = pace_.wasteful();
  verdict_.advance(now, spell.length, spell.stuck);
  health_.hurry(time_left / 2);  // An extent's holders are tried one after the other.
  for (const Health::Node* node : health_.advance(now, spell)) leave(*node);
  const bool prompt = listening && !health_.crowded(now) && !health_.in_rush(now);
  for (const auto& [id, run] : runs_) {
    watch_stuck(*run, passed);
    // Nodes serve a client's jobs in order, so one is not stalled while it, or an older one, is answered.
    if (id >= oldest_answered_) run->stalled_for = {};
    if (run->outcome) continue;
    // Nodes that lag together look like a crowded link.
    watch_tail(id, *run, listening ? passed : Duration{});
    watch_stalled(*run, prompt ? passed : Duration{});
  }
  oldest_answered_ = std::numeric_limits<JobId>::max();
  if (moved_[0].size() > kMaxMoved || now - moved_since_ > 30s) {
    moved_ = {{{}, std::move(moved_[0])}};
    moved_since_ = now;
  }
}

}  // namespace microtome::flow
