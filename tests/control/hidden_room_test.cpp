// Deleted versions on a node that has one disk out of use, and others that work.
#include "control/repair/holdings.h"
#include "edits.h"
#include "stored_on.h"

namespace microtome::sim {
namespace {

// The controller has set out to free a tenth of the node, and hears of the fault only from its answer.
TEST(HiddenRoom, EndsNoUndoThoughItsDiskFailsWhileRoomIsBeingMade) {
  play_keeping([](Stage& stage) {
    EXPECT_TRUE(ingest_with(stage, "kept", {.volume = {.dims = {300, 300, 300}}}));
    EXPECT_TRUE(ingest_with(stage, "removed", {.volume = {.dims = {90, 90, 90}}}));
    EXPECT_TRUE(stage.directory().remove("removed"));
    stage.clock.sleep(100s);
    Machine& machine = stage.world.machines[0];
    machine.ailments.capacity = stored_on(machine) * 105 / 100;
    machine.ailments.listing_time = 20ms;  // It tells its room after that.
    const Time end = stage.clock.now() + 60s;
    while (stage.calls_during(5ms)["holdings.room"] == 0) ASSERT_LT(stage.clock.now(), end);
    machine.ailments.absent_disks = 1;
    stage.clock.sleep(30s);
    EXPECT_EQ(deleted(stage, "removed"), Versions{1});
    machine.ailments.absent_disks = 0;
    stage.clock.sleep(30s);
    EXPECT_EQ(deleted(stage, "removed"), Versions{}) << "with all its disks the node still lacks room";
  });
}

TEST(HiddenRoom, WhatOnlyAReadOnlyDiskHasCountsAsNoRoomToGain) {
  control::Room room{.held_bytes = 1000, .held_extents = 10, .hidden_room = true, .at_risk_extents = 10};
  EXPECT_EQ(room.freeable_extents(), 0);
  EXPECT_EQ(room.freeable_bytes(), 0);
  room.at_risk_extents = 4;
  EXPECT_EQ(room.freeable_bytes(), 600);
  room.hidden_room = false;  // A bad index puts extents at risk too, and their disk can free them.
  EXPECT_EQ(room.freeable_bytes(), 1000);
}

}  // namespace
}  // namespace microtome::sim
