// Stories in which a name gets a second history while all nodes that know of the first are away.
#include <gtest/gtest-spi.h>

#include "replicas.h"

namespace microtome::sim {
namespace {

constexpr NodeId kSeeds = 3;
constexpr NodeId kNodes = 7;

// The oracle knows one history of each name, so these stories check the outcome themselves.
void play_rivals(const std::function<void(Stage&)>& story) {
  play(kSeeds, [&](Stage& stage) {
    stage.world.witness = &stage.world.nobody;
    for (NodeId node = 0; node < kNodes; ++node) stage.world.start(node);
    stage.clock.sleep(10s);
    for (NodeId node = 0; node < kSeeds; ++node)
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "draining"}}));
    stage.clock.sleep(5s);
    story(stage);
  });
}

void found_again(Stage& stage) {
  for (NodeId node = 0; node < kSeeds; ++node) stage.world.replace_disks(node, {});
  for (NodeId node = kSeeds; node < kNodes; ++node) stage.world.kill(node);
  stage.world.replace_catalog({});
  stage.start_all();
  EXPECT_TRUE(stage.world.found());
  stage.clock.sleep(5s);
}

void start_the_rest(Stage& stage) {
  for (NodeId node = kSeeds; node < kNodes; ++node) stage.world.start(node);
  stage.clock.sleep(30s);
}

bool holds_share(const Stage& stage, const catalog::ScanRecord& record, NodeId node) {
  return std::ranges::all_of(share_of(record, record.layout, node),
                             [&](ExtentId extent) { return stage.world.holds(node, record.id(), extent); });
}

// The version of each scan, after all that may be freed has gone. Every scan must be whole.
std::map<std::string, VersionId> scans_after_discard(Stage& stage) {
  EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"discard_unmarked", true}}));
  stage.clock.sleep(200s);
  std::map<std::string, VersionId> ids;
  for (const ScanInfo& info : stage.directory().list({}).value().scans) {
    const auto record = stage.directory().open(info.name).value();
    ids[info.name] = record.id();
    for (const NodeId node : control::nodes_of(record.layout))
      EXPECT_TRUE(holds_share(stage, record, node)) << info.name;
  }
  const Json status = stage.status();
  EXPECT_EQ(status.at("under_replicated"), 0);
  EXPECT_EQ(status.at("damaged_scans"), Json::array());
  EXPECT_EQ(status.at("unaccounted_versions"), Json::array());
  return ids;
}

std::string commit_note(const std::string& name) {
  return fmt::format("marker-{:016x}", control::name_hash(name));
}

using Scans = std::map<std::string, VersionId>;

Scans::value_type aside(const catalog::ScanRecord& record) {
  return {fmt::format("{}~{:016x}", record.info.name, record.id()), record.id()};
}

TEST(SecondFounding, ReplacesNoScanAndLosesNoneOfItsOwn) {
  for (const int ingests : {1, 40}) {  // More than a commit record lists as ended.
    play_rivals([&](Stage& stage) {
      const auto first = stage.ingest("a");
      found_again(stage);
      catalog::ScanRecord second;
      for (int count = 0; count < ingests; ++count) second = stage.ingest("a");
      start_the_rest(stage);
      const auto shown = stage.directory().open("a").value();
      EXPECT_EQ(shown.id(), first.id());
      EXPECT_GT(shown.info.version, second.info.version);
      EXPECT_EQ(stage.status().at("unaccounted_versions"), Json::array());
      const Scans both{{"a", first.id()}, aside(second)};
      EXPECT_EQ(scans_after_discard(stage), both);

      for (NodeId node = 0; node < kNodes; ++node) stage.world.kill(node);
      for (auto& [node, machine] : stage.world.machines) machine.disks.notes.clear();
      stage.world.replace_catalog({});
      stage.start_all();
      start_the_rest(stage);
      EXPECT_EQ(scans_after_discard(stage), both);
      EXPECT_TRUE(stage.directory().remove(aside(second).first));
      EXPECT_EQ(scans_after_discard(stage), (Scans{{"a", first.id()}}));
    });
  }
}

TEST(SecondFounding, RemovesNoScanOfTheFirst) {
  play_rivals([](Stage& stage) {
    const Scans first{{"abandoned", stage.ingest("abandoned").id()},
                      {"removed", stage.ingest("removed").id()}};
    found_again(stage);
    EXPECT_TRUE(stage.directory().abandon_ingest(stage.directory().begin_ingest("abandoned", false).value()));
    stage.ingest("removed");
    EXPECT_TRUE(stage.directory().remove("removed"));
    start_the_rest(stage);
    EXPECT_EQ(scans_after_discard(stage), first);
  });
}

TEST(SecondFounding, LosesNoScanWhenTheFirstHadAFastClock) {
  play_rivals([](Stage& stage) {
    for (auto& [node, machine] : stage.world.machines) machine.clock_ahead = 1h;
    for (NodeId node = 0; node < kNodes; ++node) stage.world.kill(node);
    stage.start_all();
    start_the_rest(stage);
    const auto first = stage.ingest("a");
    for (auto& [node, machine] : stage.world.machines) machine.clock_ahead = {};
    found_again(stage);
    const auto second = stage.ingest("a");
    start_the_rest(stage);
    EXPECT_EQ(scans_after_discard(stage), (Scans{{"a", second.id()}, aside(first)}));
  });
}

TEST(SecondFounding, BringsBackNothingThatTheFirstEnded) {
  play_rivals([](Stage& stage) {
    for (const char* name : {"replaced", "removed"}) stage.ingest(name);
    stage.world.kill(kSeeds);  // It keeps their extents, with records that know of no end.
    const auto kept = stage.ingest("replaced");
    EXPECT_TRUE(stage.directory().remove("removed"));
    stage.clock.sleep(100s);  // Until the others have freed them.
    found_again(stage);
    const auto second = stage.ingest("replaced");
    const auto other = stage.ingest("removed");
    stage.world.start(kSeeds);
    stage.clock.sleep(30s);
    start_the_rest(stage);
    EXPECT_EQ(scans_after_discard(stage),
              (Scans{{"replaced", kept.id()}, aside(second), {"removed", other.id()}}));
  });
}

TEST(SecondFounding, CannotDiscardTheScansOfTheFirst) {
  play_rivals([](Stage& stage) {
    const auto first = stage.ingest("a");
    found_again(stage);
    const auto second = stage.ingest("a");
    for (NodeId node = kSeeds; node < kNodes; ++node) stage.world.start(node);
    for (int count = 0; count < 100; ++count) {
      std::ignore = stage.directory().call("cluster.rebuild", {{"discard_unmarked", true}});
      stage.clock.sleep(50ms);
    }
    EXPECT_EQ(scans_after_discard(stage), (Scans{{"a", first.id()}, aside(second)}));
  });
}

TEST(SecondFounding, GivesNoNumberOfARemovedNameAgainOnceTheOldNodesAreBack) {
  for (const std::string_view meanwhile : {"ingest", "remove", "abandon"}) {
    play_rivals([&](Stage& stage) {
      for (int count = 0; count < 3; ++count) stage.ingest("a");
      EXPECT_TRUE(stage.directory().remove("a"));
      found_again(stage);
      Scans expected;
      if (meanwhile == "abandon") {
        EXPECT_TRUE(stage.directory().abandon_ingest(stage.directory().begin_ingest("a", true).value()));
      } else if (const auto second = stage.ingest("a"); meanwhile == "ingest") {
        expected["a"] = second.id();
      } else {
        EXPECT_TRUE(stage.directory().remove("a"));
      }
      start_the_rest(stage);
      EXPECT_EQ(scans_after_discard(stage), expected) << meanwhile;
      if (meanwhile == "ingest") EXPECT_EQ(stage.directory().open("a").value().info.version, 4);
      EXPECT_EQ(stage.ingest("a").info.version, 4 + expected.size()) << meanwhile;
    });
  }
}

// A backup of the catalog has the version as pending, or as ended by a change that was never replicated.
TEST(SecondFounding, FreesNoScanOnAnOrderUnderItsOldName) {
  for (const bool as_pending : {true, false}) {
    play_rivals([&](Stage& stage) {
      const auto first = stage.ingest("a");
      found_again(stage);
      for (NodeId node = 0; node < kSeeds; ++node)  // Or the version would leave the nodes of the order.
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "active"}}));
      for (int count = 0; count < 40; ++count)
        stage.ingest("a");  // More than a commit record lists as ended.
      const auto pending = stage.directory().begin_ingest("a", true).value();
      EXPECT_TRUE(stage.world.upload(pending, small_scan()));
      Catalog backup = stage.world.catalog;
      const auto second = stage.directory().commit_ingest(pending, small_scan()).value();
      SCOPED_TRACE(as_pending ? "pending" : "ended");
      if (!as_pending) {
        backup = stage.world.catalog;
        const std::string key = control::key::garbage(second.id());
        const control::Garbage order{second.id(), "a", second.info.version, control::nodes_of(second.layout)};
        backup.entries[key] = {key, dump(order), ++backup.revision};
      }
      start_the_rest(stage);
      stage.world.replace_catalog(backup);
      stage.clock.sleep(100s);
      EXPECT_EQ(scans_after_discard(stage), (Scans{{"a", first.id()}, aside(second)}));
    });
  }
}

TEST(GivenUpNodes, HaveNoNumberGivenAgainAndKeepTheirScans) {
  for (const bool forgets : {false, true}) {
    play_rivals([&](Stage& stage) {
      const auto first = stage.ingest("a");
      for (NodeId node = 0; node < kSeeds; ++node)
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "active"}}));
      for (NodeId node = 0; node < kNodes; ++node) stage.world.kill(node);
      for (NodeId node = 0; node < kSeeds; ++node) stage.world.machines[node].disks = {};
      stage.world.replace_catalog({});
      stage.start_all();
      const auto set_duty = [&](const char* duty) {
        for (NodeId node = kSeeds; forgets && node < kNodes; ++node)
          EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", duty}}));
      };
      set_duty("forgotten");
      EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", !forgets}}));
      EXPECT_TRUE(stage.directory().call("cluster.settings", {{"grace_s", 5}}));
      stage.world.replace_catalog({});
      stage.clock.sleep(15s);
      const auto second = stage.ingest("a");
      EXPECT_GT(second.info.version, first.info.version);
      for (const NodeId node : {1, 2}) stage.world.kill(node);  // The floor rises again, past that version.
      stage.world.replace_catalog({});
      EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
      stage.start_all();
      set_duty("active");
      start_the_rest(stage);
      EXPECT_EQ(scans_after_discard(stage), (Scans{{"a", second.id()}, aside(first)}));
    });
  }
}

// Four machines die with all that is known of a version. A stale commit record brings back the last, which
// then gets a later stamp. Their disks are put into other machines afterwards.
TEST(GivenUpNodes, LoseNoVersionOnTheirRescuedDisks) {
  for (const std::string_view meanwhile : {"move", "abandon", "remove", "replace", "replace often"}) {
    play_rivals([&](Stage& stage) {
      for (int count = 0; count < 40; ++count)
        stage.ingest("a");  // More than a commit record lists as ended.
      control::CommitRecord stale = stage.world.entry("a").value().commit;
      const auto second = stage.ingest("a");
      if (meanwhile == "move") stale.stamp_ms = stage.world.entry("a").value().commit.stamp_ms + 1;
      stage.clock.sleep(100s);
      for (NodeId node = 0; node < kSeeds; ++node)
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "active"}}));
      for (NodeId node = 0; node < kNodes; ++node) stage.world.kill(node);
      for (NodeId node = 0; node < kSeeds; ++node)
        stage.world.machines[node].disks = {.notes = {{commit_note("a"), dump(stale)}}};
      stage.world.replace_catalog({});
      stage.start_all();
      EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
      if (meanwhile != "move")
        EXPECT_TRUE(stage.directory().abandon_ingest(stage.directory().begin_ingest("a", true).value()));
      Scans expected{{"a", second.id()}};
      if (meanwhile == "remove") EXPECT_TRUE(stage.directory().remove("a"));
      for (int count = 0; meanwhile == "replace often" && count < 40; ++count) stage.ingest("a");
      if (meanwhile.starts_with("replace")) expected = {{"a", stage.ingest("a").id()}, aside(second)};
      for (NodeId node = kSeeds; node < kNodes; ++node) {
        Disks& rescued = stage.world.machines[node].disks;
        Machine& host = stage.world.machines[node % kSeeds];
        for (auto& [id, extents] : rescued.extents) host.disks.extents[id].merge(extents);
        host.disks.records.merge(rescued.records);
        ++host.loss_stamp;
      }
      stage.clock.sleep(30s);
      EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord{}).id(), expected.at("a"));
      for (NodeId node = kSeeds; node < kNodes; ++node)
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "forgotten"}}));
      EXPECT_EQ(scans_after_discard(stage), expected) << meanwhile;
    });
  }
}

// Only nodes 5 and 6 know of a version. One is dead, the other runs without its disks, and either is
// forgotten.
TEST(GivenUpNodes, HaveNoNumberGivenAgainBesideANodeWithoutItsDisks) {
  for (const NodeId forgotten : {5, 6}) {
    for (const Ailments& ailments : {Ailments{.unmounted = true}, Ailments{.absent_disks = 2}}) {
      play_rivals([&](Stage& stage) {
        const auto first = stage.ingest("a");
        for (NodeId node = 0; node < kSeeds; ++node)
          EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "active"}}));
        for (auto& [node, machine] : stage.world.machines) {
          stage.world.kill(node);
          if (node != 5) machine.disks = {};
        }
        stage.world.machines[6].ailments = ailments;
        stage.world.replace_catalog({});
        for (const NodeId node : {0, 1, 2, 3, 4, 6}) stage.world.start(node);
        stage.clock.sleep(10s);
        EXPECT_EQ(code_of(stage.directory().open("a")), Code::unavailable);
        for (const char* duty : {"draining", "forgotten"})
          EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", forgotten}, {"duty", duty}}));
        stage.clock.sleep(10s);
        EXPECT_GT(stage.ingest("a").info.version, first.info.version);
      });
    }
  }
}

// The first machines and the catalog go back to a snapshot, and the others are away.
struct Snapshot {
  explicit Snapshot(Stage& stage) : catalog(stage.world.catalog) {
    for (NodeId node = 0; node < kSeeds; ++node) disks[node] = stage.world.machines[node].disks;
  }
  void restore(Stage& stage) const {
    for (NodeId node = 0; node < kNodes; ++node) stage.world.kill(node);
    for (const auto& [node, old] : disks) stage.world.machines[node].disks = old;
    stage.world.replace_catalog(catalog);
    stage.start_all();
  }

  Catalog catalog;
  std::map<NodeId, Disks> disks;
};

TEST(GivenUpNodes, LoseNoVersionThatTheRestoredCatalogHadAsPending) {
  for (const bool name_is_stale : {false, true}) {
    play_rivals([&](Stage& stage) {
      const auto pending = stage.directory().begin_ingest("a", true).value();
      EXPECT_TRUE(stage.world.upload(pending, small_scan()));
      Snapshot snapshot(stage);
      if (name_is_stale) {
        stage.ingest("a");
        snapshot.disks[0].notes[commit_note("a")] = dump(stage.world.entry("a").value().commit);
      }
      const auto committed = stage.directory().commit_ingest(pending, small_scan()).value();
      snapshot.restore(stage);
      for (NodeId node = 0; node < kSeeds; ++node)
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "active"}}));
      EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
      stage.clock.sleep(200s);
      EXPECT_EQ(stage.status().at("pending_ingests"), 0);
      start_the_rest(stage);
      EXPECT_EQ(scans_after_discard(stage), (Scans{{"a", committed.id()}}));
    });
  }
}

// Two of three machines go back to a snapshot, and the third starts only after they have abandoned the
// ingest.
TEST(LateWitness, LosesNoVersionThatTheRestoredCatalogAbandoned) {
  for (const std::string_view name_is :
       {"new", "replaced", "removed", "ingested meanwhile", "on absent disks"}) {
    play(kSeeds, [&](Stage& stage) {
      stage.world.witness = &stage.world.nobody;
      for (NodeId node = 0; node < kSeeds; ++node) stage.world.machines[node].rack = node < 2 ? 1 : 2;
      stage.start_all();
      if (name_is != "new") stage.ingest("a");
      if (name_is == "removed") EXPECT_TRUE(stage.directory().remove("a"));
      const auto pending = stage.directory().begin_ingest("a", true).value();
      EXPECT_TRUE(stage.world.upload(pending, small_scan()));
      const Snapshot snapshot(stage);
      const auto committed = stage.directory().commit_ingest(pending, small_scan()).value();
      for (NodeId node = 0; node < kSeeds; ++node) stage.world.kill(node);
      stage.world.replace_catalog(snapshot.catalog);
      for (const NodeId node : {0, 1}) {
        stage.world.machines[node].disks = snapshot.disks.at(node);
        stage.world.start(node);
      }
      stage.clock.sleep(200s);
      EXPECT_EQ(stage.status().at("pending_ingests"), 0);
      Scans expected{{"a", committed.id()}};
      if (name_is == "ingested meanwhile") expected = {{"a", stage.ingest("a").id()}, aside(committed)};
      if (name_is == "on absent disks") {
        Machine& late = stage.world.machines[2];
        const auto records = std::exchange(late.disks.records, {});
        late.ailments.absent_disks = 2;
        stage.world.start(2);
        stage.clock.sleep(100s);
        EXPECT_TRUE(late.disks.extents.contains(committed.id()));
        EXPECT_EQ(stage.status().at("repair").at("stuck"), 0);
        late.disks.records = records;
        late.ailments = {};
        ++late.loss_stamp;
        stage.clock.sleep(60s);
      } else {
        stage.world.start(2);
      }
      stage.clock.sleep(15s);
      for (const auto& [name, id] : expected)
        EXPECT_EQ(stage.directory().open(name).value_or(catalog::ScanRecord{}).id(), id) << name_is;
      EXPECT_EQ(scans_after_discard(stage), expected) << name_is;
    });
  }
}

// The same with a name of more versions than a commit record lists as ended. So its commit record cannot tell
// whether the ingest committed, be it because the ingest never got into the list or because it has dropped
// out.
TEST(LateWitness, LosesNoVersionOfANameWithALongHistory) {
  for (const bool catalog_is_older : {true, false}) {
    play(kSeeds, [&](Stage& stage) {
      stage.world.witness = &stage.world.nobody;
      for (NodeId node = 0; node < kSeeds; ++node) stage.world.machines[node].rack = node < 2 ? 1 : 2;
      stage.start_all();
      for (int count = 0; count < 40; ++count) stage.ingest("a");
      const auto pending = stage.directory().begin_ingest("a", true).value();
      EXPECT_TRUE(stage.world.upload(pending, small_scan()));
      const Catalog older = stage.world.catalog;
      stage.ingest("a");
      const Snapshot snapshot(stage);
      const auto committed = stage.directory().commit_ingest(pending, small_scan()).value();
      for (NodeId node = 0; node < kSeeds; ++node) stage.world.kill(node);
      stage.world.replace_catalog(catalog_is_older ? older : snapshot.catalog);
      for (const NodeId node : {0, 1}) {
        stage.world.machines[node].disks = snapshot.disks.at(node);
        stage.world.start(node);
      }
      stage.clock.sleep(200s);
      catalog::ScanRecord last;
      for (int count = 0; count < (catalog_is_older ? 1 : 40); ++count) last = stage.ingest("a");
      stage.world.start(2);
      stage.clock.sleep(100s);
      EXPECT_TRUE(holds_share(stage, committed, 2)) << catalog_is_older;
      if (catalog_is_older)
        EXPECT_EQ(scans_after_discard(stage), (Scans{{"a", last.id()}, aside(committed)}));
    });
  }
}

// The name gets two more versions and is removed. Two of three machines go back to a snapshot and stamp it
// anew. The third is still down.
void remove_and_go_back(Stage& stage, bool late_node_has_extents, bool stays_full = false) {
  stage.world.witness = &stage.world.nobody;
  stage.world.machines[2].ailments.full = !late_node_has_extents;
  stage.start_all();
  stage.ingest("a");
  const Snapshot snapshot(stage);
  for (int count = 0; count < 2; ++count) stage.ingest("a");
  stage.world.machines[2].ailments.full = stays_full;
  EXPECT_TRUE(stage.directory().remove("a"));
  for (NodeId node = 0; node < kSeeds; ++node) stage.world.kill(node);
  stage.world.replace_catalog(snapshot.catalog);
  for (const NodeId node : {0, 1}) {
    stage.world.machines[node].disks = snapshot.disks.at(node);
    stage.world.start(node);
  }
  stage.clock.sleep(10s);
  EXPECT_TRUE(stage.directory().abandon_ingest(stage.directory().begin_ingest("a", true).value()));
  EXPECT_EQ(stage.world.machines[2].disks.extents.empty(), !late_node_has_extents);
}

TEST(LateWitness, BringsBackARemovalWithItsNumber) {
  for (const bool late_node_has_extents : {true, false}) {
    play(kSeeds, [&](Stage& stage) {
      remove_and_go_back(stage, late_node_has_extents);
      stage.world.start(2);
      stage.clock.sleep(15s);
      EXPECT_EQ(code_of(stage.directory().open("a")), Code::not_found) << late_node_has_extents;
      EXPECT_EQ(stage.ingest("a").info.version, 4);
    });
  }
}

TEST(LateWitness, BringsBackARemovalThoughItIsFullAndHeldNoExtent) {
  play(kSeeds, [](Stage& stage) {
    remove_and_go_back(stage, false, true);
    stage.world.start(2);
    stage.clock.sleep(15s);
    EXPECT_EQ(code_of(stage.directory().open("a")), Code::not_found);
  });
}

// The tombstone of release 0.3.0 lists the ids that have ended, without their numbers.
bool shown_after_a_removal_without_numbers(bool with_abandoned_ingest) {
  bool shown = false;
  play(kSeeds, [&](Stage& stage) {
    remove_and_go_back(stage, true);
    stage.clock.sleep(2s);  // Until the new stamp is replicated, any commit record would overturn it.
    for (auto& [name, text] : stage.world.machines[2].disks.records) {
      control::CommitRecord commit = Json::parse(text);
      commit.ended_as.clear();
      if (with_abandoned_ingest) commit.ended.push_back(7);
      text = dump(commit);
    }
    stage.world.start(2);
    stage.clock.sleep(15s);
    shown = stage.directory().open("a").has_value();
  });
  return shown;
}

TEST(LateWitness, BringsBackARemovalOfAnEarlierRelease) {
  EXPECT_FALSE(shown_after_a_removal_without_numbers(false));
}

// With more ids than versions, the scan's own id may be that of the abandoned ingest.
TEST(KnownIssues, ARemovalOfRelease03HoldsThoughItsNameHadAnAbandonedIngest) {
  const bool shown = shown_after_a_removal_without_numbers(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(shown), "shown");
}

// Two of three machines go back to a snapshot and abandon an ingest that had been acknowledged. Release 0.3.0
// then stores and removes another scan of that name. Returns the first, while all machines are down.
catalog::ScanRecord abandon_and_remove_another(Stage& stage) {
  stage.world.witness = &stage.world.nobody;
  for (NodeId node = 0; node < kSeeds; ++node) stage.world.machines[node].rack = node < 2 ? 1 : 2;
  stage.start_all();
  const auto pending = stage.directory().begin_ingest("a", true).value();
  EXPECT_TRUE(stage.world.upload(pending, small_scan()));
  const Snapshot snapshot(stage);
  const auto committed = stage.directory().commit_ingest(pending, small_scan()).value();
  for (NodeId node = 0; node < kSeeds; ++node) stage.world.kill(node);
  stage.world.replace_catalog(snapshot.catalog);
  for (const NodeId node : {0, 1}) {
    stage.world.machines[node].disks = snapshot.disks.at(node);
    stage.world.start(node);
  }
  stage.clock.sleep(200s);
  stage.ingest("a");
  EXPECT_TRUE(stage.directory().remove("a"));
  stage.clock.sleep(200s);
  for (const NodeId node : {0, 1}) {
    stage.world.kill(node);
    for (auto& [name, text] : stage.world.machines[node].disks.records) {
      Json commit = Json::parse(text);
      commit.erase("ended_as");
      text = dump(commit);
    }
  }
  Catalog catalog = stage.world.catalog;
  std::string& row = catalog.entries.at(control::key::scan("a")).value;
  Json entry = Json::parse(row);
  entry.at("marker").erase("ended_as");
  row = dump(entry);
  stage.world.replace_catalog(catalog);
  return committed;
}

TEST(LateWitness, LosesNoVersionThatRelease03Abandoned) {
  play(kSeeds, [](Stage& stage) {
    const auto committed = abandon_and_remove_another(stage);
    stage.start_all();
    stage.clock.sleep(800s);  // Until the controller's second visit.
    EXPECT_TRUE(holds_share(stage, committed, 2));
    const Json status = stage.status();
    EXPECT_EQ(status.at("unaccounted_versions").size(), 1);
    EXPECT_EQ(status.at("repair").at("stuck"), 0);
  });
}

// A second restore shows a scan that the tombstone lists, and that it may list as abandoned.
TEST(LateWitness, EndsNoVersionThatRelease03MayHaveAbandoned) {
  play(kSeeds, [](Stage& stage) {
    remove_and_go_back(stage, true);
    const auto shown = stage.directory().open("a").value();
    for (auto& [name, text] : stage.world.machines[2].disks.records) {
      control::CommitRecord commit = Json::parse(text);
      commit.ended = {shown.id(), 7, 8, 9};
      commit.ended_as.clear();
      text = dump(commit);
    }
    stage.world.start(2);
    stage.clock.sleep(300s);
    EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord()).id(), shown.id());
    for (const NodeId node : control::nodes_of(shown.layout)) EXPECT_TRUE(holds_share(stage, shown, node));
  });
}

// A move or an abandoned ingest stamps a commit record anew, so the nodes that missed a removal can outrank
// it.
TEST(GivenUpNodes, KeepARemovalThatALaterStampOutranks) {
  play_rivals([](Stage& stage) {
    for (NodeId node = 0; node < kSeeds; ++node)
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "active"}}));
    stage.clock.sleep(5s);
    const Scans kept{{"kept", stage.ingest("kept").id()}};
    stage.ingest("removed");
    const Snapshot snapshot(stage);
    EXPECT_TRUE(stage.directory().remove("removed"));
    snapshot.restore(stage);
    EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
    EXPECT_TRUE(stage.directory().abandon_ingest(stage.directory().begin_ingest("removed", true).value()));
    EXPECT_TRUE(stage.directory().open("removed"));
    start_the_rest(stage);
    EXPECT_EQ(scans_after_discard(stage), kept);
  });
}

TEST(GivenUpNodes, BringBackNoVersionThatEndedBeforeTheyMovedIt) {
  for (const bool replaces : {false, true}) {
    play_rivals([&](Stage& stage) {
      stage.ingest("a");
      control::CommitRecord moved = stage.world.entry("a").value().commit;
      const auto second = replaces ? stage.ingest("a") : catalog::ScanRecord();
      if (!replaces) EXPECT_TRUE(stage.directory().remove("a"));
      ++moved.record->layout_epoch;
      moved.stamp_ms = stage.world.entry("a").value().commit.stamp_ms + 1;
      for (const NodeId node : {5, 6}) {
        stage.world.kill(node);
        stage.world.machines[node].disks.notes[commit_note("a")] = dump(moved);
        stage.world.start(node);
      }
      for (int count = 0; count < 200; ++count) {
        EXPECT_NE(stage.directory().open("a").value_or(second).info.version, 1);
        stage.clock.sleep(50ms);
      }
      EXPECT_EQ(scans_after_discard(stage), replaces ? (Scans{{"a", second.id()}}) : Scans());
    });
  }
}

// They were only cut off, and their side changed the name last.
TEST(GivenUpNodes, TakeNoNameFromAVersionThatWasIngestedSince) {
  for (const std::string_view fault : {"none", "the catalog is lost", "the catalog is theirs"}) {
    play_rivals([&](Stage& stage) {
      const auto first = stage.ingest("a");
      for (NodeId node = 0; node < kSeeds; ++node)
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "active"}}));
      const Catalog theirs = stage.world.catalog;
      control::CommitRecord moved = stage.world.entry("a").value().commit;
      for (NodeId node = 0; node < kNodes; ++node) stage.world.kill(node);
      for (NodeId node = 0; node < kSeeds; ++node) stage.world.machines[node].disks = {};
      stage.world.replace_catalog({});
      stage.start_all();
      EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
      const auto second = stage.ingest("a");
      moved.stamp_ms = stage.world.entry("a").value().commit.stamp_ms + 1;
      for (const NodeId node : {5, 6}) stage.world.machines[node].disks.notes[commit_note("a")] = dump(moved);
      if (fault != "none") {
        for (NodeId node = 0; node < kSeeds; ++node) stage.world.kill(node);
        stage.world.replace_catalog(fault == "the catalog is theirs" ? theirs : Catalog());
      }
      for (NodeId node = 0; node < kNodes; ++node) stage.world.start(node);
      for (int count = 0; count < 200; ++count) {
        ASSERT_EQ(stage.directory().open("a").value_or(second).info.version, second.info.version) << fault;
        stage.clock.sleep(50ms);
      }
      EXPECT_EQ(scans_after_discard(stage), (Scans{{"a", second.id()}, aside(first)})) << fault;
    });
  }
}

void give_up_the_rest(Stage& stage) {
  for (NodeId node = 0; node < kSeeds; ++node)
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", node}, {"duty", "active"}}));
  EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
}

TEST(GivenUpNodes, BringBackNoVersionWhoseRemovalOnlyAnotherRecordTellsOf) {
  play_rivals([](Stage& stage) {
    const Snapshot snapshot(stage);
    const VersionId id = stage.ingest("a").id();
    const auto before = stage.world.machines[kSeeds].disks.records;
    EXPECT_TRUE(stage.directory().remove("a"));
    snapshot.restore(stage);
    for (NodeId node = kSeeds; node < kNodes; ++node) {
      Disks& disks = stage.world.machines[node].disks;
      disks.notes.erase(commit_note("a"));
      std::erase_if(disks.records, [&](const auto& record) { return record.first.first == id; });
      disks.records.insert(before.begin(), before.end());
    }
    give_up_the_rest(stage);
    stage.ingest("a");
    start_the_rest(stage);
    EXPECT_EQ(stage.directory().list({}).value().scans.size(), 1);
  });
}

TEST(GivenUpNodes, KeepAPendingVersionThoughOneWithoutItsRecordReturnsFirst) {
  play_rivals([](Stage& stage) {
    const auto pending = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    const Snapshot snapshot(stage);
    const auto committed = stage.directory().commit_ingest(pending, small_scan()).value();
    snapshot.restore(stage);
    stage.world.machines[kSeeds].disks.records.clear();
    stage.world.machines[kSeeds].disks.notes.erase(commit_note("a"));
    give_up_the_rest(stage);
    stage.clock.sleep(200s);
    stage.world.start(kSeeds);
    stage.clock.sleep(200s);
    EXPECT_TRUE(holds_share(stage, committed, kSeeds));
  });
}

TEST(Tombstones, OutlastTheExtentsOnEveryHolder) {
  play(kNodes, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    EXPECT_TRUE(stage.directory().remove("a"));
    stage.clock.sleep(300s);
    for (const NodeId node : control::nodes_of(record.layout)) {
      EXPECT_TRUE(stage.world.machines[node].disks.extents.empty());
      EXPECT_FALSE(stage.world.machines[node].disks.records.empty()) << node;
    }
  });
}

TEST(GivenUpNodes, CostNoNumbersIfTheCatalogHasForgottenNothing) {
  play_rivals([](Stage& stage) {
    stage.ingest("a");
    for (const NodeId node : {5, 6}) stage.world.kill(node);
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 5}, {"duty", "forgotten"}}));
    stage.world.kill(2);
    EXPECT_TRUE(stage.directory().call("cluster.rebuild", {{"force", true}}));
    EXPECT_EQ(stage.ingest("a").info.version, 2);
  });
}

}  // namespace
}  // namespace microtome::sim
