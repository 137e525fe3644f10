// Which node cuts each extent of a hot version, and how the extent gets there. The cluster is laid out as a
// table, whose rows are teams. An extent's lot gives its column, whatever the plane, and a client asks one
// node of each column. One of those nodes, the relay, borrows the extent from a holder and lends it on. So a
// holder lends once, however many teams there are. A slow machine has less of each of these roles, or none.
// journal/a-fixed-deal.md and journal/crowds-and-slow-machines.md have the measurements.
#pragma once

#include <span>
#include <vector>

#include "flow/peers.h"
#include "flow/token.h"
#include "flow/trial.h"

namespace microtome::flow {

// In a cluster of so few nodes, the holders of one unit are nearly all of them, and steering is enough.
inline constexpr std::size_t kFewMembers = 8;

// For a job of so many extents. It is a power of two, so that jobs of about one size agree on it, and a
// column of a small job is made of whole columns of a large one.
std::size_t count_teams(std::size_t members, std::size_t extents = SIZE_MAX);

// The node that stands in for a slow relay: another of its column, and the same for all who ask.
NodeId deputy_of(std::span<const NodeId> members, NodeId relay, ExtentId extent);

// A node's turns to greet each of the members, so that a crowd waits for no handshake and knows the slow ones.
class Rounds {
 public:
  // The node to greet now, if any.
  std::optional<NodeId> next(std::span<const NodeId> members, NodeId self, Time now);
  [[nodiscard]] Time due_at() const { return due_at_; }

 private:
  Time due_at_;
  std::size_t greeted_ = 0;
};

// The index of the holder that lends the extent. Where copies are `striped`, the first holder has six times
// as much of a cube as any other, so it lends less of it.
Place lender_of(std::uint32_t lot, const Holders& holders, bool striped);

// Which holder lends each extent of one job. A holder of several of its cubes would keep every column
// waiting, so the holders have odds that even out what they lend, by their capacities.
class Lending {
 public:
  Lending(Peers& peers, std::span<const Token> tokens, bool striped);

  // The index among its holders. Jobs on nearby planes agree on most lots.
  [[nodiscard]] Place lender_of(std::uint32_t lot, const Holders& holders) const;

 private:
  struct Lender {
    float odds = 1;
    float extents = 0;
  };

  bool striped_;
  boost::unordered_flat_map<NodeId, Lender> lenders_;
};

class Deal {
 public:
  // The members are in rising order. `team` is any number of the client's, and all clients have one `salt`.
  Deal(Peers& peers, std::span<const NodeId> members, std::size_t teams, std::uint64_t team,
       std::uint64_t salt, Time now);

  // The node that cuts the extent for this job. None if its whole column is unwell.
  [[nodiscard]] Peer* node_for(std::uint32_t lot) const;
  [[nodiscard]] NodeId relay_for(std::uint32_t lot, NodeId lender) const;

 private:
  [[nodiscard]] std::size_t column_of(std::uint32_t lot) const {
    return std::uint64_t{lot + salt_} * chosen_.size() >> 32;
  }

  std::vector<NodeId> members_;
  std::size_t teams_;
  std::uint32_t salt_;
  std::vector<Peer*> chosen_;  // For each column.
  std::vector<float> kept_;  // Likewise: the part of its lots that the team's own node there keeps.
};

}  // namespace microtome::flow
