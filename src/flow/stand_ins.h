// What one client knows of the nodes that stand in for slow holders. A stand-in answers only from a whole copy
// of a cube. Until it has one it declines at once, so it is asked beside a holder and not in its place. Those
// asks are also what makes it fetch the copy. journal/stand-ins.md has the measurements.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "flow/job.h"
#include "flow/peers.h"

namespace microtome::flow {

class StandIns {
 public:
  struct Choice {
    CubeExtents cube;
    Peer* warm = nullptr;  // The first that has lately answered, and is well. Or else the best of those.
    Peer* cold = nullptr;  // The first that is well, unless an earlier place is.
  };

  explicit StandIns(Peers& peers) : peers_(peers) {}

  // `holder` is the best of the extent's holders.
  [[nodiscard]] Choice choose(const Job& job, ExtentId extent, std::uint32_t unit, const Peer& holder, Time now);
  // The stand-in has answered or declined.
  void note(const Job& job, std::uint32_t unit, NodeId node, bool warm, Time now);

 private:
  struct Known {
    Job::StandIns order;
    std::vector<Time> warm_until;  // For each of those.
    Time used_at;
  };
  using Key = std::pair<std::uint64_t, std::uint32_t>;  // A nonce and a unit.

  Peers& peers_;
  boost::unordered_flat_map<Key, Known> known_;
  Time swept_at_;
};

}  // namespace microtome::flow
