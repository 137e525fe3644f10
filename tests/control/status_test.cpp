// Stories in which an operator acts on what `status` and `drain` say.
#include "client/status.h"

#include "sim/stage.h"

namespace microtome::sim {
namespace {

Result<Json> set_duty(Stage& stage, NodeId node, const char* duty) {
  return stage.directory().call("cluster.drain", {{"node", node}, {"duty", duty}});
}

void unmount(Stage& stage, NodeId node) {
  Machine& machine = stage.world.machines[node];
  stage.oracle.damaged.insert(node);
  machine.disks = {};
  machine.confirmed.clear();
  machine.ailments.unmounted = true;
  ++machine.loss_stamp;
}

void restart_four(Stage& stage, const Catalog& catalog) {
  for (NodeId node = 0; node < stage.world.initial_nodes; ++node) stage.world.kill(node);
  stage.clock.sleep(2s);
  stage.world.replace_catalog(catalog);
  for (NodeId node = 0; node < 4; ++node) stage.world.start(node);
}

TEST(Status, NamesTheSilentNodesThatKeepScansClosedThoughTheyHoldNoData) {
  play(6, [](Stage& stage) {
    const auto awaited = [&] { return stage.status().value("awaited_nodes", NodeSet()); };
    stage.start_all();
    for (const NodeId node : {4, 5}) EXPECT_TRUE(set_duty(stage, node, "draining"));
    stage.ingest("a");
    for (const NodeId node : {4, 5}) stage.world.kill(node);
    EXPECT_TRUE(stage.directory().open("a"));
    EXPECT_EQ(awaited(), NodeSet());
    restart_four(stage, stage.world.catalog);
    for (const Duration wait : {10s, 100s}) {  // Before and after they are lost.
      stage.clock.sleep(wait);
      EXPECT_EQ(code_of(stage.directory().open("a")), Code::unavailable);
      EXPECT_EQ(awaited(), NodeSet({4, 5}));
    }
    stage.world.start(4);
    stage.clock.sleep(5s);
    EXPECT_TRUE(stage.directory().open("a"));
    EXPECT_EQ(awaited(), NodeSet());
  });
}

client::Status status_through(Stage& stage, NodeId node) {
  const auto only = catalog::Directory::make(*stage.admin.rpc, {std::to_string(node)}, stage.admin.process);
  return client::ask_status(*only, *stage.admin.rpc, stage.admin.process).value();
}

TEST(Status, MissesNoCopyBehindABadLink) {
  play(6, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.clock.sleep(5s);
    stage.world.weather.cuts.insert({{3, 4}, {4, 3}});
    const client::Status status = status_through(stage, 3);
    EXPECT_EQ(status.report.at("under_replicated"), 0);
    EXPECT_EQ(status.report.at("nodes").at(4).at("state"), "up");
    EXPECT_EQ(status.first, 3);
    EXPECT_EQ(status.unreached, std::vector<NodeId>{4});
  });
}

TEST(Status, CallsNoScanUnreadableThatOnlyTheControllerCannotReach) {
  play(6, [](Stage& stage) {
    stage.start_all();
    for (const char* name : {"a", "b", "c"}) stage.ingest(name);
    stage.clock.sleep(5s);
    const NodeId controller = stage.status().at("controller");
    stage.world.weather.cuts = {{controller, (controller + 1) % 6}, {controller, (controller + 2) % 6}};
    std::size_t unreadable = 0;
    for (int look = 0; look < 8; ++look) {
      stage.clock.sleep(6s);
      const Json report = status_through(stage, (controller + 3) % 6).report;
      unreadable += report.at("damaged_scans").size() + report.at("unreachable_scans").size();
    }
    EXPECT_EQ(unreadable, 0);
  });
}

TEST(Status, InALargeClusterANodeCallsOnlyThoseThatTheControllerMisses) {
  static constexpr NodeId kNodes = 20;
  play(kNodes, [](Stage& stage) {
    stage.start_all();
    stage.clock.sleep(5s);
    const NodeId controller = stage.status().at("controller");
    const NodeId asked = (controller + 7) % kNodes;
    const NodeId missed = (controller + 8) % kNodes;
    const auto nodes_up = [&] {
      const Json nodes = status_through(stage, asked).report.at("nodes");
      return std::count_if(nodes.begin(), nodes.end(),
                           [](const Json& one) { return one.at("state") == "up"; });
    };
    auto& cuts = stage.world.weather.cuts;
    cuts = {{controller, missed}};
    for (NodeId node = 0; node < kNodes; ++node) {
      if (node != controller && node != missed && node != asked) cuts.emplace(asked, node);
    }
    EXPECT_EQ(nodes_up(), kNodes);
    cuts.clear();
    stage.world.kill(controller);
    EXPECT_EQ(nodes_up(), kNodes - 1);
  });
}

TEST(Status, ShowsTheQuorumsSideOfASplitThatHasJustBegun) {
  play(9, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (NodeId small = 6; small < 9; ++small) {
      stage.world.weather.without_quorum.insert(small);
      for (NodeId large = 0; large < 6; ++large)
        stage.world.weather.cuts.insert({{small, large}, {large, small}});
    }
    const client::Status status = status_through(stage, 8);
    EXPECT_EQ(status.report.at("catalog"), "ok");
    EXPECT_EQ(status.unreached, (std::vector<NodeId>{0, 1, 2, 3, 4, 5}));
  });
}

// As when its machine cannot resolve names.
TEST(Status, ShowsTheQuorumThoughTheFirstNodeCannotEvenCallItself) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.world.weather.cuts_refuse = true;
    stage.world.weather.without_quorum.insert(0);
    for (NodeId other = 0; other < 4; ++other) stage.world.weather.cuts.insert({0, other});
    stage.clock.sleep(20s);
    for (int run = 0; run < 20; ++run) EXPECT_EQ(status_through(stage, 0).report.at("catalog"), "ok");
  });
}

TEST(Status, DoesNotWaitForTheReportOfANodeThatIsCutOffFromAllOthers) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.weather.without_quorum.insert(4);
    for (NodeId other = 0; other < 4; ++other) stage.world.weather.cuts.insert({{4, other}, {other, 4}});
    stage.clock.sleep(5s);
    const Time start = stage.clock.now();
    EXPECT_NE(status_through(stage, 3).report.at("under_replicated"), 0);
    EXPECT_LT(stage.clock.now() - start, 1s);
  });
}

// A report is made by one node, and no node reaches both sides. Clients do.
TEST(Status, CallsNoScanDamagedThatClientsReadAcrossASplit) {
  play(6, [](Stage& stage) {
    stage.start_all();
    for (const char* name : {"a", "b", "c"}) stage.ingest(name);
    stage.world.weather.cuts_refuse = true;
    for (const NodeId small : {4, 5}) {
      stage.world.weather.without_quorum.insert(small);
      for (NodeId large = 0; large < 4; ++large)
        stage.world.weather.cuts.insert({{small, large}, {large, small}});
    }
    stage.clock.sleep(100s);
    const client::Status status = status_through(stage, 0);
    EXPECT_EQ(status.report.at("damaged_scans"), Json::array());
    EXPECT_EQ(status.report.at("unreachable"), 0);
    EXPECT_EQ(status.unreached, (std::vector<NodeId>{4, 5}));
    for (const NodeId small : {4, 5}) stage.world.kill(small);
    EXPECT_NE(status_through(stage, 0).report.at("damaged_scans"), Json::array());
  });
}

TEST(Status, FindsABrokenLinkBetweenTwoOtherNodes) {
  play(6, [](Stage& stage) {
    stage.start_all();
    const Json report = stage.status();
    const auto links = [&] {
      return client::find_broken_links(report, *stage.admin.rpc, stage.admin.process);
    };
    EXPECT_EQ(links(), client::BrokenLinks());
    stage.world.weather.cuts.insert({{3, 4}, {4, 3}});
    stage.world.kill(5);
    EXPECT_EQ(links(), (client::BrokenLinks{{3, {4}}, {4, {3}}}));
  });
}

TEST(Status, NamesEveryHarmedScanThoughOneReplyHoldsOnlyAFew) {
  play(6, [](Stage& stage) {
    stage.start_all();
    for (const char* name : {"a", "b", "c", "d", "e"}) stage.ingest(name);
    for (const NodeId node : {4, 5}) stage.world.kill(node);
    for (const char* list : {"unreachable_scans", "damaged_scans"}) {
      const Json all = stage.status().at(list);
      EXPECT_GT(all.size(), 2);
      EXPECT_EQ(stage.directory().call("cluster.status", {{"names", {{"bytes", 8}}}}).value().at(list).size(),
                2);
      const auto paged = client::ask_status(stage.directory(), *stage.admin.rpc, stage.admin.process, 8);
      EXPECT_EQ(paged.value().report.at(list), all);
      stage.clock.sleep(100s);
    }
  });
}

TEST(Status, NamesDataOfNoScanOnAReadOnlyDisk) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    Machine& machine = stage.world.machines.at(3);
    machine.disks.extents[7].insert(0);
    for (const bool read_only : {true, false}) {
      machine.ailments.read_only = read_only;
      machine.harmed = stage.clock.now();
      ++machine.loss_stamp;
      stage.clock.sleep(10s);
      const Json named{{{"id", "0000000000000007"}, {"nodes", {3}}}};
      EXPECT_EQ(stage.status().at("unfreeable_versions"), read_only ? named : Json::array());
    }
  });
}

TEST(Status, IsMadeOnceIfTheSilentNodesAreDeadOrFrozen) {
  play(6, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.kill(4);
    stage.world.machines[5].running->process.pause(10s);
    stage.world.counts.clear();
    const client::Status status = status_through(stage, 3);
    EXPECT_EQ(stage.world.counts["cluster.status"], 1);
    EXPECT_NE(status.report.at("under_replicated"), 0);
    EXPECT_TRUE(status.unreached.empty());
  });
}

TEST(Status, CallsNoNodeDrainedWhileTheCatalogCannotShowItsIngests) {
  play(5, [](Stage& stage) {
    stage.start_all();
    EXPECT_TRUE(stage.directory().begin_ingest("a", true));
    EXPECT_TRUE(set_duty(stage, 4, "draining"));
    EXPECT_EQ(stage.status().at("nodes").at(4).at("state"), "draining");
    stage.world.weather.without_quorum = {0, 1, 2, 3, 4};
    const Json status = stage.status();
    EXPECT_EQ(status.at("catalog"), "no quorum");
    EXPECT_EQ(status.at("nodes").at(4).at("state"), "draining");
  });
}

TEST(DisklessNode, IsForgottenWithAWarningOfItsOnlyCopies) {
  for (const Duration wait : {3s, 100s}) {  // Before and after it is lost.
    play(5, [&](Stage& stage) {
      stage.start_all();
      for (const char* name : {"a", "b", "c"}) stage.ingest(name);
      for (const NodeId node : {3, 4}) unmount(stage, node);
      stage.clock.sleep(wait);
      const Json status = stage.status();
      EXPECT_GT(status.at("lost"), 0);
      EXPECT_GT(status.at("nodes").at(3).at("needed_by"), 0);
      EXPECT_EQ(status.at("nodes").at(2).at("needed_by"), 0);
      EXPECT_GT(set_duty(stage, 3, "forgotten").value_or(Json::object()).value("needed_by", 0), 0);
    });
  }
}

TEST(NodeWithAFailedDisk, IsForgottenWithAWarningIfExtentsAreLost) {
  for (const bool loses : {false, true}) {
    play(5, [&](Stage& stage) {
      stage.start_all();
      const auto record = stage.ingest("a");
      const auto [node, partner] = record.placement()->holders(0).first_two();
      stage.world.machines[node].ailments.absent_disks = 1;
      for (const NodeId holder : loses ? NodeSet{node, partner} : NodeSet{node}) {
        stage.oracle.damaged.insert(holder);
        Machine& machine = stage.world.machines[holder];
        machine.disks.extents.at(record.id()).erase(0);
        ++machine.loss_stamp;
      }
      EXPECT_TRUE(set_duty(stage, node, "draining"));
      stage.clock.sleep(100s);  // Until no layout or trim remembers what the node had.
      const Json nodes = stage.status().at("nodes");
      EXPECT_EQ(nodes.at(node).at("state"), "drained");
      EXPECT_EQ(nodes.at(node).at("needed_by"), loses ? 1 : 0);
      EXPECT_EQ(nodes.at(partner).at("needed_by"), 0);
      EXPECT_EQ(set_duty(stage, node, "forgotten").value().at("needed_by"), loses ? 1 : 0);
    });
  }
}

TEST(DisklessNode, ThatWasLostAndRepairedIsNotAwaitedByAnEmptyCatalog) {
  for (const bool was_off : {false, true}) {  // It has then not heard that it is lost.
    play(6, [&](Stage& stage) {
      stage.start_all();
      const auto kept = stage.ingest("a");
      if (was_off) stage.world.kill(4);
      unmount(stage, 4);
      stage.clock.sleep(100s);
      restart_four(stage, {});
      stage.world.start(4);
      stage.clock.sleep(15s);
      EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord{}).nonce, kept.nonce) << was_off;
    });
  }
}

}  // namespace
}  // namespace microtome::sim
