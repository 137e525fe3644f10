// Drafts and shares in the catalog.
#include "catalog/drafts.h"
#include "catalog/edits.h"
#include "seeds.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

using catalog::PendingIngest;

Result<PendingIngest> begin(Stage& stage, std::uint32_t shares = 1, const std::string& key = "1") {
  return stage.directory().begin_ingest("a", true, {.key = key, .shares = shares});
}

// Sends the scan, saves that, and is killed.
PendingIngest leave_draft(Stage& stage) {
  PendingIngest ingest = begin(stage).value();
  EXPECT_TRUE(stage.world.upload(ingest, small_scan()));
  EXPECT_TRUE(
      catalog::Draft(ingest, "1").save(stage.directory(), [](auto& progress) { progress.saved_bytes = 5; }));
  return ingest;
}

// Of three.
Ranges end_share(Stage& stage, std::uint32_t share) {
  catalog::Draft draft(begin(stage, 3).value(), "1");
  EXPECT_TRUE(
      draft.save(stage.directory(), [&](auto& progress) { progress.ended_shares.add(share, share + 1); }));
  return draft.shares_to_repeat(share);
}

std::vector<DraftInfo> drafts(catalog::Directory& directory) {
  return directory.call(catalog::ListDrafts("")).value().drafts;
}

void expect_nothing_left(Stage& stage) {
  stage.clock.sleep(80s);
  EXPECT_EQ(stage.world.count_keys("draft/") + stage.world.count_keys(control::key::kPending), 0);
  EXPECT_EQ(stage.oracle.orphans(), 0);
}

TEST(Drafts, RandomSchedulesKeepEveryInvariant) {
  check_seeds(run_schedule_with_drafts, "1:12",
              {"resumed", "draft committed", "draft refused", "share found its commit"});
}

TEST(Drafts, OutlastSilenceAndARestartUntilTheirTimeIsUp) {
  play(4, [](Stage& stage) {
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"keep_drafts_s", 200}}));
    const PendingIngest first = leave_draft(stage);
    for (NodeId node = 0; node < 4; ++node) stage.world.kill(node);
    stage.start_all();
    stage.clock.sleep(150s);
    EXPECT_EQ(stage.status().at("pending_ingests"), 0);
    EXPECT_EQ(drafts(stage.directory()).at(0).saved_bytes, 5);
    EXPECT_FALSE(begin(stage, 1, "2").value().is_draft);
    EXPECT_EQ(begin(stage).value().nonce, first.nonce);
    stage.clock.sleep(150s);
    EXPECT_EQ(drafts(stage.directory()).size(), 1);
    stage.clock.sleep(60s);
    expect_nothing_left(stage);
  });
}

TEST(Drafts, AnIngestWaitsAMinuteForNodesThatItNeeds) {
  play(3, [](Stage& stage) {
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"copies", 3}}));
    stage.world.kill(2);
    stage.clock.sleep(10s);
    const Time start = stage.clock.now();
    EXPECT_EQ(code_of(begin(stage)), Code::unavailable);
    EXPECT_GE(stage.clock.now() - start, 58s);
    EXPECT_LE(stage.clock.now() - start, 65s);
  });
}

TEST(Drafts, TheShareThatWouldHaveBeenLastLearnsOfAnExpiry) {
  play(4, [](Stage& stage) {
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"keep_drafts_s", 100}}));
    for (const std::uint32_t share : {0, 1}) {
      EXPECT_TRUE(end_share(stage, share).empty());
      stage.clock.sleep(150s);
      EXPECT_TRUE(drafts(stage.directory()).empty());
    }
    EXPECT_EQ(end_share(stage, 2), Ranges(0, 2));
    EXPECT_TRUE(end_share(stage, 0).empty());
    stage.clock.sleep(150s);
    std::ignore = stage.directory().call(catalog::RemoveDrafts("a", std::nullopt));
    expect_nothing_left(stage);
  });
}

// The last share was killed before its commit, and is the only one that anybody knows to run again.
TEST(Drafts, TheFirstShareToEndAgainLearnsOfAnExpiryAfterAllHadEnded) {
  play(4, [](Stage& stage) {
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"keep_drafts_s", 100}}));
    for (const std::uint32_t share : {0, 1, 2}) std::ignore = end_share(stage, share);
    stage.clock.sleep(150s);
    EXPECT_EQ(end_share(stage, 2), Ranges(0, 2));
    EXPECT_TRUE(end_share(stage, 0).empty());
  });
}

TEST(Drafts, AShareFromBeforeTheCatalogFellBackOverwritesNoLaterOne) {
  play(3, [](Stage& stage) {
    stage.start_all();
    const auto ending = [](std::uint32_t share) {
      return [share](catalog::DraftProgress& progress) { progress.ended_shares.add(share, share + 1); };
    };
    catalog::Draft early(begin(stage, 3).value(), "1");
    const Catalog backup = stage.world.catalog;
    EXPECT_TRUE(early.save(stage.directory(), [](auto& progress) { progress.saved_bytes = 5; }));
    stage.world.replace_catalog(backup);
    end_share(stage, 1);
    EXPECT_TRUE(early.save(stage.directory(), ending(0)));
    EXPECT_EQ(early.progress().ended_shares, Ranges(0, 2));
  });
}

TEST(Drafts, ConflictIfTheNameHasChangedSinceTheyBegan) {
  for (const std::string_view when : {"before resuming", "after resuming", "while asleep"}) {
    for (const bool removed : {false, true}) {
      play(4, [&](Stage& stage) {
        SCOPED_TRACE(when);
        stage.start_all();
        stage.ingest("a");
        const PendingIngest ingest = leave_draft(stage);
        if (when == "after resuming") EXPECT_TRUE(begin(stage));
        EXPECT_TRUE(removed ? !!stage.directory().remove("a") : stage.ingest("a").info.version == 2);
        if (when == "while asleep") {
          stage.clock.sleep(40s);
          EXPECT_TRUE(stage.directory().renew_ingest(ingest));
        }
        if (when == "before resuming") EXPECT_EQ(code_of(begin(stage)), Code::conflict);
        EXPECT_EQ(code_of(stage.directory().commit_ingest(ingest, small_scan())), Code::conflict);
        expect_nothing_left(stage);
      });
    }
  }
}

TEST(Drafts, DoNotCommitWhatWasConfirmedBeforeASleep) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const PendingIngest ingest = leave_draft(stage);
    stage.clock.sleep(40s);
    EXPECT_EQ(code_of(stage.directory().commit_ingest(ingest, small_scan())), Code::conflict);
    EXPECT_EQ(begin(stage).value().nonce, ingest.nonce);
    EXPECT_TRUE(stage.directory().commit_ingest(ingest, small_scan()));
    expect_nothing_left(stage);
  });
}

TEST(Drafts, AHundredSharesThatStartTogetherJoinOneAndOnlyTheLastSeesItWhole) {
  play(4, [](Stage& stage) {
    stage.start_all();
    constexpr std::uint32_t kShares = 100;
    std::set<std::uint64_t> nonces;
    int last = 0;
    std::vector<std::unique_ptr<Thread>> threads;
    threads.reserve(kShares);
    for (std::uint32_t share = 0; share < kShares; ++share) {
      threads.push_back(stage.admin.process.spawn([&, share] {
        const PendingIngest ingest = begin(stage, kShares).value();
        nonces.insert(ingest.nonce);
        catalog::Draft draft(ingest, "1");
        EXPECT_TRUE(draft.save(stage.directory(),
                               [&](auto& progress) { progress.ended_shares.add(share, share + 1); }));
        if (!draft.info().missing_shares.empty()) return;
        ++last;
        EXPECT_TRUE(stage.directory().renew_ingest(ingest) && stage.world.upload(ingest, small_scan()));
        EXPECT_TRUE(stage.directory().commit_ingest(ingest, small_scan()));
      }));
    }
    threads.clear();
    EXPECT_EQ(nonces.size(), 1);
    EXPECT_EQ(last, 1);
    EXPECT_TRUE(begin(stage, kShares).value().committed);
    EXPECT_TRUE(stage.directory().remove("a"));
    EXPECT_FALSE(begin(stage, kShares).value().committed);
  });
}

// A node asks this before it lets a token with a prefix read a version of which it has no record.
TEST(Drafts, AreReadOnlyByTheirOwnNameAndOnlyWhileTheyLast) {
  play(4, [](Stage& stage) {
    stage.start_all();
    stage.ingest("b");
    const auto has_name = [&](const std::string& name, const PendingIngest& ingest) {
      const VersionId id = catalog::version_id(ingest.name, ingest.nonce);
      return stage.world.machines.at(3).running->agent->has_name(name, id).value();
    };
    const PendingIngest abandoned = leave_draft(stage);
    EXPECT_TRUE(has_name("a", abandoned));
    for (const char* other : {"b", "ab", ""}) EXPECT_FALSE(has_name(other, abandoned)) << other;
    EXPECT_TRUE(stage.directory().abandon_ingest(abandoned));
    EXPECT_FALSE(has_name("a", abandoned));

    const PendingIngest committed = leave_draft(stage);
    EXPECT_TRUE(stage.directory().commit_ingest(committed, small_scan()));
    EXPECT_TRUE(has_name("a", committed));
    EXPECT_TRUE(stage.directory().remove("a"));
    EXPECT_FALSE(has_name("a", committed));
  });
}

TEST(Drafts, GoWithAPurgeAndStayWithinATokensPrefix) {
  for (const bool has_scan : {false, true}) {
    play(4, [&](Stage& stage) {
      stage.start_all();
      if (has_scan) stage.ingest("a");
      const PendingIngest ingest = leave_draft(stage);
      const Client other(stage.world, {"other", {wire::Role::ingest, "b"}});
      EXPECT_TRUE(drafts(*other.directory).empty());
      EXPECT_EQ(code_of(other.directory->call(catalog::RemoveDrafts("a", {}))), Code::denied);
      EXPECT_EQ(code_of(catalog::Draft(ingest, "1").save(*other.directory, [](auto&) {})), Code::denied);
      EXPECT_TRUE(catalog::edit_scan(stage.directory(), "a", {catalog::Edit::Kind::purge}));
      EXPECT_EQ(code_of(stage.directory().begin_ingest("a", true, {.key = "1", .must_join = true})),
                Code::conflict);
      EXPECT_EQ(code_of(stage.directory().open("a")), Code::not_found);
      expect_nothing_left(stage);
    });
  }
}

TEST(Drafts, GiveWayOnAFullNodeOnceTheyAreIdle) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const PendingIngest ingest = leave_draft(stage);
    Machine& machine = stage.world.machines[2];
    machine.ailments.capacity = machine.disks.extents.begin()->second.size();
    for (int second = 0; second < 60; ++second) {
      EXPECT_TRUE(stage.directory().renew_ingest(ingest));
      stage.clock.sleep(1s);
    }
    stage.clock.sleep(40s);
    EXPECT_TRUE(machine.disks.extents.empty());
  });
}

TEST(Drafts, GiveWayToAnIngestThatNeedsTheirRoomAndToNoOther) {
  play(4, [](Stage& stage) {
    stage.start_all();
    leave_draft(stage);
    Machine& machine = stage.world.machines[2];
    machine.ailments.capacity = machine.disks.extents.begin()->second.size() + 1;
    stage.clock.sleep(100s);
    EXPECT_TRUE(stage.directory().begin_ingest("b", false, {.bytes = 100 * kMiB}));
    machine.on_full();  // The controller measures the room for itself.
    EXPECT_EQ(drafts(stage.directory()).size(), 1);
    --machine.ailments.capacity;
    machine.on_full();
    EXPECT_TRUE(machine.disks.extents.empty());
  });
}

TEST(Drafts, HoldUpNoDrainAndResumeWithoutTheDrainedNode) {
  play(5, [](Stage& stage) {
    stage.start_all();
    leave_draft(stage);
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 4}, {"duty", "draining"}}));
    stage.clock.sleep(60s);
    EXPECT_EQ(stage.status().at("nodes").at(4).at("state"), "drained");
    EXPECT_EQ(begin(stage).value().unfit, std::vector<NodeId>{4});
  });
}

TEST(Ingest, ManyOnALargeClusterShareOneSurveyButSeeADrainAtOnce) {
  play(40, [](Stage& stage) {
    stage.start_all();
    stage.clock.sleep(5s);
    stage.world.counts.clear();
    for (int scan = 0; scan < 50; ++scan)
      EXPECT_TRUE(stage.directory().begin_ingest(std::to_string(scan), false));
    EXPECT_LE(stage.world.counts["node.ping"], 50 * 40 / 3);  // Heartbeats count too.
    EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 9}, {"duty", "draining"}}));
    EXPECT_EQ(begin(stage).value().layout.members.size(), 39);
  });
}

}  // namespace
}  // namespace microtome::sim
