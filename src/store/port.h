// One thread's way to the disks. An operation passes through the shared queue, then the throttle and the file
// together, and is answered on this thread when both have let it go.
//
// A completion wakes nobody. The port's alarm goes off when some are expected, so one wake-up serves many.
// A disk that finishes nothing of this port's for `hung_after` is hung: all of its operations fail with
// ETIMEDOUT until it answers again.
#pragma once

#include "store/backend.h"

namespace microtome::store {

struct PortOptions {
  IoMethod method = IoMethod::io_uring;
  Duration hung_after{};
};

// Only `mailbox` may be used from other threads. The first to call anything else is the port's thread.
class Port {
 public:
  Port(DiskQueue& queue, Fd timer, const PortOptions& options);

  [[nodiscard]] Mailbox& mailbox() { return mailbox_; }
  // What is appended here is queued by the next `submit` or `complete`.
  [[nodiscard]] std::vector<Operation*>& unsubmitted() { return exchange_.submitted; }
  // Starts what the disks have room for. Never blocks, and answers nothing.
  void submit();
  // For when the alarm goes off. Never blocks. Answers a bounded number of operations.
  void complete();
  // Once the mailbox is closed: blocks until every operation is answered, and has left the kernel.
  void drain();

 private:
  using TransferPtr = std::unique_ptr<Transfer>;
  struct Watch {
    std::size_t in_backend = 0;
    int silent_looks = 0;
    bool hung = false;
  };

  void advance(Time now);
  void collect(Time now);
  void look_for_hangs(Time now);
  void start(Transfer& given, Time now);
  std::size_t hand_out(Transfer& transfer, Time now);
  void answer(Operation& operation);
  void answer_group();
  [[nodiscard]] bool has_answers() const { return !ready_.empty() || !refused_.empty(); }
  [[nodiscard]] std::optional<Time> next_visit(Time now) const;

  DiskQueue& queue_;
  const PortOptions options_;
  Mailbox mailbox_;
  std::unique_ptr<Backend> backend_;  // Made when first needed, since a ring belongs to its maker's thread.
  BlockArena arena_;
  DiskQueue::Exchange exchange_;
  std::vector<TransferPtr> running_;  // In the backend, or held by the throttle.
  std::deque<TransferPtr> ready_;     // To be answered.
  std::deque<Operation*> refused_;    // The same, without a transfer.
  std::vector<Operation*> group_;     // Of one owner, to be answered in one call.
  std::size_t group_bytes_ = 0;
  std::vector<TransferPtr> spent_;  // They hold the group's bytes.
  std::vector<TransferPtr> spare_;
  std::vector<Watch> watches_;         // By disk.
  Time last_visit_{};
  Time last_progress_{};  // A start or a return.
  Time next_look_{};
  bool answering_ = false;
};

}  // namespace microtome::store
