// The room that one move needs on the nodes that it copies to.
#pragma once

#include "control/repair/replica_audit.h"

namespace microtome::control {

// What it books counts against other moves until it is destroyed. It leaves each node its room for ingests.
class Booking {
 public:
  // `holders` can tell how large the version's extents are.
  Booking(const Context& context, ReplicaAudit& audit, const catalog::ScanRecord& record, NodeSet holders);
  ~Booking();
  Booking(const Booking&) = delete;
  Booking& operator=(const Booking&) = delete;

  // Gives back what it has booked, and forgets the nodes' answers. They are taken to have the `extra` room.
  void start_again(Needs extra = {});
  // The room with which each of the nodes could be booked for its pulls.
  Needs needs_of(const ExtentCounts& pulls);
  // How many of the version's extents each of the nodes can be given.
  std::map<NodeId, std::uint64_t> room_in_extents(const NodeSet& nodes);
  // Returns the nodes that lack room for their pulls. If there are none, it has booked the room.
  // In a `hurry`, no node is asked if all had ample room at their last heartbeat.
  NodeSet book(const ExtentCounts& pulls, bool hurry = false);
  // The same for a move after which the nodes free so many extents. As much of the room for ingests is lent.
  NodeSet book_against(const ExtentCounts& pulls, const ExtentCounts& freed);
  // Those of the nodes that lack room for their share of a lost node as full as they are, and have under half
  // as much as the nodes have on average.
  NodeSet fullest(const NodeSet& nodes);
  // Whether one of the nodes may soon have more room: a move to it is running, or it has copies that moved.
  // A move that `repairs` does not wait for the spares of versions that lack a holder, which wait for room
  // too.
  bool worth_waiting_for(const NodeSet& nodes, bool repairs);

 private:
  // Asks each node once.
  void learn(NodeSet nodes);
  [[nodiscard]] std::uint64_t room_in_extents(NodeId id, const NodeState& node, std::uint64_t lent = 0) const;
  NodeSet book_known(const ExtentCounts& pulls, const ExtentCounts& freed);

  const Context& context_;
  ReplicaAudit& audit_;
  const VersionId id_;
  const ExtentId extents_;
  const NodeSet holders_;
  NodeSet asked_;
  std::map<NodeId, Room> rooms_;
  Needs extra_;
  std::uint64_t extent_bytes_;  // On average. Until the nodes are asked, that of an uncompressed extent.
  std::map<NodeId, std::uint64_t> booked_;
};

}  // namespace microtome::control
