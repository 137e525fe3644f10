// Tells a catalog that is slow from one that has no quorum. An entry of the log waits for several members'
// processors and disks in a row, but each member can say at once that it runs and has a leader. So can one
// whose disk hangs, or that has just been cut off. The roll therefore counts only while the log moves, or
// while a member is so short of processor time that even this answer is slow.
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
  // Asks a member how much of the log it has applied, and may block for a while. Empty unless it has a
  // leader.
  using Ask = std::function<std::optional<std::uint64_t>(const std::string& voter)>;

  static constexpr Duration kSlowAnswer = 100ms;

  explicit RollCall(Ask applied_by, std::function<Time()> now = Clock::now)
      : applied_by_(std::move(applied_by)), now_(std::move(now)) {}

  // Asks each voter that is not being asked already.
  void call(const std::vector<std::string>& voters);
  // At this time or since, a majority has answered, and some member has shown progress or been slow.
  [[nodiscard]] Time quorum_seen_at() const;

 private:
  void ask(const std::string& voter);

  const Ask applied_by_;
  const std::function<Time()> now_;
  mutable std::mutex mutex_;
  std::vector<std::string> voters_;
  std::map<std::string, Time> answered_at_;
  std::map<std::string, std::uint64_t> applied_;
  Time excused_at_;
  Time quorum_seen_at_;
  std::map<std::string, std::future<void>> calls_;  // Last, since they use the rest.
};

}  // namespace microtome::catalog
