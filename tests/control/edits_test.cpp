// Stories of undoing, protecting, renaming and correcting.
#include "edits.h"

#include "control/kv/seal.h"

#include "sim/stage.h"

namespace microtome::sim {
namespace {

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
    EXPECT_TRUE(stage.world.entry("a").value().commit.ended.empty());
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
    // An ingest may be refused, or compress well, so its size alone frees nothing.
    EXPECT_TRUE(stage.directory().begin_ingest("d", false, {.bytes = 100 * kMiB}));
    EXPECT_EQ(deleted(stage, "a"), Versions{1});
    // A writer that fills the node waits for the rest to go.
    machine.ailments.capacity = 1;
    machine.on_full();
    EXPECT_TRUE(machine.disks.extents.empty());
  });
}

TEST(Undo, KeepsAnOlderVersionThatTakesNoRoomOnTheFullNode) {
  play_keeping([](Stage& stage) {
    const ScanInfo tiny{.volume = {.dims = {8, 8, 8}}};
    const auto pending = stage.directory().begin_ingest("a", false).value();
    EXPECT_TRUE(stage.world.upload(pending, tiny));
    EXPECT_TRUE(stage.directory().commit_ingest(pending, tiny));
    Machine& machine = std::ranges::find_if(stage.world.machines, [](const auto& node) {
                         return node.second.disks.extents.empty();
                       })->second;
    const VersionId large = stage.ingest("a").id();
    EXPECT_TRUE(stage.directory().remove("a"));
    machine.ailments.capacity = machine.disks.extents.at(large).size();
    stage.clock.sleep(200s);
    EXPECT_EQ(deleted(stage, "a"), Versions{1});
  });
}

TEST(Undo, GivesWayToADrainButNotToARepairThatFits) {
  play_keeping([](Stage& stage) {
    stage.ingest("removed");
    const VersionId kept = stage.ingest("kept").id();
    EXPECT_TRUE(stage.directory().remove("removed"));
    for (auto& [node, machine] : stage.world.machines) {
      std::size_t held = 0;
      for (const auto& [id, extents] : machine.disks.extents) held += extents.size();
      machine.ailments.capacity = (held * 9 / 8) + 1;
    }
    stage.clock.sleep(100s);
    Machine& harmed = stage.world.machines[0];
    harmed.disks.extents.at(kept).erase(harmed.disks.extents.at(kept).begin());
    ++harmed.loss_stamp;
    stage.clock.sleep(100s);
    EXPECT_EQ(deleted(stage, "removed"), Versions{1});
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 4}, {"duty", "draining"}}));
    stage.clock.sleep(100s);
    EXPECT_EQ(deleted(stage, "removed"), Versions{});
    EXPECT_EQ(stage.oracle.unrest({0, 1, 2, 3}), std::nullopt);
  });
}

TEST(Undo, DoesNotGiveWayForANodeThatCanFreeNothing) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    EXPECT_TRUE(stage.directory().remove("a"));
    stage.world.machines[2].ailments.read_only = true;
    stage.clock.sleep(200s);
    EXPECT_EQ(deleted(stage, "a"), Versions{1});
  });
}

TEST(Undo, LastsItsTimeWhateverTheClocksSay) {
  for (const std::string fault : {"none", "a fast controller", "a slow deleter",
                                  "a slow deleter that has just started", "all are set ahead"}) {
    play_keeping([&](Stage& stage) {
      EXPECT_TRUE(stage.directory().call("cluster.settings", {{"keep_deleted_s", 600}}));
      const Json removal{{"name", "a"}, {"version", stage.ingest("a").info.version}};
      if (fault.starts_with("a slow")) {
        stage.world.kill(4);
        stage.world.machines[4].clock_ahead = -1h;
        stage.world.start(4);
        if (!fault.ends_with("started")) stage.clock.sleep(5s);
      }
      ask(stage, 4, "scan.remove", removal);
      stage.clock.sleep(300s);
      for (NodeId node = 0; node < kNodes; ++node) stage.world.kill(node);
      if (fault == "a fast controller") stage.world.machines[0].clock_ahead = 1h;
      for (const NodeId node : {0, 1}) stage.world.start(node);
      stage.clock.sleep(10s);
      stage.start_all();
      EXPECT_EQ(controller(stage), 0);
      for (auto& [node, machine] : stage.world.machines) {
        if (fault == "all are set ahead") machine.running->process.advance_clock(1h);
      }
      stage.clock.sleep(270s);
      EXPECT_EQ(deleted(stage, "a"), Versions{1}) << fault;
      // A time that no other clock bore out is not used, so the count starts again with the controller.
      stage.clock.sleep(fault.ends_with("started") ? 340s : 30s);
      EXPECT_EQ(deleted(stage, "a"), Versions{}) << fault;
    });
  }
}

TEST(Undo, OutlastsLongSources) {
  play_keeping([](Stage& stage) {
    ScanInfo info = small_scan();
    info.volume.source = std::string(24 * kKiB, 'x');
    for (int count = 0; count < 31; ++count) ASSERT_TRUE(ingest_with(stage, "a", info));
    EXPECT_EQ(deleted(stage, "a").size(), 30);
  });
}

TEST(Undo, IsNeverEndedForTheSizeOfADescription) {
  play_keeping([](Stage& stage) {
    ScanInfo info = small_scan();
    info.volume.unit = std::string(48 * kKiB, 'x');
    std::size_t stored = 0;
    while (stored < 30 && ingest_with(stage, "a", info)) ++stored;
    EXPECT_EQ(stored, 12);
    EXPECT_TRUE(ingest_with(stage, "a", info).error().message.contains("undo would end early"));
    EXPECT_EQ(code_of(edit(stage, "a", respacing())), Code::invalid);
    EXPECT_TRUE(edit(stage, "a", {.changes = {.tags = {{"consent", "withdrawn"}}}}));
    ASSERT_TRUE(stage.directory().remove("a"));
    stage.ingest("b");
    EXPECT_EQ(code_of(edit(stage, "b", renaming("a"))), Code::invalid);
    lose_catalog(stage, false);
    EXPECT_EQ(deleted(stage, "a").size(), stored);
    EXPECT_TRUE(edit(stage, "a", {Edit::Kind::undelete, 1}));
    EXPECT_EQ(deleted(stage, "a").size(), stored - 1);
  });
}

TEST(Undo, OfTheLargestDescriptionsStaysWithinTheCatalogsLimits) {
  play_keeping([](Stage& stage) {
    ScanInfo info = small_scan();
    info.volume.doubts = {std::string(63 * kKiB, 'x')};
    for (int count = 0; count < 96; ++count) EXPECT_TRUE(ingest_with(stage, std::to_string(count % 8), info));
    EXPECT_LT(stage.world.catalog.entries.at("scan/7").value.size(), 632 * kKiB);
    lose_catalog(stage, false);
    EXPECT_EQ(deleted(stage, "7").size(), 11);
    EXPECT_EQ(edited(stage, "7", {Edit::Kind::undelete, 11}).info.volume.doubts, info.volume.doubts);
    EXPECT_TRUE(edited(stage, "7", {Edit::Kind::undelete, 1}).info.volume.doubts.at(0).contains("dropped"));
  });
}

TEST(Edits, NumberTheirVersionsAboveThoseOfNodesThatWereGivenUp) {
  play_keeping([](Stage& stage) {
    for (const char* name : {"removed", "old", "corrected"}) stage.ingest(name);
    EXPECT_TRUE(stage.directory().remove("removed"));
    for (const NodeId node : {3, 4}) stage.world.kill(node);
    stage.world.replace_catalog({});
    EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
    stage.clock.sleep(10s);
    EXPECT_GT(edited(stage, "removed", {Edit::Kind::undelete}).info.version, control::kLeastSkip);
    EXPECT_GT(edited(stage, "old", renaming("new")).info.version, control::kLeastSkip);
    EXPECT_GT(edited(stage, "corrected", respacing()).info.version, control::kLeastSkip);
    const control::CommitRecord renamed = stage.world.entry("new").value().commit;
    EXPECT_TRUE(renamed.skipped(1));
    EXPECT_NE(renamed.origin_ms, 0);
  });
}

TEST(Edits, WorkOnACatalogOfTheLastReleaseAndThenBarIt) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    Catalog old = stage.world.catalog;
    Json meta = Json::parse(old.entries.at("meta").value);
    meta["format"] = 1;
    meta["settings"].erase("keep_deleted_s");
    meta.erase("crc32");
    old.entries.at("meta").value = control::seal("meta", meta);
    stage.world.replace_catalog(old);
    EXPECT_TRUE(stage.directory().remove("a"));
    EXPECT_EQ(Json::parse(stage.world.catalog.entries.at("meta").value).at("format"), 2);
    EXPECT_EQ(deleted(stage, "a"), Versions{1});
  });
}

TEST(Names, TellARemovalFromARenameAndFromReservedNumbers) {
  play_keeping([](Stage& stage) {
    const auto state = [&](const std::string& name) {
      const catalog::NameState found = stage.directory().call(catalog::GetNameState(name)).value();
      return std::tuple(found.version, found.removed_version, found.renamed);
    };
    for (const char* name : {"live", "removed", "old"}) stage.ingest(name);
    EXPECT_TRUE(stage.directory().remove("removed"));
    edited(stage, "old", renaming("new"));
    for (const int up_to : {4, 7, 2}) {
      for (const char* name : {"live", "removed", "reserved"})
        EXPECT_TRUE(stage.directory().call("scan.reserve", {{"name", name}, {"up_to", up_to}}));
    }
    lose_catalog(stage, true);
    EXPECT_EQ(state("unknown"), std::tuple(0, 0, false));
    EXPECT_EQ(state("live"), std::tuple(1, 0, false));
    EXPECT_EQ(state("removed"), std::tuple(7, 1, false));
    EXPECT_EQ(state("old"), std::tuple(1, 1, true));
    EXPECT_EQ(state("reserved"), std::tuple(7, 0, false));
    EXPECT_EQ(stage.ingest("reserved").info.version, 8);
    EXPECT_TRUE(stage.world.entry("reserved").value().commit.skipped(4));
  });
}

TEST(Names, RememberWhatWasImportedOnceItIsGone) {
  play_keeping([](Stage& stage) {
    const auto former = [&](const std::string& id) {
      return stage.directory().call(catalog::FindFormerName(id)).value().name;
    };
    for (const std::string name : {"live", "purged", "replaced", "renamed", "back"})
      EXPECT_TRUE(ingest_with(stage, name, scan_with({{catalog::kImportId, "id-" + name}})));
    edited(stage, "live", respacing());
    EXPECT_TRUE(edit(stage, "purged", {Edit::Kind::purge}));
    stage.ingest("replaced");
    edited(stage, "renamed", renaming("new"));
    EXPECT_TRUE(stage.directory().remove("back"));
    EXPECT_EQ(former("id-back"), "back");
    edited(stage, "back", {Edit::Kind::undelete});
    lose_catalog(stage, false);
    for (const std::string name : {"purged", "replaced", "renamed"}) EXPECT_EQ(former("id-" + name), name);
    for (const std::string name : {"live", "back", "unknown"}) EXPECT_EQ(former("id-" + name), std::nullopt);
    const Client other(stage.world, {"other", {wire::Role::ingest, "r"}});
    EXPECT_EQ(other.directory->call(catalog::FindFormerName("id-purged")).value().name, std::nullopt);
  });
}

TEST(Commit, ThatExpectsAnotherVersionLeavesItsIngestPending) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    auto pending = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    stage.ingest("a");
    for (const std::uint64_t version : {0, 1, 3}) {
      pending.replaces = version;
      EXPECT_EQ(code_of(stage.directory().commit_ingest(pending, small_scan())), Code::conflict);
    }
    pending.replaces = 2;
    EXPECT_EQ(stage.directory().commit_ingest(pending, small_scan()).value().info.version, 3);
  });
}

TEST(Commit, ThatIsRepeatedAfterEditsTellsItsOwnNumber) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    const auto pending = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    const auto commit = [&] {
      return stage.directory().commit_ingest(pending, small_scan()).value().info.version;
    };
    EXPECT_EQ(commit(), 2);
    const std::vector<std::pair<std::string, Edit>> edits{{"a", renaming("b")},
                                                          {"b", renaming("a")},
                                                          {"a", respacing()},
                                                          {"a", {Edit::Kind::undelete}},
                                                          {"a", {Edit::Kind::purge}}};
    for (const auto& [name, change] : edits) {
      EXPECT_TRUE(edit(stage, name, change));
      EXPECT_EQ(commit(), 2);
    }
  });
}

TEST(Protection, YieldsOnlyToAnAdminWhoRestoresTheSameScan) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    edited(stage, "a", {Edit::Kind::protect});
    const Client writer(stage.world, {"writer", wire::Role::ingest});
    EXPECT_EQ(code_of(writer.directory->begin_ingest("a", true, {.mends = true})), Code::conflict);
    for (const bool same : {false, true}) {
      ScanInfo info = small_scan();
      info.voxels_crc32 += same ? 0 : 1;
      const auto pending = stage.directory().begin_ingest("a", true, {.mends = true}).value();
      EXPECT_TRUE(stage.world.upload(pending, info));
      if (same)
        stage.world.witness = &stage.world.nobody;  // The oracle allows no change to a protected scan.
      EXPECT_EQ(stage.directory().commit_ingest(pending, info).has_value(), same);
    }
    const ScanInfo now = stage.directory().open("a").value().info;
    EXPECT_EQ(std::pair(now.version, now.is_protected), std::pair(2UL, true));
  });
}

TEST(Edits, WhoseOutcomeIsUnknownSaySo) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    for (auto& [node, machine] : stage.world.machines) machine.ailments.read_only = true;
    const Error error = edit(stage, "a", {Edit::Kind::protect}).error();
    EXPECT_EQ(error.code, Code::unavailable);
    EXPECT_TRUE(error.message.starts_with("cannot tell")) << error.message;
    for (auto& [node, machine] : stage.world.machines) machine.ailments.read_only = false;
    EXPECT_TRUE(stage.directory().open("a").value().info.is_protected);
  });
}

TEST(Rename, TakesAlongWhatACorrectionReplaced) {
  for (const bool name_was_used : {false, true}) {
    play_keeping([&](Stage& stage) {
      if (name_was_used) {
        stage.ingest("b");
        EXPECT_TRUE(stage.directory().remove("b"));
      }
      const auto first = stage.ingest("a");
      edited(stage, "a", respacing());
      EXPECT_EQ(edited(stage, "a", renaming("b")).info.version, 2);
      EXPECT_EQ(deleted(stage, "b").size(), name_was_used ? 2 : 1);
      EXPECT_EQ(deleted(stage, "b").front(), 1);
      const auto back = edited(stage, "b", {Edit::Kind::undelete});
      EXPECT_EQ(std::pair(back.id(), scan_digest(back.info)), std::pair(first.id(), scan_digest(first.info)));
    });
  }
}

TEST(Undo, OfAnImportLeavesTheScanToTheUser) {
  play_keeping([](Stage& stage) {
    for (int count = 0; count < 2; ++count)
      EXPECT_TRUE(ingest_with(stage, "a", scan_with({{catalog::kImportId, "id"}, {"arm", "b"}})));
    EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete}).info.attributes, (Attributes{{"arm", "b"}}));
    EXPECT_EQ(stage.directory().call(catalog::FindFormerName("id")).value().name, "a");
  });
}

TEST(Names, PassWhatWasImportedOnToARestoredCluster) {
  Json names;
  play_keeping([&](Stage& stage) {
    stage.ingest("other");
    EXPECT_TRUE(ingest_with(stage, "a", scan_with({{catalog::kImportId, "id"}})));
    EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
    names = stage.directory().call("scan.former_imports", {{"after", ""}}).value().at("names");
  });
  EXPECT_EQ(names.size(), 1);
  for (const bool live : {false, true}) {
    play_keeping([&](Stage& stage) {
      if (live) stage.ingest("a");
      EXPECT_TRUE(stage.directory().call("scan.reserve",
                                         {{"name", "a"}, {"up_to", 0}, {"former_imports", names.at("a")}}));
      EXPECT_EQ(stage.directory().call(catalog::FindFormerName("id")).value().name, "a");
    });
  }
}

TEST(Rename, StoresNothingThatDependsOnTheNodesKey) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    edited(stage, "a", renaming("b"));
    const std::string pass = edited(stage, "b", respacing()).pass;
    EXPECT_EQ(stage.directory().open("b").value().pass, pass);
    stage.clock.sleep(5s);
    EXPECT_FALSE(all_stored_text(stage).contains(pass));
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

TEST(Edits, OutlastTheCatalogAndEveryCommitRecord) {
  for (const bool commits_too : {false, true}) {
    play_keeping([&](Stage& stage) {
      for (const char* name : {"removed", "cited", "old", "corrected"}) stage.ingest(name);
      EXPECT_TRUE(stage.directory().remove("removed"));
      edited(stage, "cited", {Edit::Kind::protect});
      const auto moved = edited(stage, "old", {.kind = Edit::Kind::rename, .new_name = "new"});
      edited(stage, "corrected", {.changes = {.spacing_mm = Vec3{1, 2, 3}}});
      edited(stage, "corrected", {.changes = {.tags = {{"arm", "b"}}}});
      lose_catalog(stage, commits_too);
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
    EXPECT_EQ(code_of(catalog::edit_scan(*writer.directory, "a", {Edit::Kind::unprotect})), Code::denied);
    EXPECT_EQ(stage.directory().open("a").value().info.version, 1);
  });
}

TEST(Edits, ARequestThatIsRepeatedLateChangesNothing) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    edited(stage, "a", {Edit::Kind::protect});
    const catalog::EditScan lift("a", stage.directory().call(catalog::BeginEdit("a")).value(),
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
        std::ignore =
            catalog::edit_scan(*other.directory, "a", {.kind = Edit::Kind::rename, .new_name = "b"});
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
        std::ignore = catalog::edit_scan(*other.directory, name, rename);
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
