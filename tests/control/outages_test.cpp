// Power cuts, lost racks and planned stops.
#include "control/services/maintenance_service.h"
#include "replicas.h"
#include "seeds.h"
#include "sim/workload.h"

namespace microtome::sim {
namespace {

std::uint64_t shown_version(Stage& stage, const std::string& name = "a") {
  return stage.directory().open(name).value_or(catalog::ScanRecord{}).info.version;
}

NodeSet all_nodes(const Stage& stage) {
  NodeSet nodes;
  for (const auto& [node, machine] : stage.world.machines) nodes.insert(node);
  return nodes;
}

NodeSet rack_of(Stage& stage, NodeId member) {
  NodeSet nodes = all_nodes(stage);
  std::erase_if(nodes, [&](NodeId node) {
    return stage.world.machines[node].rack != stage.world.machines[member].rack;
  });
  return nodes;
}

void start_in_racks(Stage& stage, std::uint32_t racks) {
  stage.world.voters = 5;
  for (NodeId node = 0; node < stage.world.initial_nodes; ++node)
    stage.world.machines[node].rack = racks == 0 ? 0 : 1 + (node % racks);
  stage.start_all();
}

void kill(Stage& stage, const NodeSet& nodes) {
  for (const NodeId node : nodes) stage.world.kill(node);
}

// Every node stops, and all but the `missing` start again beside that catalog.
void cut_power(Stage& stage, const NodeSet& missing, const Catalog& catalog) {
  kill(stage, all_nodes(stage));
  stage.clock.sleep(2s);
  stage.world.replace_catalog(catalog);
  for (const NodeId node : all_nodes(stage)) {
    if (!missing.contains(node)) stage.world.start(node);
  }
}

void expect_service(Stage& stage, std::size_t scans) {
  const Time start = stage.clock.now();
  EXPECT_EQ(stage.directory().list({}).value_or(ScanPage()).scans.size(), scans);
  EXPECT_EQ(shown_version(stage), 1);
  EXPECT_EQ(code_of(stage.ingest_as(stage.directory(), std::to_string(scans))), std::nullopt);
  EXPECT_LT(stage.clock.now() - start, 15s);
}

TEST(Outages, SixNodesRestartWithoutAnyTwo) {
  play(6, [](Stage& stage) {
    start_in_racks(stage, 0);
    stage.ingest("a");
    std::size_t scans = 1;
    for (NodeId one = 0; one < 6; ++one) {
      for (NodeId other = 0; other < one; ++other) {
        cut_power(stage, {one, other}, stage.world.catalog);
        expect_service(stage, scans++);
      }
    }
  });
}

TEST(Outages, AClusterRestartsWithoutAnyRackAlsoAfterRepair) {
  play(21, [](Stage& stage) {
    start_in_racks(stage, 3);
    stage.ingest("a");
    for (NodeId first = 0; first < 3; ++first) {
      cut_power(stage, rack_of(stage, first), stage.world.catalog);
      expect_service(stage, 1 + first);
    }
    stage.clock.sleep(60s);
    NodeSet missing = rack_of(stage, 2);
    missing.insert({0, 1});
    cut_power(stage, missing, stage.world.catalog);
    expect_service(stage, 4);
  });
}

TEST(Outages, ARackAndOneMoreNodeCloseTheCatalogAfterARestart) {
  play(9, [](Stage& stage) {
    start_in_racks(stage, 3);
    stage.ingest("a");
    cut_power(stage, {2, 5, 8, 7}, stage.world.catalog);
    expect_closed(stage, "a");
  });
}

TEST(Outages, TwoVotersThatRestartInQuickTurnBesideTwoSilentNodesCloseNoScan) {
  play(7, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    kill(stage, {0, 1, 5, 6});
    for (const NodeId node : {0, 1}) stage.world.start(node);
    stage.clock.sleep(10s);
    EXPECT_EQ(shown_version(stage), 1);
  });
}

TEST(Outages, NorDoTwoThatRestartWithAGap) {
  play(7, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    kill(stage, {5, 6});
    for (const NodeId node : {0, 1}) {
      stage.world.kill(node);
      stage.world.start(node);
      stage.clock.sleep(10s);
    }
    stage.clock.sleep(10s);
    EXPECT_EQ(shown_version(stage), 1);
  });
}

TEST(Outages, TwoOfFiveVotersDoNotVouchForThreeThatWereRestored) {
  play(12, [](Stage& stage) {
    stage.world.keeps_records = false;
    start_in_racks(stage, 0);
    std::string name = "a";
    while (std::ranges::min(std::span<const NodeId>(order_of(stage, name)).first(4)) < 5) name += "a";
    stage.ingest(name);
    const Catalog backup = stage.world.catalog;
    stage.ingest(name);
    kill(stage, stage.world.entry(name).value().replicas);
    stage.world.replace_catalog(backup);
    for (const NodeId node : {0, 1}) --stage.world.seats[node];  // Their runs stay what they were.
    expect_closed(stage, name);
  });
}

// Commit records on the three that remain could be hidden by two silent nodes and one forgetful one.
TEST(Outages, ThreeOfSixThatDieTogetherStopChangesUntilOneIsForgotten) {
  play(6, [](Stage& stage) {
    start_in_racks(stage, 0);
    kill(stage, {3, 4, 5});
    stage.clock.sleep(60s);
    EXPECT_EQ(code_of(stage.ingest_as(stage.directory(), "a")), Code::unavailable);
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 5}, {"duty", "forgotten"}}));
    EXPECT_EQ(code_of(stage.ingest_as(stage.directory(), "b")), std::nullopt);
  });
}

TEST(Outages, ASettingIsNotConfirmedByTwoNodesThatARebuildCanDoWithout) {
  play(6, [](Stage& stage) {
    stage.start_all();
    kill(stage, {2, 3, 4, 5});
    EXPECT_EQ(code_of(stage.directory().call("cluster.settings", {{"grace_s", 7}})), Code::unavailable);
  });
}

TEST(Outages, NodesThatDieInTurnStopNoChange) {
  play(7, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    NodeSet dead;
    for (NodeId node = 6; node >= 2; --node) {
      dead.insert(node);
      cut_power(stage, dead, stage.world.catalog);
      expect_service(stage, dead.size());
      stage.clock.sleep(50s);
    }
  });
}

// The reader was lost while the cluster still did without two nodes.
TEST(Outages, AReaderWithAnOldRuleLearnsTheNewOneFromThoseItAsks) {
  play(6, [](Stage& stage) {
    stage.world.keeps_records = false;
    start_in_racks(stage, 0);
    stage.ingest("a");
    const Catalog backup = stage.world.catalog;
    stage.world.kill(5);
    stage.clock.sleep(50s);
    stage.ingest("a");
    NodeSet replicas = stage.world.entry("a").value().replicas;
    ASSERT_EQ(replicas.size(), 3);
    const NodeId forgetful = replicas.extract(replicas.begin()).value();
    stage.oracle.damaged = {forgetful};
    stage.world.replace_disks(forgetful, {});
    cut_power(stage, replicas, backup);
    EXPECT_TRUE(ask(stage, 5, "scan.open", {{"name", "a"}}).contains("catalog_unavailable"));
  });
}

TEST(Outages, AControllerThatLeavesHasASuccessorInAnotherRackAtOnce) {
  play(6, [](Stage& stage) {
    start_in_racks(stage, 3);
    const NodeSet rack = rack_of(stage, controller(stage));
    for (const NodeId node : rack) stage.world.machines[node].running->agent->leave();
    kill(stage, rack);
    stage.clock.sleep(500ms);
    EXPECT_FALSE(rack.contains(std::stoul(stage.world.catalog.entries.at(control::key::kController).value)));
  });
}

TEST(Outages, NoRepairStartsDuringMaintenanceThoughTheCatalogIsLost) {
  play(6, [](Stage& stage) {
    start_in_racks(stage, 3);
    stage.ingest("a");
    EXPECT_EQ(code_of(stage.directory().call(control::SetMaintenance({6}, 1, {}))), Code::invalid);
    EXPECT_TRUE(stage.directory().call(control::SetMaintenance({2, 5}, 200, {})));
    cut_power(stage, {2, 5}, {});
    EXPECT_EQ(stage.calls_during(150s)["copied"], 0);
    EXPECT_EQ(stage.status().at("nodes").at(2).at("state"), "down");
    EXPECT_TRUE(stage.directory().call(control::SetMaintenance({2}, 0, {})));
    stage.clock.sleep(5s);
    EXPECT_EQ(stage.status().at("nodes").at(2).at("state"), "lost");
    EXPECT_GT(stage.status().at("nodes").at(5).at("maintenance_s"), 0);
    stage.clock.sleep(60s);
    EXPECT_EQ(stage.status().at("under_replicated"), 0);
  });
}

// Nodes and racks go and return under load, and the rule changes with them. Each round ends in a power cut
// that takes two nodes or a rack, sets the catalog back, and has one more node forget its commit records.
class RandomOutages {
 public:
  explicit RandomOutages(Scheduler& clock) : clock_(clock), stage_(clock, 6 + clock.below(5)) {}

  Outcome run() {
    stage_.world.keeps_records = clock_.chance(0.3);
    start_in_racks(stage_, std::array{0, 3, 3, 4}.at(clock_.below(4)));
    EXPECT_TRUE(stage_.directory().call("cluster.settings", {{"lost_after_s", 6}, {"abandon_after_s", 6}}));
    for (int round = 0; round < 2 && !stage_.oracle.violation; ++round) play_round();
    return {stage_.oracle.violation, stage_.world.counts};
  }

 private:
  NodeId any_node() { return clock_.below(stage_.world.machines.size()); }

  [[nodiscard]] std::map<NodeId, std::uint32_t> racks() const {
    std::map<NodeId, std::uint32_t> all;
    for (const auto& [node, machine] : stage_.world.machines) all[node] = machine.rack;
    return all;
  }

  NodeSet draw_outage() {
    const NodeId node = any_node();
    if (stage_.world.machines[node].rack == 0 || clock_.chance(0.4)) return {node, any_node()};
    ++stage_.world.counts["a rack is away"];
    return rack_of(stage_, node);
  }

  // Returns whether the rule may now be changing.
  bool disturb() {
    const auto kind = clock_.below(4);
    if (kind == 0) {
      const NodeId node = clock_.chance(0.5) ? any_node() : stage_.world.machines.size();
      const std::uint32_t rack = stage_.world.machines[any_node()].rack;
      stage_.world.kill(node);
      stage_.world.machines[node].rack = rack;
      stage_.world.start(node);
    } else {
      kill(stage_, draw_outage());
    }
    clock_.sleep(clock_.between(1s, kind <= 1 ? 20s : 4s));
    return kind <= 1;
  }

  void play_round() {
    World& world = stage_.world;
    std::optional<Workload> workload(std::in_place, world, stage_.oracle, false);
    clock_.sleep(clock_.between(0s, 3s));
    const Catalog backup = clock_.chance(0.2) ? Catalog() : world.catalog;
    const NodeId forgetful = any_node();
    const Disks old = world.machines[forgetful].disks;
    const bool changing = disturb();
    stage_.oracle.damaged.insert(forgetful);
    world.replace_disks(forgetful, {world.machines[forgetful].disks.extents, old.notes, old.records});
    const NodeSet missing = draw_outage();
    cut_power(stage_, missing, backup);
    clock_.sleep(12s);
    workload.reset();
    // Nodes that change racks can leave one too large to do without.
    if (!changing && control::tolerance_of(racks()).tolerates(missing))
      check_service("serves_without_two_or_a_rack");
    for (const NodeId node : all_nodes(stage_)) world.start(node);
    clock_.sleep(30s);
    check_service("cluster_heals");
  }

  void check_service(const std::string& invariant) {
    ++stage_.world.counts[invariant];
    if (const auto page = stage_.directory().list({}); !page)
      stage_.oracle.violate(invariant, page.error().message);
    if (const auto record = stage_.ingest_as(stage_.directory(), "probe"); !record)
      stage_.oracle.violate(invariant, record.error().message);
  }

  Scheduler& clock_;
  Stage stage_;
};

Outcome run_outages(std::uint64_t seed) {
  Scheduler clock(seed);
  Outcome outcome;
  clock.run([&] { outcome = RandomOutages(clock).run(); });
  return outcome;
}

TEST(Outages, RandomPowerCutsBesideAForgetfulNodeKeepEveryInvariant) {
  check_seeds(run_outages, "1:20",
              {"committed", "found behind", "a rack is away", "serves_without_two_or_a_rack"});
}

}  // namespace
}  // namespace microtome::sim
