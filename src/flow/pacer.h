// Congestion control for the nodes' threads: how many jobs one viewer may run at once, and how long it rests
// between them. The signal is the time for which nodes say that its asks queued behind other clients' work.
// Waits for disks and for the viewer's own link are no part of it.
//
// While that time is harmless, nothing is held back. Above it, the jobs in flight are cut down to one, and
// then the viewer rests after each in proportion to the excess. Viewers that meet the same queues therefore
// rest alike, and the queues never run dry. journal/busy-is-not-dead.md has the measurements.
#pragma once

#include <cstddef>
#include <span>

#include "base/types.h"

namespace microtome::flow {

class Pacer {
 public:
  // Whether the nodes have lately kept this viewer waiting.
  [[nodiscard]] bool congested(Time now) const { return rest_ > 0s && now - adapted_at_ < kMemory; }
  [[nodiscard]] bool allows(Time now) const {
    return now - adapted_at_ >= kMemory || (running < limit_ && now >= rests_until_);
  }
  // A job has ended. `queued` has the wait of each ask that was answered, and is reordered. `lot` is random.
  void on_job_ended(Time begun_at, Time now, std::span<Duration> queued, std::uint64_t lot);

  std::size_t running = 0;  // Jobs, as the runtime last counted them.

 private:
  static constexpr Duration kMemory = 2s;
  static constexpr std::size_t kNoLimit = 1024;

  std::size_t limit_ = kNoLimit;
  Duration rest_{};
  Time rests_until_;
  Time adapted_at_;
};

}  // namespace microtome::flow
