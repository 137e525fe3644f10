// Stories of a commit record that only one node has, beside a discard or later changes.
#include "replicas.h"

namespace microtome::sim {
namespace {

constexpr NodeId kKnower = 4;

// The catalog is lost while "a" is being replaced, when the new commit record has reached only `kKnower`,
// which is down. Returns the acknowledged version.
catalog::ScanRecord leave_stray_commit(Stage& stage) {
  stage.start_all();
  const auto kept = stage.ingest("a");
  const auto pending = stage.directory().begin_ingest("a", true).value();
  EXPECT_TRUE(stage.world.upload(pending, small_scan()));
  control::CommitRecord stray = stage.world.entry("a").value().commit;
  stray.ended = {kept.id()};
  stray.stamp_ms += 3'600'000;
  ++stray.serial;
  stray.record.value().nonce = pending.nonce;
  stray.record.value().info.version = ++stray.version;
  stage.world.kill(kKnower);
  stage.world.machines[kKnower].disks.notes[fmt::format("marker-{:016x}", control::name_hash("a"))] =
      dump(stray);
  stage.world.replace_catalog({});
  stage.clock.sleep(20s);
  stage.oracle.operator_discards = true;
  return kept;
}

bool discard(Stage& stage) {
  return stage.directory().call("cluster.rebuild", {{"discard_unmarked", true}}).has_value();
}

TEST(Discard, IsRefusedWhileOneNodeIsAway) {
  play(5, [](Stage& stage) {
    leave_stray_commit(stage);
    EXPECT_FALSE(discard(stage));
    stage.clock.sleep(40s);  // Until it is lost.
    EXPECT_FALSE(discard(stage));
    EXPECT_EQ(stage.world.count_keys(control::key::kGarbage), 0);
  });
}

TEST(Discard, IsRefusedWhileOneDiskIsAway) {
  play(5, [](Stage& stage) {
    leave_stray_commit(stage);
    Machine& machine = stage.world.machines[kKnower];
    machine.disks.notes.clear();
    machine.ailments.absent_disks = 1;
    stage.start_all();
    EXPECT_FALSE(discard(stage));
    EXPECT_EQ(stage.world.count_keys(control::key::kGarbage), 0);
    machine.ailments.absent_disks = 0;
    EXPECT_TRUE(discard(stage));
  });
}

TEST(Discard, ThatIsRefusedDoesNotVoidWhatTheAbsentDiskKnows) {
  play(5, [](Stage& stage) {
    const auto kept = leave_stray_commit(stage);
    Machine& machine = stage.world.machines[kKnower];
    const auto notes = std::exchange(machine.disks.notes, {});
    machine.ailments.absent_disks = 1;
    stage.start_all();
    EXPECT_FALSE(discard(stage));
    machine.disks.notes = notes;
    machine.ailments.absent_disks = 0;
    ++machine.loss_stamp;
    stage.clock.sleep(20s);
    EXPECT_EQ(stage.directory().open("a").value().info.version, kept.info.version + 1);
  });
}

TEST(Discard, IsNotUndoneByAForgottenNodeThatReturns) {
  for (const NodeId added : {0, 3}) {  // New nodes know of no discard, and may become the metadata replicas.
    play(5, [&](Stage& stage) {
      const auto kept = leave_stray_commit(stage);
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", kKnower}, {"duty", "forgotten"}}));
      EXPECT_TRUE(discard(stage));
      for (NodeId node = 5; node < 5 + added; ++node) stage.world.start(node);
      stage.clock.sleep(70s);
      stage.world.start(kKnower);
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", kKnower}, {"duty", "active"}}));
      stage.clock.sleep(20s);
      EXPECT_EQ(stage.calls_during(20s)["found behind"], 0);
      EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord{}).nonce, kept.nonce);
      EXPECT_TRUE(stage.oracle.gaps().empty());
    });
  }
}

void replace_every_node_in_turn(bool while_it_runs) {
  play(5, [&](Stage& stage) {
    const auto kept = leave_stray_commit(stage);
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", kKnower}, {"duty", "forgotten"}}));
    EXPECT_TRUE(discard(stage));
    stage.clock.sleep(70s);
    for (NodeId node = 0; node < kKnower; ++node) {
      Machine& machine = stage.world.machines[node];
      if (!while_it_runs) stage.world.replace_disks(node, {});
      machine.disks = {};
      machine.harmed = stage.clock.now();
      ++machine.loss_stamp;
      stage.world.start(node);
      stage.clock.sleep(30s);
    }
    for (NodeId node = 0; node < kKnower; ++node) stage.world.kill(node);
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", kKnower}, {"duty", "active"}}));
    stage.clock.sleep(20s);
    EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord{}).nonce, kept.nonce);
  });
}

TEST(Discard, OutlastsTheDisksThatTookPartInIt) { replace_every_node_in_turn(true); }

TEST(Discard, OutlastsTheMachinesThatTookPartInIt) { replace_every_node_in_turn(false); }

TEST(StrayCommitRecord, WithAStampFromAFastClockUndoesNoAcknowledgedChange) {
  for (const int later_versions : {1, 2}) {
    for (const bool loses_catalog : {false, true}) {
      play(5, [&](Stage& stage) {
        catalog::ScanRecord kept = leave_stray_commit(stage);
        for (int count = 0; count < later_versions; ++count) kept = stage.ingest("a");
        stage.world.start(kKnower);
        if (loses_catalog) stage.world.replace_catalog({});
        stage.clock.sleep(30s);
        EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord{}).nonce, kept.nonce);
      });
    }
  }
}

}  // namespace
}  // namespace microtome::sim
