// Stops a token that is limited to a prefix from reading a version that is no longer a scan within that
// prefix. A connection may finish with a version that was replaced while it was open.
//
// The node's own record of the version vouches for nearly every read. The node may have missed a change, so
// it compares the records in use with other nodes' every few seconds, which needs no catalog. The catalog
// decides the rest. While it cannot tell, a node with no record serves unless the name is known to be vacant,
// so that open scans keep slicing. One whose record is against the read leaves it to the other holders.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/result.h"
#include "cluster/ticker.h"
#include "wire/rpc.h"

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
  Result<> check(const wire::Principal& who, Time connected_at, std::string_view name, VersionId id);

 private:
  using Claim = std::pair<std::string, VersionId>;
  struct Verdict {
    std::optional<bool> holds;
    Time given_at;
    bool wanted = false;
  };

  Duration judge();
  std::optional<bool> decide(const Claim& claim, std::optional<bool> before, bool vacant);

  control::Agent& agent_;
  std::mutex mutex_;
  std::map<Claim, Verdict> verdicts_;
  std::set<Claim> unreviewed_;      // Those that a record has vouched for since their last review.
  std::map<Claim, Time> reviewed_;  // Until the next review is due.
  Time blind_until_;                // The catalog is not asked before then, since it has just failed.
  Ticker ticker_;
};

}  // namespace microtome::cluster
