// Stories in which the catalog or a node's disks go back in time.
#include "control/table.h"
#include "control/view.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

NodeId controller(Stage& stage) { return stage.status().at("controller"); }

// The nodes in the order in which they would keep the name's marker.
std::vector<NodeId> order_among(NodeId nodes, const std::string& name) {
  control::View view;
  for (NodeId node = 0; node < nodes; ++node) view.members[node] = {node};
  return view.keepers(name, nodes);
}

std::vector<NodeId> order_of(const Stage& stage, const std::string& name) {
  return order_among(stage.world.founders, name);
}

// Asks one node, where a directory would choose.
Json ask(Stage& stage, NodeId node, const std::string& method, const Json& fields) {
  return stage.admin.rpc->call({node, std::to_string(node)}, method, {fields}, 10s).value().fields;
}

// A name whose first four keepers do not include the controller.
std::string name_away_from_controller(Stage& stage) {
  const NodeId spared = controller(stage);
  for (std::string name = "a";; name += "a") {
    const auto order = order_of(stage, name);
    if (std::ranges::find(order, spared) - order.begin() >= 4) return name;
  }
}

void expect_closed(Stage& stage, const std::string& name) {
  for (int round = 0; round < 10; ++round) {  // Well past the delay after which the nodes are lost.
    EXPECT_EQ(code_of(stage.directory().open(name)), Code::unavailable) << "round " << round;
    EXPECT_EQ(code_of(stage.directory().begin_ingest(name, true)), Code::unavailable);
    EXPECT_EQ(code_of(stage.directory().list({})), Code::unavailable);
  }
  stage.clock.sleep(100s);
  EXPECT_EQ(code_of(stage.directory().open(name)), Code::unavailable);
}

TEST(RollBack, ANameStaysClosedWhileItsNewestMarkersAreAway) {
  for (const bool existed : {true, false}) {
    play(8, [&](Stage& stage) {
      stage.start_all();
      const std::string name = name_away_from_controller(stage);
      if (existed) stage.ingest(name);
      const Catalog backup = stage.world.catalog;  // No pulse falls between this and its return.
      const auto newest = stage.ingest(name);
      const NodeSet keepers = stage.world.entry(name).value().keepers;
      for (const NodeId node : keepers) stage.world.kill(node);
      stage.world.replace_catalog(backup);
      expect_closed(stage, name);
      for (const NodeId node : keepers) stage.world.start(node);
      stage.clock.sleep(10s);
      EXPECT_EQ(stage.directory().open(name).value().nonce, newest.nonce);
    });
  }
}

TEST(RollBack, NodesThatTheOldCatalogCallsLostAreStillWaitedFor) {
  play(8, [](Stage& stage) {
    stage.start_all();
    const std::string name = name_away_from_controller(stage);
    stage.ingest(name);
    const NodeSet keepers = stage.world.entry(name).value().keepers;
    for (const NodeId node : keepers) {
      stage.world.kill(node);
      stage.clock.sleep(45s);
    }
    const Catalog backup = stage.world.catalog;
    for (const NodeId node : keepers) stage.world.start(node);
    stage.clock.sleep(20s);
    stage.ingest(name);
    for (const NodeId node : keepers) stage.world.kill(node);
    stage.world.replace_catalog(backup);
    expect_closed(stage, name);
  });
}

TEST(RollBack, OneKeeperDownAndOneWithOldDisksAreOutvoted) {
  play(8, [](Stage& stage) {
    stage.start_all();
    const std::string name = name_away_from_controller(stage);
    const auto order = order_of(stage, name);
    stage.ingest(name);
    const Catalog backup = stage.world.catalog;
    const Disks old = stage.world.machines[order[1]].disks;
    const auto pending = stage.directory().begin_ingest(name, true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    stage.world.kill(order[2]);
    EXPECT_TRUE(stage.directory().commit_ingest(pending, small_scan()));
    for (NodeId node = 0; node < 8; ++node) stage.world.kill(node);
    stage.oracle.damaged.insert(order[1]);
    stage.world.replace_disks(order[1], old);
    stage.world.replace_catalog(backup);
    for (NodeId node = 0; node < 8; ++node) {
      if (node != order[0]) stage.world.start(node);
    }
    for (int attempt = 0; attempt < 5; ++attempt) {
      if (const auto record = stage.directory().open(name)) EXPECT_EQ(record->nonce, pending.nonce);
    }
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.directory().open(name).value().nonce, pending.nonce);
  });
}

TEST(RollBack, ANameStaysClosedWhileTheStandInsThatTookItsMarkerAreAway) {
  for (const std::size_t keepers_away : {3, 6}) {
    play(16, [&](Stage& stage) {
      stage.start_all();
      const std::string name = name_away_from_controller(stage);
      const auto order = order_of(stage, name);
      stage.ingest(name);
      const Catalog backup = stage.world.catalog;
      for (std::size_t k = 0; k < keepers_away; ++k) stage.world.kill(order[k]);
      stage.clock.sleep(12s);
      const auto newest = stage.ingest(name);
      const NodeSet stand_ins = stage.world.entry(name).value().keepers;
      for (NodeId node = 0; node < 16; ++node) stage.world.kill(node);
      stage.world.replace_catalog(backup);
      for (NodeId node = 0; node < 16; ++node) {
        if (!stand_ins.contains(node)) stage.world.start(node);
      }
      expect_closed(stage, name);
      stage.start_all();
      stage.clock.sleep(10s);
      EXPECT_EQ(stage.directory().open(name).value().nonce, newest.nonce);
    });
  }
}

TEST(RollBack, ACopyInTheSameTermDoesNotHideAMarkerBeyondTheSixthNode) {
  for (const bool stand_ins_answer : {true, false}) {
    play(24, [&](Stage& stage) {
      stage.start_all();
      const auto is_member = [](NodeId node) { return node < 3; };
      std::string name = "a";
      while (std::ranges::any_of(std::span<const NodeId>(order_of(stage, name)).first(9), is_member))
        name += "a";
      const auto order = order_of(stage, name);
      stage.ingest(name);
      const Catalog backup = stage.world.catalog;
      const auto pending = stage.directory().begin_ingest(name, true).value();
      EXPECT_TRUE(stage.world.upload(pending, small_scan()));
      for (std::size_t k = 0; k < 6; ++k) stage.world.kill(order[k]);
      EXPECT_TRUE(stage.directory().commit_ingest(pending, small_scan()));
      const NodeSet stand_ins = stage.world.entry(name).value().keepers;
      ASSERT_EQ(stand_ins, (NodeSet{order[6], order[7], order[8]}));
      const std::uint64_t term = stage.world.catalog_term;
      stage.world.replace_catalog(backup);
      stage.world.catalog_term = term;
      for (std::size_t k = 0; k < 6; ++k) stage.world.start(order[k]);
      for (const NodeId node : stand_ins_answer ? NodeSet() : stand_ins) stage.world.kill(node);
      EXPECT_TRUE(ask(stage, order[15], "scan.open", {{"name", name}}).contains("catalog_unavailable"));
      if (!stand_ins_answer) expect_closed(stage, name);
      stage.start_all();
      stage.clock.sleep(10s);
      EXPECT_EQ(stage.directory().open(name).value().nonce, pending.nonce);
    });
  }
}

TEST(RollBack, AMarkerWaitsForAThirdNodeWhileTwoOfFourAreAway) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const Json ingest = ask(stage, 0, "ingest.begin", {{"name", "a"}, {"replace", true}}).at("ingest");
    EXPECT_TRUE(stage.world.upload(ingest, small_scan()));
    for (const NodeId node : {2, 3}) stage.world.kill(node);
    const Json commit{{"ingest", ingest}, {"info", small_scan()}};
    EXPECT_TRUE(ask(stage, 0, "ingest.commit", commit).contains("catalog_unavailable"));
    stage.world.start(2);
    EXPECT_TRUE(ask(stage, 0, "ingest.commit", commit).contains("record"));
    EXPECT_EQ(stage.world.entry("a").value().keepers.size(), 3);
  });
}

TEST(RollBack, ADrainingNodeKeepsTheThirdMarkerIfNoOtherCan) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 1}, {"duty", "draining"}}));
    stage.clock.sleep(5s);
    const Catalog backup = stage.world.catalog;
    const Disks old = stage.world.machines[2].disks;
    stage.world.kill(0);
    stage.ingest("a");
    stage.world.kill(3);
    stage.oracle.damaged.insert(2);
    stage.world.replace_disks(2, old);
    stage.world.replace_catalog(backup);
    for (const NodeId node : {0, 2}) stage.world.start(node);
    stage.clock.sleep(15s);
    EXPECT_EQ(stage.directory().open("a").value().info.version, 2);
  });
}

TEST(RollBack, ADrainingNodeKeepsTheThirdMarkerIfTheSpareIsDown) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const auto order = order_of(stage, "a");
    stage.ingest("a");
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", order[4]}, {"duty", "draining"}}));
    stage.clock.sleep(5s);
    for (const NodeId node : {order[1], order[2]}) stage.world.kill(node);
    stage.clock.sleep(10s);
    const Catalog backup = stage.world.catalog;
    const Disks old = stage.world.machines[order[3]].disks;
    stage.ingest("a");
    stage.world.kill(order[0]);
    stage.oracle.damaged.insert(order[3]);
    stage.world.replace_disks(order[3], old);
    stage.world.replace_catalog(backup);
    for (const NodeId node : {order[1], order[2], order[3]}) stage.world.start(node);
    stage.clock.sleep(15s);
    EXPECT_EQ(stage.directory().open("a").value().info.version, 2);
  });
}

TEST(RollBack, ASpareThatOnlyTheControllerCannotReachKeepsTheThirdMarker) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const NodeId chief = controller(stage);
    std::string name = "a";
    while (order_of(stage, name)[0] != chief) name += "a";
    const auto order = order_of(stage, name);
    stage.world.kill(order[1]);
    stage.world.weather.cuts.insert({chief, order[3]});
    stage.clock.sleep(5s);
    const Json ingest =
        ask(stage, order[2], "ingest.begin", {{"name", name}, {"replace", true}}).at("ingest");
    EXPECT_TRUE(stage.world.upload(ingest, small_scan()));
    ask(stage, order[2], "ingest.commit", {{"ingest", ingest}, {"info", small_scan()}});
    EXPECT_EQ(stage.world.entry(name).value().keepers, (NodeSet{order[0], order[2], order[3]}));
  });
}

TEST(RollBack, ANodeWithAnOldRosterLearnsOfNewKeepersFromThoseThatItAsks) {
  play(4, [](Stage& stage) {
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
    EXPECT_TRUE(ask(stage, 0, "scan.open", {{"name", name}}).contains("catalog_unavailable"));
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

TEST(RollBack, AMarkerOnNodesThatHaveJustJoinedIsNotOverlooked) {
  for (const bool existed : {true, false}) {
    for (const bool old_nodes_hear : {true, false}) {
      for (const char* method : {"scan.open", "scan.list"}) {
        play(4, [&](Stage& stage) {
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
  play(4, [](Stage& stage) {
    stage.start_all();
    std::string name = "a";
    while (std::ranges::min(std::span<const NodeId>(order_among(7, name)).first(3)) < 4) name += "a";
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

TEST(RollBack, ACrowdOfNewNodesDoesNotPushAMarkerOutOfSight) {
  play(4, [](Stage& stage) {
    stage.start_all();
    std::string name = "a";
    while (std::ranges::min(std::span<const NodeId>(order_among(40, name)).first(16)) < 4) name += "a";
    const Catalog backup = stage.world.catalog;
    stage.ingest(name);
    stage.world.kill(controller(stage));  // It would move the marker within seconds.
    NodeSet all;
    for (NodeId node = 0; node < 40; ++node) all.insert(node);
    for (NodeId node = 4; node < 40; ++node) stage.world.start(node);
    stage.clock.sleep(200ms);
    ask(stage, 39, "cluster.status", {{"brief", true}});  // It reads the members.
    stage.clock.sleep(1200ms);
    restart_with(stage, backup, all);
    const auto reply = stage.admin.rpc->call({39, "39"}, "scan.open", {{{"name", name}}}, 10s);
    EXPECT_TRUE(reply && reply->fields.contains("catalog_unavailable"));

    stage.clock.sleep(60s);
    stage.world.counts.clear();
    EXPECT_TRUE(ask(stage, 39, "scan.open", {{"name", name}}).contains("record"));
    EXPECT_EQ(stage.world.counts["marker.ranks"], control::kNearWitnesses);
    const Client node(stage.world, {"node", wire::Role::node});
    const auto ranks = node.rpc->call({39, "39"}, "marker.ranks", {{{"names", {name}}}}, 1s);
    EXPECT_FALSE(ranks.value().fields.contains("newcomer"));
  });
}

TEST(SoundCatalog, NodesThatJoinBesideTwoDeadOnesKeepMarkersOnceThoseAreLost) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (const NodeId node : {2, 3}) stage.world.kill(node);
    for (const NodeId node : {4, 5}) stage.world.start(node);
    stage.clock.sleep(45s);
    EXPECT_EQ(stage.ingest("a").info.version, 2);
    EXPECT_EQ(stage.world.entry("a").value().keepers.size(), 3);
  });
}

TEST(RollBack, ATermEndsIfAnotherNodeHoldsTheSameRevision) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.world.catalog.entries.at(control::key::kController).value = dump((controller(stage) + 1) % 4);
    EXPECT_EQ(stage.calls_during(3s)["election"], 1);
  });
}

TEST(RollBack, AControllerSeesChangesWhoseRevisionsACopyRepeats) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const NodeId chief = controller(stage);
    const auto pulse = [&] { return stage.world.catalog.entries.at(control::key::kPulse).modified; };
    Process process(stage.clock);
    const auto kv = make_kv(stage.world, process, chief);
    const auto order_free = [&](VersionId id) {
      EXPECT_TRUE(
          control::Change().put(control::key::garbage(id), control::Garbage{id, "", 0, {0}}).commit(*kv));
    };
    const auto last_pulse = pulse();
    while (pulse() == last_pulse) stage.clock.sleep(1ms);
    const Catalog backup = stage.world.catalog;
    order_free(1);
    while (stage.world.count_keys(control::key::kChanges) > 0) stage.clock.sleep(100us);
    ASSERT_EQ(pulse(), backup.revision) << "the copy must come back before the next pulse";
    stage.world.replace_catalog(backup);
    order_free(2);
    stage.clock.sleep(100s);
    EXPECT_EQ(stage.world.count_keys(control::key::kGarbage), 0);
  });
}

TEST(RollBack, ANodeStaysForgottenIfTheCatalogIsLostAtOnce) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.kill(3);
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 3}, {"duty", "forgotten"}}));
    for (NodeId node = 0; node < 3; ++node) stage.world.kill(node);
    stage.world.replace_catalog({});
    for (NodeId node = 0; node < 3; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    EXPECT_EQ(Json::parse(stage.world.catalog.entries.at(control::key::member(3)).value).at("duty"),
              "forgotten");
  });
}

TEST(RollBack, AWipedNodeThatStartsFirstDoesNotTakeTheClusterForNew) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (NodeId node = 0; node < 5; ++node) stage.world.kill(node);
    stage.oracle.damaged.insert(0);
    stage.world.replace_disks(0, {});
    stage.world.replace_catalog({});
    stage.world.start(0);
    expect_closed(stage, "a");
    EXPECT_EQ(stage.status().at("catalog"), "needs rebuild");
    stage.start_all();
    EXPECT_TRUE(stage.directory().open("a"));
  });
}

TEST(RollBack, AListingNeverLacksANewName) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const Catalog backup = stage.world.catalog;
    stage.ingest("a");
    stage.world.replace_catalog(backup);
    EXPECT_EQ(stage.directory().list({}).value().scans.size(), 1);
  });
}

TEST(SoundCatalog, ServesANameWhoseKeepersAreAllDown) {
  play(8, [](Stage& stage) {
    stage.start_all();
    const std::string name = name_away_from_controller(stage);
    stage.ingest(name);
    const NodeSet keepers = stage.world.entry(name).value().keepers;
    for (const NodeId node : keepers) stage.world.kill(node);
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

TEST(SoundCatalog, TwoFrozenKeepersDelayAnOpenByAQuarterOfASecond) {
  play(8, [](Stage& stage) {
    stage.start_all();
    const std::string name = name_away_from_controller(stage);
    const auto order = order_of(stage, name);
    stage.ingest(name);
    for (const NodeId node : {order[0], order[1]}) stage.world.machines[node].running->process.pause(10s);
    const Time start = stage.clock.now();
    EXPECT_TRUE(ask(stage, order[2], "scan.open", {{"name", name}}).contains("record"));
    EXPECT_LT(stage.clock.now() - start, 350ms);
  });
}

TEST(SoundCatalog, ForgettingTheSilentNodesOpensTheirNames) {
  play(8, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const NodeSet keepers = stage.world.entry("a").value().keepers;
    for (NodeId node = 0; node < 8; ++node) stage.world.kill(node);
    for (NodeId node = 0; node < 8; ++node) {
      if (!keepers.contains(node)) stage.world.start(node);
    }
    expect_closed(stage, "a");
    for (const NodeId node : keepers)
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "forgotten"}}));
    stage.clock.sleep(3s);
    EXPECT_EQ(stage.ingest("a").info.version, 2);
  });
}

TEST(RollBack, AForcedRebuildOpensEveryName) {
  play(6, [](Stage& stage) {
    stage.start_all();
    for (int scan = 0; scan < 20; ++scan) stage.ingest(std::to_string(scan));
    for (const NodeId node : {4, 5}) stage.world.kill(node);
    stage.world.replace_catalog({});
    stage.clock.sleep(10s);
    EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
    for (int scan = 0; scan < 20; ++scan) EXPECT_TRUE(stage.directory().open(std::to_string(scan)));
  });
}

TEST(DeadVersions, AreFreedAfterARebuildButNotWhileANodeIsAway) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.ingest("a");
    EXPECT_TRUE(stage.world.upload(stage.directory().begin_ingest("b", false).value(), small_scan()));
    stage.world.kill(4);
    stage.world.replace_catalog({});
    EXPECT_EQ(stage.calls_during(200s)["freed"], 0);
    stage.world.start(4);
    stage.clock.sleep(100s);
    EXPECT_EQ(stage.oracle.orphans(), 0);
    EXPECT_TRUE(stage.oracle.gaps().empty());
  });
}

TEST(DeadVersions, AreNotRevivedByAMarkerThatArrivesLate) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const auto pending = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    control::Marker late =
        stage.world.entry("a").value().marker;  // Of a commit that the catalog takes with it.
    late = {.name = "a", .stamp_ms = late.stamp_ms + 1, .version = 2, .record = late.record};
    late.record.value().nonce = pending.nonce;
    stage.world.replace_catalog({});
    stage.clock.sleep(100s);
    EXPECT_EQ(stage.oracle.orphans(), 0);
    const Client node(stage.world, {"node", wire::Role::node});
    EXPECT_TRUE(node.directory->call("marker.put", {{"marker", late}, {"first", true}}));
    EXPECT_NE(stage.directory().open("a").value().nonce, pending.nonce);
  });
}

TEST(DeadVersions, CannotBeCommittedWhenAnOldCatalogShowsThemPending) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const auto pending = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    const Catalog backup = stage.world.catalog;
    stage.world.replace_catalog({});
    stage.clock.sleep(100s);
    EXPECT_EQ(stage.oracle.orphans(), 0);
    stage.world.replace_catalog(backup);
    EXPECT_EQ(code_of(stage.directory().commit_ingest(pending, small_scan())), Code::conflict);
  });
}

TEST(DeadVersions, DoNotReplaceAScanWhenAnOldCatalogShowsThemCommitted) {
  for (const bool existed : {true, false}) {
    play(4, [&](Stage& stage) {
      stage.start_all();
      const auto kept = existed ? stage.ingest("a") : catalog::ScanRecord{};
      const auto pending = stage.directory().begin_ingest("a", true).value();
      EXPECT_TRUE(stage.world.upload(pending, small_scan()));
      control::ScanEntry entry;  // As a commit leaves it, before its marker is sent.
      entry.marker = {
          .name = "a", .stamp_ms = stage.admin.process.unix_ms() + 1000, .version = kept.info.version + 1};
      entry.marker.record = {small_scan(), pending.nonce, pending.layout};
      entry.marker.record->info.name = "a";
      entry.marker.record->info.version = entry.marker.version;
      Catalog backup = stage.world.catalog;
      backup.entries["scan/a"] = {"scan/a", dump(entry), ++backup.revision};
      backup.entries.erase(control::key::pending(entry.marker.record->id()));
      stage.clock.sleep(2s);
      stage.world.replace_catalog({});
      stage.clock.sleep(100s);
      EXPECT_EQ(stage.oracle.orphans(), 0);
      stage.world.replace_catalog(backup);
      stage.clock.sleep(100s);
      const auto opened = stage.directory().open("a");
      EXPECT_EQ(code_of(opened), existed ? std::nullopt : std::optional(Code::not_found));
      EXPECT_EQ(opened.value_or(catalog::ScanRecord{}).nonce, kept.nonce);
      EXPECT_TRUE(stage.oracle.gaps().empty());
    });
  }
}

TEST(DeadVersions, AreFreedFromANodeWithOldDisks) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const Disks old = stage.world.machines[3].disks;
    stage.ingest("a");
    stage.clock.sleep(70s);
    stage.world.replace_disks(3, old);
    stage.world.start(3);
    stage.clock.sleep(100s);
    EXPECT_EQ(stage.oracle.orphans(), 0);
  });
}

// As 0.1.0 left them: with their markers, and no seal.
Disks unsealed(Disks disks) {
  disks.notes.erase("seal");
  return disks;
}

TEST(DeadVersions, AreFreedFromNodesThatGoBackToUnsealedDisksOneAfterAnother) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const auto old =
        std::array{unsealed(stage.world.machines[3].disks), unsealed(stage.world.machines[4].disks)};
    stage.ingest("a");
    stage.clock.sleep(70s);
    for (const NodeId node : {3, 4}) {
      stage.world.replace_disks(node, old.at(node - 3));
      stage.world.replace_catalog({});
      stage.world.start(node);
      stage.clock.sleep(5s);
    }
    stage.clock.sleep(100s);
    EXPECT_EQ(stage.oracle.orphans(), 0);
    EXPECT_TRUE(stage.oracle.gaps().empty());
  });
}

TEST(DeadVersions, AreFreedFromManyUnsealedNodesOnlyIfTheCatalogRanOn) {
  for (const bool ran_on : {true, false}) {
    play(6, [&](Stage& stage) {
      stage.start_all();
      stage.ingest("a");
      std::map<NodeId, Disks> old;
      for (const NodeId node : {3, 4, 5}) old[node] = unsealed(stage.world.machines[node].disks);
      EXPECT_TRUE(stage.directory().remove("a"));
      stage.clock.sleep(70s);
      const Catalog latest = stage.world.catalog;
      for (const auto& [node, disks] : old) stage.world.replace_disks(node, disks);
      if (!ran_on) stage.world.replace_catalog(latest);
      stage.start_all();
      stage.clock.sleep(100s);
      EXPECT_EQ(stage.oracle.orphans(), ran_on ? 0 : 1);
    });
  }
}

TEST(DeadVersions, AreNotGuessedAtWhenTheMarkersWereLostAndTheCatalogWentBack) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const Catalog backup = stage.world.catalog;
    stage.ingest("a");
    for (auto& [node, machine] : stage.world.machines)
      stage.world.replace_disks(node, {machine.disks.extents});
    stage.world.replace_catalog(backup);
    stage.start_all();
    EXPECT_EQ(stage.calls_during(1500s)["freed"], 0);
  });
}

TEST(DeadVersions, AreNotGuessedAtWhenTheMarkersWereLostWithTheCatalog) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (auto& [node, machine] : stage.world.machines)
      stage.world.replace_disks(node, {machine.disks.extents});
    stage.world.replace_catalog({});
    stage.start_all();
    stage.ingest("b");
    EXPECT_EQ(stage.calls_during(1500s)["freed"], 0);
  });
}

}  // namespace
}  // namespace microtome::sim
