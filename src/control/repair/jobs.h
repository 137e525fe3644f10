// Carries out the controller's jobs. Each reads the catalog afresh and is safe to repeat or to stop anywhere.
#pragma once

#include <atomic>

#include "control/names/names.h"
#include "control/repair/booking.h"
#include "control/repair/filler.h"
#include "control/repair/planner.h"
#include "control/repair/replica_audit.h"

namespace microtome::control {

// Thread-safe.
class Jobs {
 public:
  // `term` is the controller's own row. Every write requires it unchanged, so a deposed controller changes
  // nothing.
  Jobs(const Context& context, ReplicaAudit& audit, Row<NodeId> term, const std::atomic<bool>& stopping)
      : context_(context), audit_(audit), term_(std::move(term)), stopping_(stopping) {}

  Result<> run(const ControllerJob& job);
  // Frees the oldest deleted versions on those of the nodes that are short of room. It starts on none after
  // kMakeRoomTime. See expiry.cpp.
  Result<> make_room(Needs needs);
  [[nodiscard]] std::uint64_t copied_extents() const { return copied_extents_; }

 private:
  // Why a move or a refill is incomplete, though nothing failed. Absent if it is complete.
  using Obstacle = std::optional<std::string>;

  Result<> place(const ControllerJob& job);
  void stop_outdated_trims(const catalog::ScanRecord& record, const NodeSet& strays, Filler& filler);
  // For a move that is no repair. Adds to `unfit` the nodes that have no room for it and can expect none, and
  // books room on the rest. If the version has to stay where it is, it says why.
  std::optional<Stall> find_room(const catalog::ScanRecord& record, Filler& filler, Booking& booking,
                                 NodeSet& unfit);
  Result<> drop_hopeless_rebalance(ScanRow& row);
  // Fills `unfit` with the nodes that the layout leaves out because they cannot take their share.
  catalog::Layout choose_target(const catalog::ScanRecord& record, Filler& filler, NodeSet& unfit);
  Result<Obstacle> move(ScanRow& row, const catalog::ScanRecord& record, const catalog::Layout& target,
                        Filler& filler);
  Result<Obstacle> refill(const catalog::ScanRecord& record, Filler& filler);
  Result<Obstacle> obstacle(const catalog::ScanRecord& record, const catalog::Layout& layout,
                            const Copies& copies, Filler& filler);
  Result<> announce(ScanRow& row, VersionId id, const std::optional<catalog::Layout>& target);
  Result<> switch_to(const catalog::ScanRecord& record, const catalog::Layout& target, const Copies& copies);
  Result<> replicate_again(const std::string& name);
  Result<> trim(const ControllerJob& job);
  // Returns the nodes whose trim has succeeded. Fails as `superseded` once a holder is lost or lacks
  // extents. If some were `short_of_copies` at the start, only a change in those counts.
  Result<NodeSet> await_trims(wire::Calls& calls, const catalog::ScanRecord& record, bool short_of_copies);
  Result<> end_deleted(const ControllerJob& job);
  // Drops the nodes that have room by now, and frees the version if it lies on any of the rest.
  Result<> give_up(const ControllerJob& expiry, Needs& needs);
  // For the copies that the version's move or refill will make.
  void make_room_for(const catalog::ScanRecord& record, Filler& filler);
  Result<> reclaim(const std::string& key);
  Result<> undo_abandonment(const Row<Garbage>& order);
  Result<> abandon_silent(const ControllerJob& job);
  Result<> enrol(const ControllerJob& job);

  catalog::Layout wanted(const catalog::ScanRecord& record, const NodeSet& unfit);
  NodeSet live(NodeSet nodes);
  NodeSet may_be_cut_off(NodeSet nodes);
  [[nodiscard]] Change fenced() const { return Change().require(term_guard(term_)); }

  const Context& context_;
  ReplicaAudit& audit_;
  const Row<NodeId> term_;
  const std::atomic<bool>& stopping_;
  std::atomic<std::uint64_t> copied_extents_ = 0;
  std::atomic<bool> making_room_ = false;
};

}  // namespace microtome::control
