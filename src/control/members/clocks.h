// What time most nodes take it to be. It dates deletions and an operator's changes, and tokens expire by it.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "base/json.h"
#include "base/runtime.h"
#include "control/members/quorums.h"

namespace microtome::control {

// The times in the answers to one heartbeat, compared. The next heartbeat carries it.
struct ClockComparison {
  std::uint64_t round = 0;  // Of the heartbeat that was answered.
  std::int64_t median_ms = 0;
  bool agreed = false;  // More than half of all nodes were near the median.
  NodeSet unheard;      // These did not answer in time, so it says nothing of their clocks.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClockComparison, round, median_ms, agreed, unheard)

// Absent if nobody answered, or if the round `took` so long that the answers are not of one moment.
std::optional<ClockComparison> compare_clocks(std::uint64_t round, const NodeSet& asked,
                                              const std::map<NodeId, std::int64_t>& unix_ms, Duration took);

// Carries the last agreed time forward by the monotonic clock, so setting this machine's clock does not move
// it. Thread-safe.
class AgreedClock {
 public:
  // Call it as each heartbeat is answered.
  void hear(Runtime& runtime, NodeId self, std::uint64_t round, const std::optional<ClockComparison>& last);

  // The best guess. It is this machine's own time until the first agreement.
  [[nodiscard]] std::int64_t unix_ms(Runtime& runtime) const;
  // False while the machine may have stood still since the last agreement: it has missed a heartbeat, or its
  // clock has jumped.
  [[nodiscard]] bool confirmed(Runtime& runtime) const;
  // The earliest that any agreement of this run makes it, for deciding that something is old enough to end.
  // So it ignores a jump ahead of all clocks. Absent unless `confirmed`.
  [[nodiscard]] std::optional<std::int64_t> earliest_ms(Runtime& runtime) const;
  // How far this machine's clock was ahead of the others' at the last comparison. 0 if it was near enough.
  [[nodiscard]] std::int64_t ahead_ms() const;

 private:
  // An offset is a calendar time less the monotonic time of the same moment.
  struct Answered {
    std::uint64_t round = 0;
    std::int64_t monotonic_ms = 0;
    std::int64_t unix_ms = 0;
  };
  struct Agreement {
    std::int64_t offset_ms = 0;
    std::int64_t least_offset_ms = 0;
    std::int64_t own_offset_ms = 0;
  };

  mutable std::mutex mutex_;
  std::optional<Answered> answered_;
  std::optional<Agreement> agreement_;
  bool missed_ = false;  // An agreement has been reached without this node since its own last one.
  std::int64_t ahead_ms_ = 0;
};

}  // namespace microtome::control
