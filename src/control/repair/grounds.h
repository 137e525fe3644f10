// The proof that a deleted version, or an ingest that nobody is working on, may be ended. Whatever ends one
// takes it, and only the two checks below can make it. They are in expiry.cpp.
#pragma once

#include "control/repair/planner.h"
#include "control/repair/replica_audit.h"

namespace microtome::control {

class Grounds {
 public:
  // The job's subject has been kept for as long as the settings say now. The job may have waited in a queue.
  static std::optional<Grounds> if_overdue(const Planner& planner, const ControllerJob& job);
  // A node that holds some of the job's subject has just said that it lacks the room that is needed. It drops
  // from `needs` the nodes that have that room, or do not answer.
  static std::optional<Grounds> if_room_lacks(const Context& context, ReplicaAudit& audit,
                                              const ControllerJob& job, Needs& needs);

  [[nodiscard]] const ControllerJob& job() const { return job_; }
  // The node that needs the room. Absent if the time is up, which it then is for older versions too.
  [[nodiscard]] std::optional<NodeId> cramped() const { return cramped_; }

 private:
  Grounds(ControllerJob job, std::optional<NodeId> cramped) : job_(std::move(job)), cramped_(cramped) {}

  ControllerJob job_;
  std::optional<NodeId> cramped_;
};

}  // namespace microtome::control
