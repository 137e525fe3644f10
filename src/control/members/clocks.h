// What time most nodes take it to be. An operator's changes are stamped with that time, since two that no
// node has seen together are ordered by their stamps alone.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "base/runtime.h"

namespace microtome::control {

// How far ahead each clock is that differs from most, in ms.
using Skews = std::map<NodeId, std::int64_t>;

// Takes the times in the answers to one heartbeat. Absent unless more than half of all `nodes` agree.
std::optional<Skews> find_skews(const std::map<NodeId, std::int64_t>& unix_ms, std::size_t nodes);

// This node's clock, less the skew that it last heard of. Thread-safe.
class AgreedClock {
 public:
  // Call it at each heartbeat. The skews are of the one before, so they are ignored if the clock was set
  // since.
  void correct(Runtime& runtime, NodeId self, const std::optional<Skews>& skews);
  [[nodiscard]] std::int64_t unix_ms(Runtime& runtime) const;
  // The same, but absent if the clock has not been compared with most others since it started or was set.
  [[nodiscard]] std::optional<std::int64_t> agreed_ms(Runtime& runtime) const;

 private:
  mutable std::mutex mutex_;
  // The agreed time at one moment. Unlike the skew, it still holds once the clock has been set.
  std::optional<std::pair<Time, std::int64_t>> reading_;
  std::optional<std::int64_t> compared_offset_ms_;  // As `offset_ms_`, at the last comparison.
  std::optional<std::int64_t> offset_ms_;  // Of this clock from the monotonic one, at the last heartbeat.
};

}  // namespace microtome::control
