// How a node reaches the others.
#pragma once

#include <functional>

#include "catalog/record.h"
#include "wire/rpc.h"

namespace microtome::node {

struct Neighbours {
  NodeId self = 0;
  wire::Credentials credentials;
  std::function<catalog::Roster()> roster = [] { return catalog::Roster(); };  // It must not block.
};

}  // namespace microtome::node
