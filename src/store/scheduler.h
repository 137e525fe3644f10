// Decides which read or write each of a node's disks does next, and which reads are better sent to
// the other replica. A state machine without clock, thread or file: the caller reports events with their
// times and carries out the actions. It knows a disk only by its completions.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "store/lane.h"

namespace microtome::store {

// What a disk is given as one read or write: a job, or several that lie together.
struct Run {
  Job* jobs = nullptr;  // Linked by `next`. The scheduler does not look at them again.
  std::uint32_t disk = 0;
  std::uint32_t bytes = 0;
  std::uint64_t offset = 0;
  Priority priority = Priority::bulk;
  bool wide = false;         // It was joined to spare a seek.
  std::uint64_t number = 0;  // Later runs have higher ones.
  Time started{};
  double work = 0;
  double work_ahead = 0;  // What the device had when this started.
};

struct Actions {
  std::vector<Run> start;
  std::vector<Job*> late;
  std::vector<Run> sample;  // Answer its job as late, and also start it, so that a disk's recovery is seen.
};

struct DiskLoad {
  double service_ms = 0;  // For one read of 32 KiB.
  double busy_s = 0;
  std::uint32_t queued = 0;
  bool slow = false;
  bool stays_slow = false;  // For longer than a wait for a processor would explain.
};

class Scheduler {
 public:
  static constexpr std::array<std::size_t, 3> kMaxQueued{8192, 1024, 8192};  // A disk, by priority.
  // Completions may be reported this long after they happen without leaving a disk idle.
  static constexpr Duration kTick = 1ms;

  explicit Scheduler(std::size_t disks) : disks_(disks) {}

  // False if the queue is full.
  [[nodiscard]] bool add(Job& job);
  // Gives the queued jobs with these tags, which are in rising order, the priority of a slice.
  void hurry(std::span<const std::uint64_t> tags);
  // Takes the queued reads for slices with these tags, which are in rising order, out into `jobs`.
  void withdraw(std::span<const std::uint64_t> tags, std::vector<Job*>& jobs);
  void finished(const Run& run, Time when);
  // Call after each batch of the above, and every few milliseconds while `watching`.
  void decide(Time now, Actions& actions);
  // Empties the disk's queues into `jobs`.
  void abandon(std::size_t disk, std::vector<Job*>& jobs);

  // Whether the passing of time alone could make a queued job late.
  [[nodiscard]] bool watching() const;
  [[nodiscard]] DiskLoad load(std::size_t disk) const;

 private:
  struct Disk {
    std::array<Lane, 3> lanes;
    std::uint32_t running = 0;
    std::uint32_t running_bulk = 0;
    double running_work = 0;
    double bulk_credit = 0;  // Work that bulk has earned by waiting.
    double service_ms = 0;   // Time the disk spends on a unit of work. 0 until known.
    double expected_ms = 0;  // The same, judged beside the other disks.
    double latency_ms = 0;   // Time from start to finish with no queue.
    double response_ms = 0;  // The same with the device's recent queue.
    double usual_ms = 0;     // The other disks' service time, when this was last compared with them.
    double behind_ms = 0;    // Time spent working since a job last kept up with that.
    double busy_s = 0;
    Time progress{};  // The last completion, or the start that ended an idle spell.
    Time last_viewed{};
    Time narrow_until{};   // A wide run has shown that its bytes, and not its seeks, take the time.
    bool lagging = false;  // Slower than the others, though perhaps not enough to be called slow.
    bool slow = false;

    [[nodiscard]] double wait_ms(Priority priority, Time now) const;
    [[nodiscard]] double depth() const;
    [[nodiscard]] bool viewed(Time now) const;
    [[nodiscard]] bool seeks(Time now) const;
    Lane* next_lane(Time now);
    void start(Run& run, Time now);
    void learn(const Run& run, double took_ms);
  };

  template <class Measure>
  std::optional<double> median_of_others(const Disk& disk, Measure measure);
  void shed(Disk& disk, Priority priority, Time now, Actions& actions);
  Run run_of(Job& job);
  Run join(Lane& lane, Time now);

  std::vector<Disk> disks_;
  std::uint64_t runs_ = 0;
  std::vector<double> scratch_;
  std::vector<Job*> near_;
};

}  // namespace microtome::store
