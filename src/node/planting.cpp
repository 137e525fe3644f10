#include "node/planting.h"

#include "node/arrangement.h"
#include "store/computed_blobs.h"

namespace microtome::node {

void install_planting(wire::Router& router, store::Store& store, NodeId self) {
  const auto plant = [&store, self](const wire::Principal& /*caller*/,
                                    const PlantShare& request) -> Result<> {
    const catalog::Placed& version = request.version;
    MT_TRY(store::computed::check_shape(version.shape));
    if (version.layout.members.empty()) return fail(Code::invalid, "a share needs a layout");
    const std::vector<ExtentId> share = version.placement()->share({&self, 1});
    return store.plant(version.id, arrangement_of(version, self),
                       store::computed::blobs_of(version.shape, request.seed, share));
  };
  wire::serve<PlantShare>(router, wire::Role::admin, wire::Lane::bulk, plant);
}

}  // namespace microtome::node
