// Stories of a node or a request that acts on what is no longer so.
#include <spdlog/sinks/ostream_sink.h>

#include <sstream>

#include "control/members/cluster_view.h"
#include "replicas.h"

namespace microtome::sim {
namespace {

void restart_on(Stage& stage, const Catalog& catalog) {
  for (const auto& [node, machine] : stage.world.machines) stage.world.kill(node);
  stage.world.replace_catalog(catalog);
  stage.start_all();
  stage.clock.sleep(10s);
}

TEST(LateDecisions, AControllerThatWakesAfterItsTermDoesNotCloseTheCatalog) {
  for (Duration delay = 0s; delay < 2500ms; delay += 250ms) {
    play(5, [&](Stage& stage) {
      stage.start_all();
      const NodeId old = controller(stage);
      for (auto& [node, machine] : stage.world.machines) ++machine.loss_stamp;  // A look at them comes due.
      stage.clock.sleep(delay);
      stage.world.machines[old].running->process.pause(20s);
      stage.clock.sleep(10s);
      stage.ingest("a");
      EXPECT_EQ(stage.calls_during(20s)["found behind"], 0);
    });
  }
}

TEST(LateDecisions, ARequestThatIsTakenUpLateUndoesNothing) {
  play(5, [](Stage& stage) {
    stage.start_all();
    auto& directory = stage.directory();
    Json drain{{"node", 4}, {"duty", "draining"}};
    Json grace{{"grace_s", 1}};
    for (Json* request : {&drain, &grace}) request->update(directory.call("cluster.stamp", *request).value());
    for (int copy = 0; copy < 2; ++copy) {
      EXPECT_TRUE(directory.call("cluster.drain", drain));
      EXPECT_TRUE(directory.call("cluster.settings", grace));
    }
    EXPECT_TRUE(directory.call("cluster.drain", {{"node", 4}, {"duty", "active"}}));
    EXPECT_TRUE(directory.call("cluster.settings", {{"grace_s", 900}}));
    EXPECT_EQ(code_of(directory.call("cluster.drain", drain)), Code::conflict);
    EXPECT_EQ(code_of(directory.call("cluster.settings", grace)), Code::conflict);
  });
}

TEST(LateDecisions, ARepeatedCommitTellsItsVersionOrThatItCannot) {
  play(4, [](Stage& stage) {
    stage.start_all();
    auto& directory = stage.directory();
    const auto abandoned = directory.begin_ingest("a", true).value();
    EXPECT_TRUE(directory.abandon_ingest(abandoned));
    const auto pending = directory.begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    EXPECT_TRUE(directory.commit_ingest(pending, small_scan()));
    stage.ingest("a");
    stage.clock.sleep(70s);
    EXPECT_EQ(directory.commit_ingest(pending, small_scan()).value_or(catalog::ScanRecord{}).info.version, 1);
    EXPECT_EQ(code_of(directory.commit_ingest(abandoned, small_scan())), Code::conflict);
    for (int version = 0; version < 32; ++version) stage.ingest("a");
    EXPECT_EQ(code_of(directory.commit_ingest(pending, small_scan())), Code::unavailable);
  });
}

TEST(LateDecisions, ARestoredCatalogBringsBackNoSettings) {
  play(4, [](Stage& stage) {
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"grace_s", 5}}));
    const Catalog backup = stage.world.catalog;
    const Json settings = stage.directory().call("cluster.settings", {{"grace_s", 900}}).value();
    for (NodeId node = 0; node < 2; ++node) stage.world.replace_disks(node, {});
    restart_on(stage, backup);
    EXPECT_EQ(stage.status().at("settings"), settings);
    EXPECT_EQ(Json::parse(stage.world.catalog.entries.at("meta").value).at("settings").at("grace_s"), 900);
  });
}

// The catalog is old or lost, and another setting is changed before any disk is mounted.
TEST(LateDecisions, ASettingOutlastsAChangeOfAnotherWhileAllDisksAreLate) {
  for (const std::string_view fault : {"old catalog", "old catalog and folders", "no catalog"}) {
    play(3, [&](Stage& stage) {
      const auto roster = [&](NodeId node) { return stage.world.dir(node) / control::kRosterFile; };
      stage.world.first_settings = {};
      stage.start_all();
      const Catalog backup = stage.world.catalog;
      const std::string old_roster = read_file(roster(0)).value();
      EXPECT_TRUE(stage.directory().call("cluster.settings", {{"grace_s", 777}}));
      stage.clock.sleep(5s);
      std::map<NodeId, Disks> away;
      for (auto& [node, machine] : stage.world.machines) {
        stage.world.kill(node);
        away[node] = std::exchange(machine.disks, {});
        machine.ailments.unmounted = true;
        if (fault.ends_with("folders")) EXPECT_TRUE(write_file_durably(roster(node), old_roster));
      }
      stage.world.replace_catalog(fault == "no catalog" ? Catalog() : backup);
      stage.start_all();
      if (fault == "no catalog") EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
      const Json shown = stage.directory().call("cluster.settings", {{"lost_after_s", 600}}).value();
      if (!fault.ends_with("folders")) EXPECT_EQ(shown.at("grace_s"), 777) << fault;
      for (auto& [node, machine] : stage.world.machines) {
        machine.disks = away.at(node);
        machine.ailments.unmounted = false;
        ++machine.loss_stamp;
      }
      stage.clock.sleep(15s);
      const Json both = control::Settings{.lost_after_s = 600, .grace_s = 777}.shown();
      EXPECT_EQ(stage.status().at("settings"), both) << fault;
    });
  }
}

TEST(LateDecisions, ANodeThatRemembersNothingShowsTheOthersSettings) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const Json settings = stage.directory().call("cluster.settings", {{"grace_s", 900}}).value();
    stage.world.replace_disks(3, {});
    stage.world.start(3);
    EXPECT_EQ(ask(stage, 3, "cluster.status", {{"brief", true}}).at("settings"), settings);
  });
}

TEST(LateDecisions, ADrainOfAnEarlierReleaseOutlastsABackupFromBeforeIt) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const Catalog backup = stage.world.catalog;
    Catalog drained = backup;
    const std::string key = control::key::member(4);
    drained.entries.at(key).value = R"({"id":4,"address":"4","rack":0,"duty":"draining","lost":false})";
    restart_on(stage, drained);
    restart_on(stage, backup);
    EXPECT_EQ(Json::parse(stage.world.catalog.entries.at(key).value).at("duty"), "draining");
  });
}

TEST(LateDecisions, BlankSeedsDoNotTakeTheClusterForNew) {
  play(3, [](Stage& stage) {
    for (NodeId node = 0; node < 6; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    for (NodeId node = 0; node < 3; ++node)
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "draining"}}));
    stage.clock.sleep(5s);
    const auto kept = stage.ingest("a");
    for (NodeId node = 0; node < 3; ++node) stage.world.replace_disks(node, {});
    for (NodeId node = 3; node < 6; ++node) stage.world.kill(node);
    stage.world.replace_catalog({});
    stage.start_all();
    EXPECT_FALSE(stage.directory().call("cluster.rebuild", Json::object()));
    expect_closed(stage, "a");
    for (NodeId node = 3; node < 6; ++node) stage.world.start(node);
    stage.clock.sleep(15s);
    EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord{}).nonce, kept.nonce);
  });
}

void restore_early_folders(int absent_disks) {
  play(3, [&](Stage& stage) {
    const auto roster = [&](NodeId node) { return stage.world.dir(node) / control::kRosterFile; };
    stage.start_all();
    const std::string backup = read_file(roster(0)).value();
    for (NodeId node = 3; node < 6; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    for (NodeId node = 0; node < 3; ++node)
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "draining"}}));
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"grace_s", 77}}));
    stage.clock.sleep(5s);
    const auto kept = stage.ingest("a");
    for (NodeId node = 0; node < 6; ++node) stage.world.kill(node);
    for (NodeId node = 0; node < 3; ++node) {
      stage.world.machines[node].disks = {};
      stage.world.machines[node].ailments.absent_disks = absent_disks;
      EXPECT_TRUE(write_file_durably(roster(node), backup));
    }
    stage.world.replace_catalog({});
    for (int run = 0; run < 2; ++run) {  // By the second, the disks have a roster too.
      for (NodeId node = 0; node < 3; ++node) stage.world.kill(node);
      stage.start_all();
      expect_closed(stage, "a");
    }
    for (NodeId node = 3; node < 6; ++node) stage.world.start(node);
    stage.clock.sleep(15s);
    EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord{}).nonce, kept.nonce);
    EXPECT_EQ(stage.status().at("settings").at("grace_s"), 77);
  });
}

TEST(LateDecisions, SeedsWithEarlyFoldersAndBlankDisksDoNotTakeThemselvesForTheCluster) {
  for (const int absent_disks : {0, 1}) restore_early_folders(absent_disks);
}

// The folders are from before the other nodes joined, and the new disks are mounted after the start.
TEST(LateDecisions, SeedsWithEarlyFoldersAndLateBlankDisksDenyNoScan) {
  for (const auto& [seeds, with_catalog] : {std::pair<NodeId, bool>{3, false}, {3, true}, {1, true}}) {
    play(seeds, [&](Stage& stage) {
      const auto roster = [&](NodeId node) { return stage.world.dir(node) / control::kRosterFile; };
      stage.start_all();
      const std::string backup = read_file(roster(0)).value();
      const Catalog early = stage.world.catalog;
      for (NodeId node = seeds; node < 6; ++node) stage.world.start(node);
      stage.clock.sleep(10s);
      for (NodeId node = 0; node < seeds; ++node)
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "draining"}}));
      stage.clock.sleep(5s);
      const auto kept = stage.ingest("a");
      for (NodeId node = 0; node < 6; ++node) stage.world.kill(node);
      stage.world.replace_catalog(with_catalog ? early : Catalog());
      for (NodeId node = 0; node < seeds; ++node) {
        stage.world.machines[node].disks = {};
        stage.world.machines[node].ailments.unmounted = true;
        EXPECT_TRUE(write_file_durably(roster(node), backup));
      }
      stage.start_all();
      for (NodeId node = 0; node < seeds; ++node) {
        stage.world.machines[node].ailments.unmounted = false;
        ++stage.world.machines[node].loss_stamp;
      }
      for (int run = 0; run < 2; ++run) {
        std::ignore = stage.directory().call("cluster.settings", {{"grace_s", 77}});
        expect_closed(stage, "a");
        for (NodeId node = 0; node < seeds; ++node) stage.world.kill(node);
        stage.start_all();
      }
      for (NodeId node = seeds; node < 6; ++node) stage.world.start(node);
      stage.clock.sleep(15s);
      EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord{}).nonce, kept.nonce);
    });
  }
}

// The first machines get blank disks and an early catalog. Their folders have that day's roster in the form
// of 0.2.0, or none.
std::optional<Code> refusal_beside_an_early_catalog(bool with_roster) {
  std::optional<Code> refusal;
  play(3, [&](Stage& stage) {
    stage.start_all();
    Json roster = Json::parse(stage.world.machines[0].disks.notes.at("roster"));
    for (const char* later : {"crc32", "serial"}) roster.erase(later);
    const Catalog early = stage.world.catalog;
    for (NodeId node = 3; node < 6; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    stage.ingest("a");
    for (NodeId node = 0; node < 6; ++node) stage.world.kill(node);
    stage.world.witness = &stage.world.nobody;
    stage.world.replace_catalog(early);
    for (NodeId node = 0; node < 3; ++node) {
      stage.world.machines[node].disks = {.labelled = false};
      stage.world.machines[node].has_catalog = true;
      const Path file = stage.world.dir(node) / control::kRosterFile;
      std::filesystem::remove(file);
      if (with_roster) EXPECT_TRUE(write_file_durably(file, dump(roster)));
    }
    stage.start_all();
    stage.clock.sleep(10s);
    refusal = code_of(stage.directory().open("a"));
  });
  return refusal;
}

TEST(LateDecisions, AnEarlyCatalogInNewFoldersDeniesNoScan) {
  EXPECT_EQ(refusal_beside_an_early_catalog(false), Code::unavailable);
}

TEST(LateDecisions, EarlyFoldersOfAnOldReleaseBesideBlankDisksDenyNoScan) {
  EXPECT_EQ(refusal_beside_an_early_catalog(true), Code::unavailable);
}

TEST(LateDecisions, NodesThatRestartOnBlankDisksServeOnAnothersWordOrAnOperators) {
  for (const std::string method : {"", "found", "cluster.rebuild"}) {
    play(3, [&](Stage& stage) {
      stage.start_all();
      for (auto& [node, machine] : stage.world.machines) {
        stage.world.kill(node);
        if (node != 2 || !method.empty()) machine.disks = {};
      }
      stage.world.replace_catalog(stage.world.catalog);
      stage.start_all();
      if (!method.empty()) {
        expect_closed(stage, "a");
        EXPECT_TRUE(stage.directory().open("a").error().message.contains("start its other nodes"));
        EXPECT_EQ(stage.status().at("catalog"), "not founded");
        EXPECT_TRUE(method == "found" ? stage.world.found()
                                      : stage.directory().call(method, {{"force", true}}).has_value());
      }
      stage.clock.sleep(5s);
      EXPECT_TRUE(stage.ingest_as(stage.directory(), "a")) << method;
    });
  }
}

TEST(LateDecisions, NodesOnBlankDisksAdviseStartingTheOthersAndNotGivingThemUp) {
  play(5, [](Stage& stage) {
    stage.start_all();
    for (auto& [node, machine] : stage.world.machines) stage.world.kill(node);
    for (const NodeId node : {0, 1}) stage.world.machines[node].disks = {};
    stage.world.replace_disks(2, {});  // It has lost its folder too.
    stage.world.replace_catalog(stage.world.catalog);
    for (const NodeId node : {0, 1, 2}) stage.world.start(node);
    stage.clock.sleep(10s);
    for (const NodeId node : {0, 2}) {
      for (const char* method : {"cluster.rebuild", "scan.open", "scan.list"}) {
        const std::string advice =
            dump(ask(stage, node, method,
                     {{"name", "a"}, {"prefix", ""}, {"contains", ""}, {"after", ""}, {"limit", 10}}));
        EXPECT_TRUE(advice.contains("start its other nodes")) << node << method << advice;
      }
      const Json status = ask(stage, node, "cluster.status", Json::object());
      EXPECT_EQ(status.at("catalog"), "not founded") << node;
      EXPECT_EQ(status.at("awaited_nodes"), Json::array()) << node;
    }
  });
}

// Release 0.2.0 kept no roster on the disks.
TEST(LateDecisions, AnEmptyClusterOfAnOldReleaseOpensThoughItRestartsBeforeItsDisksAreMounted) {
  play(3, [](Stage& stage) {
    stage.start_all();
    for (auto& [node, machine] : stage.world.machines) {
      stage.world.kill(node);
      Json roster = Json::parse(machine.disks.notes.at("roster"));
      for (const char* later : {"crc32", "serial"}) roster.erase(later);
      EXPECT_TRUE(write_file_durably(stage.world.dir(node) / control::kRosterFile, dump(roster)));
      machine.disks = {.labelled = true};
      machine.ailments.unmounted = true;
    }
    for (int run = 0; run < 2; ++run) restart_on(stage, stage.world.catalog);
    for (auto& [node, machine] : stage.world.machines) {
      machine.ailments.unmounted = false;
      ++machine.loss_stamp;
    }
    stage.clock.sleep(10s);
    EXPECT_TRUE(stage.ingest_as(stage.directory(), "a"));
  });
}

TEST(LateDecisions, DisksThatHoldOnlyTombstonesAreNotBlank) {
  play(3, [](Stage& stage) {
    stage.start_all();
    stage.ingest("a");
    EXPECT_TRUE(stage.directory().remove("a"));
    stage.clock.sleep(100s);
    for (auto& [node, machine] : stage.world.machines) {
      stage.world.kill(node);
      EXPECT_TRUE(machine.disks.extents.empty());
      machine.disks.notes.clear();
    }
    stage.world.replace_catalog({});
    stage.start_all();
    EXPECT_EQ(stage.ingest_as(stage.directory(), "a").value_or(catalog::ScanRecord{}).info.version, 2);
  });
}

// They stopped in their first second, before they had saved that the cluster is founded.
TEST(LateDecisions, NodesWhoseDisksBearOutTheirFoldersAreWitnessesThoughTheyMissedTheFounding) {
  play(3, [](Stage& stage) {
    stage.start_all();
    for (auto& [node, machine] : stage.world.machines) {
      stage.world.kill(node);
      Json roster = Json::parse(machine.disks.notes.at("roster"));
      roster.erase("crc32");
      roster["settings"]["stamp_ms"] = 0;
      machine.disks.notes["roster"] = dump(roster);
      EXPECT_TRUE(write_file_durably(stage.world.dir(node) / control::kRosterFile, dump(roster)));
    }
    stage.world.replace_catalog(stage.world.catalog);
    stage.start_all();
    EXPECT_TRUE(stage.ingest_as(stage.directory(), "a"));
  });
}

TEST(LateDecisions, AForgottenNodeThatRunsOnResignsAndStaysInformed) {
  play(5, [](Stage& stage) {
    stage.start_all();
    const NodeId gone = controller(stage);
    const NodeId other = (gone + 1) % 5;
    for (const NodeId node : {gone, other}) {
      for (const char* duty : {"draining", "forgotten"})
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", duty}}));
      stage.clock.sleep(10s);
    }
    EXPECT_EQ(ask(stage, gone, "cluster.roster", Json::object()).at("nodes").size(), 3);
    EXPECT_EQ(ask(stage, gone, "cluster.status", Json::object()).at("unaccounted_versions"), Json::array());
  });
}

// The other nodes may have founded another catalog, since they count such voters as lost.
TEST(LateDecisions, ForgottenVotersThatAreCutOffDenyNoScan) {
  play(4, [](Stage& stage) {
    stage.start_all();
    for (const char* duty : {"draining", "forgotten"}) {
      for (const NodeId node : {0, 1})
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", duty}}));
    }
    stage.clock.sleep(15s);
    for (const NodeId node : {2, 3}) stage.world.kill(node);
    stage.clock.sleep(5s);
    EXPECT_EQ(code_of(stage.directory().open("a")), Code::unavailable);
    EXPECT_EQ(code_of(stage.directory().list({})), Code::unavailable);
  });
}

TEST(LateDecisions, AChangeIsLoggedBeforeItTakesEffect) {
  std::ostringstream log;
  const auto usual = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  play(4, [&](Stage& stage) {
    stage.start_all();
    spdlog::set_level(spdlog::level::info);
    const auto ingest = stage.admin.process.spawn([&] { stage.ingest("a"); });
    while (!stage.world.entry("a")) stage.clock.sleep(50us);
    EXPECT_TRUE(log.str().contains(R"(ingested "a" version 1)"));
  });
  spdlog::set_default_logger(usual);
}

TEST(LateDecisions, ARebuildRefusesWithTooManyNodesSilentThoughItFindsNothing) {
  for (const NodeId nodes : {5, 6}) {
    play(nodes, [&](Stage& stage) {
      stage.start_all();
      for (NodeId node = 3; node < nodes; ++node) stage.world.kill(node);
      EXPECT_EQ(code_of(stage.directory().call("cluster.rebuild", Json::object())), Code::unavailable);
      stage.world.replace_catalog({});
      stage.clock.sleep(10s);
      EXPECT_FALSE(stage.world.catalog.entries.contains(control::key::kMeta));
    });
  }
}

TEST(LateDecisions, AControllerOfAnEarlierReleaseIsDeposedAndCannotReturn) {
  play(4, [](Stage& stage) {
    Catalog& catalog = stage.world.catalog;
    const auto read_as_before = [&] { return control::parse_row<NodeId>(catalog.entries.at("pulse")); };
    const auto beat = [&] { catalog.entries["pulse"] = {"pulse", "9", ++catalog.revision}; };
    beat();
    stage.start_all();
    for (int second = 0; second < 10 && read_as_before(); ++second) {
      beat();
      stage.clock.sleep(1s);
    }
    EXPECT_FALSE(read_as_before());
  });
}

}  // namespace
}  // namespace microtome::sim
