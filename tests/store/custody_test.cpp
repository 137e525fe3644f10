// A disk is what the operator meant, and a failure costs no more than it must.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <isa-l/crc.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "store/covered_folders.h"
#include "store/fixture.h"
#include "store/format.h"
#include "store/memory_files.h"
#include "store/neighbours.h"

namespace microtome::store {
namespace {

namespace fs = std::filesystem;

std::string states(Store& store) {
  std::string all;
  for (const DiskStatus& disk : store.status()) all += (all.empty() ? "" : " ") + health_of(disk);
  return all;
}

class RealDisks : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    std::string pattern = fs::temp_directory_path() / "custody-XXXXXX";
    ASSERT_NE(::mkdtemp(pattern.data()), nullptr);
    root = pattern;
    for (const char* disk : {"a", "b"}) fs::create_directory(root / disk);
  }
  void TearDown() override { fs::remove_all(root); }
  std::unique_ptr<Store> open(NodeId node, const std::vector<std::string>& disks,
                              std::optional<std::int64_t> stamp_ms = 0) {
    StoreOptions options{.cluster_id = "c",
                         .node = node,
                         .mounts_file = root / fmt::format("mounts-{}.json", node),
                         .retry_failed_after = 0s,
                         .disks_stamp_ms = stamp_ms};
    for (const std::string& disk : disks) options.disks.push_back(root / disk);
    return Store::open(options).value();
  }
  void label_as_an_earlier_release(const char* disk) {
    ASSERT_TRUE(write_file_durably(root / disk / "label", text_of(encode_note({"c", "label", "1"}).view())));
  }
  void write(const Path& name) {
    fs::create_directories((root / name).parent_path());
    std::ofstream(root / name) << "mine";
  }

  Path root;
  const std::vector<ExtentId> all = range(0, 40);
};

// Or an ingest would count on those copies until its end.
TEST_F(RealDisks, AWriterFailsAsSoonAsADiskThatItHasUsedIsGone) {
  for (const std::string fate : {"untouched", "emptied", "replaced", "absent"}) {
    const auto store = open(1, {"a", "b"});
    const auto writer = store->write(7, 2).value();
    ASSERT_TRUE(append(*writer, 7, all));
    if (fate == "emptied") {
      for (const auto& entry : fs::directory_iterator(root / "b")) fs::remove_all(entry);
    } else if (fate != "untouched") {
      fs::rename(root / "b", root / fate);
    }
    if (fate == "replaced") fs::create_directory(root / "b");
    EXPECT_EQ(states(*store), fate == "absent" ? "ok failed" : "ok ok");
    EXPECT_EQ(append(*writer, 7, range(40, 41)).has_value(), fate == "untouched") << fate;
    EXPECT_TRUE(put(*store, 8, all));
  }
}

TEST_F(RealDisks, AnAbsentFolderIsNotMadeAndItsDiskIsTakenBackWhenItReturns) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}), 7, all));
  fs::rename(root / "b", root / "away");
  const auto store = open(1, {"a", "b"});
  EXPECT_EQ(states(*store), "ok failed");
  EXPECT_NE(store->status()[1].problem.find("missing"), std::string::npos);
  ASSERT_TRUE(put(*store, 8, all));
  EXPECT_FALSE(fs::exists(root / "b"));
  const auto stamp = store->loss_stamp();
  fs::rename(root / "away", root / "b");
  EXPECT_NE(store->loss_stamp(), stamp);
  EXPECT_EQ(states(*store), "ok ok");
  for (const VersionId version : {7, 8}) EXPECT_EQ(readable(*store, version, all), all);
}

TEST_F(RealDisks, AnEmptyFolderBeneathItsRememberedMountIsLeftAlone) {
  ASSERT_TRUE(KnownMounts(root / "mounts-1.json").admit(root / "b", {fs::canonical(root / "b"), "/"}));
  const auto store = open(1, {"a", "b"});
  EXPECT_EQ(states(*store), "ok failed");
  EXPECT_NE(store->status()[1].problem.find("not mounted"), std::string::npos);
  ASSERT_TRUE(put(*store, 7, all));
  EXPECT_TRUE(fs::is_empty(root / "b"));
}

TEST_F(RealDisks, AFolderIsOneNodesAtATimeEvenWhenEmptied) {
  auto first = open(1, {"a"});
  ASSERT_TRUE(put(*first, 7, all));
  const auto writer = first->write(8, 2).value();
  ASSERT_TRUE(append(*writer, 8, all));
  fs::create_directory_symlink(root / "a", root / "link");
  const auto second = open(2, {"link", "b"});
  EXPECT_EQ(states(*second), "failed ok");
  EXPECT_TRUE(second->versions().empty());
  ASSERT_TRUE(second->remove(7));
  ASSERT_TRUE(writer->seal());
  for (const VersionId version : {7, 8}) EXPECT_EQ(readable(*first, version, all), all);
  for (const auto& entry : fs::directory_iterator(root / "a")) fs::remove_all(entry);
  EXPECT_EQ(states(*second), "failed ok");
  EXPECT_EQ(states(*first), "ok");
}

TEST_F(RealDisks, ADiskIsReadInAnyNodeAndNamesTheLast) {
  EXPECT_EQ(owner_of(root / "a", "c"), std::nullopt);
  ASSERT_TRUE(put(*open(1, {"a"}), 7, all));
  EXPECT_EQ(owner_of(root / "a", "c"), 1);
  EXPECT_EQ(readable(*open(2, {"b", "a"}), 7, all), all);
  EXPECT_EQ(owner_of(root / "a", "c"), 2);
  EXPECT_EQ(owner_of(root / "a", "another"), std::nullopt);
}

TEST_F(RealDisks, ADiskThatIsPutInAnEmptyBayKeepsWhatItsNewNodeHasFreed) {
  ASSERT_TRUE(put(*open(2, {"b"}), 7, all));
  const auto store = open(1, {"a", "bay"});
  ASSERT_TRUE(store->remove(7));
  fs::rename(root / "b", root / "bay");
  EXPECT_EQ(states(*store), "ok ok");
  EXPECT_EQ(readable(*store, 7, all), all);
}

TEST_F(RealDisks, ALabelOfFormat1GainsAnIdInAFormatThatEarlierReleasesRefuse) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}), 7, all));
  const auto label = [&](const char* disk) { return read_file(root / disk / "label").value(); };
  for (const auto& [disk, node] : {std::pair("a", "1"), {"b", ""}})  // As 0.3 and 0.2 wrote them.
    ASSERT_TRUE(write_file_durably(root / disk / "label", text_of(encode_note({"c", "label", node}).view())));
  EXPECT_EQ(owner_of(root / "a", "c"), 1);
  EXPECT_EQ(owner_of(root / "b", "c"), std::nullopt);
  EXPECT_EQ(readable(*open(1, {"a", "b"}), 7, all), all);
  for (const char* disk : {"a", "b"}) {
    const auto as_before = parse_note(bytes_of(label(disk)));
    ASSERT_FALSE(as_before);
    EXPECT_EQ(as_before.error().code, Code::invalid);
  }
  const auto id = [&](const char* disk) { return parse_label(bytes_of(label(disk))).value().disk_id; };
  const std::uint64_t first = id("a");
  EXPECT_NE(first, id("b"));
  open(2, {"a"});
  EXPECT_EQ(id("a"), first);
}

TEST_F(RealDisks, ALabelOfFormat2KeepsItsIdInAFormatThatRelease04Refuses) {
  ASSERT_TRUE(put(*open(1, {"a"}), 7, all));
  const std::string current = read_file(root / "a/label").value();
  ASSERT_EQ(current[4], 3);
  std::string earlier = current.substr(0, current.find('}') + 1);
  earlier[4] = 2;
  Bytes label(bytes_of(earlier));
  label.put(
      ~crc32_iscsi(reinterpret_cast<unsigned char*>(earlier.data()), static_cast<int>(earlier.size()), ~0U));
  ASSERT_TRUE(parse_label(label.view()));
  ASSERT_TRUE(write_file_durably(root / "a/label", text_of(label.view())));
  EXPECT_EQ(readable(*open(1, {"a"}), 7, all), all);
  EXPECT_EQ(read_file(root / "a/label").value(), current);
}

TEST_F(RealDisks, TheLatestListOfANodesDisksCounts) {
  open(1, {"a"}, 1);
  ASSERT_TRUE(put(*open(1, {"a", "b"}, 2), 7, all));
  for (const std::int64_t stamp_ms : {0, 1}) EXPECT_EQ(readable(*open(1, {"a"}, stamp_ms), 7, all), all);
  EXPECT_EQ(states(*open(1, {"a", "b"}, 1)), "ok ok");
  EXPECT_EQ(disks_stamp_of(root / "a", "c"), 2);
  EXPECT_EQ(states(*open(1, {"a"}, 3)), "ok");
  EXPECT_EQ(states(*open(1, {"a", "b"}, 2)), "ok");
}

TEST_F(RealDisks, NothingIsWrittenBeneathADiskThatOnlyALabelLists) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}, 2), 7, all));
  fs::remove(root / "mounts-1.json");
  fs::rename(root / "b", root / "away");
  fs::create_directory(root / "b");
  EXPECT_EQ(states(*open(1, {"a"}, 1)), "ok failed");
  EXPECT_TRUE(fs::is_empty(root / "b"));
  fs::rename(root / "away", root / "b");
  EXPECT_EQ(readable(*open(1, {"a"}, 1), 7, all), all);
}

TEST_F(RealDisks, OnceSuchADiskHasBeenInUseABlankOneMayReplaceIt) {
  open(1, {"a", "b"}, 2);
  const auto store = open(1, {"a"}, 1);
  fs::rename(root / "b", root / "away");
  fs::create_directory(root / "b");
  EXPECT_EQ(states(*store), "ok ok");
}

TEST_F(RealDisks, AListCountsThoughItsPathsEndInSlashes) {
  open(1, {"a"}, 1);
  ASSERT_TRUE(put(*open(1, {"a/", "b/"}, 2), 7, all));
  EXPECT_EQ(readable(*open(1, {"a"}, 1), 7, all), all);
}

// Earlier releases stamp no list.
TEST_F(RealDisks, AFolderFromBeforeAnEarlierReleaseAddedADiskFindsThatDisk) {
  open(1, {"a"});
  ASSERT_TRUE(put(*open(1, {"a", "b"}), 7, all));
  for (int start = 0; start < 2; ++start) {
    const auto store = open(1, {"a"});
    EXPECT_EQ(states(*store), "ok ok");
    EXPECT_EQ(readable(*store, 7, all), all);
  }
}

TEST_F(RealDisks, OfTwoListsWithoutStampsNeitherDropsADiskOfTheOther) {
  fs::create_directory(root / "c");
  ASSERT_TRUE(put(*open(1, {"a", "c"}), 7, all));
  for (const char* disk : {"a", "c"}) label_as_an_earlier_release(disk);
  ASSERT_TRUE(put(*open(1, {"a", "b"}), 8, all));
  for (const char* disk : {"c", "b", "c"}) {
    const auto store = open(1, {"a", disk});
    EXPECT_EQ(states(*store), "ok ok ok");
    for (const VersionId version : {7, 8}) EXPECT_EQ(readable(*store, version, all), all);
  }
}

TEST_F(RealDisks, AFolderWhoseOwnDisksAreBlankFindsTheLaterListBesideThem) {
  ASSERT_TRUE(put(*open(1, {"b"}, 1), 7, all));
  open(1, {"a", "b"}, 3);
  for (const auto& entry : fs::directory_iterator(root / "a")) fs::remove_all(entry);
  const auto store = open(1, {"a"}, 2);
  EXPECT_EQ(states(*store), "ok ok");
  EXPECT_EQ(readable(*store, 7, all), all);
}

TEST_F(RealDisks, SoDoesOneWhoseOwnDisksWereLeftOut) {
  open(1, {"a"}, 1);
  ASSERT_TRUE(put(*open(1, {"b"}, 2), 7, all));
  const auto store = open(1, {"a"}, 1);
  EXPECT_EQ(states(*store), "ok");
  EXPECT_EQ(readable(*store, 7, all), all);
}

TEST_F(RealDisks, ANeighbourThatWasDroppedOrIsAnotherNodesIsLeftAlone) {
  fs::create_directory(root / "c");
  open(1, {"a", "b"}, 1);
  open(2, {"c"}, 5);
  write("d/label");
  const auto disks = open(1, {"a"}, 2)->status();
  ASSERT_EQ(disks.size(), 1);
  EXPECT_EQ(disks[0].path, root / "a");
}

TEST_F(RealDisks, ALargeFileBesideTheDisksIsNotReadAsALabel) {
  open(1, {"a", "b"}, 2);
  Pool workers(8);
  Neighbours neighbours(std::vector{root / "a"}, "c", 1);
  ASSERT_EQ(neighbours.survey(workers, 1h).disks.size(), 2);
  fs::resize_file(root / "b/label", 8 * kMiB);
  EXPECT_EQ(neighbours.survey(workers, 1h).disks.size(), 1);
  EXPECT_TRUE(neighbours.survey(workers, 1h).unread.empty());
}

TEST_F(RealDisks, ANeighbourThatHangsOrFailsIsReportedAndHidesNoOther) {
  for (const char* folder : {"hangs", "fails"}) fs::create_directory(root / folder);
  open(1, {"a", "b"}, 2);
  std::atomic<bool> released = false;
  std::atomic<int> hung_reads = 0;
  Pool workers(8);
  Neighbours neighbours(std::vector{root / "a"}, "c", 1, [&](const Path& folder) -> Result<std::string> {
    if (folder.filename() == "hangs" && ++hung_reads == 1) released.wait(false);
    if (folder.filename() == "fails") return file_error(EIO, folder);
    return Neighbours::read_label(folder);
  });
  for (int survey = 0; survey < 2; ++survey) {
    EXPECT_TRUE(eventually([&] {
      const Neighbours::Survey found = neighbours.survey(workers, 100ms);
      return found.disks.size() == 2 && found.unread.size() == 2 && hung_reads == 1;
    }));
  }
  released = true;
  released.notify_all();
  EXPECT_EQ(neighbours.survey(workers, 1h).unread.size(), 1);
}

// It is expected to fail. No label has a list, so "b" may as well be a disk that was dropped, or a backup.
TEST_F(RealDisks, AFolderWhoseDisksWereNeverToldOfAnotherFindsThatDisk) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}), 7, all));
  for (const char* disk : {"a", "b"}) label_as_an_earlier_release(disk);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(states(*open(1, {"a"})), "ok ok"), "ok ok");
}

TEST_F(RealDisks, AListCountsThoughItReachesADiskByAnotherPath) {
  fs::create_directory_symlink(root / "a", root / "link");
  ASSERT_TRUE(put(*open(1, {"link", "b"}, 2), 7, all));
  const auto store = open(1, {"a"}, 1);
  EXPECT_EQ(states(*store), "ok ok");
  EXPECT_EQ(readable(*store, 7, all), all);
}

TEST_F(RealDisks, AListCountsThoughADiskHasLeftItsPlace) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}, 2), 7, all));
  fs::rename(root / "b", root / "bay");
  fs::create_directory(root / "b");
  for (int start = 0; start < 2; ++start) {
    const auto store = open(1, {"bay"}, 1);
    EXPECT_EQ(states(*store), "ok ok");
    EXPECT_EQ(readable(*store, 7, all), all);
  }
  EXPECT_TRUE(fs::is_empty(root / "b"));
}

TEST_F(RealDisks, BesideSuchADiskOneThatIsLateIsAwaited) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}, 2), 7, all));
  fs::rename(root / "b", root / "bay");
  fs::rename(root / "a", root / "away");
  const auto store = open(1, {"bay"}, 1);
  EXPECT_EQ(states(*store), "failed failed ok");
  fs::rename(root / "away", root / "a");
  EXPECT_EQ(states(*store), "ok ok");
  EXPECT_EQ(readable(*store, 7, all), all);
}

TEST_F(RealDisks, DisksThatAreBackAtTheFoldersPathsMayComeLate) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}, 2), 7, all));
  fs::rename(root / "a", root / "old-a");
  fs::rename(root / "b", root / "late");
  auto store = open(1, {"old-a", "old-b"}, 1);
  fs::rename(root / "late", root / "old-b");
  for (int start = 0; start < 2; ++start) {
    EXPECT_EQ(states(*store), "ok ok");
    EXPECT_EQ(readable(*store, 7, all), all);
    store.reset();
    store = open(1, {"old-a", "old-b"}, 1);
  }
}

TEST_F(RealDisks, APathAtWhichADiskWasAwaitedIsDroppedOnceAllAreFound) {
  fs::create_directory(root / "c");
  ASSERT_TRUE(put(*open(1, {"a", "b", "c"}, 2), 7, all));
  fs::rename(root / "a", root / "old-a");
  for (const char* disk : {"b", "c"}) fs::rename(root / disk, root / fmt::format("late-{}", disk));
  auto store = open(1, {"old-a", "old-b"}, 1);
  fs::rename(root / "late-b", root / "old-b");
  EXPECT_EQ(states(*store), "failed failed failed ok ok");
  fs::rename(root / "late-c", root / "c");
  EXPECT_EQ(states(*store), "ok ok ok");
  EXPECT_EQ(readable(*store, 7, all), all);
  store.reset();
  EXPECT_EQ(states(*open(1, {"old-a", "old-b"}, 1)), "ok ok ok");
}

TEST_F(RealDisks, SuchAPathIsDroppedWithoutARestart) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}, 2), 7, all));
  fs::rename(root / "a", root / "old-a");
  fs::rename(root / "b", root / "late");
  const auto store = open(1, {"old-a"}, 1);
  EXPECT_FALSE(store->all_disks_listed());
  fs::rename(root / "late", root / "b");
  EXPECT_EQ(states(*store), "ok ok");
  EXPECT_TRUE(store->all_disks_listed());
  EXPECT_EQ(readable(*store, 7, all), all);
  fs::rename(root / "b", root / "late");
  EXPECT_EQ(states(*store), "failed ok");
}

TEST_F(RealDisks, ADiskThatWasLeftOutOrIsBlankDoesNotStandForALateOne) {
  open(1, {"b"}, 1);
  fs::create_directory(root / "c");
  fs::create_directory(root / "d");
  open(1, {"a", "c", "d"}, 2);
  fs::rename(root / "a", root / "old-a");
  for (const char* disk : {"b", "c", "d"}) fs::rename(root / disk, root / fmt::format("late-{}", disk));
  const auto store = open(1, {"old-a", "b"}, 1);
  fs::rename(root / "late-c", root / "c");
  fs::rename(root / "late-b", root / "b");
  for (const bool blank : {false, true}) {
    if (blank) fs::remove_all(root / "b");
    fs::create_directory(root / "b");
    EXPECT_EQ(states(*store), "failed ok failed ok ok");
    EXPECT_FALSE(store->all_disks_listed());
  }
}

TEST_F(RealDisks, OneDiskThatIsSeenAtTwoPathsDoesNotStandForALateOne) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}, 2), 7, all));
  fs::rename(root / "a", root / "old-a");
  fs::rename(root / "b", root / "late");
  const auto store = open(1, {"old-a"}, 1);
  fs::rename(root / "old-a", root / "a");
  store->status();  // The old path gives up its lock.
  EXPECT_EQ(states(*store), "ok failed failed");
}

TEST_F(RealDisks, ABlankDiskThatALaterListHasDroppedIsNotWritten) {
  open(1, {"a"}, 2);
  EXPECT_EQ(states(*open(1, {"b", "a"}, 1)), "ok");
  EXPECT_TRUE(fs::is_empty(root / "b"));
}

TEST_F(RealDisks, AListFromAnotherNodeDoesNotCount) {
  open(1, {"a", "b"}, 2);
  EXPECT_EQ(states(*open(2, {"a"}, 1)), "ok");
}

// As those of a local cluster's copy do.
TEST_F(RealDisks, DisksThatKeepNoListLeadToNoOthers) {
  open(1, {"a", "b"}, std::nullopt);
  fs::copy(root / "a", root / "copy", fs::copy_options::recursive);
  const auto disks = open(1, {"copy"}, std::nullopt)->status();
  ASSERT_EQ(disks.size(), 1);
  EXPECT_EQ(disks.front().path, root / "copy");
}

TEST_F(RealDisks, ADiskThatComesLateWithALaterListWaitsForARestart) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}, 2), 7, all));
  fs::create_directory(root / "away");
  for (const char* disk : {"a", "b"}) fs::rename(root / disk, root / "away" / disk);
  auto store = open(1, {"a"}, 1);
  for (const char* disk : {"a", "b"}) fs::rename(root / "away" / disk, root / disk);
  EXPECT_EQ(states(*store), "failed");
  EXPECT_TRUE(store->status().front().problem.contains("Restart the node"));
  store.reset();
  EXPECT_EQ(readable(*open(1, {"a"}, 1), 7, all), all);
}

TEST_F(RealDisks, ItNeedNotWaitIfItsNeighbourHadThatList) {
  ASSERT_TRUE(put(*open(1, {"a", "b"}, 2), 7, all));
  fs::create_directory(root / "away");
  fs::rename(root / "a", root / "away/a");
  const auto store = open(1, {"a"}, 1);
  fs::rename(root / "away/a", root / "a");
  EXPECT_EQ(states(*store), "ok ok");
  EXPECT_EQ(readable(*store, 7, all), all);
}

TEST_F(RealDisks, TheMountsThatAnEarlierReleaseRememberedStillHold) {
  const std::string disk = fs::canonical(root / "b");
  std::ofstream(root / "mounts-1.json")
      << fmt::format(R"({{"{}":{{"point":"{}","inside":"/"}}}})", (root / "b").string(), disk);
  EXPECT_EQ(states(*open(1, {"a", "b"})), "ok failed");
  EXPECT_EQ(states(*open(1, {"a", "b"})), "ok failed");
}

TEST_F(RealDisks, ABackupThatIsUnpackedOverADamagedFileIsRead) {
  const auto store = open(1, {"a"});
  ASSERT_TRUE(put(*store, 7, all));
  const Path segment = fs::directory_iterator(root / "a/segments")->path();
  fs::copy(segment, root / "backup");
  std::fstream(segment, std::ios::in | std::ios::out | std::ios::binary) << "rotten";
  ASSERT_LT(readable(*store, 7, all).size(), all.size());
  EXPECT_EQ(states(*store), "ok");
  fs::rename(root / "backup", segment);
  EXPECT_TRUE(eventually([&] { return states(*store) == "ok" && store->extents(7) == all; }));
}

TEST_F(RealDisks, ARecordIsKeptWithoutExtentsOnlyIfThatIsAskedFor) {
  {
    const auto before = open(1, {"a", "b", "c"});
    EXPECT_FALSE(before->records().put({7, "tag"}, "text"));
    ASSERT_TRUE(before->records().put_anywhere({7, "tag"}, "text"));
  }
  const auto store = open(1, {"a", "b", "c"});
  EXPECT_EQ(store->records().list().size(), 2);
  EXPECT_EQ(store->records().read({7, "tag"}).value_or(""), "text");
}

// The node may have been killed before it had noted that its folder has outlived its disks.
TEST_F(RealDisks, ADiskThatCameBlankIsKnownAsSuchAfterARestart) {
  open(1, {"b"});
  fs::remove(root / "mounts-1.json");
  label_as_an_earlier_release("b");
  for (int run = 0; run < 2; ++run) {
    const auto disks = open(1, {"a", "b"}, 2)->status();
    EXPECT_TRUE(disks.at(0).first_use) << run;
    EXPECT_FALSE(disks.at(1).first_use) << run;
  }
}

TEST_F(RealDisks, FilesAreMovedOntoADiskThatIsInUse) {
  {
    const auto before = open(1, {"b"});
    ASSERT_TRUE(put(*before, 7, all));
    ASSERT_TRUE(before->records().put({7, "tag"}, "text"));
    for (const char* key : {"k", "l"}) ASSERT_TRUE(before->put_note(key, "old"));
  }
  const auto store = open(1, {"a"}, 2);
  ASSERT_TRUE(store->put_note("k", "new"));
  ASSERT_TRUE(move_files(root / "b", root / "a", {}));
  EXPECT_EQ(store->versions(), std::vector<VersionId>{7});
  EXPECT_EQ(readable(*store, 7, all), all);
  EXPECT_EQ(store->records().read({7, "tag"}).value_or(""), "text");
  auto notes = store->notes();
  std::ranges::sort(notes);
  EXPECT_EQ(notes, (decltype(notes){{"k", "new"}, {"l", "old"}}));
  EXPECT_TRUE(fs::is_empty(root / "b/segments"));
}

TEST_F(RealDisks, TheStartOfAFileCanBeReleased) {
  const auto files = FileSystem::real();
  ASSERT_TRUE(write_file_durably(root / "file", std::string(8 * kMiB, 'x')));
  EXPECT_EQ(files->open(root / "file").value()->released_bytes(), 0);
  if (!files->punch_holes(root / "file", std::array{ByteRange{0, 4 * kMiB}}))
    GTEST_SKIP() << "the file system has no holes";
  EXPECT_EQ(files->open(root / "file").value()->released_bytes(), 4 * kMiB);
  EXPECT_EQ(read_file(root / "file").value().find('x'), 4 * kMiB);
}

TEST_F(RealDisks, ReadsLeaveAccessTimesAlone) {
  write("a/file");
  const auto file = FileSystem::real()->open(root / "a/file").value();
  if (file->descriptor() < 0) GTEST_SKIP() << "the file is in memory";
  EXPECT_NE(::fcntl(file->descriptor(), F_GETFL) & O_NOATIME, 0);
}

TEST_F(RealDisks, OtherPeoplesFilesAreNeverChanged) {
  const std::array<Path, 7> names{
      "c/drafts/0123456789abcdef", "d/label",        "e/segments/liver.seg", "e/notes/todo.note",
      "a/drafts/thesis.tex",       "a/notes/x/y.md", "e/paper.tex"};
  open(1, {"a"});
  for (const Path& name : names) write(name);
  write("a/drafts/00000000000000ff");
  for (int start = 0; start < 2; ++start) {
    const auto store = open(1, {"a", "c", "d", "e"});
    EXPECT_EQ(states(*store), "ok foreign foreign ok");
    ASSERT_TRUE(put(*store, 7, all));
    ASSERT_TRUE(store->put_note("k", "v"));
    EXPECT_EQ(store->notes().size(), 2);
    ASSERT_TRUE(store->remove(7));
  }
  for (const Path& name : names) EXPECT_EQ(read_file(root / name).value_or(""), "mine") << name;
  EXPECT_FALSE(fs::exists(root / "a/drafts/00000000000000ff"));
}

// Linux refuses to sync the files and folders of /proc, so only a call that reaches the kernel can fail.
TEST(RealFiles, SyncsReachTheKernel) {
  const auto files = FileSystem::real();
  EXPECT_FALSE(files->open("/proc/self/status").value()->sync());
  EXPECT_FALSE(files->sync_folder("/proc/self"));
  EXPECT_FALSE(sync_folder("/proc/self"));
  EXPECT_TRUE(files->sync_folder(fs::temp_directory_path()));
}

TEST(Mounts, AFolderIsPlacedWithinItsOwnFileSystem) {
  constexpr std::string_view kTable = R"(22 1 8:1 / / rw - ext4 /dev/sda1 rw
30 22 8:17 / /srv/disk\0401 rw - xfs /dev/sdb1 rw
31 22 8:33 /old /data rw - xfs /dev/sdc1 rw
32 31 8:49 /volume /data rw - xfs /dev/sdd1 rw
)";
  EXPECT_EQ(find_mount("/srv/disk 1/mt", kTable), (Mount{"/srv/disk 1", "/mt"}));
  EXPECT_EQ(find_mount("/srv/disk 10/mt", kTable), (Mount{"/", "/srv/disk 10/mt"}));
  EXPECT_EQ(find_mount("/data", kTable), (Mount{"/data", "/volume"}));
  EXPECT_EQ(find_mount("/x", ""), (Mount{"/", "/x"}));
}

TEST(Mounts, OnlyTheFileSystemBeneathIsRefused) {
  const auto admits = [](const Mount& before, const Mount& now) {
    KnownMounts known({});
    return known.admit("disk", before) && known.admit("disk", now);
  };
  EXPECT_FALSE(admits({"/srv/0", "/mt"}, {"/", "/srv/0/mt"}));
  EXPECT_FALSE(admits({"/srv/0", "/"}, {"/srv", "/0"}));
  EXPECT_FALSE(admits({"/data", "/mt"}, {"/data", "/srv/0/mt"}));  // In a container.
  EXPECT_FALSE(admits({"/data", "/"}, {"/data", "/srv/0"}));
  EXPECT_TRUE(admits({"/srv/0", "/mt"}, {"/srv/0", "/mt"}));
  EXPECT_TRUE(admits({"/", "/srv/0/mt"}, {"/srv/0", "/mt"}));
  EXPECT_TRUE(admits({"/data", "/volumes/old"}, {"/data", "/volumes/new"}));
  EXPECT_FALSE(admits({"/srv/scans", "/srv/scans"}, {"/", "/srv/scans"}));  // A bind mount of the same path.
}

TEST(Mounts, AFolderWithoutALabelMayEnterAndLeaveASandboxButNotABindMount) {
  const std::string plain =
      "22 1 8:1 / / rw - ext4 /dev/sda1 rw\n30 22 8:17 / /srv/0 rw - xfs /dev/sdb1 rw\n";
  const std::string sandbox = plain + "31 30 8:17 /mt /srv/0/mt rw - xfs /dev/sdb1 rw";
  const std::string another_disk = plain + "31 30 8:33 /mt /srv/0/mt rw - xfs /dev/sdc1 rw";
  const auto admits = [](const std::string& before, const std::string& now) {
    KnownMounts known({});
    EXPECT_TRUE(known.admit("disk", find_mount("/srv/0/mt", before)));
    return known.admit("disk", find_mount("/srv/0/mt", now)).has_value();
  };
  EXPECT_TRUE(admits(sandbox, plain));
  EXPECT_TRUE(admits(plain, sandbox));
  EXPECT_FALSE(admits(another_disk, plain));
}

TEST(Mounts, ABlankFolderThatHasMovedToTheNodesOwnFileSystemIsRefused) {
  const Path file = fs::temp_directory_path() / fmt::format("mounts-{}.json", std::random_device()());
  // A container's volume, before and after the host has made the bind mount beneath it.
  Mount bare = FileSystem::real()->mount_of(file.parent_path()).value();
  bare.point = "/data";
  bare.inside = "/srv/scans";
  const Mount bound = find_mount("/data", "30 22 999:17 /srv/scans /data rw - xfs /dev/sdb1 rw");
  EXPECT_TRUE(KnownMounts(file).admit("disk", bound, true, 7));
  EXPECT_FALSE(KnownMounts(file).admit("disk", bare, false, 8));
  EXPECT_TRUE(KnownMounts(file).admit("disk", bound, false, 9));  // A new disk.
  EXPECT_TRUE(KnownMounts(file).admit("disk", bare, true, 9));    // Its files were copied there.
  fs::remove(file);
}

TEST(Mounts, ALabelShowsThatOnlyTheWayToTheDiskHasChanged) {
  const Mount bound{"/srv/0/mt", "/mt"};
  const Mount plain{"/srv/0", "/mt"};
  KnownMounts known({});
  ASSERT_TRUE(known.admit("out of a sandbox", bound));
  EXPECT_TRUE(known.admit("out of a sandbox", plain, true, 7));
  ASSERT_TRUE(known.admit("unmounted", bound, true, 7));
  EXPECT_FALSE(known.admit("unmounted", plain, true, 8));
}

TEST(Mounts, ADiskThatIsMountedOverAFolderInUseIsKnownToCoverIt) {
  const Mount beneath{"/", "/srv/0/mt"};
  const Mount mounted{"/srv/0", "/mt"};
  KnownMounts known({});
  for (const char* disk : {"new", "copied"}) ASSERT_TRUE(known.admit(disk, beneath, false, 7));
  ASSERT_TRUE(known.admit("new", mounted, false, 8));
  ASSERT_TRUE(known.admit("copied", mounted, true, 7));
  EXPECT_EQ(known.covered("new"), "/");
  EXPECT_EQ(known.covered("copied"), std::nullopt);
}

TEST(Mounts, ASandboxDoesNotPassForAMountedDisk) {
  const std::string root = "22 1 8:1 / / rw - ext4 /dev/sda1 rw\n";
  EXPECT_EQ(find_mount("/srv/mt", root + "30 22 8:1 /srv/mt /srv/mt rw - ext4 /dev/sda1 rw"),
            (Mount{"/", "/srv/mt"}));
  EXPECT_EQ(find_mount("/srv/mt", root + "30 22 8:17 /srv/mt /srv/mt rw - ext4 /dev/sdb1 rw"),
            (Mount{"/srv/mt", "/srv/mt"}));
}

TEST(Mounts, AFolderThatFstabPutsOnAnotherDiskIsRefusedUntilThatIsMounted) {
  const std::string root = "22 1 8:1 / / rw - ext4 /dev/sda1 rw\n";
  constexpr std::string_view kListed = R"(UUID=1 / ext4 defaults 0 1
UUID=2 none swap sw 0 0
#UUID=3 /srv xfs defaults 0 2
UUID=4  /srv/disk\0401/  xfs nofail 0 2
)";
  KnownMounts known({});
  EXPECT_FALSE(known.admit("a", find_mount("/srv/disk 1/mt", root, kListed)));
  EXPECT_TRUE(known.admit("in use", find_mount("/srv/disk 1/mt", root, kListed), true, 7));
  EXPECT_TRUE(known.admit("b", find_mount("/srv/disk 10/mt", root, kListed)));
  const std::string mounted = root + "30 22 8:17 / /srv/disk\\0401 rw - xfs /dev/sdb1 rw";
  EXPECT_TRUE(known.admit("a", find_mount("/srv/disk 1/mt", mounted, kListed)));
}

TEST(Mounts, LinksInFstabAreFollowedUnlessTheyLieOnAnotherRemoteMount) {
  const Path top = fs::canonical(testing::TempDir()) / fmt::format("microtome-links-{}", getpid());
  fs::remove_all(top);
  fs::create_directories(top / "home");
  fs::create_symlink("../disks/", top / "home/all");
  fs::create_symlink(top / "home/all/1", top / "first");
  fs::create_symlink("loop", top / "loop");
  const auto awaited = [&](const char* listed, const std::string& mounts = "") {
    return find_mount(top / "disks/1/mt", "22 1 8:1 / / rw - ext4 /dev/sda1 rw\n" + mounts,
                      fmt::format("UUID=1 {} xfs nofail 0 2", (top / listed).string()))
        .awaited;
  };
  const auto mount = [&](const char* point, const char* source, const char* type = "any") {
    return fmt::format("30 22 8:17 / {} rw shared:1 - {} {} rw", (top / point).string(), type, source);
  };
  EXPECT_EQ(awaited("first"), top / "disks/1");
  EXPECT_EQ(awaited("home/all/1/"), top / "disks/1");
  EXPECT_EQ(awaited("home/all/10"), "");
  EXPECT_EQ(awaited("loop"), "");
  EXPECT_EQ(awaited("first", mount("disks/1", "nas:/1")), "");
  EXPECT_EQ(awaited("first", mount("home", "/dev/sdb1")), top / "disks/1");
  EXPECT_EQ(awaited("first", mount("home", "nas:/home")), "");
  EXPECT_EQ(awaited("first", mount("home", "/dev/sdb1", "fuseblk")), "");
  EXPECT_EQ(awaited("first", mount("first", "/dev/sdb1")), "");  // A look at it would have found the link.
  fs::remove_all(top);
}

class FailingDisks : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    restart();
    ASSERT_TRUE(put(*store, 1, all));
  }
  void restart() {
    store.reset();
    store = Store::open({.cluster_id = "c",
                         .disks = {"a", "b"},
                         .mounts_file = mounts,
                         .retry_failed_after = 0s,
                         .files = files})
                .value();
  }
  void TearDown() override { fs::remove(mounts); }
  // What that disk alone has of version 1. It restarts the store.
  std::vector<ExtentId> extents_on(const char* disk) {
    store.reset();
    auto extents = Store::open({.cluster_id = "c", .disks = {disk}, .files = files}).value()->extents(1);
    restart();
    EXPECT_FALSE(extents.empty());
    return extents;
  }

  const Path mounts = fs::temp_directory_path() / fmt::format("mounts-{}.json", ::getpid());
  std::shared_ptr<MemoryFiles> files = std::make_shared<MemoryFiles>();
  std::unique_ptr<Store> store;
  const std::vector<ExtentId> all = range(0, 16);
};

TEST_F(FailingDisks, ALabelledFolderBeneathItsMountIsReadAndNotWritten) {
  files->unmount("b");
  restart();
  EXPECT_EQ(states(*store), "ok read-only");
  EXPECT_EQ(readable(*store, 1, all), all);
  files->unmount("");
  EXPECT_TRUE(eventually([&] { return states(*store) == "ok ok"; }));
}

TEST_F(FailingDisks, WithoutWorkingLocksTheLaterNodeKeepsASharedFolder) {
  const auto later = Store::open({.cluster_id = "c", .node = 2, .disks = {"b"}, .files = files}).value();
  for (int look = 0; look < 3; ++look) {
    EXPECT_EQ(states(*store), "ok failed");
    EXPECT_EQ(states(*later), "ok");
  }
  EXPECT_EQ(store->extents(1).size() + later->extents(1).size(), all.size());
}

// The folder's device and inode are the same throughout.
TEST_F(FailingDisks, AnotherNodesDiskIsTakenInThePlaceOfOurOwn) {
  ASSERT_TRUE(
      put(*Store::open({.cluster_id = "c", .node = 2, .disks = {"c"}, .files = files}).value(), 2, all));
  ASSERT_EQ(states(*store), "ok ok");
  files->swap_disks("b", "c");
  EXPECT_EQ(states(*store), "ok ok");
  EXPECT_EQ(readable(*store, 2, all), all);
}

TEST_F(FailingDisks, ANewDiskDoesNotWaitForTheNextTrialOfTheOldOne) {
  store.reset();
  files->fail_looks("b", EIO);
  store =
      Store::open({.cluster_id = "c", .disks = {"a", "b"}, .retry_failed_after = 1h, .files = files}).value();
  ASSERT_EQ(states(*store), "ok failed");
  files->swap_disks("b", "new");
  files->fail_looks("b", 0);
  EXPECT_EQ(states(*store), "ok ok");
}

TEST_F(FailingDisks, EveryFailureToWriteShowsAndTheDiskIsStillRead) {
  const auto on_a = extents_on("a");
  const auto on_b = extents_on("b");
  for (const auto& [error, state] : {std::pair(EROFS, "read-only"),
                                     {EACCES, "read-only"},
                                     {EIO, "read-only"},
                                     {ENOSPC, "full"},
                                     {EDQUOT, "full"},
                                     {EMFILE, "full"}}) {
    SCOPED_TRACE(error);
    files->fail_creation("b", error);
    ASSERT_TRUE(put(*store, 2, all));
    for (int look = 0; look < 3; ++look) EXPECT_EQ(store->status()[1].state, state);
    EXPECT_FALSE(store->status()[1].problem.empty());
    EXPECT_TRUE(store->put_note("k", "v"));
    const Held held = store->held(1);
    const bool full = state == std::string("full");
    EXPECT_EQ(held.extents, full ? all : on_a);
    EXPECT_EQ(held.at_risk, full ? std::vector<ExtentId>() : on_b);
    EXPECT_EQ(readable(*store, 1, all), all);
    files->fail_creation("b", 0);
    EXPECT_TRUE(eventually([&] { return states(*store) == "ok ok"; }));
    EXPECT_EQ(store->extents(1), all);
  }
}

TEST_F(FailingDisks, NoInodesAndAReadOnlyMountShowBeforeAnyWrite) {
  files->report_space("a", {.total_files = 200, .free_files = 3});
  files->report_space("b", {.read_only = true});
  files->fail_creation("b", EROFS);
  EXPECT_EQ(states(*store), "full read-only");
  EXPECT_FALSE(store->write(2, 2));
  EXPECT_EQ(readable(*store, 1, all), all);
}

TEST_F(FailingDisks, ATrimLeavesAReadOnlyDiskAlone) {
  files->fail_writes("b");
  EXPECT_FALSE(put(*store, 2, all));
  const auto before = store->status()[1].used_bytes;
  ASSERT_TRUE(store->trim(1, [](ExtentId extent) { return extent < 8; }));
  EXPECT_EQ(store->status()[1].used_bytes, before);
  EXPECT_EQ(readable(*store, 1, range(0, 8)), range(0, 8));
}

TEST_F(FailingDisks, NotesAreWrittenOnDisksWithNoByteFree) {
  for (int round = 0; round < 2; ++round) {
    for (const char* disk : {"a", "b"}) files->fill(disk);
    EXPECT_EQ(states(*store), "full full");
    for (int note = 0; note < 20; ++note) ASSERT_TRUE(store->put_note(fmt::format("{}", note), "v"));
    EXPECT_EQ(store->notes().size(), 40);
    for (const char* disk : {"a", "b"}) files->set_capacity(disk, 1024 * kMiB);
    EXPECT_EQ(states(*store), "ok ok");
  }
}

TEST_F(FailingDisks, AFailedReadCountsAsALossOnlyUntilItIsTriedAgain) {
  for (const bool index_cached : {true, false}) {
    restart();
    if (index_cached) ASSERT_EQ(store->extents(1), all);
    auto stamp = store->loss_stamp();
    files->fail_io("b", EIO);
    const auto left = readable(*store, 1, all);
    ASSERT_LT(left.size(), all.size());
    EXPECT_EQ(store->extents(1), left);
    EXPECT_NE(store->loss_stamp(), stamp);
    stamp = store->loss_stamp();
    files->fail_io("b", 0);
    // Nobody asks for the extents, and the change of stamp is what makes the controller look again.
    EXPECT_TRUE(eventually([&] { return store->loss_stamp() != stamp && store->extents(1) == all; }));
    EXPECT_EQ(readable(*store, 1, all), all);
  }
}

TEST_F(FailingDisks, AReaderTriesAFailedCopyAgain) {
  ASSERT_EQ(store->extents(1), all);
  files->fail_io("b", EIO);
  ASSERT_NE(readable(*store, 1, all), all);
  files->fail_io("b", 0);
  EXPECT_TRUE(eventually([&] { return readable(*store, 1, all) == all; }));
}

TEST_F(FailingDisks, ANoteThatCouldNotBeReadIsReadAgain) {
  ASSERT_TRUE(store->put_note("k", "v"));
  ASSERT_EQ(states(*store), "ok ok");
  files->fail_io("b", EIO);
  EXPECT_EQ(store->notes().size(), 1);
  files->fail_io("b", 0);
  EXPECT_EQ(store->notes().size(), 2);
}

TEST_F(FailingDisks, ATrimThatCannotReadFreesNothing) {
  files->has_holes = false;  // So it must copy what stays.
  const auto keep = [](ExtentId extent) { return extent % 4 != 0; };
  ASSERT_EQ(store->extents(1), all);
  files->fail_reads("b");
  for (const auto& [path, bytes] : files->durable("a/segments")) {
    for (std::size_t offset = 0; offset < bytes.size(); offset += kBlockBytes) files->spoil(path, offset);
  }
  EXPECT_FALSE(store->trim(1, keep));
  files->fail_reads("");
  files->mend_blocks();
  restart();
  EXPECT_EQ(readable(*store, 1, all), all);
  ASSERT_TRUE(store->trim(1, keep));
  EXPECT_EQ(readable(*store, 1, all).size(), 12);
}

// A disk that cannot be read must not keep a full one beside it from being emptied.
TEST_F(FailingDisks, ATrimFreesNothingOfADiskThatItCannotRead) {
  files->has_holes = false;  // So it must copy what stays.
  const auto keep = [](ExtentId extent) { return extent % 4 != 0; };
  const auto on_a = extents_on("a");
  ASSERT_EQ(store->extents(1), all);
  files->fail_reads("b");
  const auto segments = files->durable("b/segments");
  EXPECT_FALSE(store->trim(1, keep));
  EXPECT_EQ(files->durable("b/segments"), segments);
  files->fail_reads("");
  restart();
  // All can still be read, but for what the other disk was asked to free.
  std::vector<ExtentId> left = all;
  std::erase_if(left, [&](ExtentId extent) { return !keep(extent) && std::ranges::count(on_a, extent) > 0; });
  EXPECT_EQ(readable(*store, 1, all), left);
  ASSERT_TRUE(store->trim(1, keep));
  std::vector<ExtentId> kept;
  std::ranges::copy_if(all, std::back_inserter(kept), keep);
  EXPECT_EQ(readable(*store, 1, all), kept);
}

}  // namespace
}  // namespace microtome::store
