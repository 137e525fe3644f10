// Admission: which waiting job begins next, which are dropped, and what jobs tell their pacers and the nodes.
#include <ranges>

#include "flow/run.h"

namespace microtome::flow {
namespace {

constexpr std::size_t kLeastRunning = 3;
constexpr std::size_t kMaxRunning = 64;
constexpr Duration kBackgroundWait = 1s;  // Background work gives way to a user's other jobs for so long.
constexpr std::ptrdiff_t kFewAsks = 2;
// Percentiles of a job's nodes. None picks the slowest of several, so one bad node slows no viewer down.
constexpr std::ptrdiff_t kMost = 75;
constexpr std::ptrdiff_t kNearlyAll = 95;
constexpr std::ptrdiff_t kNearlyAllLinks =
    98;                                // A link's queue is underestimated, so more of the tail counts.
constexpr std::size_t kFewNodes = 32;  // Among so few, an overload's whole queue can gather at one.
constexpr float kBusyLoad = 0.5F;
constexpr float kFullLoad = 0.75F;
constexpr std::uint64_t kVotes = 4;  // The nodes that are sent each vote.
constexpr auto kBusy = "the cluster is busy, and a newer request took its place";
constexpr int kSlowStartTrips = 4;  // Round trips that TCP may need for one ask's answers.

struct Running {
  std::size_t jobs = 0;
  std::size_t memory_bytes = 0;
};

template <class T>
T percentile(std::span<AskSample> asks, std::ptrdiff_t percent, T AskSample::* field) {
  const auto chosen = asks.begin() + ((std::ssize(asks) - 1) * percent / 100);
  std::ranges::nth_element(asks, chosen, {}, field);
  return (*chosen).*field;
}

void keep_slowest_of_each_node(std::vector<AskSample>& asks) {
  std::ranges::sort(asks, std::greater(), [](const AskSample& ask) {
    return std::pair(ask.node, std::max(ask.waited, ask.transit));
  });
  asks.erase(std::ranges::unique(asks, {}, &AskSample::node).begin(), asks.end());
}

}  // namespace

// A slice is dropped whole and before any node hears of it, so no work is wasted on it. Returns whether any
// was.
bool Gather::drop_late_jobs() {
  bool dropped = false;
  for (const auto& [key, queue] : queues_) {
    for (const auto& [id, run] : queue.runs) {
      const Job& job = *run->job;
      if (run->outcome) continue;
      if (!job.replaced || !job.replaced()) break;
      if (job.pacer->congested(now_)) {
        untold_drops_ += untold_drops_ < UINT16_MAX ? 1 : 0;
        cancel(id, {Code::superseded, kBusy});
      } else if (job.pacer->too_late(job.deadline.asked_at, now_)) {
        cancel(id, {Code::superseded, "a newer request took its place"});
      }
      dropped = dropped || run->outcome.has_value();
    }
  }
  // Once its viewer's turn has ended, a late slice would keep the window from the coarse pictures behind it.
  for (const auto& [id, run] : active_) {
    const Job& job = *run->job;
    if (run->outcome || !job.in_turn || run->held() || now_ - job.deadline.asked_at <= kTimely) continue;
    if (!job.replaced || !job.replaced() || !job.turn->is_out(now_)) continue;
    run->fail({Code::superseded, kBusy});
    dropped = true;
  }
  return dropped;
}

// A view's jobs begin in order. Its slices share most of their extents with their neighbours in time, so any
// other order would read more just when the disks have fallen behind. Views take turns, so one whose jobs
// replace each other keeps its place.
Gather::Run* Gather::next_to_begin() {
  Running all;
  Running viewed;  // Background work waits for all jobs, but no other job waits for it.
  boost::unordered_flat_set<std::pair<const Pacer*, std::uint8_t>> full_views;
  for (auto& [token, user] : users_) user = {user.jobs, user.begun_at};
  const auto first_of = [](const auto& entry) { return entry.second.runs.begin()->second; };
  const auto firsts = queues_ | std::views::transform(first_of);
  for (const Run* run : firsts) run->job->pacer->running = 0;
  for (const auto& [id, run] : active_) run->job->pacer->running = 0;
  for (const auto& [id, run] : active_) {
    if (run->outcome || !(run->begun || run->planning) || run->job->borrows) continue;
    const bool background = run->job->order.background;
    ++all.jobs;
    if (!background) ++viewed.jobs;
    ++run->user->second.running;
    if (!run->begun || run->held()) continue;
    // A job that has stalled on a few nodes holds up no others.
    const bool stalled = !run->working() && clock_ - run->progress_at >= Peers::kSilence;
    const auto is_open = [&](AskId ask) { return asks_.contains(ask); };
    if (!stalled) all.memory_bytes += run->job->memory_bytes;
    if (!stalled && !background) viewed.memory_bytes += run->job->memory_bytes;
    if (stalled && std::ranges::count_if(run->asks, is_open) <= kFewAsks) continue;
    Pacer& pacer = *run->job->pacer;
    ++pacer.running;
    if (run->job->watched && !pacer.may_overlap(run->begun_at, now_))
      full_views.emplace(&pacer, run->job->view);
  }
  const auto turn = [](const Run& run) {
    const Job& job = *run.job;
    const Time since =
        job.order.background ? run.started_at + kBackgroundWait : job.pacer->begun_at[job.view];
    return std::pair(since, run.id);
  };
  for (Run* run : firsts) {
    if (!run->job->pacer->allows(now_) || room_for(*run->job) == 0) continue;
    if (run->job->watched && full_views.contains({run->job->pacer.get(), run->job->view})) continue;
    const Running& rivals = run->job->order.background ? all : viewed;
    if (rivals.jobs >= kLeastRunning && rivals.memory_bytes > window_.most()) continue;
    // Up to an equal share, a user is not held up by the others' jobs.
    if (rivals.jobs >= kMaxRunning && run->user->second.running * users_.size() >= kMaxRunning) continue;
    Run*& next = run->user->second.next;
    if (next == nullptr || turn(*run) < turn(*next)) next = run;
  }
  if (users_.empty()) return nullptr;
  // The user with the fewest running goes first.
  const User& user =
      std::ranges::min_element(users_, {}, [](const auto& entry) {
        return std::tuple(entry.second.next == nullptr, entry.second.running, entry.second.begun_at);
      })->second;
  return user.next;
}

// In extents.
std::size_t Gather::room_for(const Job& job) const {
  if (job.borrows) return SIZE_MAX;
  const std::size_t each = std::max(job.answer_cost, 1UZ);
  const std::size_t shared = window_open_ ? window_.room(each) : 0;
  if (!job.order.background) return std::max(shared, window_.reserve(each, background_window_));
  return background_window_.has_room() ? std::min(shared, background_window_.room(each)) : 0;
}

// What the job's viewer has been sent, and the background work that shares its link by the caller's choice.
std::uint64_t Gather::own_bytes(const Job& job) const {
  return job.pacer->received_bytes + background_bytes_;
}

// A viewer votes at a steady pace however long its slices take, or those who are stuck would have no say. For
// a slice that is still out only the nodes' own word counts, since the client's link may be what is slow.
void Gather::vote(const Run& run) {
  const Job& job = *run.job;
  if (!job.in_turn || !job.turn->vote_due(now_) || job.nodes().empty()) return;
  std::vector<AskSample> asks = run.samples;
  for (AskSample& ask : asks) ask.waited = std::max(ask.queued, ask.read);
  for (const AskId id : run.asks) {
    const auto open = asks_.find(id);
    if (open == asks_.end()) continue;
    const Peer& peer = *open->second->peer;
    const auto told = std::chrono::duration_cast<Duration>(peer.wait_ms() * 1ms);
    asks.push_back({.node = peer.id, .waited = std::min(told, now_ - open->second->sent_at)});
  }
  keep_slowest_of_each_node(asks);
  const Duration queued = asks.empty() ? 0s : percentile(asks, kNearlyAll, &AskSample::waited);
  const std::optional<Strain> strain = job.turn->vote({now_ - job.deadline.asked_at, queued}, now_);
  for (std::uint64_t k = 0; strain && k < kVotes; ++k) {
    const std::uint64_t lot = mix64(mix64(options_.seed + k) + now_.time_since_epoch().count() + run.id);
    const Peer& peer = peers_[job.nodes()[lot % job.nodes().size()]];
    if (peer.in_reach() && peer.heard_at != Time())
      port_.outbox(peer.id).append(wire::number_frame(wire::Kind::vote, *strain).view());
  }
}

void Gather::tell_pacer(Run& run) {
  if (run.samples.empty() || !run.outcome.value_or(Result<>())) return;
  const Job& job = *run.job;
  const Duration distance = job.pacer->measure_distance(percentile(run.samples, 0, &AskSample::transit));
  // An ask that a hedge has overtaken never ends in time to be counted. Its node's unanswered ping stands in.
  for (const AskId id : run.asks) {
    const auto open = asks_.find(id);
    if (open == asks_.end()) continue;
    const Peer& peer = *open->second->peer;
    run.samples.push_back({.node = peer.id, .transit = peers_.silence(peer, now_), .load = peer.load});
  }
  keep_slowest_of_each_node(run.samples);
  // A few busy nodes are a matter for steering, unless the others have no time to take over their work.
  const std::ptrdiff_t tail = run.samples.size() < kFewNodes ? 100 : kNearlyAll;
  const float load = percentile(run.samples, 50, &AskSample::load);
  const bool all_busy = job.pacer->congested(now_) || load >= kBusyLoad;
  const Duration at_nodes = percentile(run.samples, all_busy ? tail : kMost, &AskSample::queued);
  // A small window releases a job in several rounds, and an ask waits only for the bytes of its own.
  const double round =
      to_ms(percentile(run.samples, 100, &AskSample::waited)) / to_ms(now_ - run.begun_at + 1us);
  const double bytes = round * static_cast<double>(own_bytes(*run.job) - run.own_bytes_before);
  // Bytes that come slower than they lately did have met either full links at the nodes, or a link of the
  // client's that has slowed. For a person the first is assumed, since resting then shows which it is.
  const Arrivals::Cost cost =
      arrivals_.measure(run.begun_at, std::clamp(job.pacer->running, 1UZ, kLeastRunning));
  const double own_ms = (bytes + 1) * (job.watched ? cost.least_ms : cost.latest_ms);
  const auto in_network = [&](std::ptrdiff_t percent) {
    const Duration transit = percentile(run.samples, percent, &AskSample::transit) -
                             std::max(distance, kSlowStartTrips * peers_.round_trip());
    return std::chrono::duration_cast<Duration>(1ms * std::max(to_ms(transit) - own_ms, 0.0));
  };
  if (job.in_turn) {
    const Duration in_nodes = std::max(percentile(run.samples, kNearlyAll, &AskSample::queued),
                                       percentile(run.samples, kNearlyAll, &AskSample::read));
    job.turn->on_slice_ended(
        {now_ - job.deadline.asked_at, in_nodes + in_network(kNearlyAll), job.pacer->congested(now_)}, now_);
  }
  job.pacer->on_job_ended({.begun_at = run.begun_at,
                           .ended_at = now_,
                           .queued = at_nodes + in_network(kNearlyAllLinks),
                           .read = job.watched ? percentile(run.samples, kMost, &AskSample::read) : 0s,
                           .nodes_full = load >= kFullLoad,
                           .lot = mix64(options_.seed + run.id)});
}

}  // namespace microtome::flow
