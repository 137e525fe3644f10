// One read or write of whole blocks, as its owner asks for it and as a disk is given it.
#pragma once

#include <cerrno>
#include <memory>
#include <optional>

#include "store/blocks.h"
#include "store/scheduler.h"

namespace microtome::store {

class Mailbox;

struct Operation : Job {
  // Keeps its operations in place until each has been answered. Nothing refers to one after that.
  class Owner {
   public:
    // Runs on the port's thread, and must not block.
    virtual void answer(std::span<Operation* const> operations) = 0;

   protected:
    ~Owner() = default;
  };

  Owner* owner = nullptr;
  std::shared_ptr<File> file;  // If null, it is only answered.
  bool is_write = false;
  bool of_index = false;  // The store can do without it. See lost_index.h.
  bool joinable = false;  // It may share a read with others. Its buffer then lasts only during `answer`.
  Blocks buffer;          // A read gets one with its answer, unless it has failed.

  // The outcome.
  bool late = false;
  std::int64_t result = 0;  // The count of bytes, or minus errno.

  // The queue's own.
  Mailbox* port = nullptr;
  Time queued{};

  [[nodiscard]] std::span<std::byte> data() { return buffer.span().first(bytes); }
  [[nodiscard]] bool complete() const { return !late && result == bytes; }
  // Of one that is not complete. A short write means that the disk is full.
  [[nodiscard]] int error_number() const { return result < 0 ? static_cast<int>(-result) : ENOSPC; }
};

inline Operation* operation_of(Job* job) { return static_cast<Operation*>(job); }

// A run of operations on its way through a disk. It has all that the kernel uses, so it can go on after they
// have been answered as late or hung. It then has no `jobs`.
struct Transfer : Run {
  std::shared_ptr<File> file;
  bool is_write = false;
  bool of_index = false;
  Time due{};  // When the throttle lets it finish.
  Blocks buffer;
  std::int64_t result = 0;

  bool in_backend = false;
  bool given_up = false;            // As hung.
  bool returned = false;            // From its file.
  std::optional<Time> returned_at;  // If the backend knows.

  [[nodiscard]] std::span<std::byte> data() { return buffer.span().first(bytes); }
  // Does the work on this thread.
  void perform() { result = is_write ? file->write(offset, data()) : file->read(offset, data()); }
};

}  // namespace microtome::store
