// Spreads a crowd's work over the whole cluster. Nodes measure how often each extent is asked for. When a
// crowd would overload a holder, its version is hot, and the client deals its extents to caching nodes, which
// borrow them from the holders. journal/hot-scans.md has the measurements.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "flow/job.h"
#include "flow/peers.h"

namespace microtome::flow {

// Deals one job's extents to a team of caching nodes, by consistent hashing with bounded loads. All clients
// of a team hash alike, so the team caches an extent about once.
class Deal {
 public:
  Deal(const Job& job, std::vector<Peer*> team);

  // The index of the holder that lends the extent. Every holder of a unit lends about as much of it.
  [[nodiscard]] static std::size_t lender_of(ExtentId extent, const Holders& holders);

  // The extent's caching node, whose load then counts it. None if the team has no node that is well.
  Peer* take(ExtentId extent, const Holders& holders);
  // Where a later job will probably ask for the extent.
  [[nodiscard]] Peer* foresee(ExtentId extent, const Holders& holders) const;

 private:
  [[nodiscard]] std::optional<std::size_t> find(ExtentId extent, const Holders& holders,
                                                std::uint32_t max_load) const;

  std::uint64_t salt_;
  std::span<const NodeId> holders_;  // Of the whole version, in rising order.
  std::vector<Peer*> team_;
  std::vector<std::uint32_t> loads_;  // In extents, one for each node of the team.
  std::uint32_t max_load_;
  std::uint32_t width_;  // How many of the team borrow from one holder.
};

// Which versions are hot, for one client. Popularity is in asks a second for one extent at one node.
class Spread {
 public:
  Spread(Peers& peers, std::uint64_t seed) : peers_(peers), seed_(mix64(seed)) {}

  void set_members(std::span<const NodeId> nodes);

  // The popularity from which a holder is to decline an ask for so many of the job's extents. 0 is never.
  [[nodiscard]] std::uint32_t decline_from(const Job& job, const Peer& holder, std::size_t extents) const;
  // The popularity from which a copy on a caching node pays for its transfer.
  [[nodiscard]] static std::uint32_t borrow_from(const Job& job);

  // A holder has declined an ask of the job for its popularity.
  void on_crowd(const Job& job, Time now);
  // A caching node has ended an ask for so many of the job's extents.
  void on_cached_ask(const Job& job, std::size_t extents, std::uint32_t popularity, Time now);

  // Null unless the job's version is hot.
  [[nodiscard]] std::unique_ptr<Deal> deal(const Job& job, JobId id, Time now);

 private:
  struct Heat {
    // In jobs. It rises while caching nodes see a crowd and falls while they do not. At 0 the version cools.
    double credit = 0;
    Time used_at;
  };

  [[nodiscard]] bool may_spread(const Job& job) const;
  [[nodiscard]] std::size_t teams_for(std::size_t extents) const;

  Peers& peers_;
  const std::uint64_t seed_;
  std::vector<NodeId> members_;                         // In rising order.
  boost::unordered_flat_map<std::uint64_t, Heat> hot_;  // By nonce.
};

}  // namespace microtome::flow
