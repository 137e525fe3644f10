// The events that a node has seen, until two keepers have them. They are also in a file, which is not synced:
// it outlasts the process, but not a power cut.
//
// So that a loss shows, an outbox has an id, and adds marks to the trail: `running` each day, and `stopped`
// as its last event. It takes a new id whenever it may have lost events. An id that has not stopped, and that
// no node has, is then a gap in the trail.
#pragma once

#include <mutex>

#include "audit/event.h"
#include "base/files.h"
#include "base/types.h"

namespace microtome::audit {

inline constexpr const char* kStopped = "stopped";

// Thread-safe, but only one thread at a time may be between `oldest` and `remove`.
class Outbox {
 public:
  // `boot_id` changes when the machine restarts.
  Outbox(const Path& file, NodeId node, std::string boot_id, std::size_t max_bytes = 64 * kMiB);

  void add(const Event& event);
  void mark_day();  // If that is due.
  [[nodiscard]] std::size_t bytes() const;
  // Whole lines, and not too many for one call.
  [[nodiscard]] std::string oldest() const;
  void remove(std::size_t bytes);
  // Adds the mark `stopped`, and syncs the file.
  void close();

  [[nodiscard]] std::string id() const;

 private:
  // These need `mutex_`.
  void put(const std::string& lines);
  void mark(const char* action);

  const NodeId node_;
  const std::string boot_id_;
  const std::size_t max_bytes_;
  const Fd file_;
  mutable std::mutex mutex_;
  std::string id_;
  std::string lines_;
  std::size_t removed_bytes_ = 0;  // They are still in the file, and are sent again after a crash.
  std::int64_t marked_unix_ms_ = 0;
  bool overflowed_ = false;
  bool closed_ = false;
};

}  // namespace microtome::audit
