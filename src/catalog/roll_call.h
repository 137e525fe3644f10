// Tells a catalog that is slow from one that has no quorum. An entry of the log waits for several members'
// processors and disks in a row, but each member can say at once that it runs and has a leader. So can one
// whose disk hangs, or that has just been cut off. The roll therefore counts only while the log moves, or
// while a member is so short of processor time that even this answer is slow. It also counts when a
// majority has just entered a new term of Raft, as after a tied vote, since that takes a quorum's consent.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace microtome::catalog {

// Thread-safe. Only the destructor blocks.
class RollCall {
 public:
  struct Answer {
    std::optional<std::uint64_t> applied;  // How much of the log. Empty unless the member has a leader.
    std::uint64_t term = 0;
  };
  // It may block for a while. Empty if the member is silent.
  using Ask = std::function<std::optional<Answer>(const std::string& voter)>;

  static constexpr Duration kSlowAnswer = 100ms;

  explicit RollCall(Ask answer_of, std::function<Time()> now = Clock::now)
      : answer_of_(std::move(answer_of)), now_(std::move(now)) {}

  // Asks each voter that is not being asked already.
  void call(const std::vector<std::string>& voters);
  // At this time or since, a majority has answered, and some member has shown progress or been slow.
  // Or a majority has voted.
  [[nodiscard]] Time quorum_seen_at() const;

 private:
  struct Voter {
    Time heard_at;
    Time led_at;    // When it last had a leader.
    Time voted_at;  // When it was last found in a new term, with no leader.
    std::uint64_t applied = 0;
    std::uint64_t term = 0;
  };

  void ask(const std::string& voter);
  // The latest time that a majority has reached.
  Time of_majority(Time Voter::* time);

  const Ask answer_of_;
  const std::function<Time()> now_;
  mutable std::mutex mutex_;
  std::vector<std::string> voters_;
  std::map<std::string, Voter> known_;
  Time excused_at_;
  Time quorum_seen_at_;
  std::map<std::string, std::future<void>> calls_;  // Last, since they use the rest.
};

}  // namespace microtome::catalog
