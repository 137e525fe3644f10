// Admission control for one viewer: how many jobs it may run at once, and how long it rests between them.
// The signal is the time for which its asks queue behind other clients' work.
//
// Nothing is held back until that time is about to make slices late. Then the viewer runs one job at a time,
// and rests after each in proportion to the queues. Viewers that meet the same queues therefore rest alike,
// and the queues never run dry. Slow disks bring no rest, because a moving viewer needs the same extents
// however few slices it takes. journal/admission.md has the measurements.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>

#include "base/types.h"

namespace microtome::flow {

inline constexpr Duration kTimely = 200ms;  // A person who moves through a scan needs each slice by then.

// What a job that has ended shows of the cluster.
struct JobSample {
  Time begun_at;
  Time ended_at;
  Duration queued{};        // For the nodes' threads and the network.
  Duration read{};          // For the disks.
  bool nodes_full = false;  // Most of them say that they have little time to spare.
  std::uint64_t lot = 0;    // Random.
};

class Pacer {
 public:
  // Whether the cluster is past its capacity, as far as this viewer has lately seen.
  [[nodiscard]] bool congested(Time now) const {
    return (rest_ > 0s || late_reads_ == kOnsetJobs) && now - rests_until_ < kMemory;
  }
  [[nodiscard]] bool allows(Time now) const {
    return (running == 0 && now - rests_until_ >= kMemory) || (running < limit_ && now >= rests_until_);
  }
  // Whether a job that began now would probably end over kTimely after it was asked for.
  [[nodiscard]] bool too_late(Time asked_at, Time now) const { return now + usual_job_ - asked_at > kTimely; }
  // Whether a person's view may begin another job beside one that began then.
  [[nodiscard]] bool may_overlap(Time begun_at, Time now) const;
  // Takes the shortest transit of an ended job's asks, and returns how much of any transit is distance.
  Duration measure_distance(Duration least_transit);
  void on_job_ended(const JobSample& job);

  // The runtime keeps these.
  std::size_t running = 0;  // Jobs, as it last counted them.
  std::uint64_t received_bytes = 0;
  std::map<std::uint8_t, Time> begun_at;  // When each view last began a job.

 private:
  static constexpr Duration kMemory = 2s;
  static constexpr std::size_t kNoLimit = 1024;
  static constexpr int kOnsetJobs = 2;  // One job alone may have been a jump.

  Duration excess_{};   // Of recent waits over a harmless one.
  int late_reads_ = 0;  // Jobs in a row that the disks made late.
  std::size_t limit_ = kNoLimit;
  Duration rest_{};
  Duration usual_job_{};
  std::array<Duration, 3> least_transits_{};  // Of the last jobs.
  Time rests_until_;
  Time adapted_at_;
};

}  // namespace microtome::flow
