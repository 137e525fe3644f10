#include "store/scheduler.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <ranges>

namespace microtome::store {
namespace {

constexpr double kBulkShare = 0.125;
// Work that bulk got from an idle disk counts against its share, so a burst of seven times as much is not
// interrupted.
constexpr double kMostBulkDebt = 16;
constexpr std::uint32_t kLeastBulkDepth = 3;  // Operations, while no slices are being read.
constexpr double kSlowRatio = 2.5;  // A slow disk takes this many times as long as the node's others,
constexpr double kSlowMs = 0.25;    // and this much more.
constexpr double kLagRatio = 1.5;
constexpr double kStaysSlowMs = 200;
constexpr Duration kSampleEvery = 100ms;
constexpr Duration kSlicesLinger = 200ms;  // After a viewer's read, or one made ahead, more are likely.

// How far a run may reach.
struct Reach {
  std::uint64_t bytes;
  std::uint64_t gap_bytes;  // That no job wants, between two that do.
  std::size_t jobs;         // Of the client's next ones, that are looked at.
};
// On any disk, touching reads are joined up to the size of a write, which a slice may have to wait for
// anyway.
constexpr Reach kNarrow{128 * kKiB, 0, 4};
// A hard disk passes over the longest gap in a third of a seek, and reads the longest run in under one.
constexpr Reach kWide{kMiB, 512 * kKiB, 256};
// While no slices are being read, none waits behind a longer run, which gets 74% of a hard disk's bandwidth.
constexpr Reach kWidest{4 * kMiB, 512 * kKiB, 256};
constexpr double kSeekMs = 2;  // No flash takes this long for each read, unless it is sick or rationed.
// A wide run that takes so much longer than expected shows a disk that is bound by its bytes. The estimate
// for a hard disk is low after it has been written in order, so at least a seek is expected.
constexpr double kDearRatio = 3;
constexpr double kUsualSeekMs = 6;
constexpr Duration kNarrowFor = 1min;

// One long sample may be a hiccup of this process, so it moves an estimate by a bounded step.
void blend(double& estimate, double sample, double weight) {
  sample = std::max(sample, 0.001);
  estimate += estimate == 0 ? sample : weight * (std::min(sample, 8 * estimate) - estimate);
}

// For trials by turns: bit 0 turns on the debt, and bit 1 counts reading ahead as viewing.
char trial() {
  static const auto* byte = static_cast<const volatile char*>(
      ::mmap(nullptr, 1, PROT_READ, MAP_SHARED, ::open("/dev/shm/scheduler-trial", O_RDONLY), 0));
  return byte == MAP_FAILED ? '3' : *byte;
}

std::size_t lane_of(Priority priority) { return static_cast<std::size_t>(priority); }

}  // namespace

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

bool Scheduler::Disk::viewed(Time now) const { return now - last_viewed <= kSlicesLinger; }

// A disk that lags behind flash is sick. Among hard disks, it may only be the first to have made wide runs.
bool Scheduler::Disk::seeks(Time now) const {
  return service_ms > kSeekMs && (!lagging || usual_ms > kSeekMs) && now >= narrow_until;
}

Lane* Scheduler::Disk::next_lane(Time now) {
  auto& [slices, prefetches, bulk] = lanes;
  // Reads for a disk that seeks do better to wait, and be joined.
  const bool overlaps = !viewed(now) && !bulk.empty() && (bulk.front().kin.first == nullptr || !seeks(now));
  // One write is more work than a new disk's depth, and only writes that overlap show whether they can.
  if (running_work >= depth())
    return overlaps && running < kLeastBulkDepth && slices.empty() ? &bulk : nullptr;
  const bool bulk_ready = !bulk.empty() && (running_bulk == 0 || overlaps);
  if (bulk_ready && bulk_credit > 0) return &bulk;
  if (!slices.empty()) return &slices;
  if (!prefetches.empty()) return &prefetches;
  return bulk_ready ? &bulk : nullptr;
}

void Scheduler::Disk::start(Run& run, Time now) {
  const double work = run.work = run.wide ? 1 + (static_cast<double>(run.bytes) / kMiB) : work_of(run.bytes);
  run.started = now;
  run.work_ahead = running_work;
  if (running++ == 0) progress = now;
  running_work += work;
  if (run.priority == Priority::slice || ((trial() & 2) != 0 && run.priority != Priority::bulk)) last_viewed = now;
  if (run.priority == Priority::bulk) {
    ++running_bulk;
    bulk_credit = (trial() & 1) != 0 ? std::max(bulk_credit - work, -std::max(work, kMostBulkDebt)) : std::max(bulk_credit, 0.0) - work;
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

void Scheduler::hurry(std::span<const std::uint64_t> tags) {
  for (Disk& disk : disks_) {
    for (Lane& lane : std::span(disk.lanes).subspan(1)) {
      lane.for_each([&](Job& job) {
        if (job.tag == 0 || !std::ranges::binary_search(tags, job.tag)) return;
        lane.erase(job);
        job.priority = Priority::slice;
        disk.lanes[0].push(job);
      });
    }
  }
}

void Scheduler::withdraw(std::span<const std::uint64_t> tags, std::vector<Job*>& jobs) {
  for (Disk& disk : disks_) {
    Lane& lane = disk.lanes[0];
    lane.for_each([&](Job& job) {
      if (job.tag != 0 && std::ranges::binary_search(tags, job.tag)) lane.erase(*jobs.emplace_back(&job));
    });
  }
}

void Scheduler::finished(const Run& run, Time when) {
  Disk& disk = disks_.at(run.disk);
  when = std::max(when, disk.progress);
  const double busy_ms = to_ms(when - disk.progress);
  const double took_ms = to_ms(when - run.started);
  const double each_ms = took_ms / (run.work_ahead + run.work);
  const bool kept_up = each_ms <= std::max(kSlowMs, kLagRatio * disk.usual_ms);
  disk.behind_ms = kept_up ? 0 : disk.behind_ms + busy_ms;
  disk.busy_s += busy_ms / 1000;
  disk.progress = when;
  disk.running_work -= run.work;
  --disk.running;
  if (run.priority == Priority::bulk) --disk.running_bulk;
  if (run.wide && each_ms > kDearRatio * std::max(disk.service_ms, kUsualSeekMs)) {
    disk.narrow_until = when + kNarrowFor;
  } else {
    disk.learn(run, took_ms);
  }
}

void Scheduler::Disk::learn(const Run& run, double took_ms) {
  const double work = run.work;
  if (run.work_ahead == 0) {
    // A lone job shows how fast the device is, but not how much it could do at once.
    const double parallel = service_ms > 0 ? std::max(1.0, latency_ms / service_ms) : 1;
    blend(latency_ms, took_ms / std::max(work, 1.0), 0.5);
    service_ms = latency_ms / parallel;
  } else {
    // Dividing by the work that shared the device stays right when completions come in bursts. A job that
    // was not held up gives only an upper bound.
    const double each_ms = took_ms / (run.work_ahead + work);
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
    Job& job = lane.last_movable();
    lane.erase(job);
    if (lane.empty() && disk.running == 0 && now - disk.progress >= kSampleEvery) {
      disk.start(actions.sample.emplace_back(run_of(job)), now);
    } else {
      actions.late.push_back(&job);
    }
  }
}

Run Scheduler::run_of(Job& job) {
  return {&job, job.disk, job.bytes, job.offset, job.priority, false, ++runs_};
}

// Takes the next job out of the lane, with those of the same client that lie near it.
Run Scheduler::join(Lane& lane, Time now) {
  Job& head = lane.take_turn();
  const Disk& disk = disks_[head.disk];
  const bool wide = disk.seeks(now);
  const Reach& reach = !wide                                                 ? kNarrow
                       : head.priority != Priority::bulk || disk.viewed(now) ? kWide
                                                                             : kWidest;
  near_.assign(1, &head);
  Job* other = head.kin.first != nullptr ? head.next : nullptr;
  for (std::size_t looked = 0; other != nullptr && looked < reach.jobs; other = other->next, ++looked) {
    if (other->kin == head.kin) near_.push_back(other);
  }
  std::ranges::sort(near_, {}, &Job::offset);
  std::uint64_t begin = head.offset;
  std::uint64_t end = begin + head.bytes;
  const auto take = [&](const Job* job) {
    const std::uint64_t low = std::min(begin, job->offset);
    const std::uint64_t high = std::max(end, job->offset + job->bytes);
    if (high - low > std::min(reach.bytes, end - begin + job->bytes + reach.gap_bytes)) return false;
    begin = low;
    end = high;
    return true;
  };
  auto first = std::ranges::find(near_, &head);
  const auto last = std::find_if_not(first + 1, near_.end(), take);
  while (first != near_.begin() && take(first[-1])) --first;

  Run run = run_of(head);
  run.jobs = nullptr;
  for (Job* job : std::ranges::subrange(first, last) | std::views::reverse) {
    lane.erase(*job);
    job->next = std::exchange(run.jobs, job);
  }
  run.offset = begin;
  run.bytes = static_cast<std::uint32_t>(end - begin);
  run.wide = wide && last - first > 1;
  return run;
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
    while (Lane* lane = disk.next_lane(now)) disk.start(actions.start.emplace_back(join(*lane, now)), now);
  }
}

void Scheduler::abandon(std::size_t disk, std::vector<Job*>& jobs) {
  for (Lane& lane : disks_.at(disk).lanes) {
    while (!lane.empty()) lane.erase(*jobs.emplace_back(&lane.take_turn()));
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
