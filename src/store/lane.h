// The jobs of one priority that wait for one disk. Clients take turns, and each one's jobs keep their order.
// The jobs are linked to one another, so queueing one allocates nothing.
#pragma once

#include <vector>

#include "store/store.h"

namespace microtome::store {

// What the scheduler needs to know of an operation. It must stay in place until it is answered.
struct Job {
  std::uint32_t disk = 0;
  std::uint32_t bytes = 0;
  Priority priority = Priority::bulk;
  bool may_be_late = false;
  bool refusable = false;  // May be turned away from a full queue. Other jobs' owners bound their number.
  std::uint64_t client = 0;
  std::uint64_t tag = 0;  // Names it for `hurry`, unless it is 0.
  std::uint64_t offset = 0;
  // Jobs with the same kin, unless that is null, are reads of one file that may be made as one.
  std::pair<const void*, const void*> kin{};

  // The scheduler's own.
  Job* next = nullptr;  // Of its client in its lane, and then in its run.
  Job* previous = nullptr;
};

// Work is counted in reads of 32 KiB. An operation costs a fixed part and a part for its bytes. Sums of these
// are exact in a double.
constexpr double work_of(std::uint32_t bytes) { return 0.25 + (0.75 * bytes / (32.0 * kKiB)); }

class Lane {
 public:
  void push(Job& job);
  void erase(Job& job);
  // The first job of the client whose turn it is.
  [[nodiscard]] Job& front() const { return *clients_[turn_].first; }
  // Gives the turn to the next client, and returns what `front` was. That stays in the lane.
  Job& take_turn();
  // Of the jobs that may be late, the one that would wait the longest.
  [[nodiscard]] Job& last_movable() const;
  // `visit` may erase the job that it is shown.
  template <class Visit>
  void for_each(Visit visit) {
    for (std::size_t client = clients_.size(); client-- > 0;) {
      for (Job* job = clients_[client].first; job != nullptr;) visit(*std::exchange(job, job->next));
    }
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] bool has_movable() const { return movable_ > 0; }
  [[nodiscard]] double work() const { return work_; }

 private:
  struct Client {
    std::uint64_t id = 0;
    Job* first = nullptr;
    Job* last = nullptr;
    std::uint32_t jobs = 0;
    std::uint32_t movable = 0;
  };

  std::vector<Client> clients_;  // Those with jobs, in a ring.
  std::size_t turn_ = 0;
  std::size_t size_ = 0;
  std::size_t movable_ = 0;
  double work_ = 0;
};

}  // namespace microtome::store
