// Carries out transfers without blocking, for the thread that made it. It wakes nobody: its owner asks.
#pragma once

#include <memory>

#include "store/disk_queue.h"

namespace microtome::store {

class Backend {
 public:
  // With the first method, from `best` on, that the kernel allows.
  static std::unique_ptr<Backend> make(DiskQueue& queue, IoMethod best);
  virtual ~Backend() = default;  // Every transfer must have returned.

  // The transfer may wait here until `flush`.
  virtual void start(Transfer& transfer) = 0;
  // Call it after each `collect` too, since the kernel may have refused some.
  virtual void flush() = 0;
  // Sets `result` and `returned` in those that have finished.
  virtual void collect() = 0;
};

}  // namespace microtome::store
