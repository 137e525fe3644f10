// Which versions have a crowd, and how large it is, for one client. Nodes measure an ask's *popularity*: how
// many like it other clients make in a second. When a crowd would overload a holder, its version is *hot*, and
// each of its jobs gets a Deal. journal/hot-scans.md has the measurements.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <vector>

#include "flow/deal.h"
#include "flow/job.h"

namespace microtome::flow {

class Spread {
 public:
  Spread(Peers& peers, std::uint64_t seed) : peers_(peers), seed_(mix64(seed)) {}

  void set_members(std::span<const NodeId> nodes);

  // The popularity from which a holder is to decline an ask for so many of the job's extents. 0 is never.
  // The client's oldest open ask has `waited` so long.
  [[nodiscard]] std::uint32_t decline_from(const Job& job, const Peer& holder, std::size_t extents,
                                           Duration waited) const;
  // The popularity from which a stand-in is to borrow.
  [[nodiscard]] static std::uint32_t borrow_from(const Job& job);

  // A holder has declined an ask of the job for its popularity.
  void on_crowd(const Job& job, std::uint32_t popularity, Time now);
  // An ask for so many extents of a job with a deal has ended, and suggests this popularity for the plane.
  void on_dealt_ask(const Job& job, std::size_t extents, double popularity, Time now);

  // Null unless the job's version is hot.
  [[nodiscard]] std::unique_ptr<Deal> deal(const Job& job, JobId id, std::span<const Token> tokens, Time now);

 private:
  struct Heat {
    double popularity = 0;  // Of the plane, over all of its places.
    Time used_at;
  };

  [[nodiscard]] bool may_spread(const Job& job) const;

  Peers& peers_;
  const std::uint64_t seed_;
  std::vector<NodeId> members_;                         // In rising order.
  boost::unordered_flat_map<std::uint64_t, Heat> hot_;  // By nonce.
};

}  // namespace microtome::flow
