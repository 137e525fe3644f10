// A port with a thread of its own, for callers that have no event loop: writers, the scrub and the loading of
// indexes. Thread-safe.
#pragma once

#include "store/port.h"

namespace microtome::store {

class IoThread {
 public:
  IoThread(DiskQueue& queue, Fd timer, const PortOptions& options);
  ~IoThread() { stop(); }

  [[nodiscard]] Mailbox& mailbox() { return port_.mailbox(); }
  // `done` runs on the thread, and must not block.
  void submit(Operation operation, std::function<void(const Operation&)> done);
  // Blocks until all are done, and leaves their outcomes in them.
  void run(std::span<Operation> operations);
  // Answers the queued operations as late and waits for the rest. Only their owners may submit more.
  void stop();

 private:
  DiskQueue& queue_;
  Port port_;
  std::jthread thread_;
};

}  // namespace microtome::store
