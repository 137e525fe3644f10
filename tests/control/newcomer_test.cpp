// Stories in which commit records move to nodes that have just joined.
#include "replicas.h"

namespace microtome::sim {
namespace {

// A name whose first `depth` nodes, once there are `nodes`, are none of the four founders.
std::string name_kept_by_joiners(NodeId nodes, std::size_t depth) {
  std::string name = "a";
  while (std::ranges::min(std::span<const NodeId>(order_among(nodes, name)).first(depth)) < 4) name += "a";
  return name;
}

TEST(RollBack, ANodeWithAnOldRosterLearnsOfNewReplicasFromThoseThatItAsks) {
  play_both_ways(4, [](Stage& stage) {
    stage.start_all();
    std::string name = "a";
    while (!std::ranges::is_permutation(std::span<const NodeId>(order_among(6, name)).first(3),
                                        NodeSet{0, 4, 5}))
      name += "a";
    stage.ingest(name);
    const Catalog backup = stage.world.catalog;
    const Disks old = stage.world.machines[0].disks;
    for (const NodeId node : {4, 5}) stage.world.start(node);
    stage.clock.sleep(10s);
    stage.ingest(name);
    for (NodeId node = 0; node < 6; ++node) stage.world.kill(node);
    stage.oracle.damaged.insert(0);
    stage.world.replace_disks(0, old);
    stage.world.replace_catalog(backup);
    stage.world.catalog.entries.at(control::key::kPulse).value = "9";  // No controller teaches it first.
    for (NodeId node = 0; node < 6; ++node) stage.world.start(node);
    EXPECT_TRUE(
        ask(stage, 0, "scan.open", {{"name", name}, {"format_level", 2}}).contains("catalog_unavailable"));
    stage.clock.sleep(15s);
    EXPECT_EQ(stage.directory().open(name).value().info.version, 2);
  });
}

// Loses power everywhere, and puts the catalog back. No controller is elected for the first seconds.
void restart_with(Stage& stage, const Catalog& backup, const NodeSet& nodes) {
  for (const auto& [node, machine] : stage.world.machines) stage.world.kill(node);
  stage.world.replace_catalog(backup);
  stage.world.catalog.entries.at(control::key::kPulse).value = "999";
  for (const NodeId node : nodes) stage.world.start(node);
}

// Replaces or creates the name through one node. Returns whether that was acknowledged.
bool ingest_through(Stage& stage, NodeId node, const std::string& name) {
  const Json ingest = ask(stage, node, "ingest.begin", {{"name", name}, {"replace", true}}).at("ingest");
  EXPECT_TRUE(stage.world.upload(ingest, small_scan()));
  return ask(stage, node, "ingest.commit", {{"ingest", ingest}, {"info", small_scan()}}).contains("record");
}

TEST(RollBack, ACommitRecordOnNodesThatHaveJustJoinedIsNotOverlooked) {
  for (const bool existed : {true, false}) {
    for (const bool old_nodes_hear : {true, false}) {
      for (const char* method : {"scan.open", "scan.list"}) {
        play_both_ways(4, [&](Stage& stage) {
          stage.start_all();
          const NodeSet joiners{4, 5, 6};
          std::string name = "a";
          while (
              !std::ranges::is_permutation(std::span<const NodeId>(order_among(7, name)).first(3), joiners))
            name += "a";
          if (existed) stage.ingest(name);
          const Catalog backup = stage.world.catalog;
          stage.world.kill(controller(stage));  // It would spread the news within seconds.
          for (const NodeId joiner : joiners) {
            if (!old_nodes_hear) stage.world.weather.cuts.insert({joiner, 3});
            stage.world.start(joiner);
          }
          stage.clock.sleep(200ms);
          const bool acknowledged = ingest_through(stage, 4, name);
          EXPECT_EQ(acknowledged, old_nodes_hear);
          if (!acknowledged) return;
          restart_with(stage, backup, {0, 1, 2, 3});
          const Json request{{"name", name}, {"prefix", ""}, {"contains", ""}, {"after", ""}, {"limit", 9}};
          const auto reply = stage.admin.rpc->call({1, "1"}, method, {request}, 10s);
          EXPECT_TRUE(reply && reply->fields.contains("catalog_unavailable")) << method << existed;
          for (const NodeId joiner : joiners) stage.world.start(joiner);
          stage.clock.sleep(15s);
          EXPECT_EQ(stage.directory().open(name).value().info.version, existed ? 2 : 1);
        });
      }
    }
  }
}

TEST(RollBack, ANodeThatMissedAJoinLearnsOfItBeforeItLists) {
  play_both_ways(4, [](Stage& stage) {
    stage.start_all();
    const std::string name = name_kept_by_joiners(7, 3);
    const Catalog backup = stage.world.catalog;
    stage.world.kill(3);
    for (const NodeId joiner : {4, 5, 6}) stage.world.start(joiner);
    stage.clock.sleep(10s);
    stage.ingest(name);
    restart_with(stage, backup, {0, 1, 2, 3});
    const Json request{{"prefix", ""}, {"contains", ""}, {"after", ""}, {"limit", 9}};
    EXPECT_TRUE(ask(stage, 3, "scan.list", request).contains("catalog_unavailable"));
  });
}

TEST(RollBack, ACrowdOfNewNodesDoesNotPushACommitRecordOutOfSight) {
  play_both_ways(4, [](Stage& stage) {
    stage.start_all();
    const std::string name = name_kept_by_joiners(40, 16);
    const Catalog backup = stage.world.catalog;
    stage.ingest(name);
    stage.world.kill(controller(stage));  // It would move the commit record within seconds.
    NodeSet all;
    for (NodeId node = 0; node < 40; ++node) all.insert(node);
    for (NodeId node = 4; node < 40; ++node) stage.world.start(node);
    stage.clock.sleep(200ms);
    ask(stage, 39, "cluster.status", {{"brief", true}});  // It reads the members.
    stage.clock.sleep(1200ms);
    restart_with(stage, backup, all);
    const auto reply =
        stage.admin.rpc->call({39, "39"}, "scan.open", {{{"name", name}, {"format_level", 2}}}, 10s);
    EXPECT_TRUE(reply && reply->fields.contains("catalog_unavailable"));

    stage.clock.sleep(60s);
    stage.world.counts.clear();
    EXPECT_TRUE(ask(stage, 39, "scan.open", {{"name", name}, {"format_level", 2}}).contains("record"));
    EXPECT_EQ(stage.world.counts["marker.ranks"], control::kNearWitnesses);
    const Client node(stage.world, {"node", wire::Role::node});
    const auto ranks = node.rpc->call({39, "39"}, "marker.ranks", {{{"names", {name}}}}, 1s);
    EXPECT_FALSE(ranks.value().fields.contains("newcomer"));
  });
}

TEST(SoundCatalog, NodesThatJoinBesideTwoDeadOnesKeepCommitRecordsOnceThoseAreLost) {
  play_both_ways(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (const NodeId node : {2, 3}) stage.world.kill(node);
    for (const NodeId node : {4, 5}) stage.world.start(node);
    stage.clock.sleep(45s);
    EXPECT_EQ(stage.ingest("a").info.version, 2);
    EXPECT_EQ(stage.world.entry("a").value().replicas.size(), 3);
  });
}

}  // namespace
}  // namespace microtome::sim
