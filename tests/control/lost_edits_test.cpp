// Stories in which an edit is known to too few nodes, or meets another history of its name.
#include <gtest/gtest-spi.h>

#include "catalog/marks.h"
#include "edits.h"

namespace microtome::sim {
namespace {

std::string commit_note(const std::string& name) {
  return fmt::format("marker-{:016x}", control::name_hash(name));
}

bool is_whole(Stage& stage, const std::string& name) {
  const auto version = stage.directory().open(name).value().info.version;
  return stage.directory().call("scan.copies", {{"name", name}, {"version", version}}).value().at("whole");
}

// After `change`, two of three machines and the catalog go back to a backup, and stamp "a" anew. Then the
// third returns.
void after_late_witness(const std::function<void(Stage&)>& before, const std::function<void(Stage&)>& change,
                        const std::function<void(Stage&)>& check,
                        const std::function<void(Stage&)>& meanwhile = {}) {
  play(3, [&](Stage& stage) {
    stage.world.witness = &stage.world.nobody;  // The oracle knows one history of each name.
    stage.world.first_settings = {};
    stage.start_all();
    stage.ingest("a");
    if (before) before(stage);
    const Catalog backup = stage.world.catalog;
    const std::array disks{stage.world.machines[0].disks, stage.world.machines[1].disks};
    change(stage);
    for (NodeId node = 0; node < 3; ++node) stage.world.kill(node);
    stage.world.replace_catalog(backup);
    for (const NodeId node : {0, 1}) {
      stage.world.machines[node].disks = disks.at(node);
      stage.world.start(node);
    }
    stage.clock.sleep(10s);
    EXPECT_TRUE(stage.directory().abandon_ingest(stage.directory().begin_ingest("a", true).value()));
    if (meanwhile) meanwhile(stage);
    stage.world.start(2);
    stage.clock.sleep(100s);
    check(stage);
  });
}

void remove_a(Stage& stage) { EXPECT_TRUE(stage.directory().remove("a")); }

TEST(LostEdits, ARemovalIsRepeatedAndCanStillBeUndone) {
  after_late_witness({}, remove_a, [](Stage& stage) {
    EXPECT_EQ(code_of(stage.directory().open("a")), Code::not_found);
    EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete}).info.version, 2);
    EXPECT_TRUE(is_whole(stage, "a"));
  });
}

TEST(LostEdits, APurgeIsRepeatedEvenUnderAnotherName) {
  for (const std::string name : {"a", "b"}) {
    const auto purge = [&](Stage& stage) {
      if (name != "a") edited(stage, "a", renaming(name));
      EXPECT_TRUE(edit(stage, name, {Edit::Kind::purge}));
    };
    after_late_witness({}, purge, [&](Stage& stage) {
      EXPECT_TRUE(stage.directory().list({}).value().scans.empty()) << name;
      EXPECT_EQ(deleted(stage, ""), Versions{}) << name;
      stage.clock.sleep(13min);
      EXPECT_TRUE(stage.world.machines[0].disks.extents.empty()) << name;
    });
  }
}

TEST(LostEdits, AnUndeleteIsRepeatedBeforeItsVersionExpires) {
  const auto undelete = [](Stage& stage) { edited(stage, "a", {Edit::Kind::undelete}); };
  after_late_witness(remove_a, undelete, [](Stage& stage) {
    EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord()).info.version, 2);
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"keep_deleted_s", 0}}));
    EXPECT_EQ(stage.calls_during(100s)["freed"], 0);
  });
}

TEST(LostEdits, ACorrectionIsRepeated) {
  const auto correct = [](Stage& stage) { edited(stage, "a", respacing()); };
  after_late_witness({}, correct, [](Stage& stage) {
    const ScanInfo info = stage.directory().open("a").value().info;
    EXPECT_EQ(std::pair(info.version, info.volume.spacing_mm),
              std::pair(2UL, respacing().changes.spacing_mm));
  });
}

TEST(LostEdits, ARenameLeavesTheScanOneName) {
  for (const bool keeps_tombstone : {true, false}) {
    const auto rename = [&](Stage& stage) {
      edited(stage, "a", renaming("b"));
      std::erase_if(stage.world.machines[2].disks.records, [&](const auto& record) {
        return !keeps_tombstone && record.first.first == control::name_hash("a");
      });
    };
    after_late_witness({}, rename, [](Stage& stage) {
      EXPECT_EQ(code_of(stage.directory().open("a")), Code::not_found);
      EXPECT_EQ(stage.calls_during(13min)["freed"], 0);
      EXPECT_TRUE(is_whole(stage, "b"));
    });
  }
}

// A purge of deleted versions raises no version number. Were it void, `undelete` would offer freed extents.
TEST(LostEdits, APurgeThatOneNodeRemembersIsNoStrayCommitRecord) {
  play_keeping([](Stage& stage) {
    stage.world.keeps_records = false;
    stage.ingest("a");
    remove_a(stage);
    const Catalog backup = stage.world.catalog;
    EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
    stage.clock.sleep(100s);
    for (auto& [node, machine] : stage.world.machines) {
      stage.world.kill(node);
      if (node != order_of(stage, "a").front()) machine.disks.notes.erase(commit_note("a"));
    }
    stage.world.replace_catalog(backup);
    stage.start_all();
    stage.clock.sleep(20s);
    EXPECT_EQ(deleted(stage, "a"), Versions{});
  });
}

// A purge reaches one node, with a stamp from a fast clock, and the catalog forgets it.
TEST(LostEdits, AStrayCommitRecordUndoesNoEditThatWasAcknowledgedSince) {
  play_keeping([](Stage& stage) {
    const VersionId id = stage.ingest("a").id();
    control::CommitRecord stray = stage.world.entry("a").value().commit;
    stray.record.reset();
    stray.end(id, 1);
    stray.stamp_ms += 3'600'000;
    ++stray.serial;
    stage.world.kill(4);
    stage.world.machines[4].disks.notes[commit_note("a")] = dump(stray);
    edited(stage, "a", {Edit::Kind::protect});
    stage.world.start(4);
    stage.clock.sleep(30s);
    EXPECT_TRUE(stage.directory().open("a"));
  });
}

// Nodes 3 to 6 have one history of "a". They are given up, and the others make a second.
TEST(LostEdits, ARivalTakesNoDeletedVersionFromItsName) {
  play(3, [](Stage& stage) {
    stage.world.witness = &stage.world.nobody;
    stage.world.first_settings = {};
    for (NodeId node = 0; node < 7; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    const auto make_seeds = [&](const char* duty) {
      for (NodeId node = 0; node < 3; ++node)
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", duty}}));
      stage.clock.sleep(5s);
    };
    make_seeds("draining");
    const std::array disks{stage.world.machines[0].disks, stage.world.machines[1].disks,
                           stage.world.machines[2].disks};
    stage.ingest("a");
    const VersionId rival = stage.ingest("a").id();
    for (NodeId node = 0; node < 7; ++node) stage.world.kill(node);
    for (NodeId node = 0; node < 3; ++node) stage.world.machines[node].disks = disks.at(node);
    stage.world.replace_catalog({});
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
    make_seeds("active");
    const auto replaced = stage.ingest("a");
    stage.ingest("a");
    for (NodeId node = 3; node < 7; ++node) stage.world.start(node);
    stage.clock.sleep(200s);
    EXPECT_TRUE(is_whole(stage, fmt::format("a~{:016x}", rival)));
    EXPECT_EQ(deleted(stage, ""), Versions{replaced.info.version});
    EXPECT_EQ(edited(stage, "a", {Edit::Kind::undelete}).id(), replaced.id());
    EXPECT_TRUE(is_whole(stage, "a"));
  });
}

TEST(LostEdits, AVersionThatTakesItsNameBackKeepsWhatEitherHistoryDeleted) {
  const auto replace = [](Stage& stage) { stage.ingest("a"); };
  after_late_witness(replace, replace, [](Stage& stage) {
    EXPECT_EQ(stage.directory().list({}).value().scans.size(), 1);
    EXPECT_EQ(deleted(stage, "a"), (Versions{1, 2}));
    for (const std::uint64_t version : {1, 2}) {
      edited(stage, "a", {Edit::Kind::undelete, version});
      EXPECT_TRUE(is_whole(stage, "a"));
    }
  });
}

TEST(LostEdits, AVersionThatWasCorrectedInTheOtherHistoryGetsANameOfItsOwn) {
  VersionId id = 0;
  after_late_witness(
      {}, [](Stage& stage) { EXPECT_NE(stage.ingest("a").id(), stage.ingest("a").id()); },
      [&](Stage& stage) {
        EXPECT_EQ(deleted(stage, ""), Versions{2});
        EXPECT_TRUE(is_whole(stage, fmt::format("a~{:016x}", id)));
      },
      [&](Stage& stage) { id = edited(stage, "a", respacing()).id(); });
}

Edit consenting(const std::string& value) { return {.changes = {.tags = {{"consent", value}}}}; }
ScanInfo shown(Stage& stage, const std::string& name) { return stage.directory().open(name).value().info; }

// Two of six nodes are down during `change`. The other four are given up by force and forgotten, and return
// after `meanwhile`.
void after_forced_rebuild(const std::function<void(Stage&)>& change,
                          const std::function<void(Stage&)>& meanwhile,
                          const std::function<void(Stage&)>& check,
                          const std::function<void(Stage&)>& before = {}) {
  play(6, [&](Stage& stage) {
    stage.world.witness = &stage.world.nobody;
    stage.world.first_settings = {};
    stage.start_all();
    EXPECT_TRUE(ingest_with(stage, "a", scan_with({{"consent", "given"}})));
    if (before) before(stage);
    stage.clock.sleep(5s);
    for (const NodeId node : {4, 5}) stage.world.kill(node);
    stage.clock.sleep(10s);
    change(stage);
    for (NodeId node = 0; node < 4; ++node) stage.world.kill(node);
    stage.world.replace_catalog({});
    for (const NodeId node : {4, 5}) stage.world.start(node);
    stage.clock.sleep(10s);
    EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
    const auto make_four = [&](const char* duty) {
      for (NodeId node = 0; node < 4; ++node)
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", duty}}));
    };
    make_four("forgotten");
    stage.clock.sleep(20s);
    EXPECT_EQ(shown(stage, "a").attributes.at("consent"), "given");
    if (!shown(stage, "a").is_protected) {
      EXPECT_TRUE(stage.directory().abandon_ingest(stage.directory().begin_ingest("a", true).value()));
    }
    if (meanwhile) meanwhile(stage);
    for (NodeId node = 0; node < 4; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    make_four("active");
    stage.clock.sleep(100s);
    check(stage);
  });
}

void mark_a_with(Stage& stage, std::size_t count, const std::string& text) {
  std::vector<MarkChange> changes(count, {.points = std::vector<Vec3>{{1, 2, 3}}, .text = text});
  for (MarkChange& change : changes) change.id = fmt::format("{:016x}", stage.clock.below(1ULL << 60));
  EXPECT_TRUE(stage.directory().call(catalog::ChangeMarks("a", 0, changes, {})));
}

void mark_a(Stage& stage) { mark_a_with(stage, 1, ""); }

std::size_t marks_of_a(Stage& stage) {
  return catalog::read_marks(stage.directory(), "a").value().marks.size();
}

TEST(LostEdits, MarksComeBackWithNodesThatWereGivenUp) {
  after_forced_rebuild(mark_a, {}, [](Stage& stage) {
    EXPECT_EQ(marks_of_a(stage), 1);
    EXPECT_TRUE(stage.directory().open("a").value().has_marks);
  });
}

TEST(LostEdits, MarksOfNodesThatWereGivenUpJoinThoseMadeMeanwhile) {
  after_forced_rebuild(mark_a, mark_a, [](Stage& stage) { EXPECT_EQ(marks_of_a(stage), 2); });
}

TEST(KnownIssues, MarksThatReturnAfterTheirScansPurgeAreErased) {
  const auto purge = [](Stage& stage) { EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge})); };
  after_forced_rebuild(mark_a, purge, [](Stage& stage) {
    stage.clock.sleep(30min);
    EXPECT_EQ(code_of(catalog::read_marks(stage.directory(), "a")), Code::not_found);
    const auto is_sheet = [](const auto& entry) { return entry.second.value.contains("live_marks"); };
    const auto sheets = std::ranges::count_if(stage.world.catalog.entries, is_sheet);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sheets, 0), "sheets");
  });
}

TEST(LostEdits, SheetsThatReturnReachAFollowerUndoNoRemovalAndArePurged) {
  catalog::MarkPage seen;
  const auto fill_sheets = [](Stage& stage) {
    for (int batch = 0; batch < 3; ++batch) mark_a_with(stage, 20, std::string(1900, 'x'));
  };
  const auto remove_the_first = [&](Stage& stage) {
    const Mark first = catalog::read_marks(stage.directory(), "a").value().marks.at(0);
    const std::vector<MarkChange> removal{{MarkAction::remove, first.id, first.revision}};
    EXPECT_TRUE(stage.directory().call(catalog::ChangeMarks("a", 0, removal, {})));
    seen = catalog::read_marks(stage.directory(), "a").value();
  };
  const auto check = [&](Stage& stage) {
    const catalog::MarkPage page = catalog::read_marks(stage.directory(), "a", seen.cursor).value();
    EXPECT_TRUE(page.whole && !page.incomplete);
    EXPECT_EQ(std::ranges::count(page.marks, false, &Mark::removed), 60);
    EXPECT_EQ(std::ranges::count(page.marks, true, &Mark::removed), 1);
    mark_a(stage);
    EXPECT_EQ(catalog::read_marks(stage.directory(), "a", page.cursor).value().marks.size(), 1);
    EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
    stage.clock.sleep(30s);
    for (const auto& [key, entry] : stage.world.catalog.entries)
      EXPECT_FALSE(entry.value.contains("live_marks"));
  };
  const auto mark_everywhere = [](Stage& stage) {
    for (const NodeId node : {0, 1}) stage.world.kill(node);
    stage.clock.sleep(10s);
    mark_a(stage);
    for (const NodeId node : {0, 1}) stage.world.start(node);
    stage.clock.sleep(1s);
  };
  after_forced_rebuild(fill_sheets, remove_the_first, check, mark_everywhere);
}

TEST(LostEdits, AProtectedScanThatOutlastsALostRemovalGetsNoNumberThatWasGiven) {
  const auto remove_and_ingest = [](Stage& stage) {
    remove_a(stage);
    EXPECT_EQ(stage.ingest("a").info.version, 2);
  };
  after_forced_rebuild(
      remove_and_ingest, [](Stage& stage) { edited(stage, "a", {Edit::Kind::protect}); },
      [](Stage& stage) {
        EXPECT_TRUE(shown(stage, "a").is_protected);
        EXPECT_NE(shown(stage, "a").version, 2);
      });
}

TEST(LostEdits, ARepeatedCorrectionUndoesNoLaterTag) {
  after_forced_rebuild([](Stage& stage) { edited(stage, "a", respacing()); },
                       [](Stage& stage) { edited(stage, "a", consenting("withdrawn")); },
                       [](Stage& stage) {
                         EXPECT_EQ(shown(stage, "a").volume.spacing_mm, respacing().changes.spacing_mm);
                         EXPECT_EQ(shown(stage, "a").attributes.at("consent"), "withdrawn");
                       });
}

TEST(LostEdits, TagsAndProtectionComeBackWithTheirDisks) {
  const auto tag_and_protect = [](Stage& stage) {
    edited(stage, "a", consenting("withdrawn"));
    edited(stage, "a", {Edit::Kind::protect});
  };
  after_forced_rebuild(tag_and_protect, {}, [](Stage& stage) {
    EXPECT_EQ(shown(stage, "a").attributes.at("consent"), "withdrawn");
    EXPECT_TRUE(shown(stage, "a").is_protected);
    EXPECT_EQ(shown(stage, "a").version, 1);
    EXPECT_EQ(stage.calls_during(25min)["records.get"], 0);
  });
}

TEST(LostEdits, ALostTagGivesWayToALaterOne) {
  after_forced_rebuild(
      [](Stage& stage) { edited(stage, "a", consenting("renewed")); },
      [](Stage& stage) { edited(stage, "a", consenting("withdrawn")); },
      [](Stage& stage) { EXPECT_EQ(shown(stage, "a").attributes.at("consent"), "withdrawn"); });
}

// The older catalog already shows what each of these edits asks for.
TEST(LostEdits, ALostTagGivesWayToOneThatIsGivenAgain) {
  after_forced_rebuild([](Stage& stage) { edited(stage, "a", consenting("withdrawn")); },
                       [](Stage& stage) { edited(stage, "a", consenting("given")); },
                       [](Stage& stage) { EXPECT_EQ(shown(stage, "a").attributes.at("consent"), "given"); });
}

TEST(LostEdits, AProtectionThatIsGivenAgainOutlastsALostLiftAndRemoval) {
  const auto protect = [](Stage& stage) { edited(stage, "a", {Edit::Kind::protect}); };
  for (const bool removes : {false, true}) {
    const auto lift = [&](Stage& stage) {
      edited(stage, "a", {Edit::Kind::unprotect});
      if (removes) remove_a(stage);
    };
    const auto check = [&](Stage& stage) {
      EXPECT_TRUE(stage.directory().open("a").value_or(catalog::ScanRecord()).info.is_protected) << removes;
    };
    after_forced_rebuild(lift, protect, check, protect);
  }
}

// As the nodes return, scans move to them and their records are sent anew. A slow catalog draws that out.
TEST(LostEdits, AReturningNodesRecordsAreReadBeforeTheyAreReplaced) {
  const auto for_each_name = [](const std::function<void(Stage&, const std::string&)>& step) {
    return [step](Stage& stage) {
      for (int number = 0; number < 30; ++number) step(stage, std::to_string(number));
    };
  };
  const auto count_corrected = [](Stage& stage) {
    stage.world.weather.read_delay = {};
    stage.clock.sleep(100s);
    const auto corrected = [](const ScanInfo& info) {
      return info.volume.spacing_mm == respacing().changes.spacing_mm;
    };
    EXPECT_EQ(std::ranges::count_if(stage.directory().list({}).value().scans, corrected), 30);
  };
  after_forced_rebuild(
      for_each_name([](Stage& stage, const std::string& name) { edited(stage, name, respacing()); }),
      [](Stage& stage) { stage.world.weather.read_delay = 100ms; }, count_corrected,
      for_each_name([](Stage& stage, const std::string& name) { stage.ingest(name); }));
}

TEST(LostEdits, APurgeIsRepeatedThoughTheLiftBeforeItWasLostToo) {
  const auto lift_and_purge = [](Stage& stage) {
    edited(stage, "a", {Edit::Kind::unprotect});
    EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
  };
  after_forced_rebuild(
      lift_and_purge, {},
      [](Stage& stage) { EXPECT_EQ(code_of(stage.directory().open("a")), Code::not_found); },
      [](Stage& stage) { edited(stage, "a", {Edit::Kind::protect}); });
}

// No holder has a record of the tag, as when both holders of a tiny scan are down. Only commit records tell
// of it.
TEST(KnownIssues, ATagThatNoHolderHeardOfComesBackWithItsDisks) {
  const auto tag_unrecorded = [](Stage& stage) {
    edited(stage, "a", consenting("withdrawn"));
    for (NodeId node = 0; node < 4; ++node) {
      stage.world.kill(node);
      stage.world.machines[node].disks.records.clear();
    }
  };
  after_forced_rebuild(tag_unrecorded, {}, [](Stage& stage) {
    const std::string consent = shown(stage, "a").attributes.at("consent");
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(consent, "withdrawn"), "consent");
  });
}

void rename_a(Stage& stage) { edited(stage, "a", renaming("b")); }
void withdraw_consent(Stage& stage) { edited(stage, "a", consenting("withdrawn")); }
void tag_site(Stage& stage, const std::string& name) {
  edited(stage, name, {.changes = {.tags = {{"site", "north"}}}});
}

void expect_withdrawn(Stage& stage, const std::string& name) {
  EXPECT_EQ(code_of(stage.directory().open("a")), Code::not_found);
  EXPECT_EQ(shown(stage, name).attributes.at("consent"), "withdrawn");
}

TEST(LostEdits, TagsAndProtectionOutlastTheReturnOfALostRename) {
  for (const bool tagged_before : {false, true}) {
    after_forced_rebuild(
        rename_a,
        [](Stage& stage) {
          withdraw_consent(stage);
          edited(stage, "a", {Edit::Kind::protect});
        },
        [](Stage& stage) {
          expect_withdrawn(stage, "b");
          EXPECT_TRUE(shown(stage, "b").is_protected);
          EXPECT_TRUE(is_whole(stage, "b"));
        },
        [&](Stage& stage) {
          if (tagged_before) tag_site(stage, "a");
        });
  }
}

TEST(LostEdits, TheOldNamesTagsUndoNoneThatWereLostWithARename) {
  const std::array<std::function<void(Stage&)>, 3> histories{[](Stage& stage) {
                                                               withdraw_consent(stage);
                                                               edited(stage, "a", renaming("c"));
                                                             },
                                                             [](Stage& stage) {
                                                               edited(stage, "a", renaming("c"));
                                                               edited(stage, "c", consenting("withdrawn"));
                                                             },
                                                             [](Stage& stage) {
                                                               rename_a(stage);
                                                               edited(stage, "b", consenting("withdrawn"));
                                                               edited(stage, "b", renaming("c"));
                                                             }};
  for (const auto& history : histories) {
    after_forced_rebuild(
        history, [](Stage& stage) { tag_site(stage, "a"); },
        [](Stage& stage) { expect_withdrawn(stage, "c"); });
  }
}

// Neither history knows what the tags were when the two parted, so one's are kept.
TEST(KnownIssues, ATagOutlastsTheReturnOfALostRenameAndAnotherEdit) {
  const auto rename_and_tag = [](Stage& stage) {
    rename_a(stage);
    tag_site(stage, "b");
  };
  after_forced_rebuild(rename_and_tag, withdraw_consent, [](Stage& stage) {
    const std::string consent = shown(stage, "b").attributes.at("consent");
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(consent, "withdrawn"), "consent");
  });
}

// The extents are freed on the word of one history, and the other still lists them.
TEST(KnownIssues, APurgeInOneHistoryLeavesNoDamagedScanInTheOther) {
  const auto purge = [](Stage& stage) {
    EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
    stage.clock.sleep(100s);
  };
  const auto check = [](Stage& stage) {
    const auto whole = [&](const ScanInfo& scan) { return is_whole(stage, scan.name); };
    const bool sound = std::ranges::all_of(stage.directory().list({}).value().scans, whole);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(sound), "sound");
  };
  after_forced_rebuild(rename_a, purge, check);
  after_forced_rebuild(purge, [](Stage& stage) { edited(stage, "a", respacing()); }, check);
}

// The two sides of a cut take turns here, each with its catalog. Nodes 4 and 5 have just started, so their
// clocks have not been compared, and their catalog's decision outweighs a later one of the other.
TEST(KnownIssues, AnUndoThatTheOldCatalogConfirmedOutlastsTheCut) {
  play(6, [](Stage& stage) {
    stage.world.witness = &stage.world.nobody;
    stage.start_all();
    stage.ingest("a");
    const auto run = [&](const NodeSet& nodes, const Catalog& catalog) {
      for (NodeId node = 0; node < 6; ++node) stage.world.kill(node);
      stage.world.replace_catalog(catalog);
      for (const NodeId node : nodes) stage.world.start(node);
      stage.clock.sleep(20s);
    };
    const auto make_first = [&](const char* duty) {
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 0}, {"duty", duty}})) << duty;
    };
    const Catalog old = stage.world.catalog;
    run({4, 5}, {});
    EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
    make_first("forgotten");
    const Catalog reset = stage.world.catalog;
    run({0, 1, 2, 3}, old);
    make_first("active");
    run({0, 1, 2, 3, 4, 5}, reset);
    stage.clock.sleep(60s);
    const std::size_t listed =
        stage.directory().call("cluster.status", Json::object()).value().at("nodes").size();
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(listed, 6), "listed");
    make_first("active");
    stage.clock.sleep(20s);
    EXPECT_EQ(stage.directory().call("cluster.status", Json::object()).value().at("nodes").size(), 6);
  });
}

}  // namespace
}  // namespace microtome::sim
