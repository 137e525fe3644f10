// The jobs that wait, run or rest after a failure.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "control/repair/planner.h"

namespace microtome::control {

// Thread-safe. It holds at most two jobs for each row of the catalog.
class JobQueue {
 public:
  // Copying and freeing have workers of their own, so that a slow disk cannot hold up the other, or the jobs
  // that change the catalog.
  enum class Pool : std::uint8_t { copying, freeing, bookkeeping };

  // How many workers the pool's jobs can keep busy now, up to its bound. A move mostly waits for its slowest
  // node, so it takes many of them to keep all nodes copying.
  [[nodiscard]] std::size_t workers_wanted(Pool pool) const;

  // Replaces the waiting jobs. The most urgent go first, though less so for each turn that they have used
  // up, and those that failed go last.
  void refill(std::vector<ControllerJob> jobs, Time now);
  // The first job whose key is neither running nor resting. A move starts however busy its nodes are, since
  // TakerQueues paces each of them.
  std::optional<ControllerJob> take(Pool pool, Time now);
  // A job that keeps failing rests for longer, so that it does not hold up the others.
  // Returns whether this failure is news.
  bool finish(const ControllerJob& job, const Result<>& outcome, Time now);

  // Only a repair counts as waiting for a first turn, so that nothing is put off for a drain.
  [[nodiscard]] Waiting waiting_moves(Time now) const;

  // {jobs, running, failing, stuck, error}. A job is stuck once it has failed several times in a row.
  [[nodiscard]] Json progress() const;

 private:
  struct Rest {
    Time until;
    int failures = 0;
    int turns = 0;  // That ended as `overloaded`, with work still to do.
    std::string error;
  };

  mutable std::mutex mutex_;
  std::map<Pool, std::deque<ControllerJob>> waiting_;
  std::map<std::string, ControllerJob::Kind> running_;
  std::map<std::pair<ControllerJob::Kind, std::string>, Rest> resting_;
  std::size_t listed_ = 0;  // Extents, by the moves that run.
  std::size_t planned_ = 0;
};

}  // namespace microtome::control
