// Time, chance, waiting and threads, for blocking code that must also run in a seeded simulation.
// Such code never holds a mutex while it waits.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/priority.h"
#include "base/types.h"

namespace microtome {

// Wakes one waiter. A notification that nobody waits for is kept for the next wait. Thread-safe.
class Signal {
 public:
  virtual ~Signal() = default;
  virtual void notify() = 0;
  // False if the time came first.
  virtual bool wait_until(Time time) = 0;
};

// A running function. Destroying it waits for the function's end.
class Thread {
 public:
  virtual ~Thread() = default;
};

class Runtime {
 public:
  static Runtime& real();
  virtual ~Runtime() = default;

  virtual Time now() = 0;
  virtual std::int64_t unix_ms() = 0;
  virtual std::uint64_t random() = 0;
  virtual std::unique_ptr<Signal> signal() = 0;
  virtual std::unique_ptr<Thread> spawn(std::function<void()> body) = 0;
  // As in base/priority.h. A simulation has no cores to share.
  virtual void lower_priority(Priority /*priority*/) {}

  void sleep(Duration duration) { signal()->wait_until(now() + duration); }
};

}  // namespace microtome
