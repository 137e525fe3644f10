// A mutex that is granted in the order of asking. With std::mutex, a thread that unlocks and locks again at
// once keeps the others waiting until it has finished altogether.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace microtome::control {

class FairMutex {
 public:
  void lock() {
    std::unique_lock lock(mutex_);
    const std::uint64_t ticket = next_ticket_++;
    turn_.wait(lock, [&] { return serving_ == ticket; });
  }
  void unlock() {
    const std::scoped_lock lock(mutex_);
    ++serving_;
    turn_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable turn_;
  std::uint64_t next_ticket_ = 0;
  std::uint64_t serving_ = 0;
};

}  // namespace microtome::control
