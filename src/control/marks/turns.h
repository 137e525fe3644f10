// Lets one node's changes to a scan's marks go one at a time, in the order in which they came. They all write
// the same sheet, so otherwise most of their work would be lost in races.
#pragma once

#include <algorithm>
#include <list>
#include <mutex>

#include "base/runtime.h"

namespace microtome::control {

// Thread-safe.
class MarkTurns {
 public:
  // Each holds a thread that also serves opens.
  static constexpr std::size_t kMostChanges = 24;

  // Waits for the name's turn, which ends when the result is destroyed. Null if too many wait, or time is up.
  std::shared_ptr<void> take(Runtime& runtime, const std::string& name, Time deadline) {
    std::unique_lock lock(mutex_);
    if (queue_.size() == kMostChanges) return nullptr;
    const auto own = queue_.insert(queue_.end(), {name, runtime.signal()});
    while (first_of(name) != own && runtime.now() < deadline) {
      lock.unlock();
      own->woken->wait_until(deadline);
      lock.lock();
    }
    if (first_of(name) == own) return {this, [this, own](void*) { end(own); }};
    queue_.erase(own);
    return nullptr;
  }

 private:
  struct Waiter {
    std::string name;
    std::shared_ptr<Signal> woken;
  };
  using Place = std::list<Waiter>::iterator;

  Place first_of(const std::string& name) { return std::ranges::find(queue_, name, &Waiter::name); }

  void end(Place own) {
    const std::scoped_lock lock(mutex_);
    const std::string name = std::move(own->name);
    queue_.erase(own);
    if (const auto next = first_of(name); next != queue_.end()) next->woken->notify();
  }

  std::mutex mutex_;
  std::list<Waiter> queue_;
};

}  // namespace microtome::control
