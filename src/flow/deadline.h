// When a request stops waiting for a node that is out of reach.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace microtome::flow {

// A request must fail as `unavailable` within 2 s of being asked, or of its last holder's falling silent.
// The caller makes one of these when the user asks, and hands it to every step of the request.
struct Deadline {
  static constexpr Duration kWait = 1500ms;    // The rest of the 2 s is for queues and for telling the user.
  static constexpr Duration kLatest = 1800ms;  // For a request that lost time before it reached the nodes.
  static constexpr Duration kEarlier =
      1650ms;                             // The same, with more slack, where no slow link must be heard out.
  static constexpr Duration kProof = 1s;  // How long a probe is awaited, if there is time.
  static constexpr Duration kLeastProof = 100ms;

  Time asked_at;
  Duration latest = kLatest;

  // However late a request is, a node gets the time that its answer needs to travel.
  static Duration least_proof(Duration travel) { return kLeastProof + (travel * 9 / 8); }

  // For a node that was last of use at `useful_at`, and has failed every probe since `probed_at`.
  [[nodiscard]] Time give_up_at(Time useful_at, Time probed_at, Duration travel = {}) const {
    const Time since = std::max(asked_at, useful_at);
    // Haste gains nothing for a request that is already past its time.
    const Duration left = since + latest - probed_at;
    const bool in_time = probed_at < since + kLatest + kLeastProof;
    const Duration proof = in_time ? std::min(left, kProof) : kProof;
    return std::max(since + kWait, probed_at + std::max(proof, least_proof(travel)));
  }
};

}  // namespace microtome::flow
