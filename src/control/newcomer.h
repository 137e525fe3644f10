// A node's first seconds in a cluster that it has joined.
//
// A reader with an old roster would not ask it, so it keeps no marker until the other nodes have stored its
// name. A reader with a new roster asks it in place of a node that may keep the marker, so it tells readers
// that it is new until the controller has moved the markers.
#pragma once

#include "control/context.h"
#include "control/marker_shelf.h"

namespace microtome::control {

// Makes a newcomer of the node that will start in this folder.
Result<> flag_newcomer(const Path& dir);

// Raises the shelf's standing. Used by one thread.
class Newcomer {
 public:
  Newcomer(const Context& context, const Path& dir, MarkerShelf& shelf);

  // Call it once the node has registered. Returns how long to wait before the next step.
  Duration step();

 private:
  Result<> introduce();

  const Context& context_;
  const Path file_;
  MarkerShelf& shelf_;
  NodeSet told_;
};

}  // namespace microtome::control
