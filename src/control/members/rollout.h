// The controller's changes to the rules that all nodes keep to: the quorums, and the format levels. Each
// goes in steps, and a step is taken only once the nodes have stored the one before.
#pragma once

#include "control/repair/replica_audit.h"

namespace microtome::control {

// Serves node.adopt. `view` must outlive the router's use.
void serve_rollout(wire::Router& router, SharedView& view);

// Used by one thread, during one term. The arguments must outlive it.
class Rollout {
 public:
  Rollout(const Context& context, ReplicaAudit& audit, const Row<NodeId>& term)
      : context_(context), audit_(audit), term_(term) {}

  // Returns how long to wait before the next step.
  Duration step();

 private:
  Uptake uptake(const ClusterView& view);
  Result<> announce(const Settings& before, Quorums quorums, const FormatLevels& formats);
  // Has the nodes that are up store these rules, unless they are known to have.
  void spread(const Settings& settings);

  const Context& context_;
  ReplicaAudit& audit_;
  const Row<NodeId>& term_;
  std::pair<Quorums, FormatLevels> spread_;
  NodeSet stored_;  // The nodes that have stored `spread_`.
};

}  // namespace microtome::control
