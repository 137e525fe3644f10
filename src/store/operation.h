// One read or write of whole blocks.
#pragma once

#include <cerrno>
#include <functional>
#include <memory>
#include <optional>

#include "store/blocks.h"
#include "store/scheduler.h"

namespace microtome::store {

class Mailbox;

struct Operation : Job {
  std::shared_ptr<File> file;  // If null, nothing is done but to call `done`.
  std::uint64_t offset = 0;
  bool is_write = false;
  bool of_index = false;  // The store can do without it. See lost_index.h.
  std::uint64_t tag = 0;  // Names a prefetch for `hurry`.
  Blocks buffer;          // A read gets its buffer when it starts.
  // Runs once, on its port's thread, and must not block.
  std::move_only_function<void(std::reference_wrapper<Operation>)> done;

  // The outcome.
  bool late = false;
  std::int64_t result = 0;  // The count of bytes, or minus errno.

  // The queue's and the port's own.
  Mailbox* port = nullptr;
  bool in_backend = false;
  bool given_up = false;            // As hung. Its caller has been answered.
  bool returned = false;            // From its file.
  std::optional<Time> returned_at;  // If the backend knows.
  Time queued{};
  Time due{};  // When the throttle lets it finish.

  [[nodiscard]] std::span<std::byte> data() { return buffer.span().first(bytes); }
  [[nodiscard]] bool complete() const { return !late && result == bytes; }
  // Of one that is not complete. A short write means that the disk is full.
  [[nodiscard]] int error_number() const { return result < 0 ? static_cast<int>(-result) : ENOSPC; }
  // Takes over the answer, for an operation that goes on after its caller has been told to give up.
  std::unique_ptr<Operation> stand_in() {
    return std::make_unique<Operation>(
        Operation{.is_write = is_write, .done = std::exchange(done, [](Operation&) {})});
  }
  // Does the work on this thread.
  void perform() { result = is_write ? file->write(offset, data()) : file->read(offset, data()); }
};

using OperationPtr = std::unique_ptr<Operation>;

}  // namespace microtome::store
