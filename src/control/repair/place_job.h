// One turn of the job that moves a version to its wanted layout, or refills the one that it has.
#pragma once

#include "control/names/names.h"
#include "control/repair/booking.h"
#include "control/repair/filler.h"
#include "control/repair/jobs.h"

namespace microtome::control {

class Jobs::Place {
 public:
  // `row` must store the job's version.
  Place(Jobs& jobs, const ControllerJob& job, ScanRow row);

  Result<> run();

 private:
  // Why a move or a refill is incomplete, though nothing failed. Absent if it is complete.
  using Obstacle = std::optional<std::string>;

  // These are in choose_target.cpp.
  catalog::Layout wanted();
  // As the next. If no layout fits, deleted versions and idle drafts may give way.
  Result<> choose_target_making_room(Census& census);
  // Sets `target_` to a layout whose nodes can take all that it gives them, and books the room. If there is
  // none, the version keeps its layout and `stall_` says why.
  Result<> choose_target(Census& census);
  // The same with the nodes that `limits_` allows. Otherwise adds the nodes that lacked room to `cramped`.
  Result<bool> exclude_until_it_fits(Census& census, const Copies::Overview& overview, std::size_t racks,
                                     NodeSet& cramped);
  // Tries a repair that takes in nodes from outside the layout. Returns whether it fits, and is booked.
  Result<bool> widen(Census& census, const Copies::Overview& overview, std::size_t racks);
  [[nodiscard]] NodeSet laggards(const NodeSet& takers) const;
  // Tries a repair that gives nothing to the fullest nodes, or else to those that copy far behind the others.
  // Returns whether it fits, and is booked.
  Result<bool> spare_the_fullest(Census& census, const NodeSet& answered, std::size_t racks);
  // Looks for a target in which the nodes that are short of room take just as much as they can. Returns
  // whether it has found and booked one.
  Result<bool> ration(Census& census, const Copies::Overview& overview);
  // Whether `target_` spans the racks that the version must have, if the best layout spans so many.
  [[nodiscard]] bool keeps_racks(std::size_t racks) const;
  Result<> find_emptied_disks(Census& census, const NodeSet& lacking);
  // The nodes that would have to copy under `target_`, and cannot.
  NodeSet unable(const NodeSet& answered, const Copies::Demand& demand);
  // Makes `wanted` spare those nodes. False if nothing more can be tried.
  bool exclude(const NodeSet& nodes, const NodeSet& lacking);
  Stall explain_stall(const NodeSet& cramped);

  // These are in shedding.cpp. Those that return whether they have found and booked a target leave `limits_`
  // as it was if they have not.
  // The `cramped` nodes hand over at least the `lots`, and as many of their copies as they must take.
  Result<bool> shed(Census& census, const NodeSet& answered, const NodeSet& cramped, catalog::Rations lots);
  Result<bool> shed_as_announced(Census& census, const NodeSet& answered);
  Result<bool> shed_as_asked(Census& census, const NodeSet& answered);
  void ask_another_to_shed(const NodeSet& cramped);
  // Whether nodes that are not avoided gain extents, and would all still have a tenth of their space free.
  bool uses_ample_room(const Copies::Demand& demand);

  Result<> take_turn();
  void log_slow_turn(Duration took) const;
  Result<> stop_outdated_trims(Census& census);
  Result<> drop_hopeless_rebalance();
  Result<> copy_last_copies(Census& census);
  Result<Obstacle> move(Census& before);
  Result<Obstacle> refill(Census* known);
  Result<Obstacle> obstacle(const catalog::Layout& layout, Census& census);
  Result<> announce(const std::optional<catalog::Layout>& target);
  Result<> switch_layout(NodeSet strays);
  NodeSet may_be_cut_off(NodeSet nodes);

  Jobs& jobs_;
  const Context& context_;
  ReplicaAudit& audit_;
  const ControllerJob& job_;
  ScanRow row_;
  const catalog::ScanRecord record_;
  const NodeSet holders_;
  Filler filler_;
  Booking booking_;
  bool repairs_ = false;  // Some extents lack a copy, and may be given one.
  Planner::Limits limits_;
  catalog::Layout target_;
  std::optional<Stall> stall_;
  Duration announcing_{};  // With the claims.
  Duration switching_{};
};

}  // namespace microtome::control
