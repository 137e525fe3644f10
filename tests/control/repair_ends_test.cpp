// Once faults stop, repair ends: beside disks that stay bad, and however little room its copies leave.
// MICROTOME_SEEDS=FIRST:COUNT picks the schedules.
#include <gtest/gtest-spi.h>

#include "seeds.h"
#include "sim/stage.h"
#include "stored_on.h"

namespace microtome::sim {
namespace {

class Site {
 public:
  Site(Stage& stage, std::uint32_t racks, int scans, std::uint32_t side)
      : stage_(stage), world_(stage.world) {
    for (NodeId node = 0; node < world_.initial_nodes && racks > 0; ++node)
      world_.machines[node].rack = 1 + (node % racks);
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.settings",
                                       {{"lost_after_s", 6}, {"grace_s", 2}, {"keep_deleted_s", 86400}}));
    const ScanInfo info{.volume = {.dims = {side, side, side}}};
    for (int scan = 0; scan < scans; ++scan) {
      const auto pending = stage.directory().begin_ingest(names.emplace_back(std::to_string(scan)), false);
      EXPECT_TRUE(world_.upload(pending.value(), info));
      EXPECT_TRUE(stage.directory().commit_ingest(*pending, info));
    }
  }

  // Gives all nodes one size, at which all but one would be so full.
  void size_for_a_loss(std::size_t percent) {
    std::size_t total = 0;
    for (const auto& [node, machine] : world_.machines) total += stored_on(machine);
    for (auto& [node, machine] : world_.machines)
      machine.ailments.capacity = total * 100 / percent / (world_.machines.size() - 1);
    stage_.clock.sleep(3s);
  }

  // Gives all nodes but the first a size of which so much is free.
  void leave_room(std::size_t percent) {
    for (auto& [node, machine] : world_.machines) {
      if (node != 0) machine.ailments.capacity = stored_on(machine) * 100 / (100 - percent);
    }
    stage_.clock.sleep(3s);
  }

  // Waits until every extent has a sound copy on each holder and no job is left. No layout may change and
  // nothing may be copied after that. Returns what is wrong.
  std::optional<std::string> unsettled(Duration patience = 10min) {
    const Time end = stage_.clock.now() + patience;
    std::optional<std::string> problem;
    // A quiet time must outlast the pauses of repair, such as that of a node which was passed over.
    for (Time since = stage_.clock.now(); stage_.clock.now() - since < 70s;) {
      if (since > end) return problem;
      const auto before = std::pair(epochs(), world_.counts["copied"]);
      stage_.clock.sleep(10s);
      problem = before == std::pair(epochs(), world_.counts["copied"]) ? unfinished() : "data still moves";
      if (problem) since = stage_.clock.now();
    }
    return std::nullopt;
  }

  [[nodiscard]] std::vector<catalog::ScanRecord> records() const {
    std::vector<catalog::ScanRecord> all;
    for (const std::string& name : names) {
      const control::ScanEntry entry = world_.entry(name).value();
      for (const auto* record : entry.commit.stored()) all.push_back(*record);
    }
    return all;
  }

  std::vector<std::string> names;

 private:
  [[nodiscard]] std::uint64_t epochs() const {
    std::uint64_t sum = 0;
    for (const auto& record : records()) sum += record.layout_epoch;
    return sum;
  }

  std::optional<std::string> unfinished() {
    const auto status = stage_.directory().call("cluster.status", Json::object());
    if (!status) return status.error().message;
    if (records().size() != names.size()) return "a deleted version was freed without need";
    for (const auto& record : records()) {
      const auto placement = record.placement();
      for (ExtentId extent = 0; extent < geometry::extent_count(record.shape()); ++extent) {
        for (const NodeId node : placement->holders(extent)) {
          const Machine& machine = world_.machines.at(node);
          if (machine.running && !machine.ailments.read_only &&
              world_.has_good_copy(node, record.id(), extent))
            continue;
          return fmt::format("node {} has no sound copy of extent {} of {}: {}", node, extent,
                             record.info.name, dump(status->at("repair")));
        }
      }
    }
    const Json& repair = status->at("repair");
    if (repair.at("jobs") != 0 || repair.at("stuck") != 0 || status->at("under_replicated") != 0)
      return dump(repair);
    return std::nullopt;
  }

  Stage& stage_;
  World& world_;
};

void play_seed(std::uint64_t seed, NodeId nodes, const std::function<void(Stage&)>& story) {
  SCOPED_TRACE(fmt::format("seed {} on {} nodes", seed, nodes));
  spdlog::set_level(spdlog::level::off);
  Scheduler clock(seed);
  clock.run([&] {
    Stage stage(clock, nodes);
    story(stage);
    EXPECT_EQ(stage.oracle.violation, std::nullopt);
  });
}

TEST(RepairEnds, ThoughAnEvenShareOfALargeScanWouldOverfillSomeNodes) {
  for (const auto& [nodes, racks, scans] : {std::tuple{5, 0, 1}, {5, 0, 2}, {10, 5, 1}}) {
    for (std::uint64_t seed = 1; seed <= 2; ++seed) {
      play_seed(seed, nodes, [&](Stage& stage) {
        Site site(stage, racks, scans, 400);
        site.size_for_a_loss(racks == 0 ? 95 : 90);
        const std::size_t share = stored_on(stage.world.machines[4]);
        stage.world.kill(4);
        EXPECT_EQ(site.unsettled(), std::nullopt);
        EXPECT_EQ(stage.world.counts["copied"], share);
        EXPECT_EQ(stage.world.counts["refused write"], 0);
        stage.world.start(4);
        EXPECT_EQ(site.unsettled(), std::nullopt);
        for (const auto& record : site.records()) EXPECT_TRUE(record.layout.fresh());
      });
    }
  }
}

TEST(RepairEnds, AsDoesSuchADrainThatTakesManyTurnsAndItsNodeGetsNothingBack) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    play_seed(seed, 5, [](Stage& stage) {
      Site site(stage, 0, 1, 400);
      site.size_for_a_loss(95);
      for (auto& [node, machine] : stage.world.machines) machine.ailments.write_time = 1s;
      const std::size_t share = stored_on(stage.world.machines[4]);
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 4}, {"duty", "draining"}}));
      EXPECT_EQ(site.unsettled(), std::nullopt);
      EXPECT_EQ(stored_on(stage.world.machines[4]), 0);
      EXPECT_LE(stage.world.counts["copied"], share * 11 / 10);
    });
  }
}

// The copies whose twins are on the large node can only go to the small ones.
TEST(RepairEnds, WithoutFillingSmallNodesWithWhatALargeOneCouldTake) {
  play_seed(1, 5, [](Stage& stage) {
    Site site(stage, 0, 60, 90);
    const std::size_t share = stored_on(stage.world.machines[4]);
    for (const NodeId node : {1, 2, 3}) {
      Machine& machine = stage.world.machines[node];
      machine.ailments.capacity = stored_on(machine) + (share / 6);
    }
    stage.clock.sleep(3s);
    stage.world.kill(4);
    EXPECT_EQ(site.unsettled(), std::nullopt);
  });
}

// The small nodes have only what is left for ingests. They give the large one as much as they must take.
TEST(RepairEnds, ThoughOnlyOneNodeHasMoreRoomThanIsLeftForIngests) {
  for (const auto& [nodes, racks, scans, side, write_time] :
       {std::tuple{5, 0, 30, 90, 0ms}, {5, 0, 12, 150, 2000ms}, {10, 5, 6, 300, 0ms}}) {
    play_seed(1, nodes, [&](Stage& stage) {
      Site site(stage, racks, scans, side);
      for (auto& [node, machine] : stage.world.machines) {
        if (node != 0) machine.ailments.capacity = stored_on(machine) * 50 / 49;
        machine.ailments.write_time = write_time;
      }
      stage.clock.sleep(3s);
      const std::size_t share = stored_on(stage.world.machines[4]);
      stage.world.kill(4);
      EXPECT_EQ(site.unsettled(40min), std::nullopt);
      EXPECT_LE(stage.world.counts["copied"], 2 * share);
      EXPECT_EQ(stage.world.counts["refused write"], 0);
      for (const auto& [node, machine] : stage.world.machines)
        EXPECT_LE(stored_on(machine), (machine.ailments.capacity * 49 / 50) + 1) << node;
      stage.world.start(4);
      EXPECT_EQ(site.unsettled(40min), std::nullopt);
    });
  }
}

// The spares of the scans that are stalled will not be freed, so another scan is asked to shed at once.
TEST(RepairEnds, WithoutWaitingForItsOwnSparesToBeFreed) {
  play_seed(10, 5, [](Stage& stage) {
    Site site(stage, 0, 12, 150);
    site.leave_room(5);
    stage.world.kill(4);
    EXPECT_EQ(site.unsettled(5min), std::nullopt);
  });
}

// The large node's rack has the other copy of each extent, so nothing that could be shed would help.
TEST(RepairEnds, OrMovesNothingMoreIfTheRoomIsInTheWrongRack) {
  play_seed(1, 6, [](Stage& stage) {
    Site site(stage, 2, 12, 90);
    for (auto& [node, machine] : stage.world.machines) {
      if (node != 1) machine.ailments.capacity = stored_on(machine) * (node == 0 ? 108 : 140) / 100;
    }
    stage.clock.sleep(3s);
    stage.world.kill(4);
    stage.clock.sleep(3min);
    EXPECT_GT(stage.status().at("repair").at("without_room"), 0);
    EXPECT_EQ(stage.calls_during(7min)["copied"], 0);
  });
}

// Expected to fail: each scan's repair takes more room than there is until its end, and only a scan that has
// been repaired can be asked to shed.
TEST(RepairEnds, ThoughEveryScanNeedsMoreRoomThanTheSmallNodesHave) {
  bool settled = true;
  for (std::uint64_t seed = 1; seed <= 3 && settled; ++seed) {
    play_seed(seed, 5, [&](Stage& stage) {
      Site site(stage, 0, 2, 200);
      site.leave_room(4);
      stage.world.kill(4);
      settled = !site.unsettled(3min);
    });
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(settled), "settled");
}

// Expected to fail: a node cannot hand copies over unless another full one takes those whose twins are on the
// large node.
TEST(RepairEnds, ThoughAllTheRoomThatIsLeftIsOnOneNode) {
  play_seed(1, 5, [](Stage& stage) {
    Site site(stage, 0, 4, 90);
    for (const NodeId node : {1, 2, 3})
      stage.world.machines[node].ailments.capacity = stored_on(stage.world.machines[node]);
    stage.clock.sleep(3s);
    stage.world.kill(4);
    const bool settled = !site.unsettled(3min);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(settled), "settled");
  });
}

// One node loses its data, and one more may turn read-only. Both stay so. All else passes.
class Ordeal {
 public:
  explicit Ordeal(Stage& stage)
      : stage_(stage),
        clock_(stage.clock),
        world_(stage.world),
        site_(stage, std::array{0U, 2U, 3U}.at(clock_.below(3)), 6, 90) {}

  void run() {
    EXPECT_TRUE(stage_.directory().remove(site_.names.back()));
    for (auto& [node, machine] : world_.machines) machine.ailments.write_time = clock_.between(0s, 1s);
    for (int fault = 0; fault < 8; ++fault) {
      strike(static_cast<NodeId>(clock_.below(world_.initial_nodes)));
      clock_.sleep(clock_.between(0s, 8s));
    }
    for (auto& [node, machine] : world_.machines) {
      machine.ailments.shortage = false;
      if (node != dead_) world_.start(node);
    }
    if (const auto problem = site_.unsettled()) stage_.oracle.violate("repair_ends", *problem);
  }

 private:
  void strike(NodeId node) {
    static constexpr std::array kFaults{"shortage",  "restart",    "add",  "drain",
                                        "read-only", "unreadable", "death"};
    const std::string_view fault = kFaults.at(clock_.below(kFaults.size()));
    const bool destroys = fault == "unreadable" || fault == "death";
    if (node == dead_ || (destroys && !stage_.oracle.damaged.empty())) return;
    if ((fault == "read-only" || fault == "drain" || fault == "add") && !done_.insert(fault).second) return;
    spdlog::debug("{:.3f} FAULT {} on {}", to_ms(clock_.now().time_since_epoch()) / 1000, fault, node);
    const auto moves = [&](const std::string& name) { return world_.entry(name).value().target.has_value(); };
    ++world_.counts[fmt::format("fault: {}{}", fault,
                                std::ranges::any_of(site_.names, moves) ? " during a move" : "")];
    Machine& machine = world_.machines[node];
    if (destroys) stage_.oracle.damaged.insert(node);
    if (fault == "shortage") machine.ailments.shortage = true;
    if (fault == "restart" || fault == "death") world_.kill(node);
    if (fault == "death") dead_ = node;
    if (fault == "add") {
      world_.machines[world_.initial_nodes].rack = machine.rack;
      world_.start(world_.initial_nodes);
    }
    if (fault == "drain")
      std::ignore = stage_.directory().call("cluster.drain", {{"node", node}, {"duty", "draining"}});
    if (fault == "read-only") {
      machine.ailments.read_only = true;
      machine.harmed = clock_.now();
      ++machine.loss_stamp;
    }
    if (fault == "unreadable") {
      machine.ailments.unreadable = true;
      for (const auto& [id, extents] : machine.disks.extents) {
        for (const ExtentId extent : extents) machine.disks.rotten.emplace(id, extent);
      }
    }
  }

  Stage& stage_;
  Scheduler& clock_;
  World& world_;
  Site site_;
  std::set<std::string_view> done_;
  NodeId dead_ = kAnyNode;
};

Outcome run_ordeal(std::uint64_t seed) {
  Scheduler clock(seed);
  Outcome outcome;
  clock.run([&] {
    Stage stage(clock, 8 + clock.below(3));
    Ordeal(stage).run();
    outcome = {stage.oracle.violation, stage.world.counts};
  });
  return outcome;
}

TEST(RepairEnds, RandomBadDisksShortagesAndDeathsDuringMoves) {
  check_seeds(run_ordeal, "1:20",
              {"fault: shortage", "fault: read-only", "fault: unreadable", "fault: death during a move"});
}

// Node 0 is full and loses copies. The other two cannot take its share, and an empty node is added.
TEST(RepairEnds, AnAddedNodeTakesTheCopiesThatAFullNodeLacks) {
  const auto repaired_with = [](std::size_t room) {
    bool whole = false;
    play(3, [&](Stage& stage) {
      stage.start_all();
      const catalog::ScanRecord record = stage.ingest("a");
      for (auto& [node, machine] : stage.world.machines)
        machine.ailments.capacity = stored_on(machine) + room;
      Machine& full = stage.world.machines[0];
      full.ailments.full = true;
      std::erase_if(full.disks.extents.at(record.id()), [](ExtentId extent) { return extent % 9 < 2; });
      ++full.loss_stamp;
      full.harmed = stage.clock.now();
      stage.clock.sleep(10s);
      stage.world.start(3);
      stage.clock.sleep(5min);
      whole = stage.status().at("under_replicated") == 0;
    });
    return whole;
  };
  EXPECT_TRUE(repaired_with(20));
  EXPECT_TRUE(repaired_with(7));
}

}  // namespace
}  // namespace microtome::sim
