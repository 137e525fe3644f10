// What a loss, a drain, growth and a third copy move, and what they leave alone.
#include "base/dealing.h"
#include "seeds.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

struct Site {
  Site(Stage& on, std::uint32_t racks, int scans, int copies = 2) : stage(on), world(on.world) {
    for (NodeId node = 0; node < world.initial_nodes && racks > 0; ++node)
      world.machines[node].rack = 1 + (node % racks);
    stage.start_all();
    EXPECT_TRUE(set({{"copies", copies}, {"lost_after_s", 6}, {"grace_s", 2}}));
    for (int scan = 0; scan < scans; ++scan) stage.ingest(names.emplace_back(std::to_string(scan)));
  }

  [[nodiscard]] Result<Json> set(const Json& settings) const {
    return stage.directory().call("cluster.settings", settings);
  }
  [[nodiscard]] catalog::ScanRecord record(const std::string& name) const {
    return world.entry(name).value().commit.record.value();
  }
  [[nodiscard]] std::size_t stored(NodeId node) const {
    std::size_t extents = 0;
    for (const auto& [id, held] : world.machines.at(node).disks.extents) extents += held.size();
    return extents;
  }
  [[nodiscard]] std::size_t stored() const {
    std::size_t extents = 0;
    for (const auto& [node, machine] : world.machines) extents += machine.running ? stored(node) : 0;
    return extents;
  }
  // All nodes get one size, so the fullest have little or no room.
  void fill_to(std::size_t percent) {
    const std::size_t capacity = stored() * 100 / percent / world.machines.size();
    for (auto& [node, machine] : world.machines) machine.ailments.capacity = capacity;
    stage.clock.sleep(3s);
  }
  // Returns how many extents it held.
  std::size_t kill_disk(NodeId node, int disks) {
    Machine& machine = world.machines.at(node);
    const std::size_t before = stored(node);
    for (const std::string& name : names) {
      const catalog::ScanRecord scan = record(name);
      const Dealing dealing = catalog::dealing_of(scan.layout);
      if (const auto held = machine.disks.extents.find(scan.id()); held != machine.disks.extents.end())
        std::erase_if(held->second,
                      [&](ExtentId extent) { return dealing.disk(scan.id(), node, extent, disks) == 1; });
    }
    machine.ailments.disks = disks;
    ++machine.loss_stamp;
    machine.harmed = stage.clock.now();
    return before - stored(node);
  }
  // The fewest running nodes, or racks, among the holders that really have any one extent.
  [[nodiscard]] std::size_t least_spread(bool by_rack) const {
    std::size_t least = Holders::kMaxCopies;
    for (const std::string& name : names) {
      const catalog::ScanRecord scan = record(name);
      const auto placement = scan.placement();
      const VersionId id = scan.id();
      for (ExtentId extent = 0; extent < geometry::extent_count(scan.shape()); ++extent) {
        std::set<std::uint32_t> places;
        for (const NodeId node : placement->holders(extent)) {
          const Machine& machine = world.machines.at(node);
          if (machine.running && world.holds(node, id, extent)) places.insert(by_rack ? machine.rack : node);
        }
        least = std::min(least, places.size());
      }
    }
    return least;
  }

  Stage& stage;
  World& world;
  std::vector<std::string> names;
};

TEST(Moves, ALossADrainAndANewNodeCopyOnlyWhatTheyMustInAFullCluster) {
  play(30, [](Stage& stage) {
    Site site(stage, 5, 60);
    site.fill_to(88);
    stage.world.kill(7);
    EXPECT_EQ(stage.calls_during(30s)["copied"], site.stored(7));
    EXPECT_EQ(site.least_spread(true), 2);
    const std::size_t share = site.stored(8);
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 8}, {"duty", "draining"}}));
    EXPECT_EQ(stage.calls_during(30s)["copied"], share);
    EXPECT_EQ(site.stored(8), 0);
    stage.world.machines[30].rack = 1;
    stage.world.start(30);
    const std::size_t copied = stage.calls_during(20s)["copied"];
    EXPECT_EQ(copied, site.stored(30));
    EXPECT_GT(copied, share / 2);
    EXPECT_EQ(site.least_spread(true), 2);
    EXPECT_TRUE(stage.ingest_as(stage.directory(), "later"));
  });
}

TEST(Moves, ALossAndAReturnTouchOnlyTheScansWithDataThere) {
  play(26, [](Stage& stage) {
    const Site site(stage, 0, 12);
    const auto held = stage.world.machines[9].disks.extents;
    ASSERT_LT(held.size(), site.names.size());
    stage.world.kill(9);
    stage.clock.sleep(15s);
    EXPECT_EQ(stage.status().at("repair").at("jobs"), 0);
    EXPECT_EQ(site.least_spread(false), 2);
    stage.world.start(9);
    EXPECT_EQ(stage.calls_during(20s)["copied"], 0);
    for (const std::string& name : site.names) {
      EXPECT_EQ(site.record(name).layout_epoch, held.contains(site.record(name).id()) ? 2 : 0);
      EXPECT_TRUE(site.record(name).layout.fresh());
    }
  });
}

TEST(Moves, ARepairOfARackThatCannotFitLeavesRoomForIngestsAndSaysSo) {
  play(10, [](Stage& stage) {
    Site site(stage, 5, 60);
    site.fill_to(88);
    stage.world.counts.clear();
    for (const NodeId node : {4, 9}) stage.world.kill(node);
    stage.clock.sleep(60s);
    const Json status = stage.status();
    EXPECT_GT(status.at("one_copy"), 0);
    EXPECT_GT(status.at("repair").at("without_room"), 0);
    EXPECT_EQ(stage.world.counts["refused write"], 0);
    const std::size_t capacity = 8 * stage.world.machines[0].ailments.capacity;
    EXPECT_GT(site.stored(), capacity * 97 / 100);
    EXPECT_LT(site.stored(), capacity * 99 / 100);
    EXPECT_TRUE(stage.ingest_as(stage.directory(), "later"));
    for (const NodeId node : {4, 9}) stage.world.start(node);
    stage.clock.sleep(60s);
    EXPECT_EQ(site.least_spread(true), 2);
    EXPECT_EQ(site.stored(), 61 * 2 * 27);
  });
}

TEST(Moves, ADeadDiskIsRefilledByItsCellAndItsReplacementGetsItsShareBack) {
  play(12, [](Stage& stage) {
    Site site(stage, 0, 0);
    const ScanInfo large{.volume = {.dims = {600, 600, 600}}};
    for (const char* name : {"a", "b"}) {  // The few cubes that one scan has on a disk can fall unevenly.
      const auto pending = stage.directory().begin_ingest(site.names.emplace_back(name), false).value();
      ASSERT_TRUE(stage.world.upload(pending, large));
      ASSERT_TRUE(stage.directory().commit_ingest(pending, large));
    }
    const std::size_t before = site.stored();
    const std::size_t share = site.stored(5);
    for (auto& [node, machine] : stage.world.machines) machine.ailments.write_time = 500ms;
    const std::size_t lost = site.kill_disk(5, 4);
    EXPECT_EQ(stage.calls_during(500ms * lost / 5)["copied"], lost);
    EXPECT_EQ(site.least_spread(false), 2);
    EXPECT_EQ(site.stored(5), share - lost);
    stage.clock.sleep(15min);
    EXPECT_EQ(site.stored(5), share);
    EXPECT_EQ(site.stored(), before);
  });
}

// Its few cubes can fall unevenly, so the node that takes most sets the pace.
TEST(Moves, ADeadDiskWithOneScanIsRefilledByManyNodesAtOnce) {
  play(12, [](Stage& stage) {
    Site site(stage, 0, 0);
    const ScanInfo large{.volume = {.dims = {600, 600, 600}}};
    const auto pending = stage.directory().begin_ingest(site.names.emplace_back("a"), false).value();
    ASSERT_TRUE(stage.world.upload(pending, large));
    ASSERT_TRUE(stage.directory().commit_ingest(pending, large));
    for (auto& [node, machine] : stage.world.machines) machine.ailments.write_time = 500ms;
    const std::size_t whole = site.stored();
    site.kill_disk(5, 4);
    std::vector<std::size_t> taken(12);
    for (NodeId node = 0; node < 12; ++node) taken[node] = site.stored(node);
    Duration took{};
    for (; site.stored() < whole && took < 5min; took += 1s) stage.clock.sleep(1s);
    for (NodeId node = 0; node < 12; ++node) taken[node] = site.stored(node) - taken[node];
    EXPECT_GE(12 - std::ranges::count(taken, 0), 5);
    EXPECT_LE(took, (500ms * std::ranges::max(taken)) + 10s);
  });
}

TEST(Moves, ANodeThatIsMostlyAwayIsLostAndHoldsUpNoRepair) {
  play(8, [](Stage& stage) {
    const Site site(stage, 4, 8);
    EXPECT_TRUE(site.set({{"lost_after_s", 30}}));
    stage.world.kill(7);
    stage.clock.sleep(20s);
    for (int lap = 0; lap < 5; ++lap) {
      stage.world.kill(3);
      stage.clock.sleep(20s);
      for (const std::string& name : site.names)
        EXPECT_EQ(std::ranges::count(site.record(name).placement()->nodes(), 7), 0);
      EXPECT_TRUE(lap < 2 || site.least_spread(false) == 2);
      stage.world.start(3);
      stage.clock.sleep(5s);
    }
    for (const std::string& name : site.names) EXPECT_LE(site.record(name).layout_epoch, 2);
    stage.clock.sleep(60s);
    EXPECT_EQ(site.record("0").layout.members.size(), 7);
  });
}

TEST(Moves, ARebalanceGivesANewStripeGroupItsShareOfTheScans) {
  play(6, [](Stage& stage) {
    const Site site(stage, 0, 20);
    const std::size_t before = site.stored();
    for (NodeId node = 256; node < 262; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    const auto done = [&](const std::string& name) {
      return stage.directory().call("cluster.rebalance", {{"name", name}}).value().at("done") == true;
    };
    const std::size_t staying = std::ranges::count_if(site.names, done);
    EXPECT_NEAR(staying, 10, 6);
    stage.clock.sleep(30s);
    EXPECT_TRUE(std::ranges::all_of(site.names, done));
    std::size_t kept = 0;
    for (NodeId node = 0; node < 6; ++node) kept += site.stored(node);
    EXPECT_EQ(kept, before * staying / 20);
    EXPECT_EQ(site.stored(), before);
  });
}

TEST(ThirdCopy, IsAddedAndDroppedWithoutMovingTheOthers) {
  play(7, [](Stage& stage) {
    const Site site(stage, 3, 6);
    const std::size_t extents = site.stored() / 2;
    for (auto& [node, machine] : stage.world.machines) machine.ailments.write_time = 1s;
    stage.world.counts.clear();
    ASSERT_TRUE(site.set({{"copies", 3}}));
    EXPECT_EQ(stage.status().at("under_replicated"), extents);
    stage.clock.sleep(60s);
    EXPECT_EQ(stage.world.counts["copied"], extents);
    EXPECT_EQ(site.least_spread(true), 3);
    EXPECT_EQ(stage.status().at("under_replicated"), 0);
    ASSERT_TRUE(site.set({{"copies", 2}}));
    EXPECT_EQ(stage.calls_during(20s)["copied"], 0);
    EXPECT_EQ(site.stored(), 2 * extents);
    EXPECT_EQ(site.least_spread(true), 2);
  });
}

TEST(ThirdCopy, IsRefusedWithoutRoomOrAThirdNode) {
  play(6, [](Stage& stage) {
    Site site(stage, 3, 12);
    for (const int copies : {1, 4}) EXPECT_EQ(code_of(site.set({{"copies", copies}})), Code::invalid);
    site.fill_to(70);
    EXPECT_EQ(code_of(site.set({{"copies", 3}})), Code::invalid);
    site.fill_to(30);
    for (const NodeId node : {0, 3}) stage.world.machines[node].ailments.capacity = site.stored(node) + 10;
    stage.clock.sleep(3s);
    EXPECT_EQ(code_of(site.set({{"copies", 3}})), Code::invalid);
    site.fill_to(60);
    EXPECT_TRUE(site.set({{"copies", 3}}));
  });
  play(3, [](Stage& stage) {
    const Site site(stage, 0, 1, 3);
    EXPECT_EQ(code_of(stage.directory().call("cluster.drain", {{"node", 2}, {"duty", "draining"}})),
              Code::invalid);
    stage.world.kill(2);
    stage.clock.sleep(20s);
    EXPECT_EQ(code_of(stage.directory().begin_ingest("a", false)), Code::unavailable);
    EXPECT_EQ(stage.status().at("two_copies"), 27);
    EXPECT_TRUE(site.set({{"copies", 2}}));
    EXPECT_EQ(code_of(site.set({{"copies", 3}})), Code::invalid);
  });
}

TEST(ThirdCopy, OutlastsTwoRacksAndStatusSaysWhileItIsInFewerThanThree) {
  play(12, [](Stage& stage) {
    const Site site(stage, 4, 6, 3);
    EXPECT_EQ(site.least_spread(true), 3);
    const NodeSet destroyed{2, 3, 6, 7, 10, 11};
    stage.oracle.damaged = destroyed;
    for (const NodeId node : destroyed) stage.world.replace_disks(node, {});
    EXPECT_EQ(site.least_spread(true), 1);
    stage.clock.sleep(40s);
    EXPECT_EQ(site.least_spread(false), 3) << stage.status().at("repair");
    EXPECT_EQ(stage.status().at("scans_in_two_racks"), 6);
    for (const NodeId node : destroyed) stage.world.start(node);
    stage.clock.sleep(60s);
    EXPECT_EQ(site.least_spread(true), 3);
    EXPECT_EQ(stage.status().at("scans_in_two_racks"), 0);
  });
}

// Each change is cut short by the next. At most as many nodes lose data as the copies allow.
Outcome run_changes(std::uint64_t seed) {
  Scheduler clock(seed);
  Outcome outcome;
  clock.run([&] {
    Stage stage(clock, 8 + clock.below(3));
    World& world = stage.world;
    int copies = static_cast<int>(2 + clock.below(2));
    Site site(stage, 4, 5, copies);
    if (clock.chance(0.5)) site.fill_to(45);
    world.weather.slow_free = 0.2;
    std::size_t losses = copies - 1;
    for (int change = 0; change < 10; ++change, clock.sleep(clock.between(0s, 5s))) {
      const auto node = static_cast<NodeId>(clock.below(world.machines.size()));
      const auto kind = clock.below(7);
      if (kind == 0 && stage.oracle.damaged.size() < 2 && site.set({{"copies", 5 - copies}})) {
        copies = 5 - copies;
        losses = 1;
        ++world.counts["changed the copies"];
      } else if (kind == 1 && stage.oracle.damaged.size() < losses) {
        stage.oracle.damaged.insert(node);
        world.counts["lost with a disk"] += site.kill_disk(node, 2);
        world.machines[node].ailments.absent_disks = 1;
      } else if (kind == 2) {
        world.machines[node].running ? world.kill(node) : world.start(node);
      } else if (kind == 3) {
        world.machines[node].ailments.full = true;
      } else if (kind == 4) {
        const auto added = static_cast<NodeId>(world.machines.size());
        world.machines[added].rack = 1 + clock.below(5);
        world.start(added);
      } else if (kind == 5) {
        std::ignore = stage.directory().call("cluster.drain", {{"node", node}, {"duty", "draining"}});
      }
    }
    NodeSet all;
    for (auto& [node, machine] : world.machines) {
      machine.ailments = {};
      world.start(*all.insert(node).first);
    }
    clock.sleep(20s);
    EXPECT_TRUE(site.set({{"copies", copies}}));
    for (const NodeId node : all)
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "active"}}));
    const auto whole = [&] {
      return !stage.oracle.unrest(all) && std::cmp_equal(site.least_spread(true), copies) &&
             std::cmp_equal(site.stored(), 5 * 27 * copies);
    };
    for (const Time end = clock.now() + 2min; clock.now() < end && !whole();) clock.sleep(2s);
    if (!whole()) {
      stage.oracle.violate("cluster_heals",
                           stage.oracle.unrest(all).value_or(fmt::format(
                               "{} copies, in {} racks", site.stored(), site.least_spread(true))));
    }
    outcome = {stage.oracle.violation, world.counts};
  });
  return outcome;
}

TEST(Moves, RandomChangesInTheMiddleOfOthersKeepEveryInvariant) {
  check_seeds(run_changes, "1:20", {"changed the copies", "lost with a disk", "handed over", "freed"}, 20);
}

}  // namespace
}  // namespace microtome::sim
