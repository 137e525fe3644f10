// Deleted versions and idle drafts give way only for room that is known to lack, and that would be used.
#include <gtest/gtest-spi.h>

#include "catalog/layout_changes.h"
#include "control/repair/mirror.h"
#include "edits.h"
#include "stored_on.h"

namespace microtome::sim {
namespace {

// Stores a large scan, and removes a small one whose grace period then passes.
void keep_one_and_remove_one(Stage& stage) {
  EXPECT_TRUE(ingest_with(stage, "kept", {.volume = {.dims = {300, 300, 300}}}));
  EXPECT_TRUE(ingest_with(stage, "removed", {.volume = {.dims = {90, 90, 90}}}));
  EXPECT_TRUE(stage.directory().remove("removed"));
  stage.clock.sleep(100s);
}

// Gives it so many percent more room than it uses.
void leave_room(Machine& machine, std::size_t percent) {
  machine.ailments.capacity = stored_on(machine) * (100 + percent) / 100;
}

struct Emptied {
  bool deleted_stays = false;
  bool tight_node_filled = false;  // Node 0 has taken so much that under a tenth of it is free.
};

// Empties node 4 beside a node 0 that is nearly full. Each `placement` gives the scans other ids.
Emptied empty_a_node(bool drains, int placement) {
  Emptied outcome;
  play_keeping([&](Stage& stage) {
    for (int draw = 0; draw < placement; ++draw) stage.clock.below(2);
    keep_one_and_remove_one(stage);
    Machine& tight = stage.world.machines[0];
    const std::size_t before = stored_on(tight);
    leave_room(tight, 18);
    stage.clock.sleep(3s);
    if (drains) {
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 4}, {"duty", "draining"}}));
    } else {
      stage.world.kill(4);
    }
    for (int second = 0; second < 200; ++second) {
      stage.clock.sleep(1s);
      outcome.tight_node_filled |= 1000 * stored_on(tight) > 1062 * before;
    }
    EXPECT_EQ(stage.status().at("under_replicated"), 0);
    EXPECT_FALSE(control::names_node(stage.directory().open("kept").value().layout, 4));
    outcome.deleted_stays = deleted(stage, "removed") == Versions{1};
  });
  return outcome;
}

TEST(NeedlessRoom, IsNotMadeForARepairOrADrainThatOtherNodesCanTake) {
  for (const bool drains : {false, true}) {
    int judged = 0;
    for (int placement = 0; placement < 6; ++placement) {
      const Emptied outcome = empty_a_node(drains, placement);
      if (outcome.tight_node_filled) continue;
      EXPECT_TRUE(outcome.deleted_stays) << drains << placement;
      ++judged;
    }
    EXPECT_GE(judged, 2);
  }
}

// In about one placement of six, node 0's share just fits.
TEST(KnownIssues, ADrainFillsNoNodeSoFarThatADeletedVersionGivesWay) {
  bool stays = true;
  for (int placement = 0; placement < 64 && stays; ++placement)
    stays = empty_a_node(true, placement).deleted_stays;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stays), "stays");
}

TEST(NeedlessRoom, NorForADrainThatWouldNotFitEvenThen) {
  play_keeping([](Stage& stage) {
    keep_one_and_remove_one(stage);
    for (auto& [node, machine] : stage.world.machines) leave_room(machine, 17);
    stage.clock.sleep(3s);
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 4}, {"duty", "draining"}}));
    stage.clock.sleep(200s);
    EXPECT_EQ(stage.status().at("repair").at("without_room"), 1);
    EXPECT_EQ(deleted(stage, "removed"), Versions{1});
  });
}

// Each node has room for its share, but not beside what it must leave for ingests.
TEST(NeedlessRoom, IsNotTheRoomThatAMoveLeavesForIngests) {
  play_keeping([](Stage& stage) {
    keep_one_and_remove_one(stage);
    const catalog::ScanRecord record = stage.directory().open("kept").value();
    catalog::Layout next = record.layout;
    catalog::remove_nodes(next, std::array{NodeId{4}}, {});
    for (auto& [node, machine] : stage.world.machines) {
      if (node == 4) continue;
      const std::size_t gain =
          record.placement(next)->share({&node, 1}).size() - machine.disks.extents.at(record.id()).size();
      machine.ailments.capacity = stored_on(machine) + gain + 1;
    }
    stage.clock.sleep(3s);
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 4}, {"duty", "draining"}}));
    stage.clock.sleep(200s);
    EXPECT_EQ(stored_on(stage.world.machines[4]), 0);
  });
}

// A full disk is ordinary on a node that was given a larger one.
TEST(NeedlessRoom, IsNotMadeOnAFullDiskWhileAnotherOfItsNodeIsOutOfUse) {
  play_keeping([&](Stage& stage) {
    keep_one_and_remove_one(stage);
    const auto lose_roomy_disk = [&](NodeId node) {
      Machine& machine = stage.world.machines[node];
      leave_room(machine, 0);
      machine.ailments.absent_disks = 1;
    };
    lose_roomy_disk(0);
    stage.clock.sleep(200s);
    EXPECT_EQ(deleted(stage, "removed"), Versions{1});
    for (const NodeId node : {1, 2, 3}) lose_roomy_disk(node);
    stage.clock.sleep(10s);
    EXPECT_EQ(deleted(stage, "removed"), Versions{}) << "or no scan could be stored";
  });
}

// The repair finds no layout that fits, and asks for room before a heartbeat has told of the fault.
TEST(NeedlessRoom, IsNotMadeOnANodeThatHasOnlyJustTurnedReadOnly) {
  play_keeping([](Stage& stage) {
    keep_one_and_remove_one(stage);
    for (const NodeId node : {2, 3}) stage.world.machines[node].ailments.shortage = true;
    leave_room(stage.world.machines[1], 300);
    stage.world.kill(4);
    stage.world.machines[1].ailments.listing_time = 20ms;  // It tells its room after that.
    const Time end = stage.clock.now() + 60s;
    while (stage.calls_during(5ms)["holdings.room"] == 0) ASSERT_LT(stage.clock.now(), end);
    stage.world.machines[1].ailments.read_only = true;
    stage.clock.sleep(30s);
    EXPECT_EQ(deleted(stage, "removed"), Versions{1});
  });
}

// Node 0 is the only one in its rack.
TEST(NeedlessRoom, IsNotRoomWithoutWhichNewScansWouldLieInOneRack) {
  play(kNodes, [](Stage& stage) {
    stage.world.first_settings = {};
    for (NodeId node = 0; node < kNodes; ++node) stage.world.machines[node].rack = node == 0 ? 1 : 2;
    stage.start_all();
    keep_one_and_remove_one(stage);
    leave_room(stage.world.machines[0], 0);
    stage.world.machines[0].ailments.absent_disks = 1;
    stage.clock.sleep(10s);
    EXPECT_EQ(deleted(stage, "removed"), Versions{});
  });
}

TEST(NeedlessRoom, NorRoomWithoutWhichADrainWouldLoseARack) {
  play(kNodes, [](Stage& stage) {
    stage.world.first_settings = {};
    for (NodeId node = 0; node < kNodes; ++node) stage.world.machines[node].rack = node % 4 == 0 ? 1 : 2;
    stage.start_all();
    EXPECT_TRUE(ingest_with(stage, "removed", {.volume = {.dims = {300, 300, 300}}}));
    EXPECT_TRUE(stage.directory().remove("removed"));
    EXPECT_TRUE(ingest_with(stage, "kept", {.volume = {.dims = {150, 150, 150}}}));
    leave_room(stage.world.machines[0], 0);
    stage.world.machines[0].ailments.absent_disks = 1;
    stage.clock.sleep(100s);
    EXPECT_EQ(deleted(stage, "removed"), Versions{1}) << "node 4 has room in that rack";
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 4}, {"duty", "draining"}}));
    stage.clock.sleep(200s);
    EXPECT_EQ(stored_on(stage.world.machines[4]), 0);
  });
}

}  // namespace
}  // namespace microtome::sim
