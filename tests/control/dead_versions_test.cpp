// Stories of data that nothing names any more: when it is freed, and when it must not be.
#include "replicas.h"

namespace microtome::sim {
namespace {

void discard_unaccounted(Stage& stage) {
  stage.clock.sleep(10s);
  EXPECT_EQ(stage.status().at("unaccounted_versions").size(), 1);
  stage.oracle.operator_discards = true;
  EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"discard_unmarked", true}}));
  stage.clock.sleep(100s);
  EXPECT_EQ(stage.oracle.orphans(), 0);
  EXPECT_EQ(stage.status().at("unaccounted_versions"), Json::array());
}

TEST(DeadVersions, AreFreedAfterARebuildOnlyIfACommitRecordListsThemAsEnded) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    stage.ingest("a");
    const auto abandoned = stage.directory().begin_ingest("a", true).value();
    const auto forgotten = stage.directory().begin_ingest("b", false).value();
    for (const auto& ingest : {abandoned, forgotten}) EXPECT_TRUE(stage.world.upload(ingest, small_scan()));
    EXPECT_TRUE(stage.directory().abandon_ingest(abandoned));
    stage.clock.sleep(2s);
    stage.world.replace_catalog({});
    stage.clock.sleep(1500s);
    EXPECT_EQ(stage.oracle.orphans(), 1);
    const std::string id = fmt::format("{:016x}", catalog::version_id("b", forgotten.nonce));
    EXPECT_EQ(stage.status().at("unaccounted_versions"), (Json{{{"id", id}, {"nodes", {0, 1, 2, 3, 4}}}}));
    discard_unaccounted(stage);
    EXPECT_TRUE(stage.oracle.gaps().empty());
  });
}

TEST(DeadVersions, AreNotDiscardedWhileTwoNodesThatMayKnowThemAreAway) {
  play(6, [](Stage& stage) {
    stage.start_all();
    EXPECT_TRUE(stage.world.upload(stage.directory().begin_ingest("a", false).value(), small_scan()));
    stage.world.replace_catalog({});
    stage.clock.sleep(20s);
    for (const NodeId node : {4, 5}) stage.world.kill(node);
    EXPECT_FALSE(stage.directory().call("cluster.rebuild", {{"discard_unmarked", true}}));
    EXPECT_EQ(stage.calls_during(10s)["freed"], 0);
    stage.start_all();
    discard_unaccounted(stage);
  });
}

TEST(DeadVersions, AreNotRevivedByACommitRecordThatArrivesLate) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const auto pending = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    control::CommitRecord late =
        stage.world.entry("a").value().commit;  // Of a commit that the catalog takes with it.
    late = {.name = "a", .stamp_ms = late.stamp_ms + 1, .version = 2, .record = late.record};
    late.record.value().nonce = pending.nonce;
    stage.world.replace_catalog({});
    discard_unaccounted(stage);
    const Client node(stage.world, {"node", wire::Role::node});
    EXPECT_TRUE(node.directory->call("marker.put", {{"marker", late}, {"first", true}}));
    EXPECT_NE(stage.directory().open("a").value().nonce, pending.nonce);
  });
}

TEST(DeadVersions, CannotBeCommittedWhenAnOldCatalogShowsThemPending) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const auto pending = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    const Catalog backup = stage.world.catalog;
    stage.world.replace_catalog({});
    discard_unaccounted(stage);
    stage.world.replace_catalog(backup);
    EXPECT_EQ(code_of(stage.directory().commit_ingest(pending, small_scan())), Code::conflict);
  });
}

TEST(DeadVersions, DoNotReplaceAScanWhenAnOldCatalogShowsThemCommitted) {
  for (const bool existed : {true, false}) {
    play(4, [&](Stage& stage) {
      stage.start_all();
      const auto kept = existed ? stage.ingest("a") : catalog::ScanRecord{};
      const auto pending = stage.directory().begin_ingest("a", true).value();
      EXPECT_TRUE(stage.world.upload(pending, small_scan()));
      control::ScanEntry entry;  // As a commit leaves it, before its commit record is sent.
      entry.commit = {
          .name = "a", .stamp_ms = stage.admin.process.unix_ms() + 1000, .version = kept.info.version + 1};
      entry.commit.record = {small_scan(), pending.nonce, pending.layout};
      entry.commit.record->info.name = "a";
      entry.commit.record->info.version = entry.commit.version;
      Catalog backup = stage.world.catalog;
      backup.entries["scan/a"] = {"scan/a", dump(entry), ++backup.revision};
      backup.entries.erase(control::key::pending(entry.commit.record->id()));
      stage.clock.sleep(2s);
      stage.world.replace_catalog({});
      discard_unaccounted(stage);
      stage.world.replace_catalog(backup);
      stage.clock.sleep(100s);
      const auto opened = stage.directory().open("a");
      EXPECT_EQ(code_of(opened), existed ? std::nullopt : std::optional(Code::not_found));
      EXPECT_EQ(opened.value_or(catalog::ScanRecord{}).nonce, kept.nonce);
      EXPECT_TRUE(stage.oracle.gaps().empty());
    });
  }
}

TEST(DeadVersions, AreFreedFromANodeWithOldDisks) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const Disks old = stage.world.machines[3].disks;
    stage.ingest("a");
    stage.clock.sleep(70s);
    stage.world.replace_disks(3, old);
    stage.world.start(3);
    stage.clock.sleep(100s);
    EXPECT_EQ(stage.oracle.orphans(), 0);
  });
}

// The store of such a node answers an order to free, and frees nothing.
TEST(DeadVersions, AreFreedFromADiskThatCouldNotBeChangedAtTheTime) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const std::array ended{stage.ingest("removed").id(), stage.ingest("replaced").id()};
    EXPECT_TRUE(stage.directory().remove("removed"));
    stage.ingest("replaced");
    Machine& machine = stage.world.machines[3];
    const auto kept = [&] {
      return std::ranges::count_if(ended, [&](VersionId id) { return machine.disks.extents.contains(id); });
    };
    for (const bool read_only : {true, false}) {
      machine.ailments.read_only = read_only;
      machine.harmed = stage.clock.now();
      ++machine.loss_stamp;
      stage.clock.sleep(100s);
      EXPECT_EQ(kept(), read_only ? 2 : 0);
    }
    EXPECT_EQ(stage.oracle.orphans(), 0);
  });
}

TEST(DeadVersions, AreFreedFromNodesThatGoBackToOldDisksOneAfterAnother) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    const std::map<NodeId, Disks> old{{3, stage.world.machines[3].disks}, {4, stage.world.machines[4].disks}};
    stage.ingest("a");
    stage.clock.sleep(70s);
    for (const auto& [node, disks] : old) {
      stage.world.replace_disks(node, disks);
      stage.world.replace_catalog({});
      stage.world.start(node);
      stage.clock.sleep(5s);
    }
    stage.clock.sleep(100s);
    EXPECT_EQ(stage.oracle.orphans(), 0);
    EXPECT_TRUE(stage.oracle.gaps().empty());
  });
}

TEST(DeadVersions, AreFreedFromManyNodesThatGoBackToOldDisksAtOnce) {
  for (const bool catalog_ran_on : {true, false}) {
    play(6, [&](Stage& stage) {
      stage.start_all();
      stage.ingest("a");
      std::map<NodeId, Disks> old;
      for (const NodeId node : {3, 4, 5}) old[node] = stage.world.machines[node].disks;
      EXPECT_TRUE(stage.directory().remove("a"));
      stage.clock.sleep(70s);
      const Catalog latest = stage.world.catalog;
      for (const auto& [node, disks] : old) stage.world.replace_disks(node, disks);
      if (!catalog_ran_on) stage.world.replace_catalog(latest);
      stage.start_all();
      stage.clock.sleep(100s);
      EXPECT_EQ(stage.oracle.orphans(), 0) << catalog_ran_on;
    });
  }
}

TEST(DeadVersions, AreNotGuessedAtWhenTheCommitRecordsWereLostAndTheCatalogWentBack) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const Catalog backup = stage.world.catalog;
    stage.ingest("a");
    for (auto& [node, machine] : stage.world.machines)
      stage.world.replace_disks(node, {machine.disks.extents});
    stage.world.replace_catalog(backup);
    stage.start_all();
    EXPECT_EQ(stage.calls_during(1500s)["freed"], 0);
  });
}

TEST(DeadVersions, AreNotGuessedAtWhenTheCommitRecordsWereLostWithTheCatalog) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    for (auto& [node, machine] : stage.world.machines)
      stage.world.replace_disks(node, {machine.disks.extents});
    stage.world.replace_catalog({});
    stage.start_all();
    EXPECT_TRUE(stage.world.found());
    stage.ingest("b");
    EXPECT_EQ(stage.calls_during(1500s)["freed"], 0);
  });
}

}  // namespace
}  // namespace microtome::sim
