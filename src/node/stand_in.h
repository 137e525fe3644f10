// Runs a node's CubeCopies on real connections, and reads extents from them.
#pragma once

#include "node/cube_copies.h"
#include "node/extent_cache.h"
#include "node/neighbours.h"
#include "ops/engine.h"

namespace microtome::node {

// Thread-safe. It has a thread and connections of its own from the first wish.
class StandIn {
 public:
  StandIn(ExtentCache& cache, Neighbours neighbours);
  StandIn(const StandIn&) = delete;
  StandIn& operator=(const StandIn&) = delete;
  ~StandIn();

  // These two are as in CubeCopies.
  bool has(const CubeCopies::Wish& wish);
  void forget(VersionId version) { copies_.forget(version); }
  // The reads end later on `loop`, as `late` if the copy has gone.
  void read(const CubeExtents& cube, store::Reads reads, wire::Loop& loop);

 private:
  void upkeep();

  const Neighbours neighbours_;
  CubeCopies copies_;
  std::mutex mutex_;
  bool awake_ = false;  // An upkeep is due.
  std::unique_ptr<ops::Engine> engine_;
  std::optional<wire::Event> timer_;  // For the engine's thread.
};

}  // namespace microtome::node
