// Faults in the processes, folders and network of a local cluster.
#pragma once

#include <mutex>
#include <set>

#include "bench/scenario.h"
#include "cluster/local/local.h"

namespace microtome::bench {

// Moves this process to a network of its own, where cuts harm nobody else. Call it before starting any
// thread. It needs root, and `ip` and `nft` on the path.
Result<> enter_private_network();
// After that, makes all its packets share one link.
Result<> limit_private_network(double mbit_per_s);

class Faults {
 public:
  // With `cuttable`, the process must be in its private network.
  Faults(cluster::LocalCluster cluster, bool cuttable) : cluster_(std::move(cluster)), cuttable_(cuttable) {}

  // Starts the nodes that are not running, and waits until the cluster serves.
  [[nodiscard]] Result<> start_all() const;
  // Blocks until the fault is in force. Thread-safe, for events of different nodes.
  [[nodiscard]] Result<> inject(const Event& event) const;
  // Pauses the node, if it runs, for as long as `wait` takes. It does not undo a `pause` event. Thread-safe.
  void hold(NodeId node, const std::function<void()>& wait) const;

 private:
  [[nodiscard]] Result<> start(NodeId node) const;
  [[nodiscard]] Result<> signal(NodeId node, int number) const;
  [[nodiscard]] Result<> set_paused(NodeId node, bool paused) const;
  [[nodiscard]] Result<> on_all_but(NodeId spared, const std::function<Result<>(NodeId)>& act) const;
  [[nodiscard]] Result<> change_folders(const Event& event) const;

  cluster::LocalCluster cluster_;
  bool cuttable_;
  mutable std::mutex mutex_;
  mutable std::set<NodeId> paused_;  // By events.
};

}  // namespace microtome::bench
