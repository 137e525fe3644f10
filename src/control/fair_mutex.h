// A mutex that its holder cannot take again ahead of a waiter. With std::mutex, a thread that unlocks and
// locks again at once keeps the others waiting until it has finished altogether.
#pragma once

#include <mutex>

namespace microtome::control {

class FairMutex {
 public:
  void lock() {
    const std::scoped_lock next_in_line(turnstile_);
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex turnstile_;  // Held by the thread that gets `mutex_` next. An unlock so wakes only that one.
  std::mutex mutex_;
};

}  // namespace microtome::control
