// Stories of undoing, protecting, renaming and correcting.
#include "client/edits.h"

#include "sim/stage.h"

namespace microtome::sim {
namespace {

using client::Edit;

constexpr NodeId kNodes = 5;

void play_keeping(const std::function<void(Stage&)>& story) {
  play(kNodes, [&](Stage& stage) {
    stage.world.first_settings = {};
    stage.start_all();
    story(stage);
  });
}

auto edit(Stage& stage, const std::string& name, const Edit& change) {
  return client::edit_scan(stage.directory(), name, change);
}

catalog::ScanRecord edited(Stage& stage, const std::string& name, const Edit& change) {
  return edit(stage, name, change).value().value();
}

std::vector<std::uint64_t> deleted(Stage& stage, const std::string& name) {
  std::vector<std::uint64_t> versions;
  const ScanPage page = stage.directory().list({.prefix = name, .deleted = true}).value();
  for (const ScanInfo& scan : page.scans) versions.push_back(scan.version);
  return versions;
}

void lose_catalog(Stage& stage, bool markers_too) {
  for (NodeId node = 0; node < kNodes; ++node) {
    stage.world.kill(node);
    if (markers_too) stage.world.machines[node].disks.notes.clear();
  }
  stage.world.replace_catalog({});
  stage.start_all();
  stage.clock.sleep(10s);
}

using Versions = std::vector<std::uint64_t>;

TEST(Undo, KeepsAVersionForItsTimeAndThenFreesIt) {
  play_keeping([](Stage& stage) {
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"keep_deleted_s", 600}}));
    const auto first = stage.ingest("a");
    stage.ingest("a");
    EXPECT_EQ(stage.calls_during(590s)["freed"], 0);
    const auto back = edited(stage, "a", {Edit::Kind::undelete});
    EXPECT_EQ(std::pair(back.info.version, back.id()), std::pair(3UL, first.id()));
    EXPECT_EQ(deleted(stage, "a"), Versions{2});
    EXPECT_EQ(stage.calls_during(590s)["freed"], 0);
    EXPECT_GT(stage.calls_during(90s)["freed"], 0);
    EXPECT_EQ(code_of(edit(stage, "a", {Edit::Kind::undelete})), Code::not_found);
    EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3, 4}), std::nullopt);
  });
}

TEST(Undo, ADeletedVersionFollowsADrainAndIsRepaired) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    EXPECT_TRUE(stage.directory().remove("a"));
    for (const NodeId node : {3, 4})
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "draining"}}));
    stage.clock.sleep(100s);
    stage.oracle.damaged = {0};
    stage.world.replace_disks(0, {});
    stage.world.start(0);
    stage.clock.sleep(30s);
    EXPECT_EQ(stage.oracle.unrest({0, 1, 2}), std::nullopt);
    EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete}).layout.members.size(), 3);
    EXPECT_TRUE(stage.oracle.gaps().empty());
  });
}

TEST(Undo, OfACorrectionUsesTheLayoutThatTheExtentsHaveMovedTo) {
  play_keeping([](Stage& stage) {
    const std::string digest = scan_digest(stage.ingest("a").info);
    EXPECT_NE(scan_digest(edited(stage, "a", {.changes = {.spacing_mm = Vec3{1, 2, 3}}}).info), digest);
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 4}, {"duty", "draining"}}));
    stage.clock.sleep(100s);
    const auto back = edited(stage, "a", {Edit::Kind::undelete});
    EXPECT_EQ(scan_digest(back.info), digest);
    EXPECT_EQ(back.layout.members.size(), 4);
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"keep_deleted_s", 0}}));
    EXPECT_EQ(stage.calls_during(100s)["freed"], 0);
    EXPECT_EQ(deleted(stage, "a"), Versions{});
    EXPECT_TRUE(stage.world.entry("a").value().marker.ended.empty());
  });
}

TEST(Undo, GivesUpTheOldestVersionsWhenANodeNeedsTheRoom) {
  play_keeping([](Stage& stage) {
    for (const char* name : {"b", "a", "c"}) {
      stage.ingest(name);
      EXPECT_TRUE(stage.directory().remove(name));
      stage.clock.sleep(1s);
    }
    Machine& machine = stage.world.machines[2];
    machine.ailments.capacity = 1;
    for (const auto& [id, extents] : machine.disks.extents) machine.ailments.capacity += extents.size();
    EXPECT_EQ(stage.calls_during(50s)["freed"], 0);  // Readers keep their grace period.
    stage.clock.sleep(100s);
    EXPECT_EQ(deleted(stage, "b"), Versions{});
    EXPECT_EQ(deleted(stage, "a"), Versions{1});
    // An ingest that might not fit waits for the rest to go.
    EXPECT_TRUE(stage.directory().begin_ingest("d", false, {.bytes = 100 * kMiB}));
    EXPECT_TRUE(machine.disks.extents.empty());
  });
}

TEST(Undo, KeepsABoundedNumberOfOneNamesVersions) {
  play_keeping([](Stage& stage) {
    for (int k = 0; k < 33; ++k) stage.ingest("a");
    stage.clock.sleep(70s);
    EXPECT_EQ(deleted(stage, "a").size(), 30);
    EXPECT_EQ(deleted(stage, "a").front(), 3);
    EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
    stage.clock.sleep(70s);
    EXPECT_TRUE(stage.world.machines[0].disks.extents.empty());
  });
}

TEST(Edits, OutlastTheCatalogAndEveryMarker) {
  for (const bool markers_too : {false, true}) {
    play_keeping([&](Stage& stage) {
      for (const char* name : {"removed", "cited", "old", "corrected"}) stage.ingest(name);
      EXPECT_TRUE(stage.directory().remove("removed"));
      edited(stage, "cited", {Edit::Kind::protect});
      const auto moved = edited(stage, "old", {.kind = Edit::Kind::rename, .new_name = "new"});
      edited(stage, "corrected", {.changes = {.spacing_mm = Vec3{1, 2, 3}}});
      edited(stage, "corrected", {.changes = {.tags = {{"arm", "b"}}}});
      lose_catalog(stage, markers_too);
      EXPECT_EQ(stage.calls_during(1500s)["freed"], 0);
      EXPECT_EQ(stage.status().at("unaccounted_versions"), Json::array());
      EXPECT_EQ(code_of(stage.directory().open("removed")), Code::not_found);
      EXPECT_EQ(edited(stage, "removed", {Edit::Kind::undelete}).info.version, 2);
      EXPECT_EQ(code_of(stage.directory().remove("cited")), Code::conflict);
      EXPECT_EQ(stage.directory().open("new").value().id(), moved.id());
      EXPECT_EQ(code_of(stage.directory().open("old")), Code::not_found);
      EXPECT_EQ(stage.ingest("old").info.version, 2);
      const ScanInfo info = stage.directory().open("corrected").value().info;
      EXPECT_EQ(std::tuple(info.version, info.volume.spacing_mm, info.attributes.size()),
                std::tuple(2, Vec3{1, 2, 3}, 1));
    });
  }
}

TEST(Protection, StopsAnIngestThatBeganBeforeIt) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    const auto pending = stage.directory().begin_ingest("a", true).value();
    ScanInfo other = small_scan();
    other.voxels_crc32 = 1;
    EXPECT_TRUE(stage.world.upload(pending, other));
    edited(stage, "a", {Edit::Kind::protect});
    EXPECT_EQ(code_of(stage.directory().commit_ingest(pending, other)), Code::conflict);
    const Client writer(stage.world, {"writer", wire::Role::ingest});
    EXPECT_EQ(code_of(client::edit_scan(*writer.directory, "a", {Edit::Kind::unprotect})), Code::denied);
    EXPECT_EQ(stage.directory().open("a").value().info.version, 1);
  });
}

TEST(Edits, ARequestThatIsRepeatedLateChangesNothing) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    edited(stage, "a", {Edit::Kind::protect});
    const client::EditScan lift("a", stage.directory().call(client::BeginEdit("a")).value(),
                                {Edit::Kind::unprotect});
    EXPECT_TRUE(stage.directory().call(lift));
    EXPECT_TRUE(stage.directory().call(lift));
    edited(stage, "a", {Edit::Kind::protect});
    EXPECT_TRUE(stage.directory().call(lift));  // It had taken effect.
    for (int count = 0; count < 8; ++count)
      edited(stage, "a", {.changes = {.tags = {{"n", std::to_string(count)}}}});
    EXPECT_TRUE(stage.directory().call(lift).error().message.starts_with("cannot tell"));
    EXPECT_TRUE(stage.directory().open("a").value().info.is_protected);
  });
}

TEST(Rename, LeavesOneNameWithTheScanWhereverTheCatalogIsLost) {
  for (int ms = 10; ms < 330; ms += 6) {
    play_keeping([&](Stage& stage) {
      const VersionId id = stage.ingest("a").id();
      const Catalog backup = stage.world.catalog;
      Client other(stage.world, {"admin", wire::Role::admin});
      const auto thread = other.process.spawn([&] {
        std::ignore = client::edit_scan(*other.directory, "a", {.kind = Edit::Kind::rename, .new_name = "b"});
      });
      stage.clock.sleep(1ms * ms);
      other.process.dead = true;
      for (NodeId node = 0; node < kNodes; ++node) stage.world.kill(node);
      stage.world.replace_catalog(ms % 12 == 4 ? backup : Catalog{});
      stage.start_all();
      stage.clock.sleep(100s);
      const auto scans = stage.directory().list({}).value().scans;
      ASSERT_EQ(scans.size(), 1) << ms;
      EXPECT_EQ(stage.directory().open(scans[0].name).value().id(), id);
      EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3, 4}), std::nullopt) << ms;
    });
  }
}

TEST(Rename, ARemovalThatRacesItRemovesTheScanOrFindsNone) {
  play_keeping([](Stage& stage) {
    std::set<bool> outcomes;
    for (int ms = 0; ms < 200; ms += 2) {
      const std::string name = fmt::format("a{}", ms);
      const Edit rename{.kind = Edit::Kind::rename, .new_name = fmt::format("b{}", ms)};
      stage.ingest(name);
      Client other(stage.world, {"admin", wire::Role::admin});
      const auto thread = other.process.spawn([&] {
        stage.clock.sleep(100ms);
        std::ignore = client::edit_scan(*other.directory, name, rename);
      });
      stage.clock.sleep(1ms * ms);
      const Result<> removed = stage.directory().remove(name);
      stage.clock.sleep(2s);
      outcomes.insert(removed.has_value());
      if (!removed) EXPECT_EQ(code_of(removed), Code::not_found) << ms;
      EXPECT_EQ(code_of(stage.directory().open(name)), Code::not_found) << ms;
      EXPECT_NE(stage.directory().open(rename.new_name).has_value(), removed.has_value()) << ms;
    }
    EXPECT_EQ(outcomes.size(), 2);
  });
}

TEST(Rename, ALateRemovalSucceedsOnlyIfItsVersionWasDeleted) {
  play_keeping([](Stage& stage) {
    const auto removal = [&](const std::string& name) {
      Json request = stage.directory().call("scan.version", {{"name", name}}).value();
      request["name"] = name;
      return request;
    };
    stage.ingest("a");
    const auto first = removal("a");
    edited(stage, "a", {.kind = Edit::Kind::rename, .new_name = "b"});
    EXPECT_EQ(code_of(stage.directory().call("scan.remove", first)), Code::not_found);
    edited(stage, "b", {.kind = Edit::Kind::rename, .new_name = "a"});
    EXPECT_EQ(code_of(stage.directory().call("scan.remove", first)), Code::conflict);
    const auto second = removal("a");
    edited(stage, "a", {.kind = Edit::Kind::rename, .new_name = "b"});
    stage.ingest("a");
    EXPECT_EQ(code_of(stage.directory().call("scan.remove", second)), Code::not_found);
    EXPECT_TRUE(stage.directory().open("a"));

    const auto third = removal("b");
    EXPECT_TRUE(stage.directory().call("scan.remove", third));
    EXPECT_TRUE(stage.directory().call("scan.remove", third));
    EXPECT_TRUE(edit(stage, "b", {Edit::Kind::purge}));
    EXPECT_TRUE(stage.directory().call("scan.remove", third));
  });
}

TEST(Rename, BindsTheVersionToItsNewNameAlone) {
  catalog::ScanRecord record{.info = {.name = "old"}, .nonce = 7};
  const VersionId id = record.id();
  record.rename("new");
  EXPECT_FALSE(dump(record).contains("old"));
  record.add_pass("key");
  EXPECT_EQ(catalog::identify(record.claim(), record.nonce, "key").value(), id);
  EXPECT_EQ(code_of(catalog::identify("mine/" + record.pass, id, "key")), Code::denied);
  EXPECT_EQ(code_of(catalog::identify(record.claim(), id + 1, "key")), Code::denied);
  EXPECT_EQ(code_of(catalog::identify("new/", id, "key")), Code::denied);
}

}  // namespace
}  // namespace microtome::sim
