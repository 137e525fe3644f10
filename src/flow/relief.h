// Takes load off nodes that answer, but cannot keep up: those short of processors or of network.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "base/types.h"

namespace microtome::flow {

class Relief {
 public:
  // The node held up a job that most of the `nodes` had finished.
  void lagged(NodeId node, std::size_t nodes, Time now) {
    Laggard& laggard = laggards_[node];
    if (now - laggard.lagged_at < kApart) return;
    laggard.lagged_at = now;
    if (++laggard.streak < (laggard.spared < 2 * kStep ? kFirstStreak : kLaterStreak)) return;
    double room = static_cast<double>(nodes) / kNodesPerSpared;
    for (const auto& [id, other] : laggards_) room -= other.spared;
    laggard.spared += std::max(0.0, std::min({kStep, 1 - laggard.spared, room}));
  }
  void kept_up(NodeId node) {
    if (const auto found = laggards_.find(node); found != laggards_.end()) found->second.streak = 0;
  }
  void fade(Time now) {
    const double faded = to_ms(now - std::exchange(faded_at_, now)) / to_ms(kFade);
    for (auto& [id, laggard] : laggards_) laggard.spared = std::max(0.0, laggard.spared - faded);
    erase_if(laggards_,
             [](const auto& entry) { return entry.second.spared == 0 && entry.second.streak == 0; });
  }

  // The part of the node's extents that should go to their other holders.
  [[nodiscard]] double spared(NodeId node) const {
    const auto found = laggards_.find(node);
    return found == laggards_.end() ? 0 : found->second.spared;
  }
  [[nodiscard]] bool empty() const { return laggards_.empty(); }

 private:
  static constexpr Duration kApart = 40ms;  // One pause holds up all the jobs in flight, and counts once.
  static constexpr int kFirstStreak = 4;    // A pause as long as this streak counts as silence instead.
  static constexpr int kLaterStreak = 2;
  static constexpr double kStep = 0.125;
  static constexpr Duration kFade = 20s;  // From all of a node's extents to none.
  // Relief is for a few weak nodes. In a crowded cluster, it would only have extents cached twice.
  static constexpr double kNodesPerSpared = 12;

  struct Laggard {
    double spared = 0;
    int streak = 0;
    Time lagged_at;
  };

  boost::unordered_flat_map<NodeId, Laggard> laggards_;
  Time faded_at_;
};

}  // namespace microtome::flow
