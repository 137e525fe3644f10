// Stories in which the catalog has forgotten nothing, and must serve while nodes are away.
#include "replicas.h"

namespace microtome::sim {
namespace {

TEST(SoundCatalog, ServesANameWhoseReplicasAreAllDown) {
  play(8, [](Stage& stage) {
    stage.start_all();
    const std::string name = name_away_from_controller(stage);
    stage.ingest(name);
    const NodeSet replicas = stage.world.entry(name).value().replicas;
    for (const NodeId node : replicas) stage.world.kill(node);
    EXPECT_TRUE(stage.directory().open(name));
    EXPECT_EQ(stage.directory().list({}).value().scans.size(), 1);
    stage.clock.sleep(45s);
    stage.world.kill(controller(stage));
    EXPECT_TRUE(stage.directory().open(name));
    EXPECT_EQ(stage.ingest(name).info.version, 2);
  });
}

TEST(SoundCatalog, IsStillKnownToBeSoundWhenTheControllerDiesWithOthers) {
  play(8, [](Stage& stage) {
    stage.start_all();
    for (int scan = 0; scan < 20; ++scan) stage.ingest(std::to_string(scan));
    ASSERT_LT(controller(stage), 3);
    for (const NodeId node : {controller(stage), 3U, 4U, 5U}) stage.world.kill(node);
    stage.clock.sleep(10s);
    for (int scan = 0; scan < 20; ++scan) EXPECT_TRUE(stage.directory().open(std::to_string(scan)));
  });
}

TEST(SoundCatalog, OpensEveryNameBeforeTheNextElectionWhenTheControllerDiesWithOthers) {
  play(6, [](Stage& stage) {
    stage.start_all();
    for (int scan = 0; scan < 20; ++scan) stage.ingest(std::to_string(scan));
    for (const NodeId node : {controller(stage), 3U, 4U}) stage.world.kill(node);
    const Time start = stage.clock.now();
    for (int scan = 0; scan < 20; ++scan) EXPECT_TRUE(stage.directory().open(std::to_string(scan)));
    EXPECT_LT(stage.clock.now() - start, 2s);
  });
}

TEST(SoundCatalog, ListsBeforeTheNextElectionWhenTheControllerDiesWithOthers) {
  play(6, [](Stage& stage) {
    stage.start_all();
    for (int scan = 0; scan < 20; ++scan) stage.ingest(std::to_string(scan));
    for (const NodeId node : {controller(stage), 3U, 4U}) stage.world.kill(node);
    const Time start = stage.clock.now();
    EXPECT_EQ(stage.directory().list({}).value().scans.size(), 20);
    EXPECT_LT(stage.clock.now() - start, 1s);
  });
}

TEST(SoundCatalog, AcknowledgesNothingThatOnlyOneNodeHasMarked) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const auto pending = stage.directory().begin_ingest("a", false).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    const NodeId last = controller(stage);
    for (NodeId node = 0; node < 4; ++node) {
      if (node != last) stage.world.kill(node);
    }
    EXPECT_EQ(code_of(stage.directory().commit_ingest(pending, small_scan())), Code::unavailable);
  });
}

TEST(SoundCatalog, ServesEveryNameAtOnceAsControllersAreLostOneAfterAnother) {
  play(6, [](Stage& stage) {
    stage.start_all();
    for (int scan = 0; scan < 20; ++scan) stage.ingest(std::to_string(scan));
    for (int loss = 0; loss < 3; ++loss) {
      stage.world.kill(controller(stage));
      const Time start = stage.clock.now();
      for (int scan = 0; scan < 20; ++scan) EXPECT_TRUE(stage.directory().open(std::to_string(scan)));
      EXPECT_EQ(stage.directory().list({}).value().scans.size(), 20);
      EXPECT_LT(stage.clock.now() - start, 1s);
      while (stage.status().at("under_replicated") != 0) stage.clock.sleep(100ms);
    }
  });
}

TEST(SoundCatalog, TwoFrozenReplicasDelayAnOpenByAQuarterOfASecond) {
  play(8, [](Stage& stage) {
    stage.start_all();
    const std::string name = name_away_from_controller(stage);
    const auto order = order_of(stage, name);
    stage.ingest(name);
    for (const NodeId node : {order[0], order[1]}) stage.world.machines[node].running->process.pause(10s);
    const Time start = stage.clock.now();
    EXPECT_TRUE(ask(stage, order[2], "scan.open", {{"name", name}, {"format_level", 2}}).contains("record"));
    EXPECT_LT(stage.clock.now() - start, 350ms);
  });
}

TEST(SoundCatalog, ForgettingTheSilentNodesOpensTheirNames) {
  play(8, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const NodeSet replicas = stage.world.entry("a").value().replicas;
    for (NodeId node = 0; node < 8; ++node) stage.world.kill(node);
    for (NodeId node = 0; node < 8; ++node) {
      if (!replicas.contains(node)) stage.world.start(node);
    }
    expect_closed(stage, "a");
    for (const NodeId node : replicas)
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "forgotten"}}));
    stage.clock.sleep(3s);
    EXPECT_EQ(stage.directory().open("a").value().info.version, 1);
    const control::Meta meta = Json::parse(stage.world.catalog.entries.at(control::key::kMeta).value);
    EXPECT_GT(meta.settings.version_floor,
              1);  // The catalog could be a backup, for all that anyone can tell.
    EXPECT_EQ(stage.ingest("a").info.version, meta.settings.version_floor + 1);
  });
}

}  // namespace
}  // namespace microtome::sim
