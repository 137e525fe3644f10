// Decides when a crowd's work is spread over the whole cluster. A version is hot if a job says that it has a
// large audience, or if nodes find that its extents are asked for so often that a holder would be overloaded.
// The client then deals its extents to caching nodes. journal/hot-scans.md has the measurements.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <vector>

#include "flow/deal.h"
#include "flow/job.h"

namespace microtome::flow {

// Which versions are hot, for one client. Popularity is in asks a second for one extent at one node.
class Spread {
 public:
  Spread(Peers& peers, std::uint64_t seed) : peers_(peers), seed_(mix64(seed)) {}

  void set_members(std::span<const NodeId> nodes);

  // The popularity from which a holder is to decline an ask for so many of the job's extents. 0 is never.
  // The client's oldest open ask has `waited` so long.
  [[nodiscard]] std::uint32_t decline_from(const Job& job, const Peer& holder, std::size_t extents,
                                           Duration waited, Time now) const;
  // The popularity from which a caching node is to borrow. It needs less proof of a crowd that holders have
  // `seen` on this very plane, or that has declared itself. It never borrows for one client alone.
  [[nodiscard]] static std::uint32_t borrow_from(const Job& job, bool seen);

  // A holder has declined an ask of the job for its popularity.
  void on_crowd(const Job& job, Time now);
  // A holder has ended an ask for so many extents of a job that has no deal.
  void on_held_ask(const Job& job, std::size_t extents, std::uint32_t popularity, Time now);
  // Whether the job's version has so many viewers on one plane that all holders should serve them. That moves
  // nothing between nodes, so it suits a far smaller crowd than a deal does.
  [[nodiscard]] bool is_shared(const Job& job, Time now) const;
  // A caching node has ended an ask for so many of the job's extents.
  void on_cached_ask(const Job& job, std::size_t extents, std::uint32_t popularity, Time now);

  [[nodiscard]] bool is_hot(const Job& job, Time now);
  // For a job whose version is.
  [[nodiscard]] std::unique_ptr<Deal> deal(const Job& job, JobId id, Time now);

 private:
  struct Heat {
    // In jobs. It rises while nodes see a crowd and falls while they do not. At 0 the version cools.
    double credit = 0;
    Time used_at;
  };

  using Heats = boost::unordered_flat_map<std::uint64_t, Heat>;  // By nonce.

  static Heat& heat_of(Heats& heats, const Job& job, Time now);
  [[nodiscard]] bool may_spread(const Job& job) const;
  [[nodiscard]] bool is_steerable(const Job& job) const;
  [[nodiscard]] bool is_declared_hot(const Job& job) const;
  [[nodiscard]] std::size_t teams_for(const Job& job) const;

  Peers& peers_;
  const std::uint64_t seed_;
  std::vector<NodeId> members_;  // In rising order.
  Heats shared_;
  Heats hot_;
};

}  // namespace microtome::flow
