// Decides which read or write each of a node's disks does next, and which reads are better sent to
// the other replica. A state machine without clock, thread or file: the caller reports events with their
// times and carries out the actions. It knows a disk only by its completions.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "store/store.h"

namespace microtome::store {

// What the scheduler needs to know of an operation. It must stay in place until it is late or finished.
struct Job {
  std::uint32_t disk = 0;
  std::uint32_t bytes = 0;
  Priority priority = Priority::bulk;
  bool may_be_late = false;
  bool refusable = false;  // May be turned away from a full queue. Other jobs' owners bound their number.
  std::uint64_t client = 0;

  // The scheduler's own.
  std::pair<std::uint64_t, std::uint64_t> turn{};  // The round, then the order of arrival.
  Time started{};
  double work_ahead = 0;  // What the device had when this started.
};

struct Actions {
  std::vector<Job*> start;
  std::vector<Job*> late;
  std::vector<Job*> sample;  // Answer as late, and also start, so that a disk's recovery is seen.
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
  // Gives a queued job the priority of a slice.
  void hurry(Job& job);
  void finished(const Job& job, Time when);
  // Call after each batch of the above, and every few milliseconds while `watching`.
  void decide(Time now, Actions& actions);
  // Empties the disk's queues into `jobs`.
  void abandon(std::size_t disk, std::vector<Job*>& jobs);

  // Whether the passing of time alone could make a queued job late.
  [[nodiscard]] bool watching() const;
  [[nodiscard]] DiskLoad load(std::size_t disk) const;

 private:
  // One priority's jobs on one disk. Each client gets one job a round.
  class Lane {
   public:
    void push(Job& job);
    bool erase(Job& job);
    Job& pop_front();
    Job& pop_last_movable();
    [[nodiscard]] std::size_t size() const { return jobs_.size(); }
    [[nodiscard]] bool empty() const { return jobs_.empty(); }
    [[nodiscard]] bool has_movable() const { return movable_ > 0; }
    [[nodiscard]] double work() const { return work_; }

   private:
    struct Client {
      std::uint64_t next_round = 0;
      std::size_t jobs = 0;
    };
    std::map<std::pair<std::uint64_t, std::uint64_t>, Job*> jobs_;
    std::unordered_map<std::uint64_t, Client> clients_;
    std::uint64_t round_ = 0;
    std::uint64_t arrivals_ = 0;
    std::size_t movable_ = 0;
    double work_ = 0;
  };

  // Work is counted in reads of 32 KiB.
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
    Time last_slice{};
    bool lagging = false;  // Slower than the others, though perhaps not enough to be called slow.
    bool slow = false;

    [[nodiscard]] double wait_ms(Priority priority, Time now) const;
    [[nodiscard]] double depth() const;
    Lane* next_lane(Time now);
    void start(Job& job, Time now);
    void learn(const Job& job, double took_ms);
  };

  template <class Measure>
  std::optional<double> median_of_others(const Disk& disk, Measure measure);
  void shed(Disk& disk, Priority priority, Time now, Actions& actions);

  std::vector<Disk> disks_;
  std::vector<double> scratch_;
};

}  // namespace microtome::store
