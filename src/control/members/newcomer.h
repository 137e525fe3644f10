// A node's first seconds in a cluster that it has joined.
//
// A reader with an old roster would not ask it, so it keeps no commit record until the other nodes have
// stored its name. A reader with a new roster asks it in place of a node that may keep the commit record, so
// it tells readers that it is new until the controller has moved the commit records.
#pragma once

#include "control/context.h"
#include "control/names/commit_store.h"

namespace microtome::control {

// Makes a newcomer of the node that will start in this folder.
Result<> flag_newcomer(const Path& dir);

// Raises the store's standing. Used by one thread.
class Newcomer {
 public:
  Newcomer(const Context& context, const Path& dir, CommitStore& commits);

  // Call it once the node has registered. Returns how long to wait before the next step.
  Duration step();

 private:
  Result<> introduce();

  const Context& context_;
  const Path file_;
  CommitStore& commits_;
  NodeSet told_;
};

}  // namespace microtome::control
