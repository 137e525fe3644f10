// When a request that lacks a holder for some extent must fail as `unavailable`. Its deadlines are on the
// real clock, however busy the client is.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "flow/health.h"

namespace microtome::flow {

class Verdict {
 public:
  static constexpr Duration kPromise = 2s;
  static constexpr Duration kLatest = 1700ms;
  static constexpr Duration kGrace = 1s;  // For a holder to return, or the scan to be found elsewhere.

  // An outage lasts for as long as requests are stuck, so that those in a queue share one grace.
  void advance(Time now, Duration passed, bool any_stuck) {
    if (passed > kGrace) outage_since_.reset();  // The client was idle.
    calm_for_ = any_stuck ? Duration{} : calm_for_ + passed;
    if (calm_for_ > kCalm) outage_since_.reset();
    if (any_stuck && !outage_since_) outage_since_ = now;
  }

  [[nodiscard]] std::optional<Time> outage_since() const { return outage_since_; }

  // Of an extent whose holders lack it, but for those that are `away`. Only unbroken silence counts against a
  // node, so one that answers in fits is waited for.
  static bool due(const Health& health, std::span<const Health::Node* const> away, Time asked_at,
                  Time stuck_since, Time now) {
    bool proven = true;
    bool likely = true;
    Time silent_since = asked_at;
    for (const Health::Node* node : away) {
      if (node->refused) continue;
      likely = likely && health.is_mute(*node, now);
      proven = proven && node->silence >= kGrace;
      silent_since = std::max(silent_since, node->heard_at - kInTransit);
    }
    if (proven && now - std::max(asked_at, stuck_since) >= kGrace) return true;
    // A request that is already past its time gains nothing by haste.
    return likely && now - silent_since >= kLatest && now - silent_since < kPromise;
  }

 private:
  static constexpr Duration kInTransit = 300ms;  // A node's last bytes may have left it this much earlier.
  static constexpr Duration kCalm = 300ms;

  std::optional<Time> outage_since_;
  Duration calm_for_{};
};

}  // namespace microtome::flow
