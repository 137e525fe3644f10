// Stories in which the catalog or a node's disks go back in time.
#include "replicas.h"

namespace microtome::sim {
namespace {

TEST(RollBack, ANameStaysClosedWhileItsNewestCommitRecordsAreAway) {
  for (const bool existed : {true, false}) {
    play_both_ways(8, [&](Stage& stage) {
      stage.start_all();
      const std::string name = name_away_from_controller(stage);
      if (existed) stage.ingest(name);
      const Catalog backup = stage.world.catalog;  // No pulse falls between this and its return.
      const auto newest = stage.ingest(name);
      const NodeSet replicas = stage.world.entry(name).value().replicas;
      for (const NodeId node : replicas) stage.world.kill(node);
      stage.world.replace_catalog(backup);
      expect_closed(stage, name);
      for (const NodeId node : replicas) stage.world.start(node);
      stage.clock.sleep(10s);
      EXPECT_EQ(stage.directory().open(name).value().nonce, newest.nonce);
    });
  }
}

TEST(RollBack, NodesThatTheOldCatalogCallsLostAreStillWaitedFor) {
  play_both_ways(8, [](Stage& stage) {
    stage.start_all();
    const std::string name = name_away_from_controller(stage);
    stage.ingest(name);
    const NodeSet replicas = stage.world.entry(name).value().replicas;
    for (const NodeId node : replicas) {
      stage.world.kill(node);
      stage.clock.sleep(45s);
    }
    const Catalog backup = stage.world.catalog;
    for (const NodeId node : replicas) stage.world.start(node);
    stage.clock.sleep(20s);
    stage.ingest(name);
    for (const NodeId node : replicas) stage.world.kill(node);
    stage.world.replace_catalog(backup);
    expect_closed(stage, name);
  });
}

TEST(RollBack, AnIngestThatARebuildHasFreedCannotCommitInAnotherOldCatalog) {
  play(4, [](Stage& stage) {
    stage.start_all();
    catalog::Directory& directory = stage.directory();
    EXPECT_TRUE(directory.call("cluster.settings", {{"grace_s", 2}}));
    const auto kept = stage.ingest("a");
    const auto pending = directory.begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    const Catalog behind = stage.world.catalog;
    EXPECT_TRUE(directory.abandon_ingest(directory.begin_ingest("a", true).value()));
    stage.clock.sleep(5s);
    const Catalog level = stage.world.catalog;
    stage.world.replace_catalog(behind);
    EXPECT_TRUE(directory.list({}));
    stage.clock.sleep(15s);
    EXPECT_EQ(stage.oracle.orphans(), 0);
    stage.world.replace_catalog(level);
    EXPECT_EQ(code_of(directory.commit_ingest(pending, small_scan())), Code::conflict);
    EXPECT_EQ(directory.open("a").value().nonce, kept.nonce);
  });
}

TEST(RollBack, OneReplicaDownAndOneWithOldDisksAreOutvoted) {
  play_both_ways(8, [](Stage& stage) {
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

TEST(RollBack, ANameStaysClosedWhileTheStandInsThatTookItsCommitRecordAreAway) {
  for (const std::size_t replicas_away : {3, 6}) {
    play_both_ways(16, [&](Stage& stage) {
      stage.start_all();
      const std::string name = name_away_from_controller(stage);
      const auto order = order_of(stage, name);
      stage.ingest(name);
      const Catalog backup = stage.world.catalog;
      for (std::size_t k = 0; k < replicas_away; ++k) stage.world.kill(order[k]);
      stage.clock.sleep(12s);
      const auto newest = stage.ingest(name);
      const NodeSet stand_ins = stage.world.entry(name).value().replicas;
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

TEST(RollBack, ACopyInTheSameTermDoesNotHideACommitRecordBeyondTheSixthNode) {
  for (const bool stand_ins_answer : {true, false}) {
    play_both_ways(24, [&](Stage& stage) {
      stage.start_all();
      const auto is_member = [](NodeId node) { return node < 3; };
      std::string name = "a";
      while (std::ranges::any_of(std::span<const NodeId>(order_of(stage, name)).first(10), is_member))
        name += "a";
      const auto order = order_of(stage, name);
      stage.ingest(name);
      const Catalog backup = stage.world.catalog;
      const auto pending = stage.directory().begin_ingest(name, true).value();
      EXPECT_TRUE(stage.world.upload(pending, small_scan()));
      for (std::size_t k = 0; k < 6; ++k) stage.world.kill(order[k]);
      EXPECT_TRUE(stage.directory().commit_ingest(pending, small_scan()));
      const NodeSet stand_ins = stage.world.entry(name).value().replicas;
      ASSERT_EQ(stand_ins, (NodeSet{order[6], order[7], order[8], order[9]}));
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

TEST(RollBack, ACommitRecordWaitsForAThirdNodeWhileTwoOfFourAreAway) {
  play_both_ways(4, [](Stage& stage) {
    stage.start_all();
    const Json ingest = ask(stage, 0, "ingest.begin", {{"name", "a"}, {"replace", true}}).at("ingest");
    EXPECT_TRUE(stage.world.upload(ingest, small_scan()));
    for (const NodeId node : {2, 3}) stage.world.kill(node);
    const Json commit{{"ingest", ingest}, {"info", small_scan()}};
    EXPECT_TRUE(ask(stage, 0, "ingest.commit", commit).contains("catalog_unavailable"));
    stage.world.start(2);
    EXPECT_TRUE(ask(stage, 0, "ingest.commit", commit).contains("record"));
    EXPECT_EQ(stage.world.entry("a").value().replicas.size(), 3);
  });
}

TEST(RollBack, ADrainingNodeKeepsTheThirdCommitRecordIfNoOtherCan) {
  play_both_ways(4, [](Stage& stage) {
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

TEST(RollBack, ADrainingNodeKeepsTheThirdCommitRecordIfTheSpareIsDown) {
  play_both_ways(5, [](Stage& stage) {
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

TEST(RollBack, ASpareThatOnlyTheControllerCannotReachKeepsTheThirdCommitRecord) {
  play_both_ways(4, [](Stage& stage) {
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
    EXPECT_EQ(stage.world.entry(name).value().replicas, (NodeSet{order[0], order[2], order[3]}));
  });
}

TEST(RollBack, ATermEndsIfAnotherNodeHoldsTheSameRevision) {
  play_both_ways(4, [](Stage& stage) {
    stage.start_all();
    stage.world.catalog.entries.at(control::key::kController).value = dump((controller(stage) + 1) % 4);
    EXPECT_EQ(stage.calls_during(3s)["election"], 1);
  });
}

TEST(RollBack, AControllerSeesChangesWhoseRevisionsACopyRepeats) {
  play_both_ways(4, [](Stage& stage) {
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
  play_both_ways(4, [](Stage& stage) {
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
  play_both_ways(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (NodeId node = 0; node < 5; ++node) stage.world.kill(node);
    stage.oracle.damaged.insert(0);
    stage.world.replace_disks(0, {});
    stage.world.replace_catalog({});
    stage.world.start(0);
    expect_closed(stage, "a");
    EXPECT_EQ(stage.status().at("catalog"), "not founded");
    stage.start_all();
    EXPECT_TRUE(stage.directory().open("a"));
  });
}

void restart(Stage& stage) {
  for (NodeId node = 0; node < stage.world.initial_nodes; ++node) stage.world.kill(node);
  stage.clock.sleep(2s);  // Until no heartbeat is on its way.
  stage.world.replace_catalog(stage.world.catalog);
  stage.start_all();
}

// The name's metadata replicas start beside an empty or old catalog, and before the disks with their commit
// records are mounted.
void start_without_disks(Stage& stage, const Catalog& catalog, const Ailments& ailments) {
  const NodeSet replicas = stage.world.entry("a").value().replicas;
  for (NodeId node = 0; node < stage.world.initial_nodes; ++node) stage.world.kill(node);
  for (const NodeId node : replicas) {
    stage.world.machines[node].disks = {};
    stage.world.machines[node].ailments = ailments;
  }
  stage.oracle.damaged = replicas;
  stage.world.replace_catalog(catalog);
  stage.start_all();
}

TEST(RollBack, NodesThatHaveNotReadTheirDisksAreNoWitnesses) {
  for (const Ailments& ailments : {Ailments{.unmounted = true}, Ailments{.absent_disks = 2}}) {
    for (const bool empty : {true, false}) {
      play(6, [&](Stage& stage) {
        stage.world.keeps_records = false;
        stage.start_all();
        const Catalog backup = empty ? Catalog() : stage.world.catalog;
        const auto kept = stage.ingest("a");
        std::map<NodeId, Disks> disks;
        for (const auto& [node, machine] : stage.world.machines) disks[node] = machine.disks;
        start_without_disks(stage, backup, ailments);
        expect_closed(stage, "a");
        for (auto& [node, machine] : stage.world.machines) {
          machine.disks = disks[node];
          machine.ailments = {};
          ++machine.loss_stamp;
        }
        stage.clock.sleep(10s);
        EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord{}).nonce, kept.nonce);
      });
    }
  }
}

TEST(RollBack, UnreadDisksCanBeGivenUp) {
  play(6, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    start_without_disks(stage, stage.world.catalog, {.absent_disks = 2});
    expect_closed(stage, "a");
    EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
    stage.clock.sleep(10s);
    EXPECT_TRUE(stage.directory().open("a"));
    EXPECT_TRUE(stage.directory().list({}));
    restart(stage);
    EXPECT_TRUE(stage.directory().open("a"));
  });
}

TEST(RollBack, DisksThatFailedWhileTheirNodesRanAreNotAwaitedUnlessTheyReturned) {
  play(6, [](Stage& stage) {
    const auto set_absent = [&](int disks) {
      for (auto& [node, machine] : stage.world.machines) {
        machine.ailments.absent_disks = disks;
        ++machine.loss_stamp;
      }
    };
    stage.start_all();
    stage.ingest("a");
    set_absent(2);
    stage.clock.sleep(5s);
    restart(stage);
    EXPECT_TRUE(stage.directory().open("a"));
    set_absent(0);
    stage.clock.sleep(5s);
    set_absent(2);
    restart(stage);
    expect_closed(stage, "a");
  });
}

TEST(RollBack, TheLatestListOfSparedDisksCountsBesideAReadOnlyDisksOlderOne) {
  for (const auto& [older, latest] : {std::pair{1, 2}, {2, 1}}) {
    play(6, [&](Stage& stage) {
      const auto set_absent = [&](int disks) {
        for (auto& [node, machine] : stage.world.machines) {
          machine.ailments.absent_disks = disks;
          ++machine.loss_stamp;
        }
        stage.clock.sleep(5s);
      };
      stage.start_all();
      stage.ingest("a");
      set_absent(older);
      for (auto& [node, machine] : stage.world.machines) machine.disks.frozen_notes = machine.disks.notes;
      restart(stage);
      set_absent(latest);
      for (NodeId node = 0; node < stage.world.initial_nodes; ++node) stage.world.kill(node);
      set_absent(2);
      stage.start_all();
      if (latest < 2) return expect_closed(stage, "a");
      EXPECT_TRUE(stage.directory().open("a"));
    });
  }
}

TEST(RollBack, AListingNeverLacksANewName) {
  play_both_ways(5, [](Stage& stage) {
    stage.start_all();
    const Catalog backup = stage.world.catalog;
    stage.ingest("a");
    stage.world.replace_catalog(backup);
    EXPECT_EQ(stage.directory().list({}).value().scans.size(), 1);
  });
}

TEST(RollBack, AForcedRebuildOpensEveryName) {
  play_both_ways(6, [](Stage& stage) {
    stage.start_all();
    for (int scan = 0; scan < 20; ++scan) stage.ingest(std::to_string(scan));
    for (const NodeId node : {4, 5}) stage.world.kill(node);
    stage.world.replace_catalog({});
    stage.clock.sleep(10s);
    EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
    for (int scan = 0; scan < 20; ++scan) EXPECT_TRUE(stage.directory().open(std::to_string(scan)));
  });
}

}  // namespace
}  // namespace microtome::sim
