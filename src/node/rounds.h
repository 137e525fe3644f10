// A node greets each of the other members in turn. So when a crowd comes, no loan waits for a handshake, and
// the node knows which lenders are slow.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "flow/deal.h"

namespace microtome::node {

class Rounds {
 public:
  // The node to greet now, if any. The members are in rising order.
  std::optional<NodeId> next(std::span<const NodeId> members, NodeId self, Time now) {
    if (now < due_at_) return std::nullopt;
    due_at_ = now + std::clamp(kRound / std::max<Duration::rep>(std::ssize(members), 1), kLeastPause,
                               kLongestPause);
    if (members.size() <= flow::kFewMembers) return std::nullopt;
    const std::size_t own = std::ranges::lower_bound(members, self) - members.begin();
    const NodeId node = members[(own + ++greeted_) % members.size()];
    return node == self ? std::nullopt : std::optional(node);
  }
  [[nodiscard]] Time due_at() const { return due_at_; }

 private:
  static constexpr Duration kRound = 6s;  // A slow machine mostly stays so for longer.
  static constexpr Duration kLeastPause = 25ms;
  static constexpr Duration kLongestPause = 100ms;

  Time due_at_;
  std::size_t greeted_ = 0;
};

}  // namespace microtome::node
