#include "control/repair/job_queue.h"

#include <algorithm>
#include <ranges>

#include "control/context.h"

namespace microtome::control {
namespace {

constexpr Duration kMirrorLag = 700ms;  // The time for a job's own writes to reach the planner.
constexpr int kMaxDoublings = 4;
constexpr int kFailuresWhenStuck = 4;
constexpr std::size_t kMostListed = 4 * std::size_t{kPartExtents};  // By all moves. It bounds their memory.

// About how many extents a move lists. A repair lists only those of the holders that are short.
std::size_t listed_by(const ControllerJob& job) {
  const std::size_t extents = std::min(job.extents, kPartExtents);
  if (job.danger < kShortOfCopies) return extents;
  return std::min(extents, 2 * extents * static_cast<std::size_t>(job.danger) / (job.nodes.size() + 1));
}

JobQueue::Pool pool_of(ControllerJob::Kind kind) {
  if (kind == ControllerJob::Kind::place) return JobQueue::Pool::copying;
  const bool frees = kind == ControllerJob::Kind::trim || kind == ControllerJob::Kind::reclaim ||
                     kind == ControllerJob::Kind::make_room;
  return frees ? JobQueue::Pool::freeing : JobQueue::Pool::bookkeeping;
}

}  // namespace

void JobQueue::refill(std::vector<ControllerJob> jobs, Time now) {
  const std::scoped_lock lock(mutex_);
  waiting_.clear();
  planned_ = jobs.size();
  decltype(resting_) still_resting;
  std::vector<std::pair<std::pair<bool, double>, ControllerJob*>> ranked;
  for (ControllerJob& job : jobs) {
    const auto kept = still_resting.insert(resting_.extract({job.kind, job.subject}));
    const Rest rest = kept.inserted ? kept.position->second : Rest{};
    ranked.emplace_back(std::pair(rest.failures > 0, -job.urgency() / (1 + rest.turns)), &job);
  }
  std::ranges::sort(ranked);
  for (const auto& [rank, job] : ranked) waiting_[pool_of(job->kind)].push_back(std::move(*job));
  std::erase_if(resting_,
                [&](const auto& rest) { return rest.second.failures > 0 || rest.second.until <= now; });
  resting_.merge(still_resting);
}

std::size_t JobQueue::workers_wanted(Pool pool) const {
  const std::size_t most = pool == Pool::copying ? 128 : pool == Pool::bookkeeping ? 48 : 6;
  const std::scoped_lock lock(mutex_);
  const std::size_t running = std::ranges::count(running_ | std::views::values, pool, pool_of);
  return std::min(most, running + (waiting_.contains(pool) ? waiting_.at(pool).size() : 0));
}

std::optional<ControllerJob> JobQueue::take(Pool pool, Time now) {
  const std::scoped_lock lock(mutex_);
  auto& waiting = waiting_[pool];
  while (!waiting.empty() && (pool != Pool::copying || listed_ < kMostListed)) {
    ControllerJob job = std::move(waiting.front());
    waiting.pop_front();
    const auto rest = resting_.find({job.kind, job.subject});
    if (rest != resting_.end() && now < rest->second.until) continue;
    if (!running_.try_emplace(job.key(), job.kind).second) continue;
    listed_ += listed_by(job);
    return job;
  }
  return std::nullopt;
}

bool JobQueue::finish(const ControllerJob& job, const Result<>& outcome, Time now) {
  const std::scoped_lock lock(mutex_);
  running_.erase(job.key());
  MT_CHECK(listed_ >= listed_by(job));
  listed_ -= listed_by(job);
  Rest& rest = resting_[{job.kind, job.subject}];
  if (outcome || outcome.error().code == Code::superseded || outcome.error().code == Code::conflict) {
    rest = {now + kMirrorLag};
    return false;
  }
  if (job.kind == ControllerJob::Kind::place && outcome.error().code == Code::overloaded) {
    rest = {.until = now + kMirrorLag, .turns = rest.turns + 1};
    return false;
  }
  if (job.kind == ControllerJob::Kind::trim && outcome.error().code == Code::overloaded) {
    rest = {now + (kMirrorLag * (1 << kMaxDoublings))};
    return false;
  }
  rest.until = now + kMirrorLag * (1 << std::min(rest.failures, kMaxDoublings));
  rest.error = fmt::format("{}: {}", dump(job.subject), outcome.error().message);
  return ++rest.failures == 1;
}

Waiting JobQueue::waiting_moves(Time now) const {
  const std::scoped_lock lock(mutex_);
  Waiting found = Waiting::none;
  if (!waiting_.contains(Pool::copying)) return found;
  for (const ControllerJob& job : waiting_.at(Pool::copying)) {
    if (running_.contains(job.key())) continue;
    const auto rest = resting_.find({job.kind, job.subject});
    const bool is_new = rest == resting_.end();
    if (is_new && job.danger >= kShortOfCopies) return Waiting::for_a_first_turn;
    if (is_new || now >= rest->second.until) found = Waiting::for_another_turn;
  }
  return found;
}

Json JobQueue::progress() const {
  const std::scoped_lock lock(mutex_);
  std::size_t failing = 0;
  std::size_t stuck = 0;
  Json error;
  for (const auto& [job, rest] : resting_) {
    if (rest.failures > 0 && ++failing == 1) error = rest.error;
    if (rest.failures >= kFailuresWhenStuck && ++stuck == 1) error = rest.error;
  }
  return {{"jobs", planned_},
          {"running", running_.size()},
          {"failing", failing},
          {"stuck", stuck},
          {"error", error}};
}

}  // namespace microtome::control
