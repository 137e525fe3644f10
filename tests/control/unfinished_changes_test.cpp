// Stories in which a backup of the catalog catches a change that reaches no node.
#include <gtest/gtest-spi.h>

#include "edits.h"

namespace microtome::sim {
namespace {

using Story = std::function<void(Stage&)>;

struct FirstWrite final : Witness {
  explicit FirstWrite(const Catalog& live) : live(live) {}
  void wrote(const std::string& key, const std::string& /*value*/) override {
    if (key == control::key::scan("a") && !backup) backup = live;
  }

  const Catalog& live;
  std::optional<Catalog> backup;
};

// Returns a backup with the first step of a `change` to "a", stamped by a clock that is so far ahead. The
// disks are left as they were before it, and the catalog is rebuilt from them.
Catalog catch_and_lose(Stage& stage, const Story& change, std::int64_t ahead_ms) {
  std::map<NodeId, Disks> disks;
  for (const auto& [node, machine] : stage.world.machines) disks[node] = machine.disks;
  FirstWrite first(stage.world.catalog);
  stage.world.witness = &first;
  change(stage);
  stage.world.witness = &stage.world.nobody;  // The oracle knows one history of each name.
  Catalog backup = first.backup.value();
  std::string& row = backup.entries.at(control::key::scan("a")).value;
  auto entry = Json::parse(row).get<control::ScanEntry>();
  EXPECT_FALSE(entry.replicated);
  entry.commit.stamp_ms += ahead_ms;
  row = dump(entry);
  for (auto& [node, machine] : stage.world.machines) {
    stage.world.kill(node);
    machine.disks = disks.at(node);
  }
  stage.world.replace_catalog({});
  stage.start_all();
  stage.clock.sleep(15s);
  return backup;
}

void restore(Stage& stage, const Catalog& backup) {
  stage.world.replace_catalog(backup);
  stage.clock.sleep(15s);
}

void correct(Stage& stage) { edited(stage, "a", respacing()); }
void ingest(Stage& stage) { stage.ingest("a"); }
void purge(Stage& stage) { EXPECT_TRUE(edit(stage, "a", {Edit::Kind::purge})); }
void rename(Stage& stage) { edited(stage, "a", renaming("b")); }

constexpr std::int64_t kHourMs = 3'600'000;

TEST(UnfinishedChanges, OneInABackupOutranksNoLaterOneThoughItsClockWasFast) {
  for (const auto change : {correct, ingest, purge, rename}) {
    for (const std::int64_t ahead_ms : {std::int64_t{0}, kHourMs}) {
      play_keeping([&](Stage& stage) {
        stage.ingest("a");
        const Catalog backup = catch_and_lose(stage, change, ahead_ms);
        const VersionId id = stage.ingest("a").id();
        restore(stage, backup);
        EXPECT_EQ(stage.directory().open("a").value_or(catalog::ScanRecord()).id(), id);
        EXPECT_EQ(deleted(stage, "a"), Versions{1});
        stage.clock.sleep(100s);
        const Json first{{"name", "a"}, {"version", edited(stage, "a", {Edit::Kind::undelete}).info.version}};
        EXPECT_EQ(stage.directory().call("scan.copies", first).value().at("whole"), true);
      });
    }
  }
}

TEST(UnfinishedChanges, NorDoesTheFirstIngestOfAName) {
  play_keeping([](Stage& stage) {
    const Catalog backup = catch_and_lose(stage, ingest, kHourMs);
    const VersionId id = stage.ingest("a").id();
    restore(stage, backup);
    EXPECT_EQ(stage.directory().open("a").value().id(), id);
  });
}

TEST(UnfinishedChanges, OneThatNothingOvertookIsFinished) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    restore(stage, catch_and_lose(stage, correct, kHourMs));
    EXPECT_EQ(stage.directory().open("a").value().info.volume.spacing_mm, respacing().changes.spacing_mm);
  });
}

// Such a row does not say what it follows.
TEST(KnownIssues, AnEarlierReleasesUnfinishedChangeOutranksNoLaterOneThoughItsClockWasFast) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    Catalog backup = catch_and_lose(stage, correct, kHourMs);
    std::string& row = backup.entries.at(control::key::scan("a")).value;
    auto entry = Json::parse(row).get<control::ScanEntry>();
    entry.follows.reset();
    row = dump(entry);
    const VersionId id = stage.ingest("a").id();
    restore(stage, backup);
    const bool outlasts = stage.directory().open("a").value().id() == id;
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outlasts), "outlasts");
    EXPECT_EQ(stage.directory().open(fmt::format("a~{:016x}", id)).value().id(), id);
  });
}

}  // namespace
}  // namespace microtome::sim
