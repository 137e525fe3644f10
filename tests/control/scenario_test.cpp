// Single stories on the simulated cluster, where times and counts are exact.
#include "control/kv/table.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

TEST(Directory, FailsAtOnceWhenNothingRunsAndWithinTwoSecondsWhenNothingAnswers) {
  play(5, [](Stage& stage) {
    Time start = stage.clock.now();
    EXPECT_EQ(code_of(stage.directory().open("a")), Code::unavailable);
    EXPECT_EQ(code_of(stage.directory().begin_ingest("a", false)), Code::unavailable);
    EXPECT_LT(stage.clock.now() - start, 50ms);
    stage.start_all();
    for (auto& [node, machine] : stage.world.machines) machine.running->process.pause(10s);
    start = stage.clock.now();
    EXPECT_EQ(code_of(stage.directory().open("a")), Code::unavailable);
    EXPECT_LT(stage.clock.now() - start, 1800ms);
  });
}

TEST(Directory, GivesUpAnOpenWhenItsPatienceEnds) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.world.weather.without_quorum = {0, 1, 2, 3, 4};
    const auto hasty =
        catalog::Directory::make(*stage.admin.rpc, {"0", "1", "2"}, stage.admin.process, 1500ms);
    for (int open = 0; open < 50; ++open) {
      const Time start = stage.clock.now();
      EXPECT_EQ(code_of(hasty->open("a")), Code::unavailable);
      EXPECT_LT(stage.clock.now() - start, 1501ms);
    }
  });
}

TEST(Relay, ANodeOpensThroughAnyOfTheMembersNodesAndNotAtTheCatalog) {
  play(8, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.weather.without_quorum = {7};
    const auto opens = [&] {
      return stage.admin.rpc->call({7, "7"}, "scan.open", {{{"name", "a"}, {"format_level", 2}}}, 10s)
          .value()
          .fields.contains("record");
    };
    EXPECT_TRUE(opens());
    stage.world.machines[0].running->process.pause(10s);
    const Time start = stage.clock.now();
    EXPECT_TRUE(opens());
    EXPECT_LT(stage.clock.now() - start, 60ms);
  });
}

TEST(Relay, ANodeThatRestartsRegistersThroughTheMembersNodesAndNotAtTheCatalog) {
  play(8, [](Stage& stage) {
    stage.start_all();
    stage.world.kill(7);
    stage.world.weather.without_quorum = {7};
    stage.world.start(7);
    stage.clock.sleep(1s);
    const auto status = stage.admin.rpc->call({7, "7"}, "node.status", {Json::object()}, 1s);
    EXPECT_EQ(status.value().fields.at("registered"), true);
  });
}

TEST(Directory, AFrozenNodeCostsAnOpenOneHedge) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (auto& [node, machine] : stage.world.machines) {
      machine.running->process.pause(1s);
      const Time start = stage.clock.now();
      EXPECT_TRUE(stage.directory().open("a"));
      EXPECT_LT(stage.clock.now() - start, 160ms);
      stage.clock.sleep(2s);
    }
  });
}

TEST(Directory, ASlowCatalogIsAskedThroughThreeNodesAtMost) {
  play(12, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (const auto& [delay, asked] : {std::pair(300ms, 1), std::pair(1500ms, 3)}) {
      stage.world.weather.read_delay = delay;
      stage.world.counts.clear();
      EXPECT_TRUE(stage.directory().open("a"));
      EXPECT_EQ(stage.world.counts["scan.open"], asked);
    }
  });
}

TEST(Directory, NodesThatAreCutOffFromTheCatalogArePassedOver) {
  play(8, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (NodeId node = 0; node < 7; ++node) {
      stage.world.weather.without_quorum = {node, node + 1};
      EXPECT_TRUE(stage.directory().open("a"));
    }
  });
}

TEST(Directory, ARosterCoversALayoutThatOnlyOneNodeKnowsYet) {
  play(6, [](Stage& stage) {
    stage.start_all();
    const Json news{{"members", {control::Member{9, "9"}}}, {"settings", nullptr}};
    Client node(stage.world, {"node", wire::Role::node});
    for (NodeId from = 0; from < 6; ++from) {
      for (NodeId to = 0; to < 6; ++to) stage.world.weather.cuts.insert({from, to});
    }
    EXPECT_TRUE(node.rpc->call({5, "5"}, "node.learn", {news}, 1s));
    for (int client = 0; client < 5; ++client) {
      const Client fresh(stage.world, {"user", wire::Role::read});
      EXPECT_EQ(fresh.directory->roster_for({{{0}, {9}}}).value().back().address, "9");
    }
  });
}

TEST(Directory, HintsAreCurrentAndCostTheCatalogNothing) {
  play(6, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.ingest("a");
    stage.ingest("b");
    EXPECT_TRUE(stage.directory().remove("b"));
    stage.world.weather.without_quorum = {0, 1, 2, 3, 4, 5};
    const auto hints = stage.directory().hints({"a", "b", "c"}).value();
    EXPECT_EQ(Json(hints), Json(std::vector<catalog::ScanHint>{{2, 0, false}, {1, 0, true}, {}}));
    EXPECT_EQ(stage.directory().roster().value().size(), 6);
  });
}

TEST(Directory, ListsInPagesWithoutRemovedNames) {
  play(4, [](Stage& stage) {
    stage.start_all();
    for (const char* name : {"ct-1", "ct-2", "ct-3", "ct-é", "mr-Head", "mr-knee"}) stage.ingest(name);
    EXPECT_TRUE(stage.directory().remove("ct-2"));
    const auto listed = [&](const ListOptions& options) {
      const ScanPage page = stage.directory().list(options).value();
      std::string text;
      for (const ScanInfo& scan : page.scans) text += scan.name + " ";
      return text + (page.more ? "more" : "end");
    };
    EXPECT_EQ(listed({.limit = 2}), "ct-1 ct-3 more");
    EXPECT_EQ(listed({.prefix = "ct", .after = "ct-1", .limit = 2}), "ct-3 ct-é end");
    EXPECT_EQ(listed({.contains = "hEAD"}), "mr-Head end");
    EXPECT_EQ(listed({.contains = "scan/"}), "end");
    EXPECT_EQ(listed({.prefix = "ct", .after = "z"}), "end");
  });
}

TEST(Access, RolesAndPrefixesAreEnforced) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("ct-1");
    stage.ingest("mr-1");
    const auto others = stage.directory().begin_ingest("mr-2", false).value();
    const Client reader(stage.world, {"reader", wire::Role::read});
    EXPECT_TRUE(reader.directory->open("mr-1"));
    EXPECT_EQ(code_of(reader.directory->remove("mr-1")), Code::denied);
    EXPECT_EQ(code_of(reader.directory->begin_ingest("x", false)), Code::denied);

    const Client limited(stage.world, {"limited", {wire::Role::admin, "ct-"}});
    catalog::Directory& directory = *limited.directory;
    EXPECT_TRUE(stage.ingest_as(directory, "ct-2"));
    EXPECT_EQ(directory.list({}).value().scans.size(), 2);
    EXPECT_TRUE(directory.list({.prefix = "mr-1"}).value().scans.empty());
    EXPECT_TRUE(directory.list({.prefix = "m"}).value().scans.empty());
    for (const auto code :
         {code_of(directory.open("mr-1")), code_of(directory.open("absent")),
          code_of(directory.hints({"mr-1"})), code_of(directory.remove("mr-1")),
          code_of(directory.begin_ingest("mr-1", true)),
          code_of(directory.commit_ingest(others, small_scan())), code_of(directory.abandon_ingest(others)),
          code_of(directory.call("cluster.rebuild", Json::object())),
          code_of(stage.directory().call("holdings.discard", {{"id", 1}}))}) {
      EXPECT_EQ(code, Code::denied);
    }
  });
}

TEST(Ingest, RivalsEndAsOrderedVersionsOrOneRefusal) {
  play(4, [](Stage& stage) {
    stage.start_all();
    catalog::Directory& directory = stage.directory();
    std::vector<catalog::PendingIngest> rivals;
    for (const bool replace : {false, false, true}) {
      rivals.push_back(directory.begin_ingest("a", replace).value());
      EXPECT_TRUE(stage.world.upload(rivals.back(), small_scan()));
    }
    EXPECT_EQ(directory.commit_ingest(rivals[1], small_scan()).value().info.version, 1);
    EXPECT_EQ(code_of(directory.commit_ingest(rivals[0], small_scan())), Code::conflict);
    EXPECT_EQ(directory.commit_ingest(rivals[2], small_scan()).value().info.version, 2);
    EXPECT_EQ(directory.commit_ingest(rivals[1], small_scan()).value().info.version, 1);  // A repeat.
    EXPECT_EQ(directory.open("a").value().nonce, rivals[2].nonce);
  });
}

TEST(Ingest, OneThatWakesLateCannotCommitAndLeavesNoData) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const auto pending = stage.directory().begin_ingest("a", false).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    for (int renewal = 0; renewal < 5; ++renewal) {
      stage.clock.sleep(25s);
      EXPECT_TRUE(stage.directory().renew_ingest(pending));
    }
    stage.clock.sleep(95s);
    EXPECT_EQ(code_of(stage.directory().commit_ingest(pending, small_scan())), Code::conflict);
    EXPECT_EQ(stage.oracle.orphans(), 0);
    EXPECT_EQ(stage.ingest("a").info.version, 1);
  });
}

TEST(Ingest, ItsNodesCheckThatItIsPendingThroughTheMembersNodes) {
  play(8, [](Stage& stage) {
    stage.start_all();
    const Client caller(stage.world, {"node", wire::Role::node});
    const auto pending = stage.directory().begin_ingest("a", false).value();
    const auto check = [&](NodeId node) {
      return caller.rpc->call({node, std::to_string(node)}, "ingest.renew", {{{"ingest", pending}}}, 1s);
    };
    const std::string row = control::key::pending(catalog::version_id("a", pending.nonce));
    const auto revision = stage.world.catalog.entries.at(row).modified;
    stage.world.weather.without_quorum = {3, 4, 5, 6, 7};  // They cannot call the catalog themselves.
    for (NodeId node = 0; node < 8; ++node) EXPECT_TRUE(check(node));
    EXPECT_EQ(stage.world.catalog.entries.at(row).modified, revision);
    stage.world.weather.without_quorum.clear();
    EXPECT_TRUE(stage.directory().abandon_ingest(pending));
    for (NodeId node = 0; node < 8; ++node) EXPECT_EQ(code_of(check(node)), Code::conflict);
  });
}

TEST(Ingest, WaitsForNodesThatAreStillStarting) {
  play(6, [](Stage& stage) {
    for (NodeId node = 0; node < 6; ++node)
      stage.clock.after(node * 400ms, [&stage, node] { stage.world.start(node); });
    stage.clock.sleep(500ms);
    EXPECT_EQ(stage.ingest("a").layout.members.size(), 6);
  });
}

TEST(Controller, FreesAfterTheGracePeriodAndKeepsTheCatalogFlat) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.clock.sleep(2s);
    const std::size_t keys = stage.world.catalog.entries.size();
    stage.ingest("a");
    EXPECT_EQ(stage.calls_during(59s)["freed"], 0);
    EXPECT_EQ(stage.calls_during(3s)["freed"], 2 * 27);
    stage.world.kill(4);
    stage.clock.sleep(
        2s);  // Until the controller knows, it may announce a move to node 4, and so owe it an order.
    for (int round = 0; round < 100; ++round) stage.ingest("a");
    stage.clock.sleep(70s);
    EXPECT_EQ(stage.world.catalog.entries.size(), keys + 1);  // The one version that node 4 still has.
    stage.world.start(4);
    stage.clock.sleep(70s);
    EXPECT_EQ(stage.world.catalog.entries.size(), keys);
    EXPECT_EQ(stage.oracle.orphans(), 0);
  });
}

TEST(Controller, AtRestItOnlyPingsAndPulses) {
  play(20, [](Stage& stage) {
    stage.start_all();
    for (int scan = 0; scan < 50; ++scan) stage.ingest(std::to_string(scan));
    stage.clock.sleep(10s);
    auto calls = stage.calls_during(100s);
    EXPECT_LE(calls["node.ping"], 20 * 101);
    EXPECT_LE(calls["kv.commit"], 101);
    EXPECT_LE(calls["kv.peek"], 201);
    EXPECT_EQ(calls["kv.rows"], 0);
    EXPECT_EQ(calls.size(), 4) << Json(calls);
  });
}

TEST(Controller, RepairsOnlyAfterTheDelayAndAReturningNodeNeedsNoCopies) {
  play(6, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.kill(5);
    const std::size_t gaps = stage.oracle.gaps().size();
    EXPECT_EQ(stage.status().at("under_replicated"), gaps);
    EXPECT_EQ(stage.calls_during(29s)["copied"], 0);
    EXPECT_EQ(stage.calls_during(6s)["copied"], gaps);
    EXPECT_EQ(stage.status().at("under_replicated"), 0);
    stage.world.start(5);
    EXPECT_EQ(stage.calls_during(70s)["copied"], 0);
    EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3, 4, 5}), std::nullopt);
  });
}

TEST(Controller, VersionsBeyondRepairDoNotHoldUpTheRest) {
  play(4, [](Stage& stage) {
    stage.start_all();
    std::vector<VersionId> doomed;
    for (int scan = 0; scan < 12; ++scan) doomed.push_back(stage.ingest(std::to_string(scan)).id());
    const auto lucky = stage.ingest("z");
    for (auto& [node, machine] : stage.world.machines) {
      for (const VersionId id : doomed) machine.disks.extents.erase(id);
      ++machine.loss_stamp;
    }
    stage.world.machines[0].disks.extents.erase(lucky.id());
    EXPECT_EQ(stage.calls_during(10s)["copied"], share_of(lucky, lucky.layout, 0).size());
    const Json status = stage.status();
    EXPECT_EQ(status.at("under_replicated"), 12 * 27);
    EXPECT_EQ(status.at("repair").at("failing"), 12);
  });
}

TEST(Rebuild, KeepsAnEmptyCatalogClosedWhileAllOfANamesReplicasAreAway) {
  play(7, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const NodeSet replicas = stage.world.entry("a").value().replicas;
    for (const NodeId node : replicas) stage.world.kill(node);
    stage.world.replace_catalog({});
    stage.clock.sleep(100s);
    EXPECT_EQ(code_of(stage.directory().open("a")), Code::unavailable);
    EXPECT_EQ(code_of(stage.directory().begin_ingest("a", false)), Code::unavailable);
    for (const NodeId node : replicas) stage.world.start(node);
    stage.clock.sleep(5s);
    EXPECT_EQ(stage.ingest("a").info.version, 2);
    EXPECT_EQ(stage.world.counts["freed"], 0);
  });
}

TEST(Ingest, HasTheControllerAskAWideGroupAndDoesWithoutIt) {
  play(70, [](Stage& stage) {
    stage.start_all();
    const NodeId controller = stage.status().at("controller");
    const NodeId entry = controller == 10 ? 11 : 10;
    const auto directory =
        catalog::Directory::make(*stage.admin.rpc, {std::to_string(entry)}, stage.admin.process);
    const auto width = [&] { return directory->begin_ingest("a", true).value().layout.members.size(); };
    for (NodeId node = 30; node < 60; ++node) {
      if (node != controller) stage.world.weather.cuts.emplace(entry, node);
    }
    EXPECT_EQ(width(), 70);
    stage.world.weather.cuts = {{entry, controller}};
    EXPECT_EQ(width(), 69);
  });
}

TEST(Controller, EachVersionStaysWithinOneStripeGroup) {
  play(400, [](Stage& stage) {
    stage.start_all();
    std::set<std::size_t> sizes;
    for (int scan = 0; scan < 8; ++scan)
      sizes.insert(stage.ingest(std::to_string(scan)).layout.members.size());
    EXPECT_EQ(sizes, (std::set<std::size_t>{144, 256}));
    EXPECT_EQ(stage.calls_during(5s)["version.fill"], 0);
  });
}

}  // namespace
}  // namespace microtome::sim
