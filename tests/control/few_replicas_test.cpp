// Stories in which fewer than two serving nodes can store a commit record.
#include "replicas.h"

namespace microtome::sim {
namespace {

bool set_duty(Stage& stage, NodeId node, const char* duty) {
  return stage.directory().call("cluster.drain", {{"node", node}, {"duty", duty}}).has_value();
}

TEST(FewReplicas, OneLossDuringADrainClosesNoName) {
  play(3, [](Stage& stage) {
    stage.start_all();
    const auto kept = stage.ingest("a");
    stage.ingest("b");
    EXPECT_TRUE(set_duty(stage, 0, "draining"));
    stage.world.kill(2);
    EXPECT_TRUE(stage.directory().remove("b"));
    stage.clock.sleep(60s);
    const auto moved = stage.directory().open("a").value_or(kept);
    EXPECT_EQ(control::nodes_of(moved.layout), (NodeSet{0, 1}));
    EXPECT_TRUE(stage.directory().list({}));
    EXPECT_EQ(stage.status().at("repair").at("jobs"), 0);
    stage.world.start(2);
    stage.clock.sleep(90s);
    EXPECT_EQ(stage.status().at("nodes").at(0).at("state"), "drained");
  });
}

TEST(FewReplicas, RepairMakesNoSwitchThatItCannotMark) {
  play(3, [](Stage& stage) {
    stage.start_all();
    const auto kept = stage.ingest("a");
    Machine& frozen = stage.world.machines[1];
    for (const ExtentId extent : share_of(kept, kept.layout, 2))
      frozen.disks.extents[kept.id()].insert(extent);  // So it need copy nothing.
    frozen.ailments.read_only = true;
    stage.world.kill(2);
    stage.clock.sleep(60s);
    EXPECT_EQ(code_of(stage.directory().open("a")), std::nullopt);
    frozen.ailments.read_only = false;
    stage.clock.sleep(60s);
    EXPECT_EQ(control::nodes_of(stage.directory().open("a").value_or(kept).layout), (NodeSet{0, 1}));
  });
}

}  // namespace
}  // namespace microtome::sim
