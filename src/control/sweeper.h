// Finds versions that are on disks and in no record, as after a rebuild or on a node with old disks.
#pragma once

#include "control/census.h"

namespace microtome::control {

// Which unmarked versions to free.
enum class Sweep : std::uint8_t {
  none,
  dead,  // Only if no marker can name them: every node answers, and at most one may have lost its notes.
  all,   // On an operator's word.
};

// Counts the versions on disks that the catalog does not mention, and orders them freed as `sweep` says.
// Fails as `conflict`, and orders nothing, if a marker may not have been seen.
Result<std::size_t> sweep_unmarked(const Context& context, Sweep sweep);

// The controller's watch for such versions. It looks at a node when its loss stamp changes, and every ten
// minutes. Used by one thread.
class Sweeper {
 public:
  Sweeper(const Context& context, Census& census) : context_(context), census_(census) {}

  // Does nothing unless every node is up.
  void step(const LiveNodes& live);

 private:
  struct Visit {
    std::uint64_t loss_stamp = 0;
    Time next;
  };

  NodeSet due(const LiveNodes& live);
  // The nodes that hold a version which neither a scan, an ingest nor an order to them accounts for.
  NodeSet suspects(const std::map<NodeId, HeldVersions>& held);

  const Context& context_;
  Census& census_;
  std::map<NodeId, Visit> visits_;
  Time next_sweep_;
};

}  // namespace microtome::control
