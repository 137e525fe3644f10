// The room that one move needs on the nodes that it copies to.
#pragma once

#include "control/repair/replica_audit.h"

namespace microtome::control {

// What it books counts against other moves until it is destroyed.
class Booking {
 public:
  // Asks the nodes how much room they have, and how large the version's extents are.
  Booking(const Context& context, ReplicaAudit& audit, VersionId id, const NodeSet& nodes);
  ~Booking();
  Booking(const Booking&) = delete;
  Booking& operator=(const Booking&) = delete;

  [[nodiscard]] Needs needs_of(const Pulls& pulls) const;
  // Returns the nodes that lack room for their pulls. If there are none, it has booked the room.
  NodeSet book(const Pulls& pulls);
  // Whether one of the nodes may soon have more room: a move to it is running, or it has copies that moved.
  bool worth_waiting_for(const NodeSet& nodes);

 private:
  const Context& context_;
  ReplicaAudit& audit_;
  std::map<NodeId, Room> rooms_;
  std::uint64_t extent_bytes_ = 0;  // On average.
  std::map<NodeId, std::uint64_t> booked_;
};

}  // namespace microtome::control
