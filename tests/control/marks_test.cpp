// Marks stay with their scan, outlast what it outlasts, and end with it.
#include "catalog/marks.h"

#include "control/kv/seal.h"
#include "edits.h"
#include "seeds.h"

namespace microtome::sim {
namespace {

using Texts = std::multiset<std::string>;

Result<catalog::ChangedMarks> add(Stage& stage, const std::string& name, const std::string& text,
                                  std::size_t count = 1) {
  std::vector<MarkChange> changes(count, {.points = std::vector<Vec3>{{1, 2, 3}}, .text = text});
  for (MarkChange& change : changes) change.id = fmt::format("{:016x}", stage.clock.below(1ULL << 60));
  return stage.directory().call(catalog::ChangeMarks(name, 0, changes, {}));
}

Texts texts(Stage& stage, const std::string& name) {
  Texts all;
  const MarkList list = catalog::list_marks(stage.directory(), name, {}).value();
  for (const Mark& mark : list.marks) all.insert(mark.text + (mark.outdated ? " outdated" : ""));
  return all;
}

void play_marked(const std::function<void(Stage&)>& story) {
  play_keeping([&](Stage& stage) {
    stage.clock.sleep(30s);
    stage.ingest("a");
    ASSERT_TRUE(add(stage, "a", "nodule"));
    story(stage);
  });
}

ScanInfo other_voxels(Attributes attributes = {}) {
  ScanInfo info = scan_with(std::move(attributes));
  info.voxels_crc32 = 7;
  return info;
}

Edit undeleting(std::uint64_t version) { return {Edit::Kind::undelete, version}; }

TEST(Marks, RandomSchedulesLoseNone) {
  check_seeds(run_schedule_with_marks, "1:8",
              {"marked", "mark met another", "followed marks", "renamed with marks", "replaced with marks",
               "later sheet", "erased sheet", "found behind"});
}

TEST(Marks, MakeNoVersionAndNoRowInAListing) {
  play_marked([](Stage& stage) {
    stage.ingest("b");
    const catalog::ScanRecord record = stage.directory().open("a").value();
    EXPECT_EQ(record.info.version, 1);
    EXPECT_EQ(record.layout_epoch, 0);
    const ScanPage page = stage.directory().list({}).value();
    EXPECT_EQ(page.scans.size(), 2);
    EXPECT_EQ(page.marked, std::vector<std::string>{"a"});
    EXPECT_EQ(stage.status().at("scans"), 2);
    EXPECT_EQ(texts(stage, "b"), Texts());
    ASSERT_TRUE(edit(stage, "b", {Edit::Kind::purge}));
    stage.clock.sleep(10s);
    EXPECT_EQ(stage.world.count_keys(control::key::kScans), 3);
    EXPECT_EQ(stage.world.entry("b")->commit.serial, 2);
  });
}

TEST(Marks, APollAsksNoWitnessUntilSomethingChanges) {
  play_marked([](Stage& stage) {
    stage.ingest("b");
    for (const char* name : {"a", "b"}) {
      std::string cursor;
      const auto poll = [&] {
        const catalog::MarkPage page = catalog::read_marks(stage.directory(), name, cursor).value();
        cursor = page.cursor;
        return page;
      };
      const auto expect_rest = [&] {
        stage.clock.sleep(10s);
        poll();
        stage.world.counts.clear();
        const catalog::MarkPage page = poll();
        EXPECT_TRUE(page.marks.empty() && !page.whole && page.you == "admin" && page.may_mark);
        EXPECT_EQ(stage.world.counts["marker.ranks"], 0);
      };
      poll();
      // The second change fills a sheet, so the third goes to another.
      for (const std::size_t count : {1, 200, 1}) {
        expect_rest();
        ASSERT_TRUE(add(stage, name, "new", count));
        EXPECT_EQ(poll().marks.size(), count);
      }
      expect_rest();
      stage.ingest(name);
      EXPECT_EQ(poll().version, 2);
      expect_rest();
      ASSERT_TRUE(stage.directory().remove(name));
      EXPECT_EQ(code_of(catalog::read_marks(stage.directory(), name, cursor)), Code::not_found);
    }
  });
}

TEST(Marks, OfManyReadersAtOnceLoseNoRaceOnOneNode) {
  play_marked([](Stage& stage) {
    stage.world.counts.clear();
    std::vector<std::unique_ptr<Thread>> readers(20);
    for (auto& reader : readers)
      reader = stage.admin.process.spawn([&] { EXPECT_TRUE(add(stage, "a", "one")); });
    readers.clear();
    EXPECT_LE(stage.world.counts["kv.commit"], 20 * 3);
    EXPECT_EQ(texts(stage, "a").count("one"), 20);
  });
}

TEST(Marks, ANodeThatLacksACallIsNamed) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    for (auto& [id, machine] : stage.world.machines) {
      machine.running->methods.at("scan.mark").handler = [](const auto&, const auto&) {
        return fail(Code::invalid, "unknown method \"scan.mark\"");
      };
    }
    const std::string message = add(stage, "a", "early").error().message;
    EXPECT_TRUE(message.contains("upgrade every node")) << message;
  });
}

TEST(Marks, AreRefusedWhileNodesCanGoBack) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    std::string& text = stage.world.catalog.entries.at(control::key::kMeta).value;
    control::Meta meta = Json::parse(text);
    meta.settings.formats = {1, 1};
    text = control::seal(control::key::kMeta, meta);
    EXPECT_EQ(code_of(add(stage, "a", "early")), Code::invalid);
    EXPECT_EQ(stage.ingest("a").inherited_lineage, 0);
    EXPECT_EQ(stage.world.count_keys(control::key::kScans), 1);
  });
}

TEST(Marks, StayThroughAReplacementACorrectionAndAnUndelete) {
  play_marked([](Stage& stage) {
    ASSERT_TRUE(ingest_with(stage, "a", other_voxels()));
    ASSERT_TRUE(add(stage, "a", "later"));
    EXPECT_EQ(texts(stage, "a"), (Texts{"nodule outdated", "later"}));
    edited(stage, "a", undeleting(1));
    EXPECT_EQ(texts(stage, "a"), (Texts{"nodule", "later outdated"}));
    edited(stage, "a", respacing());
    ASSERT_TRUE(stage.directory().call("cluster.settings", {{"keep_deleted_s", 1}}));
    stage.clock.sleep(10s);
    EXPECT_EQ(deleted(stage, "a"), Versions());
    EXPECT_EQ(texts(stage, "a"), (Texts{"nodule outdated", "later outdated"}));
  });
}

TEST(Marks, NeverPassToAnotherScanOfTheName) {
  play_marked([](Stage& stage) {
    ASSERT_TRUE(stage.directory().remove("a"));
    stage.ingest("a");
    EXPECT_EQ(texts(stage, "a"), Texts());
    ASSERT_TRUE(add(stage, "a", "second"));
    edited(stage, "a", undeleting(1));
    EXPECT_EQ(texts(stage, "a"), Texts{"nodule"});
    edited(stage, "a", {.changes = {.tags = {{"patient_name", "Ann"}}}});
    ASSERT_TRUE(ingest_with(stage, "a", other_voxels({{"patient_name", "Bo"}})));
    EXPECT_EQ(texts(stage, "a"), Texts());
    edited(stage, "a", undeleting(2));
    EXPECT_EQ(texts(stage, "a"), Texts{"second"});
  });
}

// Ann's marked scan gets these versions, and all before the last expire.
void expect_after_versions(const std::vector<std::pair<std::uint32_t, Attributes>>& versions,
                           const Texts& expected) {
  play_marked([&](Stage& stage) {
    ASSERT_TRUE(ingest_with(stage, "a", other_voxels({{"patient_name", "Ann"}, {"patient_sex", "F"}})));
    ASSERT_TRUE(stage.directory().call("cluster.settings", {{"keep_deleted_s", 1}}));
    for (const auto& [voxels, attributes] : versions) {
      stage.clock.sleep(10s);
      ScanInfo info = scan_with(attributes);
      info.voxels_crc32 = voxels;
      ASSERT_TRUE(ingest_with(stage, "a", info));
      if (attributes.empty()) EXPECT_FALSE(dump(stage.directory().open("a").value()).contains("Ann"));
    }
    EXPECT_EQ(texts(stage, "a"), expected) << dump(versions);
  });
}

TEST(Marks, DoNotPassToAnotherPatientThroughVersionsThatNameNone) {
  const Attributes bo{{"patient_name", "Bo"}, {"patient_sex", "F"}};
  expect_after_versions({{8, {}}, {9, bo}}, {});
  expect_after_versions({{8, {}}, {8, bo}}, {});
  expect_after_versions({{7, {}}, {8, {{"patient_sex", "F"}}}, {9, {}}, {10, bo}}, {});
}

TEST(Marks, StayWithTheirPatientOrTheirVoxelsThroughVersionsThatNameNone) {
  const Attributes bo{{"patient_name", "Bo"}};
  expect_after_versions({{8, {}}, {9, {{"patient_name", "Ann"}}}}, {"nodule outdated"});
  expect_after_versions({{7, {}}, {7, bo}, {8, {}}, {9, bo}}, {"nodule outdated"});
}

TEST(Marks, FollowARenameAndLeaveTheVersionsThatStay) {
  play_marked([](Stage& stage) {
    stage.ingest("a");
    edited(stage, "a", renaming("b"));
    edited(stage, "a", undeleting(1));
    EXPECT_EQ(texts(stage, "a"), Texts());
    ASSERT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
    stage.clock.sleep(10s);
    EXPECT_EQ(texts(stage, "b"), Texts{"nodule"});

    const std::uint64_t earlier = stage.ingest("b").info.version - 1;
    edited(stage, "b", renaming("c"));
    edited(stage, "c", renaming("b"));
    edited(stage, "b", undeleting(earlier));
    EXPECT_EQ(texts(stage, "b"), Texts{"nodule"});
  });
}

TEST(Marks, GetNewCopiesAsNodesAreLostAndAreRebuilt) {
  play_marked([](Stage& stage) {
    for (int batch = 0; batch < 4; ++batch) ASSERT_TRUE(add(stage, "a", std::string(1000, 'x'), 40));
    const Texts before = texts(stage, "a");
    for (NodeId node = 0; node < kNodes; ++node) {
      stage.oracle.damaged.insert(node);
      stage.world.replace_disks(node, {});
      stage.world.start(node);
      stage.clock.sleep(2min);
    }
    lose_catalog(stage, false);
    EXPECT_EQ(texts(stage, "a"), before);
  });
}

TEST(Marks, AreNeverShownFromACatalogThatWentBack) {
  play_marked([](Stage& stage) {
    ASSERT_TRUE(add(stage, "a", std::string(1000, 'x'), 40));
    const Catalog backup = stage.world.catalog;
    ASSERT_TRUE(add(stage, "a", "on the next sheet"));
    const Texts before = texts(stage, "a");
    stage.world.replace_catalog(backup);
    EXPECT_EQ(texts(stage, "a"), before);
  });
}

TEST(Marks, AreErasedByAPurgeEvenIfTheCatalogIsLostAtOnce) {
  play_marked([](Stage& stage) {
    ASSERT_TRUE(stage.directory().remove("a"));
    stage.clock.sleep(1min);
    EXPECT_TRUE(all_stored_text(stage).contains("nodule"));
    ASSERT_TRUE(edit(stage, "a", {Edit::Kind::purge}));
    lose_catalog(stage, false);
    EXPECT_FALSE(all_stored_text(stage).contains("nodule"));
  });
}

TEST(Marks, SayThatASheetWasLostBeyondWhatMayBeMissing) {
  play_marked([](Stage& stage) {
    for (int batch = 0; batch < 2; ++batch) ASSERT_TRUE(add(stage, "a", std::string(1000, 'x'), 40));
    for (auto& [node, machine] : stage.world.machines)
      std::erase_if(machine.disks.notes, [](const auto& note) { return note.second.contains("nodule"); });
    lose_catalog(stage, false);
    const MarkList list = catalog::list_marks(stage.directory(), "a", {}).value();
    EXPECT_TRUE(list.incomplete);
    EXPECT_EQ(list.marks.size(), 40);
  });
}

}  // namespace
}  // namespace microtome::sim
