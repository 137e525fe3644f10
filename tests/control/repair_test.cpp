// Repair under full, failing and slow nodes, latent bit errors and damaged scans: stories, and then seeded
// schedules. MICROTOME_SEEDS=FIRST:COUNT picks the schedules.

#include "control/kv/table.h"
#include "control/repair/copies.h"
#include "seeds.h"
#include "sim/stage.h"
#include "stored_on.h"
#include "striped.h"

namespace microtome::sim {
namespace {

constexpr ExtentId kExtents = 27;  // Of small_scan().

catalog::ScanRecord record_of(const Stage& stage, const std::string& name) {
  return stage.world.entry(name).value().commit.record.value();
}

NodeSet layout_of(const Stage& stage, const std::string& name) {
  return control::nodes_of(record_of(stage, name).layout);
}

Holders holders_of(const catalog::ScanRecord& record, ExtentId extent) {
  return record.placement()->holders(extent);
}

Machine& harm(Stage& stage, NodeId node) {
  Machine& machine = stage.world.machines.at(node);
  ++machine.loss_stamp;
  machine.harmed = stage.clock.now();
  return machine;
}

void swap_disks(Stage& stage, NodeId one, NodeId other) {
  std::swap(harm(stage, one).disks.extents, harm(stage, other).disks.extents);
  std::swap(harm(stage, one).disks.rotten, harm(stage, other).disks.rotten);
}

// It neither answers nor refuses connections.
void silence(Stage& stage, NodeId node) {
  stage.world.kill(node);
  for (const auto& [other, machine] : stage.world.machines) stage.world.weather.cuts.emplace(other, node);
}

std::ptrdiff_t running_copies(const Stage& stage, const catalog::ScanRecord& record, ExtentId extent) {
  return std::ranges::count_if(stage.world.machines, [&](const auto& node) {
    return node.second.running && stage.world.holds(node.first, record.id(), extent);
  });
}

// For a client that reaches every running node. If a holder says that it lacks the extent, the client
// searches its roster, as the tests of flow::Gather show.
bool readable(Stage& stage, const std::string& name, ExtentId extent) {
  const catalog::ScanRecord record = record_of(stage, name);
  const auto runs = [&](NodeId node) { return stage.world.machines.at(node).running != nullptr; };
  const auto offers = [&](NodeId node) { return runs(node) && stage.world.holds(node, record.id(), extent); };
  return std::ranges::any_of(holders_of(record, extent), runs) &&
         std::ranges::any_of(stage.directory().roster().value(), offers, &catalog::NodeAddress::id);
}

Result<Json> set_duty(Stage& stage, NodeId node, const char* duty) {
  return stage.directory().call("cluster.drain", {{"node", node}, {"duty", duty}});
}

void set_rack(Stage& stage, NodeId node, std::uint32_t rack) {
  stage.world.kill(node);
  stage.world.machines[node].rack = rack;
  stage.world.start(node);
}

std::vector<std::string> ingest_many(Stage& stage, int count, const std::string& prefix = "s") {
  std::vector<std::string> names;
  for (int scan = 0; scan < count; ++scan)
    stage.ingest(names.emplace_back(fmt::format("{}{:03}", prefix, scan)));
  return names;
}

// What the disks of the running nodes really hold.
struct Truth {
  std::size_t undone = 0;  // Extents that have a good copy, and not one on each holder.
  std::size_t lost = 0;    // Those without a copy, as far as the nodes know.
  std::set<std::string> damaged;
};

Truth truth_of(const Stage& stage, const std::vector<std::string>& names) {
  Truth truth;
  const World& world = stage.world;
  for (const std::string& name : names) {
    const catalog::ScanRecord record = record_of(stage, name);
    const VersionId id = record.id();
    for (ExtentId extent = 0; extent < kExtents; ++extent) {
      const auto offers = [&](NodeId node) {
        return world.machines.at(node).running && world.holds(node, id, extent);
      };
      if (std::ranges::all_of(holders_of(record, extent), offers)) continue;
      const bool exists =
          std::ranges::any_of(world.machines, [&](const auto& node) { return offers(node.first); });
      ++(exists ? truth.undone : truth.lost);
      if (!exists) truth.damaged.insert(name);
    }
  }
  return truth;
}

TEST(Repair, GoesRoundANodeThatIsFullOrRefusesWritesOrCrawls) {
  for (const Ailments& ailments : {Ailments{.full = true}, {.refuses_writes = true}, {.write_time = 20s}}) {
    play(6, [&](Stage& stage) {
      stage.start_all();
      const auto names = ingest_many(stage, 12);
      stage.world.machines[4].ailments = ailments;
      stage.world.kill(5);
      stage.clock.sleep(58s);
      EXPECT_EQ(truth_of(stage, names).undone, 0);
      EXPECT_EQ(stage.status().at("under_replicated"), 0);
      stage.world.machines[4].ailments = {};
      stage.world.start(5);
      stage.clock.sleep(200s);
      EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3, 4, 5}), std::nullopt);
    });
  }
}

TEST(Repair, GoesRoundANodeThatOnlyTheControllerCanReach) {
  play(6, [](Stage& stage) {
    stage.start_all();
    const auto names = ingest_many(stage, 4);
    const NodeId controller = stage.status().at("controller");
    ASSERT_NE(controller, 4);
    for (NodeId node = 0; node < 6; ++node) {
      if (node != controller && node != 4) stage.world.weather.cuts.emplace(4, node);
    }
    harm(stage, 4).disks.extents.clear();
    stage.clock.sleep(40s);
    EXPECT_EQ(truth_of(stage, names).undone, 0);
  });
}

TEST(Repair, GoesRoundOneBadLink) {
  for (const bool emptied : {false, true}) {
    play(6, [&](Stage& stage) {
      stage.start_all();
      const auto names = ingest_many(stage, 8);
      ASSERT_LT(stage.status().at("controller"), 3);
      stage.world.weather.cuts = {{3, 4}, {4, 3}};
      if (emptied) harm(stage, 3).disks.extents.clear();
      if (!emptied) stage.world.kill(5);
      stage.clock.sleep(58s);
      EXPECT_EQ(truth_of(stage, names).undone, 0);
      EXPECT_EQ(stage.status().at("repair").at("failing"), 0);
      stage.clock.sleep(100s);
      std::size_t copies = 0;
      for (const auto& [node, machine] : stage.world.machines)
        copies += machine.running ? stored_on(machine) : 0;
      EXPECT_EQ(copies, 2 * kExtents * names.size());
    });
  }
}

TEST(Repair, GoesRoundTheLinkBetweenTheOnlyTwoNodesThatShareAScan) {
  play(6, [](Stage& stage) {
    for (NodeId node = 0; node < 6; ++node) stage.world.machines[node].rack = node == 4 ? 2 : 1;
    stage.start_all();
    ASSERT_LT(stage.status().at("controller"), 3);
    const ScanInfo tiny{.volume = {.dims = {8, 8, 8}}};
    catalog::ScanRecord record;
    for (int scan = 0; scan == 0 || record.placement()->nodes().size() > 2 ||
                       !std::ranges::is_permutation(holders_of(record, 0), Holders{3, 4});
         ++scan) {
      ASSERT_LT(scan, 200);
      const auto pending = stage.directory().begin_ingest(std::to_string(scan), false).value();
      ASSERT_TRUE(stage.world.upload(pending, tiny));
      record = stage.directory().commit_ingest(pending, tiny).value();
    }
    stage.world.weather.cuts = {{3, 4}, {4, 3}};
    harm(stage, 3).disks.extents.erase(record.id());
    stage.clock.sleep(30s);
    EXPECT_TRUE(stage.world.holds(3, record.id(), 0));
    stage.clock.sleep(100s);
    EXPECT_EQ(running_copies(stage, record, 0), 2);
  });
}

// As many scans need that source as can move at once.
void repair_behind_a_crawling_source(int slow_scans, std::optional<Duration> all_within) {
  play(4, [&](Stage& stage) {
    stage.start_all();
    const auto names = ingest_many(stage, slow_scans + 1);
    const auto lose_those_shared_with = [&](NodeId source, const std::string& name) {
      const auto record = record_of(stage, name);
      std::erase_if(harm(stage, 0).disks.extents.at(record.id()), [&](ExtentId extent) {
        return std::ranges::count(holders_of(record, extent), source) > 0;
      });
    };
    stage.world.machines[1].ailments.send_time = 20s;
    for (const std::string& name : std::span(names).first(slow_scans)) lose_those_shared_with(1, name);
    stage.clock.sleep(5s);
    lose_those_shared_with(2, names.back());
    stage.clock.sleep(30s);
    EXPECT_EQ(truth_of(stage, {names.back()}).undone, 0);
    if (!all_within) return;
    stage.clock.sleep(*all_within);
    EXPECT_EQ(truth_of(stage, names).undone, 0);
  });
}

TEST(Repair, OfOtherScansDoesNotWaitBehindASourceThatCrawls) { repair_behind_a_crawling_source(16, 10min); }

TEST(Repair, NorLongerIfManyScansNeedThatSource) { repair_behind_a_crawling_source(96, {}); }

// The disks are so busy that the larger scan's copies seem to crawl.
TEST(Repair, StaysAheadOfALongDrainThoughItsCopiesHaveCrawled) {
  play(5, [](Stage& stage) {
    stage.start_all();
    ingest_many(stage, 600);
    const ScanInfo info{.volume = {.dims = {200, 200, 200}}};
    const auto pending = stage.directory().begin_ingest("large", false).value();
    ASSERT_TRUE(stage.world.upload(pending, info));
    const catalog::ScanRecord record = stage.directory().commit_ingest(pending, info).value();
    for (auto& [node, machine] : stage.world.machines) machine.ailments.write_time = 500ms;
    ASSERT_TRUE(set_duty(stage, 4, "draining"));
    std::vector<ExtentId> lost;
    std::set<ExtentId>& held = harm(stage, 0).disks.extents.at(record.id());
    std::ranges::copy_if(held, std::back_inserter(lost),
                         [&](ExtentId extent) { return holders_of(record, extent).contains(1); });
    ASSERT_FALSE(lost.empty());
    for (const ExtentId extent : lost) held.erase(extent);
    stage.clock.sleep(60s);
    const auto single = [&](ExtentId extent) { return running_copies(stage, record, extent) < 2; };
    EXPECT_EQ(std::ranges::count_if(lost, single), 0);
    EXPECT_GT(stage.status().at("repair").at("jobs"), 50) << "the drain is far from its end";
  });
}

TEST(Repair, LeavesAFullNodeItsShareWhileItNeedsNoMore) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    stage.world.machines[4].ailments.full = true;
    harm(stage, 1).disks.extents.clear();
    EXPECT_EQ(stage.calls_during(100s)["copied"], share_of(record, record.layout, 1).size());
    EXPECT_EQ(record_of(stage, "a").layout, record.layout);
  });
}

TEST(Repair, OneLatentErrorCostsOneExtent) {
  play(6, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    const auto [dead, partner] = holders_of(record, 0).first_two();
    stage.world.machines[partner].disks.rotten.emplace(record.id(), 0);
    stage.world.kill(dead);
    stage.clock.sleep(45s);
    Json status = stage.status();
    EXPECT_EQ(status.at("under_replicated"), 1);
    EXPECT_EQ(status.at("unreachable"), 1);
    EXPECT_EQ(status.at("damaged_scans"), Json({"a"}));
    EXPECT_EQ(status.at("repair").at("jobs"), 0);
    EXPECT_EQ(stage.calls_during(100s)["version.fill"], 0);

    EXPECT_EQ(set_duty(stage, dead, "forgotten").value().at("needed_by"), 1);
    EXPECT_EQ(stage.status().at("lost"), 1);
    stage.world.start(dead);
    EXPECT_TRUE(set_duty(stage, dead, "active"));
    stage.clock.sleep(20s);
    EXPECT_EQ(stage.status().at("under_replicated"), 0);
  });
}

TEST(Repair, DamagedScansAreAllNamedAndHoldUpNoOther) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const auto old = ingest_many(stage, 80, "old");
    for (const NodeId node : {2, 3}) harm(stage, node).disks.extents.clear();
    stage.clock.sleep(60s);
    const Truth truth = truth_of(stage, old);
    const Json status = stage.status();
    EXPECT_EQ(truth.undone, 0);
    EXPECT_GT(truth.damaged.size(), 70);
    EXPECT_EQ(status.at("damaged_scans"), Json(truth.damaged));
    EXPECT_EQ(status.at("lost"), truth.lost);
    const auto fresh = ingest_many(stage, 4, "new");
    for (const std::string& name : fresh) harm(stage, 1).disks.extents.erase(record_of(stage, name).id());
    stage.clock.sleep(6s);
    EXPECT_EQ(truth_of(stage, fresh).undone, 0);
  });
}

TEST(Repair, GoesOnWhileFlawsTurnUpFasterThanANodeIsAudited) {
  play(3, [](Stage& stage) {
    stage.start_all();
    ingest_many(stage, 512);  // Two batches of an audit.
    const auto names = ingest_many(stage, 40, "later");
    stage.clock.sleep(10s);
    Machine& machine = stage.world.machines[2];
    machine.ailments.listing_time = 30ms;
    for (const std::string& name : names) machine.disks.extents.erase(record_of(stage, name).id());
    stage.world.counts.clear();
    for (int flaw = 0; flaw < 50; ++flaw) {
      harm(stage, 2);
      stage.clock.sleep(1s);
    }
    EXPECT_EQ(truth_of(stage, names).undone, 0);
    // Jobs for scans that are mended, and not yet audited again, would crowd out the others.
    EXPECT_LE(stage.world.counts["holdings.locate"], 3 * names.size());
  });
}

TEST(Repair, FindsCopiesOnDisksThatChangedMachines) {
  play(6, [](Stage& stage) {
    stage.start_all();
    const auto names = ingest_many(stage, 4);
    stage.world.start(6);  // No layout names it.
    stage.world.machines[6].ailments.full = true;
    stage.clock.sleep(5s);
    swap_disks(stage, 2, 3);
    swap_disks(stage, 4, 6);
    EXPECT_EQ(stage.status().at("damaged_scans"), Json::array());
    stage.clock.sleep(80s);
    EXPECT_GT(stage.world.counts["copied from a spare"], 0);
    EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3, 4, 5}), std::nullopt);
    EXPECT_TRUE(stage.world.machines[6].disks.extents.empty());
  });
}

TEST(Repair, FindsACopyThatLandedAfterTheAudit) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    stage.clock.sleep(5s);
    NodeSet others{0, 1, 2, 3, 4};
    for (const NodeId holder : holders_of(record, 0)) {
      harm(stage, holder).disks.extents.at(record.id()).erase(0);
      others.erase(holder);
    }
    stage.world.machines[*others.begin()].disks.extents[record.id()].insert(
        0);  // As by a fill that was given up.
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.status().at("under_replicated"), 0);
  });
}

TEST(Repair, ATrimKeepsTheCopiesThatAHolderLacks) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const VersionId id = stage.ingest("a").id();
    EXPECT_TRUE(set_duty(stage, 3, "draining"));
    stage.clock.sleep(10s);
    const auto record = record_of(stage, "a");
    ASSERT_EQ(layout_of(stage, "a"), (NodeSet{0, 1, 2}));
    const ExtentId extent = *stage.world.machines[3].disks.extents.at(id).begin();
    for (const NodeId node : {0, 1, 2}) stage.world.machines[node].ailments.full = true;
    stage.clock.sleep(3s);
    for (const NodeId node : holders_of(record, extent)) harm(stage, node).disks.extents.at(id).erase(extent);
    stage.clock.sleep(100s);
    EXPECT_EQ(stage.world.machines[3].disks.extents[id], std::set{extent});
    EXPECT_EQ(stage.status().at("unreachable"), 1);
    EXPECT_EQ(code_of(set_duty(stage, 3, "forgotten")), Code::invalid);
    for (const NodeId node : {0, 1, 2}) stage.world.machines[node].ailments = {};
    stage.clock.sleep(30s);
    EXPECT_EQ(stage.oracle.unrest({0, 1, 2}), std::nullopt);
  });
}

// A fifth node has taken its share, and the others take an hour to free it.
void start_long_trims(Stage& stage, Duration ago) {
  stage.start_all();
  stage.ingest("a");
  for (auto& [node, machine] : stage.world.machines) machine.ailments.trim_time = 1h;
  stage.world.start(4);
  while (stage.world.counts["holdings.trim"] == 0) stage.clock.sleep(1s);
  stage.clock.sleep(ago);
}

TEST(Repair, OfALostNodeDoesNotWaitForATrim) {
  for (const Duration ago : {1s, 300s}) {  // The controller has stopped waiting for the latter.
    play(4, [&](Stage& stage) {
      start_long_trims(stage, ago);
      stage.world.kill(3);
      stage.clock.sleep(40s);
      EXPECT_EQ(truth_of(stage, {"a"}).undone, 0);
      for (auto& [node, machine] : stage.world.machines) machine.ailments.trim_time = {};
      stage.clock.sleep(100s);
      for (ExtentId extent = 0; extent < kExtents; ++extent)
        EXPECT_EQ(running_copies(stage, record_of(stage, "a"), extent), 2);
    });
  }
}

TEST(Repair, NorDoesThatOfALostDisk) {
  play(4, [](Stage& stage) {
    start_long_trims(stage, 1s);
    harm(stage, 4).disks.extents.clear();
    stage.clock.sleep(10s);
    EXPECT_EQ(truth_of(stage, {"a"}).undone, 0);
  });
}

TEST(Repair, NorDoesThatOfALostDiskOnANodeThatIsThenFull) {
  for (const Duration ago : {1s, 300s}) {
    play(4, [&](Stage& stage) {
      start_long_trims(stage, ago);
      stage.world.machines[4].ailments.full = true;
      harm(stage, 4).disks.extents.clear();
      stage.clock.sleep(40s);
      EXPECT_EQ(truth_of(stage, {"a"}).undone, 0);
      EXPECT_EQ(stage.status().at("one_copy"), 0);
    });
  }
}

TEST(Repair, ATrimKeepsTheOldCopiesOfWhatIsLostWhileItRuns) {
  play(4, [](Stage& stage) {
    start_long_trims(stage, 58min);
    for (auto& [node, machine] : stage.world.machines) machine.ailments.full = true;
    harm(stage, 4).disks.extents.clear();
    stage.clock.sleep(5min);
    for (ExtentId extent = 0; extent < kExtents; ++extent)
      EXPECT_GE(running_copies(stage, record_of(stage, "a"), extent), 2) << extent;
  });
}

TEST(Repair, ALongTrimIsNeitherStuckNorStoppedByItsOwnRetries) {
  play(4, [](Stage& stage) {
    start_long_trims(stage, 10min);
    EXPECT_EQ(stage.status().at("repair").at("stuck"), 0);
    stage.clock.sleep(52min);
    for (ExtentId extent = 0; extent < kExtents; ++extent)
      EXPECT_EQ(running_copies(stage, record_of(stage, "a"), extent), 2);
  });
}

TEST(Repair, ADrainDoesNotSwitchAwayFromACopyThatItCouldNotRead) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    const auto [leaving, partner] = holders_of(record, 0).first_two();
    stage.world.machines[leaving].ailments.read_errors = 1;
    harm(stage, partner).disks.extents.at(record.id()).erase(0);
    EXPECT_TRUE(set_duty(stage, leaving, "draining"));
    stage.clock.sleep(100s);
    EXPECT_TRUE(layout_of(stage, "a").contains(leaving));
    stage.world.machines[leaving].ailments = {};
    stage.clock.sleep(20s);
    EXPECT_FALSE(layout_of(stage, "a").contains(leaving));
    EXPECT_EQ(stage.status().at("under_replicated"), 0);
  });
}

TEST(Repair, EmptiesANodeThatHasTurnedReadOnlyAndReadsItMeanwhile) {
  play(6, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    const auto [sick, partner] = holders_of(record, 0).first_two();
    harm(stage, partner).disks.extents.clear();
    harm(stage, sick).ailments.read_only = true;
    const Json status = stage.status();
    EXPECT_GT(status.at("one_copy"), 0);
    EXPECT_EQ(status.at("under_replicated"), status.at("one_copy"));
    stage.clock.sleep(20s);
    stage.world.kill(sick);
    const Truth truth = truth_of(stage, {"a"});
    EXPECT_EQ(truth.undone + truth.lost, 0);
  });
}

TEST(Repair, ReadOnlyNodesAreNotAskedToKeepCommitRecords) {
  for (const NodeSet& sick : {NodeSet{3}, NodeSet{2, 3}}) {
    play(4, [&](Stage& stage) {
      stage.start_all();
      for (const NodeId node : sick) harm(stage, node).ailments.read_only = true;
      stage.clock.sleep(5s);
      for (int scan = 0; scan < 8; ++scan)
        EXPECT_TRUE(stage.ingest_as(stage.directory(), std::to_string(scan)));
      stage.clock.sleep(10s);
      EXPECT_EQ(stage.calls_during(20s)["marker.put"], 0);
    });
  }
}

TEST(Repair, ComesToRestBesideAReadOnlyNodeInRacks) {
  play(9, [](Stage& stage) {
    for (NodeId node = 0; node < 9; ++node) stage.world.machines[node].rack = 1 + (node / 3);
    stage.start_all();
    ingest_many(stage, 24);
    stage.clock.sleep(60s);
    harm(stage, 4).ailments.read_only = true;
    stage.clock.sleep(200s);
    EXPECT_EQ(stage.calls_during(20s)["marker.put"], 0);
    EXPECT_EQ(stage.status().at("repair").at("jobs"), 0);
  });
}

TEST(Repair, AMoveCopiesAgainWhatItsTargetHasOnlyOnABadDisk) {
  catalog::ScanRecord record{small_scan(), 1, catalog::founded_on({{0}, {1}})};
  const catalog::Layout target = catalog::founded_on({{0}, {2}});
  const catalog::ExtentList all{share_of(record, target, 2)};
  const control::Copies copies(catalog::Placed::of(record), {{0, {}}, {1, {}}, {2, {{}, all, all}}});
  EXPECT_EQ(copies.demand(target).extents, (control::ExtentCounts{{2, kExtents}}));
  EXPECT_EQ(copies.switch_to(target, {}).weakened, kExtents);
}

TEST(Repair, DataOnAReadOnlyDiskIsNotOfferedForADiscardUntilThatCanFreeIt) {
  play(4, [](Stage& stage) {
    stage.start_all();
    Machine& machine = harm(stage, 3);
    machine.ailments.read_only = true;
    machine.disks.extents[7].insert(0);
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.status().at("unaccounted_versions").size(), 0);
    harm(stage, 3).ailments.read_only = false;
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.status().at("unaccounted_versions").size(), 1);
  });
}

TEST(Repair, FullNodesAreSentTheRecordsThatTheyLack) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (auto& [node, machine] : stage.world.machines) machine.ailments.full = true;
    stage.clock.sleep(5s);
    stage.world.kill(3);
    harm(stage, 3).disks.records.clear();
    stage.world.start(3);
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.world.machines[3].disks.records.size(), 1);
  });
}

// Clients on the other side of a split may still reach them.
TEST(Repair, DoesNotSwitchAwayFromBothHoldersOfAnExtentWhileTheyAreOnlySilent) {
  play(7, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    const Holders silent = holders_of(record, 0);
    for (const NodeId node : silent) silence(stage, node);
    stage.clock.sleep(90s);
    EXPECT_EQ(record_of(stage, "a").layout, record.layout);
    EXPECT_EQ(stage.status().at("repair").at("stuck"), 1);
    for (ExtentId extent = 0; extent < kExtents; ++extent) {
      EXPECT_GE(running_copies(stage, record, extent),
                std::ranges::is_permutation(holders_of(record, extent), silent) ? 0 : 2);
    }
    for (const NodeId node : silent) EXPECT_TRUE(set_duty(stage, node, "forgotten"));
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.status().at("one_copy"), 0);
  });
}

TEST(Repair, NorDoesItBecauseOneOfTheirExtentsHasASpareCopy) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    const auto shared = [&](const Holders& pair) {
      int count = 0;
      for (ExtentId extent = 0; extent < kExtents; ++extent)
        count += std::ranges::is_permutation(holders_of(record, extent), pair) ? 1 : 0;
      return count;
    };
    ExtentId extent = 0;
    // Without two of the catalog's members, repair would stop for another reason.
    while (shared(holders_of(record, extent)) < 2 || std::ranges::max(holders_of(record, extent)) < 3)
      ++extent;
    const Holders silent = holders_of(record, extent);
    NodeSet others{0, 1, 2, 3, 4};
    for (const NodeId node : silent) {
      silence(stage, node);
      others.erase(node);
    }
    harm(stage, *others.begin()).disks.extents[record.id()].insert(extent);  // As a move leaves it.
    stage.clock.sleep(90s);
    EXPECT_EQ(record_of(stage, "a").layout, record.layout);
    EXPECT_EQ(stage.status().at("repair").at("stuck"), 1);
  });
}

TEST(Repair, NorBecauseAllTheExtentsOfAnotherSilentPairHave) {
  play(7, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    // Without two of the catalog's members, repair would stop for another reason.
    const auto spares_two = [&](ExtentId extent) {
      return std::ranges::min(holders_of(record, extent)) >= 2;
    };
    ExtentId next = 0;
    while (!spares_two(next)) ++next;
    const Holders pair = holders_of(record, next);
    const auto is_in_pair = [&](NodeId node) { return std::ranges::count(pair, node) > 0; };
    while (!spares_two(next) || std::ranges::count_if(holders_of(record, next), is_in_pair) != 1) ++next;
    ASSERT_LT(next, kExtents);
    NodeSet silent(pair.begin(), pair.end());
    for (const NodeId node : holders_of(record, next)) silent.insert(node);
    NodeId spared = 0;
    while (silent.contains(spared)) ++spared;
    for (const NodeId node : silent) silence(stage, node);
    for (ExtentId extent = 0; extent < kExtents; ++extent) {
      if (!std::ranges::is_permutation(holders_of(record, extent), pair))
        harm(stage, spared).disks.extents[record.id()].insert(extent);
    }
    stage.clock.sleep(90s);
    EXPECT_EQ(record_of(stage, "a").layout, record.layout);
    EXPECT_EQ(stage.status().at("repair").at("stuck"), 1);
  });
}

TEST(Repair, NorFromASilentRackThatHasTheOnlyGoodCopyOfAnExtent) {
  for (const bool latently : {false, true}) {
    play(6, [&](Stage& stage) {
      for (NodeId node = 0; node < 6; ++node) stage.world.machines[node].rack = 1 + (node / 2);
      stage.start_all();
      const auto record = stage.ingest("a");
      ExtentId extent = 0;
      while (std::ranges::max(holders_of(record, extent)) < 4) ++extent;
      for (const NodeId node : {4, 5}) silence(stage, node);
      Disks& disks = harm(stage, std::ranges::min(holders_of(record, extent))).disks;
      if (latently) disks.rotten.emplace(record.id(), extent);
      if (!latently) disks.extents.at(record.id()).erase(extent);
      stage.clock.sleep(90s);
      EXPECT_EQ(record_of(stage, "a").layout, record.layout);
      EXPECT_EQ(stage.status().at("repair").at("stuck"), 1);
      for (ExtentId other = 0; other < kExtents; ++other)
        EXPECT_EQ(running_copies(stage, record, other) >= 2, other != extent);
      stage.world.weather.cuts.clear();
      for (const NodeId node : {4, 5}) stage.world.start(node);
      stage.clock.sleep(200s);
      EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3, 4, 5}), std::nullopt);
    });
  }
}

// A machine that has lost power is silent too.
TEST(Repair, OneBadCopyBesideASilentNodeDoesNotLetASecondLossCostMore) {
  play(7, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    const auto [first, partner] = holders_of(record, 0).first_two();
    NodeSet others;
    for (ExtentId extent = 0; extent < kExtents; ++extent) {
      const Holders holders = holders_of(record, extent);
      if (std::ranges::count(holders, first) > 0) others.insert(holders.begin(), holders.end());
    }
    for (const NodeId node : {first, partner}) others.erase(node);
    stage.world.machines[partner].disks.rotten.emplace(record.id(), 0);
    silence(stage, first);
    stage.clock.sleep(90s);
    silence(stage, *others.rbegin());
    stage.clock.sleep(60s);
    EXPECT_EQ(truth_of(stage, {"a"}).undone, 0);
    EXPECT_EQ(stage.status().at("unreachable"), 1);
  });
}

TEST(Repair, SwitchesAwayFromTwoNodesThatAreKnownToBeDead) {
  play(7, [](Stage& stage) {
    stage.start_all();
    for (const NodeId node : holders_of(stage.ingest("a"), 0)) stage.world.kill(node);
    stage.clock.sleep(60s);
    EXPECT_EQ(stage.status().at("one_copy"), 0);
  });
}

// A firewall that rejects looks like a machine whose node has ended, so the version switches.
TEST(Repair, LeavesAScanReadableBehindAFirewallThatRejects) {
  play(7, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    ExtentId extent = 0;
    while (std::ranges::min(holders_of(record, extent)) < 3) ++extent;
    stage.world.weather.cuts_refuse = true;
    for (const NodeId node : holders_of(record, extent)) {
      stage.world.weather.without_quorum.insert(node);
      for (NodeId other = 0; other < 7; ++other) {
        if (other != node) stage.world.weather.cuts.insert({{other, node}, {node, other}});
      }
    }
    for (const Duration wait : {90s, 300s}) {  // Before and after the grace period.
      stage.clock.sleep(wait);
      for (extent = 0; extent < kExtents; ++extent) EXPECT_TRUE(readable(stage, "a", extent)) << extent;
    }
  });
}

// Without the split, that is the story of one bad copy beside a silent node, so the version switches.
// This shows that the copy is kept and listed. A real node that is alone for 30 s also refuses tokens.
TEST(Repair, AndInASplitThatHasTheOnlyGoodCopyOfAnExtentWhenAFurtherNodeIsLost) {
  play(7, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    // The catalog's members stay together. Two extents share the holder that is cut off.
    std::map<NodeId, std::map<NodeId, ExtentId>> shared;
    for (ExtentId extent = 0; extent < kExtents; ++extent) {
      const auto [low, high] = std::minmax({holders_of(record, extent)[0], holders_of(record, extent)[1]});
      shared[high].try_emplace(low, extent);
    }
    const auto& [cut_off, partners] = *shared.rbegin();
    ASSERT_GE(partners.size(), 2);
    const auto [partner, extent] = *partners.begin();
    harm(stage, partner).disks.extents.at(record.id()).erase(extent);
    stage.world.weather.without_quorum.insert(cut_off);
    for (NodeId other = 0; other < cut_off; ++other)
      stage.world.weather.cuts.insert({{other, cut_off}, {cut_off, other}});
    stage.clock.sleep(90s);
    EXPECT_TRUE(readable(stage, "a", extent));
    stage.world.kill(partners.rbegin()->first);
    stage.clock.sleep(90s);
    EXPECT_TRUE(readable(stage, "a", extent));
    stage.world.weather.cuts.clear();
    stage.world.weather.without_quorum.clear();
    stage.clock.sleep(90s);
    EXPECT_TRUE(readable(stage, "a", extent));
    EXPECT_EQ(stage.status().at("under_replicated"), 0);
  });
}

// Layouts that have grown by a node, so that a rebalance moves them.
void grow(Stage& stage, NodeId node) {
  stage.world.start(node);
  stage.clock.sleep(120s);
}

void ask_to_rebalance(Stage& stage, const std::vector<std::string>& names) {
  for (const std::string& name : names)
    EXPECT_TRUE(stage.directory().call("cluster.rebalance", {{"name", name}}));
}

TEST(Room, ARebalanceWaitsForOldCopiesToBeFreedAndFillsNoNode) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const auto names = ingest_many(stage, 24);
    grow(stage, 5);
    for (auto& [node, machine] : stage.world.machines) machine.ailments.capacity = stored_on(machine) + 50;
    stage.world.counts.clear();
    ask_to_rebalance(stage, names);
    stage.clock.sleep(10min);
    EXPECT_GT(stage.world.counts["copied"], 6 * 50);
    EXPECT_EQ(stage.world.counts["refused write"], 0);
    for (const std::string& name : names) EXPECT_TRUE(record_of(stage, name).layout.fresh());
    EXPECT_EQ(stage.status().at("repair").at("stuck"), 0);
  });
}

TEST(Room, OldCopiesAreFreedForARepairThoughAHolderIsLost) {
  for (const bool mid_move : {false, true}) {
    play(5, [&](Stage& stage) {
      stage.start_all();
      const ScanInfo large{.volume = {.dims = {200, 200, 200}}};
      const auto pending = stage.directory().begin_ingest("a", false).value();
      EXPECT_TRUE(stage.world.upload(pending, large));
      const auto record = stage.directory().commit_ingest(pending, large).value();
      grow(stage, 5);
      if (mid_move) stage.world.machines[4].ailments.write_time = 1s;
      ask_to_rebalance(stage, {"a"});
      stage.clock.sleep(20s);
      ASSERT_EQ(stage.world.entry("a").value().target.has_value(), mid_move);
      const std::size_t share = 2 * geometry::extent_count(record.shape()) / 5;
      for (auto& [node, machine] : stage.world.machines)
        machine.ailments.capacity = std::max(stored_on(machine), share * 5 / 4);
      stage.world.kill(4);
      stage.clock.sleep(10min);
      EXPECT_EQ(stage.status().at("under_replicated"), 0) << mid_move;
    });
  }
}

TEST(Room, ARepairEndsThoughItsOwnSparesTakeTheRoomThatItNeeds) {
  for (int scan = 0; scan < 3; ++scan) {
    play(4, [&](Stage& stage) {
      stage.start_all();
      const std::string name = std::to_string(scan);
      const ScanInfo large{.volume = {.dims = {280, 280, 280}}};
      const auto pending = stage.directory().begin_ingest(name, false).value();
      EXPECT_TRUE(stage.world.upload(pending, large));
      const auto record = stage.directory().commit_ingest(pending, large).value();
      grow(stage, 4);
      ask_to_rebalance(stage, {name});
      stage.clock.sleep(30s);
      const std::size_t share = 2 * geometry::extent_count(record.shape()) / 4;
      for (auto& [node, machine] : stage.world.machines)
        machine.ailments.capacity = std::max(stored_on(machine), share * 112 / 100);
      stage.world.kill(3);
      stage.clock.sleep(10min);
      EXPECT_EQ(stage.status().at("under_replicated"), 0) << name;
    });
  }
}

TEST(Repair, ForgettingANodeWarnsOfADeletedVersionsOnlyCopies) {
  play(6, [](Stage& stage) {
    stage.world.first_settings.keep_deleted_s = 3600;
    stage.start_all();
    stage.clock.sleep(60s);
    const auto dead = holders_of(stage.ingest("a"), 0).first_two();
    EXPECT_TRUE(stage.directory().remove("a"));
    for (const NodeId node : dead) stage.world.kill(node);
    stage.clock.sleep(20s);
    EXPECT_EQ(set_duty(stage, dead[0], "forgotten").value().at("needed_by"), 1);
    stage.clock.sleep(5min);  // Repair takes both out of the layout.
    EXPECT_EQ(set_duty(stage, dead[1], "forgotten").value().at("needed_by"), 1);
    EXPECT_EQ(stage.status().at("damaged_scans"), Json::array());
    stage.clock.sleep(1h);
    EXPECT_EQ(set_duty(stage, dead[1], "forgotten").value().at("needed_by"), 0);
  });
}

TEST(Room, ADrainThatCannotFitIsStuckAndFillsNoNode) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (auto& [node, machine] : stage.world.machines) machine.ailments.capacity = stored_on(machine) + 1;
    EXPECT_TRUE(set_duty(stage, 3, "draining"));
    EXPECT_EQ(stage.calls_during(50s)["copied"], 0);
    EXPECT_EQ(stage.status().at("repair").at("stuck"), 1);
    for (auto& [node, machine] : stage.world.machines) machine.ailments = {};
    stage.clock.sleep(40s);
    EXPECT_EQ(layout_of(stage, "a"), (NodeSet{0, 1, 2}));
  });
}

TEST(Room, ADrainCountsOnNoNodeThatIsDown) {
  for (const NodeId nodes : {3, 4}) {
    play(nodes, [&](Stage& stage) {
      stage.start_all();
      const auto record = stage.ingest("a");
      const NodeId leaving = nodes - 1;
      // Of four nodes, the two that stay up have room for the share of the one that is down, and no more.
      const std::size_t capacity = nodes == 4 ? kExtents - 1 : kExtents;
      for (auto& [node, machine] : stage.world.machines) machine.ailments.capacity = capacity;
      stage.world.kill(1);
      EXPECT_TRUE(set_duty(stage, leaving, "draining"));
      for (const Duration wait : {10s, 300s}) {  // Before and after it is lost.
        stage.clock.sleep(wait);
        EXPECT_EQ(stage.status().at("nodes").at(leaving).at("state"), "draining");
        EXPECT_FALSE(set_duty(stage, leaving, "forgotten"));
      }
      for (ExtentId extent = 0; extent < kExtents; ++extent)
        EXPECT_GE(running_copies(stage, record, extent), 2);
      stage.world.start(1);
      stage.clock.sleep(200s);
      EXPECT_EQ(stage.status().at("nodes").at(leaving).at("state"), "drained");
    });
  }
}

TEST(Room, AMoveThatIsNoRepairDoesNotLeaveARackThatIsShortOfRoom) {
  play(6, [](Stage& stage) {
    for (NodeId node = 0; node < 6; ++node) stage.world.machines[node].rack = 1 + (node / 3);
    stage.start_all();
    const auto record = stage.ingest("a");
    for (const NodeId node : {3, 4})
      stage.world.machines[node].ailments.capacity = stored_on(stage.world.machines[node]) + 1;
    EXPECT_TRUE(set_duty(stage, 5, "draining"));
    stage.clock.sleep(30s);
    EXPECT_EQ(record_of(stage, "a").layout, record.layout);
    EXPECT_EQ(stage.status().at("repair").at("stuck"), 1);
  });
}

TEST(Room, ARebalanceThatCannotFitIsDroppedOnceNobodyAsksForIt) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    grow(stage, 4);
    for (auto& [node, machine] : stage.world.machines) machine.ailments.capacity = stored_on(machine) + 1;
    ask_to_rebalance(stage, {"a"});
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.status().at("repair").at("stuck"), 1);
    stage.clock.sleep(40s);
    EXPECT_EQ(stage.status().at("repair").at("stuck"), 0);
  });
}

TEST(Room, SwappedDisksAreSortedOutThoughNeitherNodeCanHoldBothShares) {
  play(4, [](Stage& stage) {
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"grace_s", 2}}));
    const auto names = ingest_many(stage, 24);
    for (auto& [node, machine] : stage.world.machines) machine.ailments.capacity = stored_on(machine) + 12;
    swap_disks(stage, 2, 3);
    stage.clock.sleep(5min);
    EXPECT_EQ(truth_of(stage, names).undone, 0);
  });
}

TEST(Room, FullNodesFreeThirdCopiesSoThatHoldersCanBeRefilled) {
  play(4, [](Stage& stage) {
    stage.start_all();
    auto record = ingest_striped(stage, "a");  // Whole cubes would be dealt too evenly.
    const auto share = [&](NodeId node) { return share_of(record, record.layout, node).size(); };
    while (share(2) != share(3) + 3) record = stage.ingest("a");
    stage.clock.sleep(100s);  // Until the other versions are freed.
    swap_disks(stage, 2, 3);
    for (const NodeId node : {0, 1}) {
      for (ExtentId extent = 0; extent < kExtents; ++extent) {
        if (!std::ranges::is_permutation(holders_of(record, extent), Holders{2, 3}))
          harm(stage, node).disks.extents[record.id()].insert(extent);
      }
    }
    for (auto& [node, machine] : stage.world.machines)
      machine.ailments.capacity = node < 2 ? 1 : stored_on(machine);
    const auto [less, more] =
        std::minmax({stored_on(stage.world.machines[2]), stored_on(stage.world.machines[3])});
    ASSERT_EQ(more - less, 3);
    stage.clock.sleep(10min);
    const Truth truth = truth_of(stage, {"a"});
    EXPECT_EQ(truth.lost, 0);
    EXPECT_LE(truth.undone, more - less);  // The larger share does not fit on the smaller disk.
    for (ExtentId extent = 0; extent < kExtents; ++extent)
      EXPECT_GE(running_copies(stage, record, extent), 2);
  });
}

TEST(Room, AFullNodeCountsNoCopyOnAReadOnlyOneBeforeItFreesItsOwn) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    NodeSet others{0, 1, 2, 3, 4};
    for (auto& [node, machine] : stage.world.machines) machine.ailments.full = true;
    for (const NodeId holder : holders_of(record, 0)) {
      harm(stage, holder).disks.extents.at(record.id()).erase(0);
      others.erase(holder);
    }
    for (const NodeId node : others) harm(stage, node).disks.extents[record.id()].insert(0);
    const auto copies = [&] {
      return std::ranges::count_if(others,
                                   [&](NodeId node) { return stage.world.holds(node, record.id(), 0); });
    };
    harm(stage, *others.begin()).ailments.read_only = true;
    stage.clock.sleep(200s);
    EXPECT_EQ(copies(), 3);
    harm(stage, *others.begin()).ailments.read_only = false;
    stage.clock.sleep(200s);
    EXPECT_EQ(copies(), 2);
  });
}

TEST(Room, AFullNodeKeepsTheOnlyCopyOutsideARack) {
  play(6, [](Stage& stage) {
    for (NodeId node = 0; node < 6; ++node) stage.world.machines[node].rack = 1 + (node / 3);
    stage.start_all();
    const auto record = stage.ingest("a");
    const auto [near, far] = std::minmax({holders_of(record, 0)[0], holders_of(record, 0)[1]});
    for (auto& [node, machine] : stage.world.machines) machine.ailments.full = true;
    harm(stage, far).disks.extents.at(record.id()).erase(0);
    for (NodeId node = 0; node < 6; ++node) {
      if (node != near && node != far) harm(stage, node).disks.extents[record.id()].insert(0);
    }
    stage.clock.sleep(200s);
    std::array<int, 2> copies{};
    for (NodeId node = 0; node < 6; ++node)
      copies.at(node / 3) += stage.world.holds(node, record.id(), 0) ? 1 : 0;
    EXPECT_GE(copies[0], 1);
    EXPECT_EQ(copies[1], 1);
  });
}

TEST(Room, OneBadCopyInAFullRackDoesNotCostItTheOthers) {
  play(4, [](Stage& stage) {
    for (NodeId node = 0; node < 4; ++node) stage.world.machines[node].rack = 1 + (node / 2);
    stage.start_all();
    const auto record = stage.ingest("a");
    for (const NodeId node : {2, 3}) stage.world.machines[node].ailments.full = true;
    stage.clock.sleep(3s);
    harm(stage, std::ranges::max(holders_of(record, 0))).disks.extents.at(record.id()).erase(0);
    stage.clock.sleep(200s);
    const std::size_t left = stored_on(stage.world.machines[2]) + stored_on(stage.world.machines[3]);
    EXPECT_EQ(left, kExtents - 1);
    EXPECT_EQ(running_copies(stage, record, 0), 2);
    EXPECT_EQ(stage.world.counts["copied"], 1);
    EXPECT_EQ(stage.status().at("one_copy"), 1);
    for (const NodeId node : {2, 3}) stage.world.machines[node].ailments = {};
    stage.clock.sleep(200s);
    EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3}), std::nullopt);
  });
}

// One holder is full and lacks the extent. The other nodes have a little room, but none for its share.
catalog::ScanRecord lose_a_copy_where_no_layout_fits(Stage& stage, ExtentId extent) {
  stage.start_all();
  auto record = stage.ingest("a");
  const NodeId full = holders_of(record, extent)[0];
  for (auto& [node, machine] : stage.world.machines) machine.ailments.capacity = stored_on(machine) + 1;
  stage.world.machines[full].ailments.full = true;
  stage.clock.sleep(3s);
  harm(stage, full).disks.extents.at(record.id()).erase(extent);
  return record;
}

TEST(Room, TheLastRoomGoesToAnExtentThatHasOneCopy) {
  for (const ExtentId extent : {0U, kExtents / 2, kExtents - 1}) {
    play(3, [&](Stage& stage) {
      const auto record = lose_a_copy_where_no_layout_fits(stage, extent);
      for (int look = 0; look < 10; ++look) {
        stage.clock.sleep(30s);
        EXPECT_GE(running_copies(stage, record, extent), 2) << "extent " << extent;
      }
    });
  }
}

// A layout cannot give one extent a holder of its own, so `status` goes on counting it.
TEST(Room, ClientsCanReadThatCopyThoughNoLayoutFits) {
  play(3, [](Stage& stage) {
    const auto record = lose_a_copy_where_no_layout_fits(stage, 0);
    stage.clock.sleep(5min);
    EXPECT_EQ(stage.status().at("one_copy"), truth_of(stage, {"a"}).undone);
    stage.world.kill(holders_of(record, 0)[1]);
    for (ExtentId extent = 0; extent < kExtents; ++extent)
      EXPECT_TRUE(readable(stage, "a", extent)) << extent;
  });
}

TEST(Room, ANewNodeThatIsTooSmallIsLeftOutQuietly) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.world.machines[4].ailments.capacity = 1;
    grow(stage, 4);
    EXPECT_EQ(layout_of(stage, "a").size(), 4);
    EXPECT_EQ(stage.status().at("repair").at("stuck"), 0);
    EXPECT_EQ(stage.calls_during(100s)["holdings.room"], 0);
  });
}

TEST(Repair, ADamagedScanIsRebalancedAsSoonAsThatIsAsked) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    grow(stage, 4);
    for (const NodeId node : holders_of(record_of(stage, "a"), 0)) harm(stage, node).disks.extents.clear();
    stage.clock.sleep(20s);
    ASSERT_FALSE(record_of(stage, "a").layout.fresh());
    ask_to_rebalance(stage, {"a"});
    stage.clock.sleep(20s);
    EXPECT_TRUE(record_of(stage, "a").layout.fresh());
  });
}

TEST(Status, SeparatesOneCopyFromOutOfReachFromLost) {
  play(6, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    const auto [one, other] = holders_of(record, 0).first_two();
    std::size_t both = 0;
    for (ExtentId extent = 0; extent < kExtents; ++extent)
      both += std::ranges::is_permutation(holders_of(record, extent), Holders{one, other}) ? 1 : 0;
    const std::size_t either = share_of(record, record.layout, one).size() +
                               share_of(record, record.layout, other).size() - (2 * both);
    const auto counts = [&] {
      const Json status = stage.status();
      return Json{status.at("one_copy"), status.at("unreachable"), status.at("lost"),
                  status.at("unreachable_scans"), status.at("damaged_scans")};
    };
    for (const NodeId node : {one, other}) stage.world.kill(node);
    EXPECT_EQ(counts(), Json({either, both, 0, {"a"}, Json::array()}));
    for (const NodeId node : {one, other}) {
      harm(stage, node).disks.extents.clear();
      stage.world.start(node);
    }
    stage.clock.sleep(20s);
    EXPECT_EQ(counts(), Json({0, 0, both, Json::array(), {"a"}}));
  });
}

TEST(Racks, StoredScansFollowThemAndStatusWarnsUntilThen) {
  for (const NodeId nodes : {6, 70}) {
    play(nodes, [&](Stage& stage) {
      stage.start_all();
      stage.ingest("a");
      EXPECT_EQ(stage.status().at("racks_with_both_copies"), Json::array());
      for (NodeId node = 0; node < nodes; ++node) set_rack(stage, node, 1);
      stage.clock.sleep(20s);
      EXPECT_EQ(stage.status().at("racks_with_both_copies"), Json({1}));
      for (NodeId node = nodes / 2; node < nodes; ++node) set_rack(stage, node, 2);
      stage.clock.sleep(20s);
      EXPECT_EQ(stage.status().at("racks_with_both_copies"), Json::array());
      const auto record = record_of(stage, "a");
      for (ExtentId extent = 0; extent < kExtents; ++extent) {
        const auto [first, second] = holders_of(record, extent).first_two();
        EXPECT_NE(first < nodes / 2, second < nodes / 2);
      }
    });
  }
}

TEST(Membership, DrainsAtOnceLeaveTwoNodes) {
  play(6, [](Stage& stage) {
    stage.start_all();
    int drained = 0;
    {
      std::deque<Client> admins;
      std::vector<std::unique_ptr<Thread>> threads;
      for (NodeId node = 0; node < 6; ++node) {
        Client& admin = admins.emplace_back(stage.world, wire::Principal{"admin", wire::Role::admin});
        threads.push_back(admin.process.spawn([&admin, &drained, node] {
          if (admin.directory->call("cluster.drain", {{"node", node}, {"duty", "draining"}})) ++drained;
        }));
      }
    }
    EXPECT_EQ(drained, 4);
  });
}

TEST(Membership, ANodeIsNotDrainedWhileAnIngestWritesToIt) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const auto pending = stage.directory().begin_ingest("a", false).value();
    EXPECT_TRUE(set_duty(stage, 4, "draining"));
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.status().at("nodes").at(4).at("state"), "draining");
    EXPECT_EQ(code_of(set_duty(stage, 4, "forgotten")), Code::invalid);
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    EXPECT_TRUE(stage.directory().commit_ingest(pending, small_scan()));
    stage.clock.sleep(10s);
    EXPECT_EQ(set_duty(stage, 4, "forgotten").value().at("needed_by"), 0);
    EXPECT_EQ(layout_of(stage, "a"), (NodeSet{0, 1, 2, 3}));
  });
}

TEST(Membership, AnIngestThatIsStillChoosingNodesSeesADrain) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const Client user(stage.world, {"user", wire::Role::ingest});
    const auto directory = catalog::Directory::make(*user.rpc, {"0"}, stage.admin.process);
    const auto through_1 = catalog::Directory::make(*stage.admin.rpc, {"1"}, stage.admin.process);
    stage.world.machines[3].running->process.pause(1s);  // The ingest waits to hear whether it has room.
    const auto drain = stage.admin.process.spawn([&] {
      stage.clock.sleep(300ms);
      EXPECT_TRUE(through_1->call("cluster.drain", {{"node", 4}, {"duty", "draining"}}));
    });
    EXPECT_FALSE(control::nodes_of(directory->begin_ingest("a", false).value().layout).contains(4));
  });
}

TEST(Membership, AnIngestCannotCommitOntoAForgottenNode) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const auto pending = stage.directory().begin_ingest("a", false).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    stage.world.kill(4);
    EXPECT_TRUE(set_duty(stage, 4, "forgotten"));
    EXPECT_EQ(code_of(stage.directory().commit_ingest(pending, small_scan())), Code::conflict);
  });
}

// Any number of copies may be lost. Two nodes stay well, and the ailments of the others never end.
class Storm {
 public:
  Storm(Stage& stage, std::uint64_t kinds)
      : stage_(stage), clock_(stage.clock), nodes_(stage.world.initial_nodes), kinds_(kinds) {}

  void run() {
    stage_.start_all();
    EXPECT_TRUE(stage_.directory().call("cluster.settings", {{"lost_after_s", 6}, {"grace_s", 2}}));
    names_ = ingest_many(stage_, clock_.chance(0.1) ? 64 : 6);
    for (int round = 0; round < 2 && !stage_.oracle.violation; ++round) {
      for (int fault = 0; fault < 6; ++fault) {
        strike(static_cast<NodeId>(clock_.below(nodes_)));
        clock_.sleep(clock_.between(0s, 6s));
      }
      rest();
    }
  }

 private:
  void strike(NodeId node) {
    Machine& machine = stage_.world.machines[node];
    const bool may_ail = node >= 2;
    const auto kind = clock_.below(kinds_);
    spdlog::debug("{:.3f} FAULT {} on {}", to_ms(clock_.now().time_since_epoch()) / 1000, kind, node);
    if (kind == 0 && may_ail) machine.ailments.full = true;
    if (kind == 1 && may_ail) machine.ailments.refuses_writes = true;
    if (kind == 2 && may_ail) machine.ailments.write_time = clock_.between(10ms, 3s);
    if (kind == 3) machine.ailments.read_errors = 0.5;
    if (kind == 4 || kind == 5) spoil(kind == 4 ? machine : harm(stage_, node), kind == 4);
    if (kind == 6 && node != dead_) swap_disks(stage_, node, (node + 1) % nodes_);
    if (kind == 7 && may_ail) std::ignore = set_duty(stage_, node, "draining");
    if (kind == 10 && may_ail) harm(stage_, node).ailments.read_only = true;
    if (kind == 11 && may_ail) machine.ailments.capacity = clock_.below(20 * names_.size());
    if (kind == 12) std::ignore = stage_.directory().call("cluster.rebalance", {{"name", names_.front()}});
    if ((kind == 8 || kind == 9) && may_ail && dead_ == kAnyNode) stage_.world.kill(dead_ = node);
  }

  void spoil(Machine& machine, bool latently) {
    for (auto& [id, extents] : machine.disks.extents) {
      std::erase_if(extents, [&, id = id](ExtentId extent) {
        const bool hit = clock_.chance(latently ? 0.1 : 0.6);
        if (hit && latently) machine.disks.rotten.emplace(id, extent);
        return hit && !latently;
      });
    }
  }

  void rest() {
    const Time end = clock_.now() + 120s + (10s * std::ssize(names_));
    Truth truth;
    do {
      clock_.sleep(10s);
      truth = truth_of(stage_, names_);
    } while (truth.undone > 0 && clock_.now() < end && !stage_.oracle.violation);
    if (truth.undone > 0) {
      return stage_.oracle.violate(
          "repair_does_what_can_be_done",
          fmt::format("{} extents wait: {}", truth.undone, dump(stage_.status().at("repair"))));
    }
    const Json status = stage_.status();
    const bool steady = truth_of(stage_, names_).damaged == truth.damaged;
    if (steady && status.at("damaged_scans") != Json(truth.damaged))
      stage_.oracle.violate("damage_is_named", dump(status.at("damaged_scans")));
    stage_.world.counts["damaged scans"] += truth.damaged.size();
    if (dead_ != kAnyNode && clock_.chance(0.5)) stage_.world.start(std::exchange(dead_, kAnyNode));
  }

  Stage& stage_;
  Scheduler& clock_;
  const NodeId nodes_;
  const std::uint64_t kinds_;  // Of fault.
  std::vector<std::string> names_;
  NodeId dead_ = kAnyNode;
};

template <std::uint64_t kKinds>
Outcome run_storm(std::uint64_t seed) {
  Scheduler clock(seed);
  Outcome outcome;
  clock.run([&] {
    Stage stage(clock, 5 + clock.below(4));
    Storm(stage, kKinds).run();
    outcome = {stage.oracle.violation, stage.world.counts};
  });
  return outcome;
}

// Disks change places again and again, among nodes that are about 80% full.
Outcome run_shuffle(std::uint64_t seed) {
  Scheduler clock(seed);
  Outcome outcome;
  clock.run([&] {
    Stage stage(clock, 5);
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"grace_s", 2}}));
    const auto names = ingest_many(stage, 8);
    const std::size_t capacity = std::ssize(names) * 2 * kExtents / 5 * (115 + clock.below(15)) / 100;
    for (auto& [node, machine] : stage.world.machines) machine.ailments.capacity = capacity;
    for (int swap = 0; swap < 8; ++swap) {
      const auto node = static_cast<NodeId>(clock.below(5));
      swap_disks(stage, node, (node + 1 + clock.below(4)) % 5);
      clock.sleep(clock.between(0s, 6s));
    }
    const Time end = clock.now() + 20min;
    while (truth_of(stage, names).undone > 0 && clock.now() < end) clock.sleep(10s);
    if (const Truth truth = truth_of(stage, names); truth.undone + truth.lost > 0) {
      stage.oracle.violate("repair_does_what_can_be_done",
                           fmt::format("{} extents wait, and {} are lost", truth.undone, truth.lost));
    }
    outcome = {stage.oracle.violation, stage.world.counts};
  });
  return outcome;
}

TEST(Room, RandomSwapsAmongNearlyFullNodesAreSortedOut) {
  check_seeds(run_shuffle, "1:20", {"refused write", "copied from a spare", "freed"}, 20);
}

TEST(Repair, RandomDiskFaultsKeepEveryInvariant) {
  check_seeds(
      run_storm<10>, "1:30",
      {"refused write", "bad checksum", "read error", "copied from a spare", "damaged scans", "freed"}, 30);
}

TEST(Repair, SoDoReadOnlyAndSmallDisks) {
  check_seeds(run_storm<13>, "1:20", {"refused write", "holdings.room", "freed"}, 20);
}

}  // namespace
}  // namespace microtome::sim
