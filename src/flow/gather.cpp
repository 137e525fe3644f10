#include "flow/gather.h"

#include <fmt/format.h>

#include <optional>

#include "geometry/cut.h"

namespace microtome::flow {
namespace {

constexpr std::size_t kMaxRunning = 64;
constexpr std::size_t kRouteBatch = 1024;
constexpr std::size_t kMaxMoved = 32768;
constexpr std::size_t kLeastAnswerBytes = 1024;  // Bounds the extents that a window can put on one node.
constexpr Duration kLongestTick = 30ms;          // A longer gap means that this process was not running.
constexpr Duration kPromise = 2s;
constexpr Duration kStuckLimit = 1s;
constexpr Duration kLeastStuck = 50ms;     // Time for a probe's answer, however late the request is.
constexpr Duration kVerdictTime = 1800ms;  // From a request's start, silence must be judged by then.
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

struct Gather::Run {
  std::unique_ptr<Job> job;
  std::optional<Result<>> outcome;
  bool begun = false;
  std::vector<ExtentId> extents;
  std::size_t released = 0;   // Extents before this have been through the window.
  std::size_t remaining = 0;  // Not merged.
  std::size_t in_flight = 0;
  boost::unordered_flat_map<NodeId, Lane> lanes;  // Only nodes that are up have tokens.
  std::vector<Token> again;                       // To be routed again.
  std::vector<Token> stuck;                       // With no holder to ask.
  std::size_t troubled = 0;                       // Tokens that have been stuck, and are not yet merged.
  Duration stuck_for{};
  bool met_outage = false;  // It has been stuck for a reason that a crowded link cannot explain.
  // Time lost before it began, which counts as stuck. It is forgiven once the job has got going.
  Duration overdue{};
  Duration going_for{};
  Duration age{};
  Duration stalled_for{};
  Tail tail;

  void fail(const Error& error) {
    if (!outcome) outcome = std::unexpected(error);
  }
  // A slice that cannot be whole asks for nothing more. Its tiles would only fill memory and the link.
  [[nodiscard]] bool held() const { return !stuck.empty() && job->order.leaf == wire::Leaf::cut; }
  void wake() {
    again.insert(again.end(), stuck.begin(), stuck.end());
    stuck.clear();
  }
  [[nodiscard]] Lane* lane(NodeId node) {
    const auto found = lanes.find(node);
    return found == lanes.end() ? nullptr : &found->second;
  }
  [[nodiscard]] Holders holders(const Token& token) const { return job->route({&token.extent, 1}).front(); }
  [[nodiscard]] Lane& twin_lane(const Token& token) { return *lane(holders(token)[1 - token.side]); }
  [[nodiscard]] std::uint64_t key(ExtentId extent) const { return job->order.nonce + extent; }
};

Gather::Gather(Port& port, std::size_t window_bytes, bool shift_replicas)
    : port_(port), health_(port), window_bytes_(window_bytes), shift_replicas_(shift_replicas) {}

Gather::~Gather() = default;

JobId Gather::start(std::unique_ptr<Job> job) {
  job->answer_bytes = std::max(job->answer_bytes, kLeastAnswerBytes);
  auto run = std::make_unique<Run>(std::move(job));
  run->age = run->job->spent;
  // A request that is already past its time gains nothing by haste.
  if (run->job->spent < kPromise) run->overdue = std::min(run->job->spent, kStuckLimit - kLeastStuck);
  if (runs_.size() >= kMaxJobs)
    run->fail({Code::overloaded, fmt::format("this client has {} requests unfinished", kMaxJobs)});
  runs_[next_id_] = std::move(run);
  return next_id_++;
}

Gather::Run* Gather::running(JobId job) const {
  const auto found = runs_.find(job);
  return found == runs_.end() || found->second->outcome ? nullptr : found->second.get();
}

Job* Gather::find(JobId job) const { return running(job) != nullptr ? running(job)->job.get() : nullptr; }

void Gather::cancel(JobId job, const Error& reason) {
  if (Run* run = running(job)) run->fail(reason);
}

void Gather::cancel_all(const Error& reason) {
  for (const auto& [id, run] : runs_) run->fail(reason);
}

void Gather::on_heard(NodeId node, Time now) {
  if (health_.heard(health_.node(node), now)) any_returned_ = true;
}

void Gather::on_pong(NodeId node) { Health::ponged(health_.node(node)); }

void Gather::on_lost(NodeId node, const Error& reason, Time now) {
  if (reason.code == Code::denied) cancel_all(reason);
  health_.lost(health_.node(node), now);
  leave(health_.node(node));
}

void Gather::on_failure(NodeId node, JobId job, const Error& reason) {
  Run* run = running(job);
  if (run == nullptr) return;
  // A busy node costs nothing if the other holders have been asked for all that it owes.
  Lane* lane = run->lane(node);
  if (reason.code == Code::overloaded && lane != nullptr &&
      std::ranges::all_of(lane->open(), [](const Token& token) { return token.twin; }))
    return recall(*run, *lane, false);
  run->fail(reason);
}

void Gather::on_declined(NodeId node, const wire::Declined& declined) {
  Run* run = running(declined.job);
  Lane* lane = run != nullptr ? run->lane(node) : nullptr;
  if (lane == nullptr) return;
  for (const ExtentId extent : declined.extents) {
    std::optional<Token> token = lane->take(extent);
    if (!token) continue;
    if (declined.late) {
      token->late = 1 << token->side;
      for (auto& moved : moved_) moved.erase(run->key(extent));
      if (token->side == 0) moved_[0].insert(run->key(extent));
    } else {
      token->lacks |= 1 << token->side;
    }
    refund(*run, *lane, 1);
    take_back(*run, *token);
  }
}

Result<> Gather::on_answers(NodeId node, JobId job, ByteView answers) {
  Run* run = running(job);
  Lane* lane = run != nullptr ? run->lane(node) : nullptr;
  if (lane == nullptr) return {};
  run->job->stats.wire_bytes += answers.size();
  oldest_answered_ = std::min(oldest_answered_, job);
  for (ByteReader in(answers); !in.done() && !run->outcome;) {
    const auto header = in.get<geometry::TileHeader>();
    const ByteView answer = in.take(header.bytes);
    if (!in.ok()) return fail(Code::damaged, "malformed frame");
    const std::optional<Token> token = lane->take(header.extent);
    if (!token) continue;
    refund(*run, *lane, 1);
    if (token->twin) drop_twin(*run, *token);
    ration_.earn();
    --run->remaining;
    // Progress buys a fetch more time. A slice has one deadline for as long as any extent is wanting.
    if (token->was_stuck && (--run->troubled == 0 || run->job->order.leaf == wire::Leaf::fetch))
      run->stuck_for = run->overdue = {};
    if (const Result<> merged = run->job->merge(header.extent, answer); !merged) run->fail(merged.error());
  }
  return {};
}

// Takes back the credit of tokens that have left the lane.
void Gather::refund(Run& run, Lane& lane, std::size_t tokens) {
  lane.node->owed -= tokens;
  run.in_flight -= tokens;
  out_bytes_ -= tokens * run.job->answer_bytes;
}

// The other holder's answer is no longer wanted.
void Gather::drop_twin(Run& run, const Token& token) {
  Lane& lane = run.twin_lane(token);
  MT_CHECK(lane.take(token.extent));
  refund(run, lane, 1);
  lane.abandoned = true;
}

// A token that has left its lane unanswered is routed again, unless its twin is still out.
void Gather::take_back(Run& run, const Token& token) {
  if (!token.twin) return run.again.push_back(token);
  for (Token& twin : run.twin_lane(token).open()) {
    if (twin.extent != token.extent) continue;
    twin.twin = false;
    twin.lacks |= token.lacks;
    return;
  }
}

// Stops waiting for the lane's node. With `avoid`, its tokens prefer their other holders, once.
void Gather::recall(Run& run, Lane& lane, bool avoid) {
  for (Token token : lane.take_all()) {
    if (avoid && token.late == 0) token.late = 1 << token.side;
    refund(run, lane, 1);
    take_back(run, token);
    lane.abandoned = true;
  }
}

void Gather::leave(const Health::Node& node) {
  for (const auto& [id, run] : runs_) {
    if (Lane* lane = run->lane(node.id)) recall(*run, *lane, false);
  }
}

bool Gather::usable(const Token& token, const Holders& holders, int side) {
  return answers(holders[side]) && (token.lacks & (1 << side)) == 0;
}

// Of the extents that prefer the node, how many in kWholeShare it gets.
std::uint32_t Gather::share(NodeId node) {
  return std::min(health_.node(node).share,
                  static_cast<std::uint32_t>((1 - relief_.spared(node)) * Health::kWholeShare));
}

// Of two usable holders. An extent stays with the preferred one, so that it is cached once, unless there
// is a reason to move it.
int Gather::prefer(const Run& run, const Token& token, const Holders& holders) {
  if (token.late != 0) return token.late & 1;
  const std::uint64_t key = run.key(token.extent);
  if (health_.any_warming() || !relief_.empty()) {
    const std::uint32_t first = share(holders[0]);
    if (mix64(key) % Health::kWholeShare >= first && first < share(holders[1])) return 1;
  }
  return std::ranges::any_of(moved_, [&](const auto& moved) { return !moved.empty() && moved.contains(key); })
             ? 1
             : 0;
}

// The side to ask, if either holder is usable.
std::optional<int> Gather::choose(const Run& run, const Token& token, const Holders& holders) {
  const bool first = usable(token, holders, 0);
  const bool second = usable(token, holders, 1);
  if (!first && !second) return std::nullopt;
  return first && second ? prefer(run, token, holders) : static_cast<int>(second);
}

void Gather::route(Run& run, Token token, const Holders& holders) {
  if (const std::optional<int> side = choose(run, token, holders)) {
    token.side = *side;
    token.insist = token.late != 0 || !shift_replicas_ || !usable(token, holders, 1 - *side);
    assign(run, token, holders[*side]);
  } else if (!run.job->needs(token.extent)) {
    --run.remaining;
  } else {
    if (run.stuck.empty() && !token.was_stuck) run.job->on_stuck();
    run.troubled += token.was_stuck ? 0 : 1;
    token.was_stuck = true;
    run.stuck.push_back(token);
  }
}

void Gather::assign(Run& run, const Token& token, NodeId node) {
  Lane* lane = run.lane(node);
  if (lane == nullptr) {
    Health::Node& asked = health_.node(node);
    lane = &run.lanes.try_emplace(node, asked, run.extents.size() * 3 / 2 / health_.size()).first->second;
  }
  lane->add(token);
  ++lane->node->owed;
  ++run.in_flight;
  out_bytes_ += run.job->answer_bytes;
}

// Splits the job, and first routes the extents that have no holder up, so that it is held from the start.
void Gather::begin(Run& run) {
  run.extents = run.job->split();
  run.remaining = run.job->stats.extents = run.extents.size();
  run.begun = true;
  if (health_.absent() < 2) return;
  for (std::size_t next = 0; const Holders& holders : run.job->route(run.extents)) {
    const Token token{run.extents[next++]};
    if (usable(token, holders, 0) || usable(token, holders, 1)) continue;
    std::swap(run.extents[next - 1], run.extents[run.released++]);
    route(run, token, holders);
  }
}

// Routes the tokens that must be asked again, and as many new ones as there is credit for.
void Gather::release(JobId id, Run& run) {
  // Waiting for half of the window keeps batches large.
  const auto may_release = [&] {
    return run.released < run.extents.size() && out_bytes_ <= window_bytes_ / 2 && !run.held();
  };
  if (!may_release() && run.again.empty()) return;
  run.job->stats.moved_extents += run.again.size();
  for (const Token& token : std::exchange(run.again, {})) route(run, token, run.holders(token));
  const bool has_room = may_release();
  while (has_room && run.released < run.extents.size() && out_bytes_ <= window_bytes_) {
    const std::size_t room = ((window_bytes_ - out_bytes_) / run.job->answer_bytes) + 1;
    const auto next =
        std::span(run.extents)
            .subspan(run.released, std::min({room, kRouteBatch, run.extents.size() - run.released}));
    for (const Holders& holders : run.job->route(next)) route(run, {run.extents[run.released++]}, holders);
  }
  send(id, run);
}

void Gather::send(JobId id, Run& run) {
  std::array<std::vector<ExtentId>, 2> batches;
  for (auto& [node, lane] : run.lanes) {
    for (const Token& token : lane.take_unsent()) batches[token.insist ? 1 : 0].push_back(token.extent);
    for (const bool insist : {true, false}) {
      std::vector<ExtentId>& batch = batches[insist ? 1 : 0];
      if (!batch.empty()) port_.ask(node, id, insist, run.job->order, batch);
      batch.clear();
    }
  }
}

void Gather::read_ahead(Run& run) {
  const std::vector<ExtentId> extents = run.job->foresee(run.extents);
  boost::unordered_flat_map<NodeId, std::vector<ExtentId>> batches;
  for (auto extent = extents.begin(); const Holders& holders : run.job->route(extents)) {
    const Token token{*extent++};
    if (const auto side = choose(run, token, holders)) batches[holders[*side]].push_back(token.extent);
  }
  wire::Order order = run.job->order;
  order.leaf = wire::Leaf::prefetch;
  for (const auto& [node, batch] : batches) port_.ask(node, 0, false, order, batch);
}

// Whether the job is stuck for a reason that a crowded link cannot explain.
bool Gather::refused(const Run& run) {
  const auto silent = [&](NodeId node) { return health_.node(node).state == State::silent; };
  return !health_.any_silent() ||
         std::ranges::any_of(run.stuck | std::views::take(kStuckSample), [&](const Token& token) {
           return std::ranges::none_of(run.holders(token), silent);
         });
}

void Gather::watch_stuck(Run& run, Duration waited, bool behind_stuck) {
  if (!run.begun) {
    if (behind_stuck) run.overdue += waited;
    return;
  }
  if (run.troubled == 0 && (run.going_for += waited) > kStuckLimit) run.overdue = {};
  if (run.stuck.empty()) return;
  const bool retry_now = crosses(run.stuck_for, waited, kStuckRetry);
  // A fetch saves all that it can before it gives up.
  const bool saving = run.job->order.leaf == wire::Leaf::fetch && run.stuck.size() < run.remaining;
  // Dead holders that restart look silent, and on a crowded link that would stop the clock.
  run.met_outage = run.met_outage || refused(run);
  const bool out_of_time =
      run.met_outage && run.stuck_for >= kLeastStuck && run.age >= kVerdictTime && run.age < kPromise;
  if ((run.stuck_for + run.overdue >= kStuckLimit || out_of_time) && !saving)
    return run.fail(unavailable(run));
  if (retry_now && run.stuck_for < kStuckLimit) {  // Repair may have brought the extents.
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
  if (ration_.spend(run.in_flight)) hedge(id, run);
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

Error Gather::unavailable(const Run& run) {
  const Token& token = run.stuck.front();
  const auto excuse = [&](int side) {
    const Health::Node& node = health_.node(run.holders(token)[side]);
    const char* reason = node.state == State::down ? "is down" : "does not answer";
    return fmt::format("node {} {}", node.id, (token.lacks & (1 << side)) != 0 ? "lacks it" : reason);
  };
  return {Code::unavailable,
          fmt::format("{} extents of {} are unavailable; for extent {}, {} and {}", run.stuck.size(),
                      dump(run.job->order.scan), token.extent, excuse(0), excuse(1))};
}

void Gather::end(JobId id, std::unique_ptr<Run> run) {
  const bool prompt = !run->outcome && run->tail.was_prompt(run->lanes.size());
  for (auto& [node, lane] : run->lanes) {
    if (prompt) relief_.kept_up(node);
    if (run->in_flight > 0) recall(*run, lane, false);
    if (lane.abandoned) port_.withdraw(node, id);
  }
  run->job->finish(run->outcome.value_or(Result<>()));
}

void Gather::tick(Time now, bool listening) {
  const Duration passed = std::min(now - std::exchange(ticked_at_, now), kLongestTick);
  const Duration listened = listening && health_.can_hear(now) ? passed : Duration{};
  bool waiting = false;
  Duration time_left = kVerdictTime;
  for (const auto& [id, run] : runs_) {
    waiting = waiting || !run->stuck.empty();
    if (run->overdue > 0s && run->job->spent < kPromise)
      time_left = std::min(time_left, kVerdictTime - run->job->spent);
  }
  relief_.fade(now);
  health_.hurry(time_left / 2);  // An extent's holders are tried one after the other.
  for (const Health::Node* node : health_.advance(now, passed, listened, waiting)) leave(*node);
  for (const auto& [id, run] : runs_) {
    // It has outlived its time with a holder for every extent, so they are not given up again in haste.
    if (run->age < kPromise && (run->age += passed) >= kPromise && run->stuck.empty())
      run->stuck_for = run->overdue = {};
    watch_stuck(*run, listened == passed || refused(*run) ? passed : listened, waiting);
    // Nodes serve a client's jobs in order, so one is not stalled while it, or an older one, is answered.
    if (id >= oldest_answered_) run->stalled_for = {};
    if (run->outcome) continue;
    // Nodes that lag together look like a crowded link.
    watch_tail(id, *run, listening ? passed : Duration{});
    watch_stalled(*run, listened);
  }
  oldest_answered_ = std::numeric_limits<JobId>::max();
  if (moved_[0].size() > kMaxMoved || now - moved_since_ > 30s) {
    moved_ = {{{}, std::move(moved_[0])}};
    moved_since_ = now;
  }
}

void Gather::pump(Time now, bool listening) {
  if (now - ticked_at_ >= kTick / 2) tick(now, listening);
  // After the tick, which would not count time against a job whose stuck tokens had been woken.
  if (std::exchange(any_returned_, false)) {
    for (const auto& [id, run] : runs_) run->wake();
  }
  // Oldest first. A job's `finish` may start or cancel others.
  std::size_t begun = 0;
  for (auto entry = runs_.begin(); entry != runs_.end();) {
    const JobId id = entry->first;
    Run& run = *entry->second;
    const bool begins = !run.outcome && !run.begun && begun < kMaxRunning && out_bytes_ <= window_bytes_ / 2;
    if (begins) begin(run);
    if (!run.outcome && run.begun) release(id, run);
    if (!run.outcome && begins && !run.held()) read_ahead(run);
    if (run.outcome || (run.begun && run.remaining == 0)) {
      end(id, std::move(runs_.extract(entry).mapped()));
      entry = runs_.upper_bound(id);
    } else {
      begun += run.begun ? 1 : 0;
      ++entry;
    }
  }
}

}  // namespace microtome::flow
