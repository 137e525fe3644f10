// Stories about versions that store only the extents which an edit has changed.
#include "catalog/lineage.h"
#include "catalog/staging.h"
#include "edits.h"
#include "seeds.h"
#include "sim/mistakes.h"

namespace microtome::sim {
namespace {

using catalog::ScanRecord;

Result<ScanRecord> commit_patch(Stage& stage, const ScanRecord& current,
                                const std::optional<catalog::Patch>& patch, const Ranges& changed) {
  auto pending = MT_TRY(stage.directory().begin_ingest(current.info.name, true));
  pending.edit = {current.info.version, current.id(), patch};
  stage.oracle.edits(current, catalog::version_id(pending.name, pending.nonce), changed);
  EXPECT_TRUE(stage.world.upload(pending, current.info));
  return stage.directory().commit_ingest(pending, current.info);
}

// It also checks which version each extent is read from.
ScanRecord opened(Stage& stage, const std::string& name) {
  const ScanRecord record = stage.directory().open(name).value();
  if (stage.world.witness == &stage.oracle) stage.oracle.saw(record, {});
  return record;
}

ScanRecord paint(Stage& stage, const std::string& name, ExtentId extent) {
  const ScanRecord current = opened(stage, name);
  const Ranges changed(extent, extent + 1);
  return commit_patch(stage, current, catalog::plan_patch(current, changed), changed).value();
}

bool is_whole(Stage& stage, const std::string& name) {
  const ScanRecord record = opened(stage, name);
  return std::ranges::all_of(catalog::generations(record), [&](const ScanRecord* stored) {
    return std::ranges::all_of(extents_of(*stored), [&](ExtentId extent) {
      return std::ranges::all_of(stored->placement()->holders(extent), [&](NodeId node) {
        return stage.world.machines.at(node).running && stage.world.holds(node, stored->id(), extent);
      });
    });
  });
}

std::size_t stored_ids(Stage& stage) {
  std::set<VersionId> ids;
  for (const auto& [node, machine] : stage.world.machines) {
    for (const auto& [id, extents] : machine.disks.extents) ids.insert(id);
  }
  return ids.size();
}

TEST(VoxelEdits, ConflictUnlessTheirVersionIsCurrent) {
  play_keeping([](Stage& stage) {
    const ScanRecord first = stage.ingest("a");
    EXPECT_EQ(paint(stage, "a", 1).info.version, 2);
    const Ranges changed(2, 3);
    EXPECT_EQ(code_of(commit_patch(stage, first, catalog::plan_patch(first, changed), changed)),
              Code::conflict);
    // It would pass over the first edit without having taken its extent.
    EXPECT_EQ(code_of(commit_patch(stage, opened(stage, "a"), catalog::plan_patch(first, changed), changed)),
              Code::invalid);
    const Json stale{{"name", "a"}, {"version", 1}, {"id", first.id()}};
    EXPECT_EQ(code_of(stage.directory().call("scan.remove", stale)), Code::conflict);
  });
}

TEST(VoxelEdits, PushNoReplacedVersionOutOfUndoAndAreFreedInTheEnd) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    stage.ingest("a");
    for (ExtentId k = 0; k < 100; ++k) paint(stage, "a", k % 20);
    EXPECT_EQ(deleted(stage, "a"), (Versions{1, 92, 93, 94, 95, 96, 97, 98, 99, 100, 101}));
    stage.clock.sleep(100s);
    EXPECT_LT(stored_ids(stage), 30);
    for (const std::uint64_t version : {95, 1, 102}) {
      edited(stage, "a", {Edit::Kind::undelete, version});
      EXPECT_TRUE(is_whole(stage, "a"));
    }
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"keep_deleted_s", 1}}));
    stage.clock.sleep(100s);
    EXPECT_EQ(deleted(stage, "a"), Versions());
    EXPECT_TRUE(is_whole(stage, "a"));
    EXPECT_EQ(stored_ids(stage), catalog::generations(opened(stage, "a")).size());
    const control::Rank settled = stage.world.entry("a").value().commit.rank();
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.world.entry("a").value().commit.rank(), settled);
    EXPECT_TRUE(stage.directory().remove("a"));
    stage.clock.sleep(100s);
    EXPECT_EQ(stored_ids(stage), 0);
  });
}

TEST(VoxelEdits, OutlastARenameAPurgeOfTheOldNameAndTheLossOfEveryCommitRecord) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    paint(stage, "a", 1);
    edited(stage, "a", respacing());
    paint(stage, "a", 2);
    edited(stage, "a", renaming("b"));
    std::ignore = edit(stage, "a", {Edit::Kind::purge});
    const ScanRecord last = paint(stage, "b", 3);
    lose_catalog(stage, true);
    stage.clock.sleep(100s);
    EXPECT_EQ(opened(stage, "b").id(), last.id());
    EXPECT_TRUE(is_whole(stage, "b"));
  });
}

TEST(VoxelEdits, AreFreedAfterARenameThereAndBack) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    paint(stage, "a", 1);
    edited(stage, "a", renaming("b"));
    edited(stage, "b", renaming("a"));
    EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
    stage.clock.sleep(100s);
    EXPECT_EQ(stored_ids(stage), 0);
  });
}

TEST(VoxelEdits, AreAllFreedByAPurgeHoweverManyTheyAre) {
  play_keeping([](Stage& stage) {
    for (int scan = 0; scan < 18; ++scan) {
      stage.ingest("a");
      paint(stage, "a", 1);
    }
    EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
    stage.clock.sleep(100s);
    EXPECT_EQ(stored_ids(stage), 0);
    EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3, 4}), std::nullopt);
  });
}

TEST(VoxelEdits, InASteadyStreamDoNotStarveTheRepairOfTheirBase) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"lost_after_s", 5}}));
    stage.world.kill(4);
    stage.clock.sleep(2s);
    for (const Time end = stage.clock.now() + 15s; stage.clock.now() < end;) paint(stage, "a", 0);
    EXPECT_TRUE(is_whole(stage, "a"));
  });
}

TEST(VoxelEdits, AreDamagedIfTheirBaseIsAndTellClientsWhenThatMoves) {
  play_keeping([](Stage& stage) {
    const ScanRecord base = stage.ingest("a");
    const ScanRecord patch = paint(stage, "a", 0);
    NodeId other = 0;
    while (patch.placement()->holders(0).contains(other)) ++other;
    stage.world.kill(other);
    stage.clock.sleep(60s);
    EXPECT_GT(opened(stage, "a").layout_epoch, opened(stage, "a").layout == patch.layout ? 0 : 1);
    for (auto& [node, machine] : stage.world.machines) {
      stage.oracle.damaged.insert(node);
      stage.world.kill(node);
      machine.disks.extents[base.id()].erase(5);
    }
    stage.start_all();
    stage.clock.sleep(30s);
    EXPECT_EQ(stage.status().at("damaged_scans"), Json::array({"a"}));
  });
}

// After `forgotten`, two machines and the catalog go back to a backup. The third returns after `meanwhile`.
void play_two_histories(const std::function<void(Stage&)>& forgotten,
                        const std::function<void(Stage&)>& meanwhile,
                        const std::function<void(Stage&)>& check) {
  play(3, [&](Stage& stage) {
    stage.world.witness = &stage.world.nobody;  // The oracle knows one history of each name.
    stage.start_all();
    stage.ingest("a");
    const Catalog backup = stage.world.catalog;
    const std::array disks{stage.world.machines[0].disks, stage.world.machines[1].disks};
    forgotten(stage);
    for (NodeId node = 0; node < 3; ++node) stage.world.kill(node);
    stage.world.replace_catalog(backup);
    for (const NodeId node : {0, 1}) {
      stage.world.machines[node].disks = disks.at(node);
      stage.world.start(node);
    }
    stage.clock.sleep(10s);
    EXPECT_TRUE(stage.directory().abandon_ingest(stage.directory().begin_ingest("a", true).value()));
    meanwhile(stage);
    stage.world.start(2);
    stage.clock.sleep(200s);
    check(stage);
  });
}

// Its one extent has a copy on the node that remembers.
VersionId paint_on_node_2(Stage& stage, const std::string& name) {
  for (;;) {
    const ScanRecord current = opened(stage, name);
    const Ranges changed(1, 2);
    const catalog::Patch patch{current.family(), current.family(), std::make_shared<Ranges>(changed)};
    const ScanRecord record = commit_patch(stage, current, patch, changed).value();
    if (record.placement()->holders(1).contains(2)) return record.id();
  }
}

TEST(VoxelEdits, OneThatOnlyAReturningNodeKnowsBecomesCurrent) {
  VersionId lost = 0;
  play_two_histories([&](Stage& stage) { lost = paint_on_node_2(stage, "a"); }, [](Stage&) {},
                     [&](Stage& stage) {
                       EXPECT_EQ(opened(stage, "a").id(), lost);
                       EXPECT_TRUE(is_whole(stage, "a"));
                     });
}

TEST(VoxelEdits, OfTwoHistoriesAreBothKeptUnderOneName) {
  for (const std::string name : {"a", "b"}) {
    std::set<VersionId> both;
    const auto forgotten = [&](Stage& stage) {
      if (name != "a") edited(stage, "a", renaming(name));
      both.insert(paint_on_node_2(stage, name));
    };
    play_two_histories(
        forgotten, [&](Stage& stage) { both.insert(paint(stage, "a", 2).id()); },
        [&](Stage& stage) {
          EXPECT_EQ(stage.directory().list({}).value().scans.size(), 1);
          EXPECT_TRUE(is_whole(stage, name));
          const VersionId current = opened(stage, name).id();
          EXPECT_EQ((std::set{current, edited(stage, name, {Edit::Kind::undelete}).id()}), both);
          EXPECT_TRUE(is_whole(stage, name));
        });
  }
}

TEST(Staging, ACatalogThatForgetsASavedBoxEndsTheDraft) {
  play_keeping([](Stage& stage) {
    const auto pending = stage.directory().begin_ingest("a", false, {.key = "1", .stages = true}).value();
    const auto update = [&](const catalog::StagingChange& change) {
      return stage.directory().call(catalog::UpdateStaging("a", pending.nonce, change));
    };
    EXPECT_EQ(update({.origin = {{small_scan().volume}}, .reserve = 3}).value().reserved, 3);
    const Catalog backup = stage.world.catalog;
    for (int repeat = 0; repeat < 2; ++repeat)
      EXPECT_EQ(update({.add = {{.first = 1}}, .close = true}).value().boxes.size(), 1);
    EXPECT_EQ(code_of(update({.add = {{.first = 2}}})), Code::conflict);
    for (NodeId node = 0; node < kNodes; ++node) stage.world.kill(node);
    stage.world.replace_catalog(backup);
    stage.start_all();
    stage.clock.sleep(10s);
    EXPECT_EQ(code_of(update({.close = true})), Code::conflict);
  });
}

TEST(VoxelEdits, RandomSchedulesKeepEveryInvariant) {
  check_seeds(run_schedule_with_edits, "1:2", {"edited", "merged edits", "refused edit", "copied"});
}

TEST(VoxelEdits, RandomSchedulesOfMistakesKeepEveryInvariant) {
  check_seeds(run_mistakes_with_edits, "1:2", {"edited", "merged edits"});
}

}  // namespace
}  // namespace microtome::sim
