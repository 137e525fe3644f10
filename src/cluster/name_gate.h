// Stops a token that is limited to a prefix from reading a version that is no longer the scan of the name by
// which it asks.
//
// The node's own record of the version vouches for nearly every read. That record may be absent or out of
// date, so the catalog decides the rest. While the catalog cannot tell, open scans keep slicing.
#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "cluster/ticker.h"

namespace microtome::control {
class Agent;
}

namespace microtome::cluster {

// Thread-safe.
class NameGate {
 public:
  // `agent` must outlive it.
  explicit NameGate(control::Agent& agent);

  // Never blocks. Fails as `not_found`, or as `overloaded` until the catalog has been asked.
  Result<> check(std::string_view name, VersionId id);

 private:
  using Claim = std::pair<std::string, VersionId>;
  struct Verdict {
    std::optional<bool> holds;
    Time given_at;
    bool wanted = false;
  };

  Duration judge();

  control::Agent& agent_;
  std::mutex mutex_;
  std::map<Claim, Verdict> verdicts_;
  Time blind_until_;  // The catalog is not asked before then, since it has just failed.
  Ticker ticker_;
};

}  // namespace microtome::cluster
