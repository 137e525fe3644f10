// When the time of an open that queues in the gateway starts to count. A wait behind opens that the catalog
// is answering is no sign of an outage. An answer that nobody waited behind excuses nothing.
#pragma once

#include <algorithm>
#include <mutex>

#include "base/types.h"

namespace microtome::gateway {

// Thread-safe.
class OpenQueueClock {
 public:
  static constexpr Duration kLongestQueue = 30s;

  void note_answer(Time now) {
    const std::scoped_lock lock(mutex_);
    answered_at_ = std::max(answered_at_, now);
  }

  // An open's turn has come.
  void note_turn(Time queued_at) {
    const std::scoped_lock lock(mutex_);
    if (answered_at_ > queued_at) moved_at_ = answered_at_;
  }

  [[nodiscard]] Time counts_from(Time queued_at) const {
    const std::scoped_lock lock(mutex_);
    return std::clamp(moved_at_, queued_at, queued_at + kLongestQueue);
  }

 private:
  mutable std::mutex mutex_;
  Time answered_at_;
  Time moved_at_;  // The last answer that an open waited behind.
};

}  // namespace microtome::gateway
