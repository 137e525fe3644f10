#include "store/scheduler.h"

#include <algorithm>
#include <ranges>

namespace microtome::store {
namespace {

constexpr double kBulkShare = 0.125;
constexpr std::uint32_t kLeastBulkDepth = 3;  // Operations, while no slices are being read.
constexpr double kSlowRatio = 2.5;  // A slow disk takes this many times as long as the node's others,
constexpr double kSlowMs = 0.25;    // and this much more.
constexpr double kLagRatio = 1.5;
constexpr double kStaysSlowMs = 200;
constexpr Duration kSampleEvery = 100ms;
constexpr Duration kSlicesLinger = 200ms;  // After a slice's read, more are likely.

// An operation costs a fixed part and a part for its bytes. Sums of these are exact in a double.
double work_of(const Job& job) { return 0.25 + 0.75 * job.bytes / (32.0 * kKiB); }

// One long sample may be a hiccup of this process, so it moves an estimate by a bounded step.
void blend(double& estimate, double sample, double weight) {
  sample = std::max(sample, 0.001);
  estimate += estimate == 0 ? sample : weight * (std::min(sample, 8 * estimate) - estimate);
}

std::size_t lane_of(Priority priority) { return static_cast<std::size_t>(priority); }

}  // namespace

void Scheduler::Lane::push(Job& job) {
  Client& client = clients_[job.client];
  job.turn = {std::max(round_, client.next_round), ++arrivals_};
  if (client.jobs == 0) ++job.turn.first;  // Or a client with one job at a time would never yield.
  client = {job.turn.first + 1, client.jobs + 1};
  jobs_.emplace_hint(jobs_.end(), job.turn, &job);
  movable_ += job.may_be_late ? 1 : 0;
  work_ += work_of(job);
}

bool Scheduler::Lane::erase(Job& job) {
  if (jobs_.erase(job.turn) == 0) return false;
  const auto client = clients_.find(job.client);
  if (client->second.next_round == job.turn.first + 1) --client->second.next_round;
  if (--client->second.jobs == 0) clients_.erase(client);
  movable_ -= job.may_be_late ? 1 : 0;
  work_ -= work_of(job);
  return true;
}

Job& Scheduler::Lane::pop_front() {
  Job& job = *jobs_.begin()->second;
  round_ = job.turn.first;
  erase(job);
  return job;
}

Job& Scheduler::Lane::pop_last_movable() {
  auto last = jobs_.rbegin();
  while (!last->second->may_be_late) ++last;
  Job& job = *last->second;
  erase(job);
  return job;
}

// Until the last job of this priority is done. A disk that has been silent for long is taken to stay so.
double Scheduler::Disk::wait_ms(Priority priority, Time now) const {
  double work = running_work + lanes[0].work();
  if (priority == Priority::prefetch) work += lanes[1].work();
  const double silent_ms = running > 0 ? to_ms(now - progress) : 0;
  return std::max(std::max(work, 1.0) * expected_ms, latency_ms) + std::max(0.0, silent_ms - latency_ms);
}

// Just enough work to cover the device's latency. The rest waits here, where it can be reordered or moved.
double Scheduler::Disk::depth() const {
  if (service_ms == 0) return 4;
  return std::min(64.0, (1.25 * latency_ms + to_ms(kTick)) / service_ms + (slow ? 0 : 0.75));
}

Scheduler::Lane* Scheduler::Disk::next_lane(Time now) {
  auto& [slices, prefetches, bulk] = lanes;
  const bool unviewed = now - last_slice > kSlicesLinger;
  // One write is more work than a new disk's depth, and only writes that overlap show whether they can.
  if (running_work >= depth())
    return unviewed && running < kLeastBulkDepth && slices.empty() && !bulk.empty() ? &bulk : nullptr;
  const bool bulk_ready = !bulk.empty() && (running_bulk == 0 || unviewed);
  if (bulk_ready && bulk_credit > 0) return &bulk;
  if (!slices.empty()) return &slices;
  if (!prefetches.empty()) return &prefetches;
  return bulk_ready ? &bulk : nullptr;
}

void Scheduler::Disk::start(Job& job, Time now) {
  const double work = work_of(job);
  job.started = now;
  job.work_ahead = running_work;
  if (running++ == 0) progress = now;
  running_work += work;
  if (job.priority == Priority::slice) last_slice = now;
  if (job.priority == Priority::bulk) {
    ++running_bulk;
    bulk_credit = std::max(bulk_credit, 0.0) - work;
  } else if (!lanes[2].empty()) {
    bulk_credit = std::min(bulk_credit + work * kBulkShare / (1 - kBulkShare), 1.0);
  }
}

bool Scheduler::add(Job& job) {
  Lane& lane = disks_.at(job.disk).lanes.at(lane_of(job.priority));
  if (job.refusable && lane.size() >= kMaxQueued.at(lane_of(job.priority))) return false;
  lane.push(job);
  return true;
}

void Scheduler::hurry(Job& job) {
  auto& lanes = disks_.at(job.disk).lanes;
  if (job.priority == Priority::slice || !lanes.at(lane_of(job.priority)).erase(job)) return;
  job.priority = Priority::slice;
  lanes[0].push(job);
}

void Scheduler::finished(const Job& job, Time when) {
  Disk& disk = disks_.at(job.disk);
  when = std::max(when, disk.progress);
  const double busy_ms = to_ms(when - disk.progress);
  const double took_ms = to_ms(when - job.started);
  const bool kept_up =
      took_ms / (job.work_ahead + work_of(job)) <= std::max(kSlowMs, kLagRatio * disk.usual_ms);
  disk.behind_ms = kept_up ? 0 : disk.behind_ms + busy_ms;
  disk.busy_s += busy_ms / 1000;
  disk.progress = when;
  disk.running_work -= work_of(job);
  --disk.running;
  if (job.priority == Priority::bulk) --disk.running_bulk;
  disk.learn(job, took_ms);
}

void Scheduler::Disk::learn(const Job& job, double took_ms) {
  const double work = work_of(job);
  if (job.work_ahead == 0) {
    // A lone job shows how fast the device is, but not how much it could do at once.
    const double parallel = service_ms > 0 ? std::max(1.0, latency_ms / service_ms) : 1;
    blend(latency_ms, took_ms / std::max(work, 1.0), 0.5);
    service_ms = latency_ms / parallel;
  } else {
    // Dividing by the work that shared the device stays right when completions come in bursts. A job that
    // was not held up gives only an upper bound.
    const double each_ms = took_ms / (job.work_ahead + work);
    // A bound far below the estimate is followed faster, so that a distant disk soon gets its full depth.
    const double weight = each_ms < 0.75 * service_ms && took_ms <= 1.25 * latency_ms ? 0.25 : 0.125;
    if (each_ms < service_ms || took_ms > 1.25 * latency_ms) blend(service_ms, each_ms, weight);
    if (took_ms < latency_ms) blend(latency_ms, took_ms, 0.5);
  }
  blend(response_ms, took_ms, 0.25);
}

template <class Measure>
std::optional<double> Scheduler::median_of_others(const Disk& disk, Measure measure) {
  scratch_.clear();
  for (const Disk& other : disks_) {
    if (&other != &disk && other.service_ms > 0) scratch_.push_back(measure(other));
  }
  if (scratch_.empty()) return std::nullopt;
  const auto middle = scratch_.begin() + std::ssize(scratch_) / 2;
  std::ranges::nth_element(scratch_, middle);
  return *middle;
}

// A moved read costs the cluster a second cached copy, so a healthy disk must be much further behind
// than a slow one before it gives up any.
void Scheduler::shed(Disk& disk, Priority priority, Time now, Actions& actions) {
  Lane& lane = disk.lanes.at(lane_of(priority));
  const double chance_ms = std::clamp(64 * disk.service_ms, 25.0, 100.0);  // Hashing is this uneven.
  const double grace_ms = (disk.slow ? 3 : chance_ms) * (priority == Priority::slice ? 1 : 4);
  if (!lane.has_movable() || disk.wait_ms(priority, now) <= grace_ms) return;
  // A read moves only once. One that left a disk that is merely busy might be stuck with a slow one.
  const bool stalled = disk.running > 0 && to_ms(now - disk.progress) > disk.latency_ms + chance_ms / 4;
  if (priority == Priority::slice && !disk.lagging && !stalled) return;
  const auto others_ms =
      median_of_others(disk, [&](const Disk& other) { return other.wait_ms(priority, now); });
  if (!others_ms) return;
  const double limit_ms = grace_ms + *others_ms * (disk.slow ? 1 : 4);
  while (lane.has_movable() && disk.wait_ms(priority, now) > limit_ms) {
    Job& job = lane.pop_last_movable();
    if (lane.empty() && disk.running == 0 && now - disk.progress >= kSampleEvery) {
      disk.start(job, now);
      actions.sample.push_back(&job);
    } else {
      actions.late.push_back(&job);
    }
  }
}

void Scheduler::decide(Time now, Actions& actions) {
  for (Disk& disk : disks_) {
    disk.slow = disk.lagging = false;
    disk.expected_ms = disk.service_ms;
    if (disk.service_ms <= kSlowMs) continue;
    const auto usual_ms = median_of_others(disk, [](const Disk& other) { return other.service_ms; });
    disk.usual_ms = usual_ms.value_or(0);
    if (!usual_ms || disk.service_ms <= *usual_ms * kLagRatio) continue;
    // Where latencies overlap, a disk that has had little to do has a long service time without being slow.
    const auto response_ms = median_of_others(disk, [](const Disk& other) { return other.response_ms; });
    if (disk.response_ms <= 1.25 * response_ms.value_or(0)) disk.expected_ms = *usual_ms;
    disk.lagging = disk.expected_ms > *usual_ms * kLagRatio;
    disk.slow = disk.expected_ms > *usual_ms * kSlowRatio + kSlowMs;
  }
  for (Disk& disk : disks_) {
    shed(disk, Priority::slice, now, actions);
    shed(disk, Priority::prefetch, now, actions);
    while (Lane* lane = disk.next_lane(now)) {
      Job& job = lane->pop_front();
      disk.start(job, now);
      actions.start.push_back(&job);
    }
  }
}

void Scheduler::abandon(std::size_t disk, std::vector<Job*>& jobs) {
  for (Lane& lane : disks_.at(disk).lanes) {
    while (!lane.empty()) jobs.push_back(&lane.pop_front());
  }
}

bool Scheduler::watching() const {
  return std::ranges::any_of(
      disks_, [](const Disk& disk) { return disk.lanes[0].has_movable() || disk.lanes[1].has_movable(); });
}

DiskLoad Scheduler::load(std::size_t disk) const {
  const Disk& state = disks_.at(disk);
  std::size_t queued = state.running;
  for (const Lane& lane : state.lanes) queued += lane.size();
  return {state.service_ms, state.busy_s, static_cast<std::uint32_t>(queued), state.slow,
          state.slow && state.behind_ms >= kStaysSlowMs};
}

}  // namespace microtome::store
