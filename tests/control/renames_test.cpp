// A scan that changes its name is not missed by those who read every name.
#include "edits.h"
#include "sim/kv.h"

namespace microtome::sim {
namespace {

// Renames a scan between the two names for as long as it lives.
class Renamer {
 public:
  Renamer(Stage& stage, std::string from, std::string to)
      : client_(stage.world, {"other", wire::Role::admin}) {
    stage.ingest(from);
    fiber_ = client_.process.spawn([this, from = std::move(from), to = std::move(to)]() mutable {
      for (; !done_; std::swap(from, to))
        EXPECT_TRUE(catalog::edit_scan(*client_.directory, from, renaming(to)));
    });
  }
  ~Renamer() { done_ = true; }
  Renamer(const Renamer&) = delete;
  Renamer& operator=(const Renamer&) = delete;

 private:
  Client client_;
  bool done_ = false;
  decltype(client_.process.spawn({})) fiber_;
};

TEST(Renames, BetweenThePagesOfAListingShowEachScanOnce) {
  play_keeping([](Stage& stage) {
    for (const char* name : {"b", "c", "x", "y"}) stage.ingest(name);
    ListOptions options{.limit = 2};
    std::vector<ScanInfo> scans;
    ASSERT_TRUE(add_page(scans, stage.directory().list(options).value(), options));
    edited(stage, "x", renaming("a"));
    edited(stage, "b", renaming("z"));
    while (add_page(scans, stage.directory().list(options).value(), options)) {
    }
    std::string names;
    for (const ScanInfo& scan : scans) names += scan.name;
    EXPECT_EQ(names, "acyz");
  });
}

TEST(Renames, ThatNeverPauseShowEachScanOnce) {
  play_keeping([](Stage& stage) {
    for (const char* name : {"k", "l", "m"}) stage.ingest(name);
    const Renamer one(stage, "a", "y");
    const Renamer other(stage, "z", "b");
    for (int round = 0; round < 90; ++round) {
      ListOptions options{.limit = std::array{1U, 2U, 1000U}.at(round % 3)};
      if (round % 2 == 0) options.where = {"absent="};
      std::vector<ScanInfo> scans;
      while (add_page(scans, stage.directory().list(options).value(), options)) {
      }
      std::set<std::int64_t> distinct;
      for (const ScanInfo& scan : scans) distinct.insert(scan.created_unix_ms);
      ASSERT_EQ(scans.size(), 5) << round;
      ASSERT_EQ(distinct.size(), 5) << round;
    }
  });
}

TEST(Renames, DuringADiscardLoseNoScan) {
  play_keeping([](Stage& stage) {
    for (int number = 0; number < 1030; ++number)  // More than a page of the catalog.
      ASSERT_TRUE(
          stage.directory().call("scan.reserve", {{"name", fmt::format("m{}", number)}, {"up_to", 1}}));
    const VersionId id = stage.ingest("z").id();
    const NodeId sweeper = (controller(stage) + 1) % kNodes;
    const NodeId renamer = controller(stage);
    stage.clock.sleep(5s);
    int renames = 0;
    after_read = [&](NodeId node, const std::vector<catalog::Entry>& page) {
      // Each pass of the sweeper finds the scan at the other end of the names.
      if (node != sweeper || page.size() < 1000) return;
      const bool seen = page.front().key == "scan/a" && stage.world.entry("a").value().commit.record;
      const std::string name = seen ? "a" : "z";
      const catalog::EditTicket ticket = ask(stage, renamer, "scan.begin_edit", {{"name", name}});
      ask(stage, renamer, "scan.edit", catalog::EditScan(name, ticket, renaming(seen ? "z" : "a")));
      ++renames;
    };
    for (int round = 0; round < 2; ++round) {
      EXPECT_EQ(ask(stage, sweeper, "cluster.rebuild", {{"discard_unmarked", true}}).at("unmarked_versions"),
                0);
      if (round == 0 && stage.directory().open("z")) edited(stage, "z", renaming("a"));
    }
    after_read = nullptr;
    EXPECT_GE(renames, 2);
    EXPECT_EQ(stage.directory().open(stage.directory().list({}).value().scans.at(0).name).value().id(), id);
  });
}

TEST(Renames, ThatANameHasForgottenBringNoRemovedScanBack) {
  play(kNodes, [](Stage& stage) {
    stage.start_all();
    stage.ingest("incoming");
    stage.ingest("incoming");
    stage.clock.sleep(100s);
    const Disks old = stage.world.machines[4].disks;
    for (int night = 0; night < 35; ++night) {
      edited(stage, "incoming", renaming("latest"));
      ASSERT_TRUE(stage.directory().remove("latest"));
      stage.ingest("incoming");
    }
    // This leaves the list of departed versions one short of full.
    edited(stage, "incoming", renaming("latest"));
    edited(stage, "latest", renaming("incoming"));
    stage.clock.sleep(100s);
    stage.world.replace_disks(4, old);
    stage.world.start(4);
    stage.clock.sleep(60s);
    EXPECT_EQ(stage.directory().list({}).value().scans.size(), 1);
  });
}

TEST(Renames, LeaveARepeatedCommitItsOwnNumber) {
  play_keeping([](Stage& stage) {
    for (int version = 0; version < 3; ++version) stage.ingest("a");
    ASSERT_TRUE(stage.directory().remove("a"));
    const auto pending = stage.directory().begin_ingest("b", false).value();
    ASSERT_TRUE(stage.world.upload(pending, small_scan()));
    const auto committed = [&] { return stage.directory().commit_ingest(pending, small_scan()).value(); };
    const VersionId id = committed().id();
    ASSERT_EQ(edited(stage, "b", renaming("a")).info.version, 4);
    EXPECT_EQ(committed().info.version, 1);
    ASSERT_TRUE(edit(stage, "a", {.kind = Edit::Kind::purge}));
    ASSERT_TRUE(stage.world.catalog.entries.contains(control::key::garbage(id)));
    EXPECT_EQ(committed().info.version, 1);
  });
}

// Earlier releases give out the number after the scan's own.
TEST(Renames, GiveNoDescriptionANumberAboveTheScansOwn) {
  for (const Edit& ending : {Edit{Edit::Kind::purge}, renaming("b")}) {
    play_keeping([&](Stage& stage) {
      for (const char* name : {"used", "a"}) stage.ingest(name);
      ASSERT_TRUE(stage.directory().remove("used"));
      edited(stage, "a", respacing());
      EXPECT_EQ(edited(stage, "a", renaming("used")).info.version, 2);
      // An earlier release counts on from any number that is stored.
      const control::ScanEntry entry = Json::parse(stage.world.catalog.entries.at("scan/used").value);
      EXPECT_EQ(entry.commit.version, 2);
      for (const control::Deleted& old : entry.commit.deleted) EXPECT_LT(old.record.info.version, 2);
      ASSERT_TRUE(edit(stage, "used", ending));
      EXPECT_EQ(stage.ingest("used").info.version, 3);
    });
  }
}

TEST(Renames, LetDescriptionsWithoutNumbersExpire) {
  play_keeping([](Stage& stage) {
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"keep_deleted_s", 600}}));
    for (const char* name : {"used", "used", "a"}) ASSERT_TRUE(ingest_with(stage, name, small_scan()));
    ASSERT_TRUE(edit(stage, "used", {Edit::Kind::purge}));
    edited(stage, "a", respacing());
    edited(stage, "a", {.changes = {.spacing_mm = Vec3{4, 5, 6}}});
    EXPECT_EQ(edited(stage, "a", renaming("used")).info.version, 3);
    const Versions numbers = deleted(stage, "used");
    ASSERT_EQ(numbers.size(), 2);
    EXPECT_NE(numbers[0], numbers[1]);
    stage.clock.sleep(660s);
    EXPECT_EQ(deleted(stage, "used"), Versions{});
  });
}

TEST(Renames, KeepEveryUndoUnderAUsedName) {
  play_keeping([](Stage& stage) {
    const VersionId removed = stage.ingest("used").id();
    ASSERT_TRUE(stage.directory().remove("used"));
    const auto first = stage.ingest("a");
    edited(stage, "a", respacing());
    edited(stage, "a", {.changes = {.spacing_mm = Vec3{4, 5, 6}}});
    EXPECT_EQ(edited(stage, "a", renaming("used")).info.version, 3);
    const Versions numbers = deleted(stage, "used");
    EXPECT_EQ(numbers, (Versions{1, numbers.at(1), 2}));
    EXPECT_GE(numbers.at(1), 100'000'000);
    lose_catalog(stage, false);
    EXPECT_EQ(deleted(stage, "used"), numbers);
    const auto back = edited(stage, "used", {Edit::Kind::undelete});
    EXPECT_EQ(back.info.version, 4);
    EXPECT_EQ(back.info.volume.spacing_mm, respacing().changes.spacing_mm);
    const auto original = edited(stage, "used", {Edit::Kind::undelete, numbers.at(1)});
    EXPECT_EQ(original.info.version, 5);
    EXPECT_EQ(Json(original.info.volume), Json(first.info.volume));
    EXPECT_EQ(edited(stage, "used", {Edit::Kind::undelete, 1}).id(), removed);
  });
}

}  // namespace
}  // namespace microtome::sim
