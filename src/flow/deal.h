// Divides a crowd among the places of one plane's cubes.
//
// A cube's places are its holders, and then an order of stand-ins that all clients share. Each place takes as
// much of the crowd as keeps its node near the cluster's mean, so only what the holders cannot bear is
// borrowed. Clients with nearly the same plane make nearly the same deal, and each one's own lot then picks a
// place for every cube. journal/stand-ins.md has the measurements.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "flow/peers.h"
#include "flow/token.h"

namespace microtome::flow {

class Deal {
 public:
  struct Terms {
    std::uint64_t salt = 0;  // The version's.
    std::uint64_t lot = 0;   // The client's.
    bool striped = false;    // As in Job. A striped copy would cost a message for each stripe, so it only lends.
    float least_part = 1;    // Of the crowd. A stand-in's loans would not pay with less.
  };
  // Where this client asks for all that has the same holders.
  struct Seat {
    Peer* peer = nullptr;  // None if any holder will do.
    bool stands_in = false;
    float part = 1;  // Of the crowd, that asks there too.
  };

  // The members are in rising order.
  Deal(const Terms& terms, Peers& peers, std::span<const NodeId> members, std::span<const Token> tokens);

  [[nodiscard]] Seat seat_for(const Holders& holders) const;

 private:
  struct Pile {
    std::uint64_t key = 0;
    Holders holders;
    float extents = 0;
    std::array<float, Holders::kMaxCopies> parts{};  // Of the crowd, that each holder takes.
  };

  [[nodiscard]] std::uint64_t key_of(const Holders& holders) const;
  [[nodiscard]] float room_at(NodeId node) const;
  void fill_holders(Pile& pile);
  [[nodiscard]] NodeId next_stand_in(const Pile& pile, std::uint64_t& hash, float extents) const;
  Seat seat_crowd(Pile& pile);
  [[nodiscard]] Seat unless_weak(const Pile& pile, Seat seat, bool borrowed) const;

  const Terms terms_;
  Peers& peers_;
  std::span<const NodeId> members_;  // Only during construction.
  float room_ = 0;                   // Of a node, in extents that the whole crowd asks for.
  boost::unordered_flat_map<NodeId, float> loads_;
  boost::unordered_flat_map<std::uint64_t, Seat> seats_;
};

}  // namespace microtome::flow
