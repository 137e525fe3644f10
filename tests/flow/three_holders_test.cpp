// Routes with three holders: any two may fail, in any way.
#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

enum class Fault : std::uint8_t { dead, frozen, empty, hung_disk };

void inflict(SimCluster& cluster, NodeId id, Fault fault) {
  if (fault == Fault::dead) cluster.kill(id);
  cluster.nodes[id].frozen = fault == Fault::frozen;
  cluster.nodes[id].empty = fault == Fault::empty;
  cluster.nodes[id].hung_disk = fault == Fault::hung_disk;
}

TEST(ThreeHolders, AnyOneOfThemMakesAJobWhole) {
  constexpr std::array kFaults{Fault::dead, Fault::frozen, Fault::empty, Fault::hung_disk};
  for (std::size_t spared = 0; spared < 3; ++spared) {
    for (const Fault one : kFaults) {
      for (const Fault other : kFaults) {
        SCOPED_TRACE(fmt::format("{} {} {}", spared, std::to_underlying(one), std::to_underlying(other)));
        const auto cluster = warm_cluster(6);
        cluster->copies = 3;
        inflict(*cluster, cluster->holders(0)[(spared + 1) % 3], one);
        inflict(*cluster, cluster->holders(0)[(spared + 2) % 3], other);
        const auto record = cluster->start(0, 200).second;
        cluster->run_for(1900ms);
        expect_whole(*record);
      }
    }
  }
}

TEST(ThreeHolders, AJobIsUnavailableInTimeWhenAllAreLostAndNamesThem) {
  for (const Fault fault : {Fault::dead, Fault::frozen, Fault::empty}) {
    const auto cluster = warm_cluster(6);
    cluster->copies = 3;
    for (const NodeId id : cluster->holders(0)) inflict(*cluster, id, fault);
    const auto record = cluster->start(0, 1).second;
    cluster->run_for(1900ms);
    EXPECT_EQ(error_of(*record).code, Code::unavailable);
    for (const NodeId id : cluster->holders(0))
      EXPECT_TRUE(error_of(*record).message.contains(fmt::format("node {} ", id))) << id;
  }
}

TEST(ThreeHolders, OneSilentNodeCostsOneHedge) {
  const auto cluster = warm_cluster(12);
  cluster->copies = 3;
  cluster->nodes[0].frozen = true;
  const auto record = cluster->start(0, 1200).second;
  cluster->run_for(1s);
  expect_whole(*record);
  EXPECT_EQ(record->stats.moved_extents, cluster->nodes[0].asked);
}

}  // namespace
}  // namespace microtome::flow
