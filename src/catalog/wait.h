// The one rule for how long a request waits for the catalog, whether it reads by itself or queues for a read.
#pragma once

#include <algorithm>

#include "flow/deadline.h"
#include "microtome/client.h"

namespace microtome::catalog {

inline Error cluster_is_silent() { return {Code::unavailable, "the cluster did not answer in time"}; }

// A request has one deadline. From then on it is `overloaded` while the cluster is busy, and otherwise
// `unavailable`. A caller with `busy_patience` repeats an overloaded request. The repeat keeps the request's
// calls and its place in any queue, so it adds no load.
class Wait {
 public:
  // The request starts to wait `now`. Its earlier steps, since `asked_at`, count against `patience`.
  Wait(Time asked_at, Time now, Duration patience, Duration busy_patience = ClientOptions().busy_patience)
      : began_(now), repeats_until_(now + busy_patience) {
    const Time last_chance = flow::Deadline{asked_at, flow::Deadline::kEarlier}.give_up_at({}, now);
    deadline_ = std::max(asked_at + patience, std::min(now + patience, last_chance));
  }

  [[nodiscard]] Time began() const { return began_; }
  [[nodiscard]] Time deadline() const { return deadline_; }

  // The verdict, or else when to ask for it again.
  [[nodiscard]] Result<Time> next(Time now, Time busy_until) const {
    if (now < deadline_) return deadline_;
    if (now >= busy_until) return std::unexpected(cluster_is_silent());
    if (now >= repeats_until_)
      return fail(Code::overloaded, "the nodes run, but have too many connections or requests waiting");
    return std::min(busy_until, repeats_until_);
  }

 private:
  Time began_;
  Time deadline_;
  Time repeats_until_;
};

}  // namespace microtome::catalog
