// Carries out the controller's jobs. Each reads the catalog afresh and is safe to repeat or to stop anywhere.
// The larger jobs have files of their own.
#pragma once

#include <atomic>

#include "control/names/name_batches.h"
#include "control/repair/grounds.h"
#include "control/repair/planner.h"
#include "control/repair/replica_audit.h"
#include "control/repair/slow_links.h"
#include "control/repair/taker_queues.h"

namespace microtome::control {

// Thread-safe.
class Jobs {
 public:
  // `term` is the controller's own row. Every write requires it unchanged, so a deposed controller changes
  // nothing.
  Jobs(const Context& context, ReplicaAudit& audit, Row<NodeId> term, const std::atomic<bool>& stopping)
      : names_(context), audit_(audit), term_(std::move(term)), stopping_(stopping) {}

  Result<> run(const ControllerJob& job);
  // Frees the oldest deleted versions on those of the nodes that are short of room. It starts on none after
  // kMakeRoomTime. See expiry.cpp.
  Result<> make_room(Needs needs);
  [[nodiscard]] std::uint64_t copied_extents() const { return copied_extents_; }

 private:
  class Place;

  static constexpr Duration kClaimTime = 3s;
  static constexpr Duration kDiskTime = 120s;  // A call to a frozen node fails much sooner.
  static constexpr Duration kConfirmTime = 10s;
  static constexpr Duration kStallTime = 5min;

  Result<> place(const ControllerJob& job);
  Result<> replicate_again(const std::string& name);
  Result<> trim(const ControllerJob& job);
  // Returns the nodes whose trim has succeeded. Fails as `superseded` once one of the `holders` is lost or
  // lacks extents. If some were `short_of_copies` at the start, only a change in those counts. Counts in
  // `busy` the nodes at which another claim has voided the trim.
  Result<NodeSet> await_trims(wire::Calls& calls, const catalog::ScanRecord& record, const NodeSet& holders,
                              bool short_of_copies, std::size_t& busy);
  Result<> end_overdue(const ControllerJob& job);
  Result<> end(const Grounds& grounds);
  Result<> end_deleted(const Grounds& grounds);
  // Drops the nodes that have room by now, and frees the version if it lies on any of the rest.
  Result<> give_up(const ControllerJob& expiry, Needs& needs);
  // The jobs that would give up what may lie on those nodes, in the order in which it gives way.
  std::vector<ControllerJob> expendable(const Needs& needs);
  // How many bytes that would free, by the nodes' word. It stops counting at their needs.
  Needs freeable(Needs needs);
  Result<> make_room_on_cramped();
  Result<> reclaim(const std::string& key);
  Result<> outdate_catalogs(const std::string& name);
  Result<> undo_abandonment(const Row<Garbage>& order);
  Result<> abandon_silent(const Grounds& grounds);
  Result<> enrol(const ControllerJob& job);

  // The members of the layout that have a share of the version.
  static NodeSet sharers(const catalog::ScanRecord& record, const catalog::Layout& layout);
  static std::unexpected<Error> overtaken() {
    return fail(Code::superseded, "the scan or the cluster has changed");
  }
  NodeSet live(NodeSet nodes);
  // Those that are up or are expected back. The others are gone, and nothing waits for them.
  NodeSet present(NodeSet nodes);
  [[nodiscard]] Change fenced() const { return Change().require(term_guard(term_)); }

  NameBatches names_;
  const Context& context_ = names_.context();
  ReplicaAudit& audit_;
  const Row<NodeId> term_;
  const std::atomic<bool>& stopping_;
  std::atomic<std::uint64_t> copied_extents_ = 0;
  SlowLinks slow_links_;
  TakerQueues taker_queues_{context_.rpc, context_.runtime};
  std::atomic<bool> making_room_ = false;
};

}  // namespace microtome::control
