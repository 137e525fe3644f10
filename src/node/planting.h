// Gives a node with computed disks its share of a repeating phantom, in place of an ingest's batches.
#pragma once

#include "catalog/fill.h"
#include "store/store.h"
#include "wire/request.h"

namespace microtome::node {

struct PlantShare {
  catalog::Placed version;  // Of a pending ingest.
  std::uint32_t seed;
  MT_REQUEST(PlantShare, "computed.plant", wire::Done, version, seed)
};

// Only for a store with computed disks. Other nodes do not have the method.
void install_planting(wire::Router& router, store::Store& store, NodeId self);

}  // namespace microtome::node
