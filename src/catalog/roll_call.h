// Tells a catalog that is slow from one that has no quorum. An entry of the log waits for several members'
// processors and disks in a row, but each member can say at once that it runs and has a leader.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/types.h"

namespace microtome::catalog {

// Thread-safe. Only the destructor blocks.
class RollCall {
 public:
  // `has_leader` asks one member, and may block for a while.
  explicit RollCall(std::function<bool(const std::string& voter)> has_leader)
      : has_leader_(std::move(has_leader)) {}

  // Asks each voter that is not being asked already.
  void call(const std::vector<std::string>& voters);
  // A majority has answered at this time or since.
  [[nodiscard]] Time quorum_seen_at() const;

 private:
  void ask(const std::string& voter);

  const std::function<bool(const std::string&)> has_leader_;
  mutable std::mutex mutex_;
  std::vector<std::string> voters_;
  std::map<std::string, Time> answered_at_;
  Time quorum_seen_at_;
  std::map<std::string, std::future<void>> calls_;  // Last, since they use the rest.
};

}  // namespace microtome::catalog
