// The links between nodes over which copies have lately crawled. No move waits for those until every
// repair has had a turn.
#pragma once

#include <mutex>

#include "control/repair/copies.h"

namespace microtome::control {

// Thread-safe.
class SlowLinks {
 public:
  // The taker has long waited for the extent.
  void note(const Copies& copies, NodeId taker, ExtentId extent, Time now);
  // Whether only slow links can bring the extent to the taker.
  bool hold_up(const Copies& copies, NodeId taker, ExtentId extent, Time now);
  // Removes from `pulls` the extents that only slow links can bring, and fails if there were any.
  Result<> put_off(const Copies& copies, Pulls& pulls, Time now);
  // A fill that mostly waited for the source has just brought so many extents a second.
  void note_pace(NodeId source, NodeId taker, double pace, Time now);
  // The most that the source has lately given any other taker. Infinite if it has had none.
  double best_pace_beside(NodeId source, NodeId taker, Time now);

 private:
  [[nodiscard]] bool all_slow(const Copies& copies, NodeId taker, ExtentId extent, Time now) const;

  std::mutex mutex_;
  std::map<std::pair<NodeId, NodeId>, Time> slow_until_;               // By source and taker.
  std::map<NodeId, std::map<NodeId, std::pair<Time, double>>> paces_;  // The same, with when each was noted.
};

}  // namespace microtome::control
