// How a node lays its share of a version on its disks.
#pragma once

#include "catalog/fill.h"
#include "store/store.h"

namespace microtome::node {

inline store::Arrangement arrangement_of(const catalog::Placed& version, NodeId self) {
  return {version.layout.members.size(), catalog::dealing_of(version.layout),
          [placement = version.placement(), self](ExtentId extent) {
            return placement->holders(extent)[0] == self;
          }};
}

}  // namespace microtome::node
