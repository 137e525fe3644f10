// Stories in which the catalog and the commit records are lost, and the data must speak for itself.
#include "replicas.h"

namespace microtome::sim {
namespace {

void lose_commits(Stage& stage, const Catalog& catalog) {
  for (auto& [node, machine] : stage.world.machines) {
    stage.world.reinstall(node);
    machine.disks.notes.clear();
  }
  stage.oracle.forget_abandonments();
  stage.world.replace_catalog(catalog);
  for (const auto& [node, machine] : stage.world.machines) stage.world.start(node);
}

TEST(Records, RestoreWhatWasAcknowledgedAndNothingElse) {
  for (const bool empty : {true, false}) {
    play(6, [&](Stage& stage) {
      stage.start_all();
      for (const char* name : {"replaced", "removed", "freed"}) stage.ingest(name);
      const Catalog backup = stage.world.catalog;
      EXPECT_TRUE(stage.directory().remove("freed"));
      stage.clock.sleep(70s);
      EXPECT_TRUE(stage.world.upload(stage.directory().begin_ingest("pending", false).value(), small_scan()));
      EXPECT_TRUE(stage.directory().remove("removed"));
      const auto replaced = stage.ingest("replaced");
      const auto added = stage.ingest("added");
      lose_commits(stage, empty ? Catalog{} : backup);
      EXPECT_EQ(stage.directory().list({}).value().scans.size(), 2);
      EXPECT_EQ(stage.directory().open("added").value().nonce, added.nonce);
      EXPECT_EQ(stage.directory().open("replaced").value().nonce, replaced.nonce);
      for (const char* name : {"removed", "freed", "pending"})
        EXPECT_EQ(code_of(stage.directory().open(name)), Code::not_found) << name;
      for (const char* name : {"removed", "freed"}) EXPECT_EQ(stage.ingest(name).info.version, 2) << name;
      stage.clock.sleep(100s);
      EXPECT_EQ(stage.oracle.orphans(), 1);
      EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3, 4, 5}), std::nullopt);
    });
  }
}

TEST(Records, AreWitnessesAgainstAnOldCatalogBeforeAnyControllerRuns) {
  for (const char* method : {"scan.open", "scan.list"}) {
    play(6, [&](Stage& stage) {
      stage.start_all();
      Catalog backup = stage.world.catalog;
      backup.entries.at(control::key::kPulse).value = "999";
      stage.ingest("a");
      lose_commits(stage, backup);
      const Json request{{"name", "a"}, {"prefix", ""}, {"contains", ""}, {"after", ""}, {"limit", 9}};
      EXPECT_TRUE(ask(stage, 0, method, request).contains("catalog_unavailable")) << method;
    });
  }
}

TEST(Records, ComeToVersionsThatHaveNoneAndReplaceThoseThatCannotBeRead) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    for (auto& [node, machine] : stage.world.machines) {
      stage.world.kill(node);
      machine.disks.records.clear();
    }
    stage.start_all();
    stage.clock.sleep(5s);
    EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3, 4}), std::nullopt);
    for (NodeId node = 0; node < 4; ++node) stage.world.machines[node].disks.records.begin()->second = "{}";
    lose_commits(stage, {});
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.directory().open("a").value().nonce, record.nonce);
    EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3, 4}), std::nullopt);
  });
}

TEST(Records, ReachEveryHolderOfAWideLayoutSoonAfterTheCommit) {
  play(24, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.clock.sleep(3s);
    for (const auto& [node, machine] : stage.world.machines)
      EXPECT_EQ(machine.disks.records.size(), machine.disks.extents.size()) << node;
  });
}

TEST(Records, OfARemovalReachAFullReplicaWhenItHasRoomAgain) {
  play(3, [](Stage& stage) {
    Machine& full = stage.world.machines[2];
    full.ailments.full = true;
    stage.start_all();
    stage.ingest("a");
    stage.world.keeps_records = false;
    EXPECT_TRUE(stage.directory().remove("a"));
    stage.clock.sleep(100s);
    EXPECT_TRUE(full.disks.records.empty());
    stage.world.keeps_records = true;
    full.ailments.full = false;
    stage.clock.sleep(5s);
    EXPECT_EQ(full.disks.records.size(), 1);
  });
}

TEST(Roster, ReinstalledSeedsKnowFromTheirDisksThatTheyAreNotTheWholeCluster) {
  for (const bool by_roster : {true, false}) {  // Or by a scan's layout.
    play(3, [&](Stage& stage) {
      for (NodeId node = 0; node < 8; ++node) stage.world.start(node);
      stage.clock.sleep(10s);
      if (!by_roster) stage.ingest("a");
      for (NodeId node = 0; node < 8; ++node) stage.world.kill(node);
      for (NodeId node = 0; node < 3; ++node) {
        stage.world.reinstall(node);
        if (!by_roster) stage.world.machines[node].disks.notes.erase("roster");
      }
      stage.world.replace_catalog({});
      stage.start_all();
      expect_closed(stage, "b");
      for (NodeId node = 3; node < 7; ++node) stage.world.start(node);
      stage.clock.sleep(10s);
      EXPECT_EQ(stage.ingest("a").info.version, by_roster ? 1 : 2);
    });
  }
}

TEST(Roster, HasANewNodesRackOnItsDisksOnceItIsShownAsUp) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.world.machines[4].rack = 7;
    stage.world.start(4);
    const auto registered = [&] {
      return stage.admin.rpc->call({4, "4"}, "node.status", {}, 10s).value().fields.at("registered") == true;
    };
    while (!registered()) stage.clock.sleep(1ms);
    EXPECT_TRUE(stage.world.machines[4].disks.notes["roster"].contains(R"("rack":7)"));
  });
}

TEST(Roster, ANodeThatHasLostItAsksTheCatalogsMembersAndNotOnlyTheSeeds) {
  play_both_ways(3, [](Stage& stage) {
    for (NodeId node = 0; node < 8; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    std::string name = "a";
    while (std::ranges::min(std::span<const NodeId>(order_among(8, name)).first(3)) < 3) name += "a";
    const Catalog backup = stage.world.catalog;
    stage.ingest(name);
    for (NodeId node = 0; node < 8; ++node) stage.world.kill(node);
    stage.oracle.damaged = {0, 1, 2};
    for (NodeId node = 0; node < 3; ++node) stage.world.replace_disks(node, {});
    stage.world.replace_catalog(backup);
    stage.world.catalog.entries.at(control::key::kPulse).value = "999";  // No controller teaches it first.
    for (NodeId node = 0; node < 3; ++node) stage.world.start(node);
    for (int look = 0; look < 10; ++look) {
      const auto reply =
          stage.admin.rpc->call({0, "0"}, "scan.open", {{{"name", name}, {"format_level", 2}}}, 10s);
      ASSERT_TRUE(reply) << reply.error().message;
      EXPECT_TRUE(reply->fields.contains("catalog_unavailable"));
      stage.clock.sleep(100ms);
    }
  });
}

TEST(Roster, BlankSeedsHearOfTheClusterFromNodesThatHaveYetToFindTheirCatalog) {
  play(3, [](Stage& stage) {
    for (NodeId node = 0; node < 6; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    stage.ingest("a");
    stage.oracle.damaged = {0, 1, 2};
    for (NodeId node = 0; node < 3; ++node) stage.world.replace_disks(node, {});
    stage.world.weather.without_quorum = {3, 4, 5};
    stage.clock.sleep(10s);
    stage.world.replace_catalog({});
    for (NodeId node = 0; node < 3; ++node) stage.world.start(node);
    EXPECT_EQ(stage.directory().list({}).value().scans.size(), 1);
  });
}

TEST(Roster, FromOldDisksDoesNotBringBackAForgottenNode) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const Disks old = stage.world.machines[0].disks;
    stage.world.kill(4);
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 4}, {"duty", "forgotten"}}));
    for (NodeId node = 0; node < 4; ++node) stage.world.kill(node);
    stage.world.replace_disks(0, old);
    stage.world.replace_catalog({});
    stage.world.start(0);
    stage.clock.sleep(5s);
    for (NodeId node = 1; node < 4; ++node) stage.world.start(node);
    stage.clock.sleep(2s);
    stage.world.replace_catalog({});
    stage.clock.sleep(20s);
    EXPECT_EQ(stage.status().at("nodes").size(), 4);
  });
}

TEST(Racks, TakeTurnsAmongANamesReplicasAndKeepTheirOrderWhenThereIsOne) {
  for (const std::uint32_t racks : {1, 2, 3, 5}) {
    control::ClusterView view;
    for (NodeId node = 0; node < 30; ++node)
      view.members[node] = {.id = node, .rack = node < 26 ? 1 : 1 + (node % racks)};
    for (int k = 0; k < 100; ++k) {
      const std::string name = std::to_string(k);
      const auto replicas = view.replicas(name, control::kMetadataReplicas);
      std::set<std::uint32_t> used;
      for (const NodeId node : replicas) used.insert(view.members[node].rack);
      EXPECT_EQ(used.size(), std::min(racks, 3U));
      if (racks == 1) EXPECT_EQ(view.replicas(name, 30), order_among(30, name));
    }
  }
}

}  // namespace
}  // namespace microtome::sim
