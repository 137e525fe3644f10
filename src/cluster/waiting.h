#pragma once

#include <functional>
#include <string>

#include "cluster/process.h"

namespace microtome::cluster {

// How long a command waits for nodes, and how it tells its user what it waits for.
struct Waiting {
  Duration patience;
  std::function<void(const std::string&)> tell = [](const std::string&) {};

  // Repeats `attempt` until it succeeds, is refused as `denied` or `invalid`, or the patience ends. A reason
  // to wait is told once it has lasted a second.
  Result<> retry(const std::function<Result<>()>& attempt) const {
    Result<> outcome;
    std::string reason;
    Time tell_at;
    const auto settled = [&] {
      outcome = attempt();
      if (outcome || outcome.error().code == Code::denied || outcome.error().code == Code::invalid)
        return true;
      if (std::exchange(reason, outcome.error().message) != outcome.error().message)
        tell_at = Clock::now() + 1s;
      if (Clock::now() < tell_at) return false;
      tell_at = Time::max();
      tell(reason);
      return false;
    };
    wait_until(settled, patience, 200ms);
    return outcome;
  }
};

}  // namespace microtome::cluster
