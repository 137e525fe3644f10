// The store on real files.
#include <fstream>
#include <ranges>
#include <thread>

#include "base/metrics.h"
#include "store/fixture.h"

namespace microtome::store {
namespace {

namespace fs = std::filesystem;
using NoteList = std::vector<std::pair<std::string, std::string>>;

struct Setting {
  const char* name;
  bool in_memory;
  IoMethod method;
};

class StoreTest : public testing::TestWithParam<Setting> {
 protected:
  void SetUp() override {
    std::string pattern = (GetParam().in_memory ? "/dev/shm" : fs::temp_directory_path()) / "store-XXXXXX";
    ASSERT_NE(::mkdtemp(pattern.data()), nullptr);
    root = pattern;
    options = {.cluster_id = "ours",
               .disks = {root / "0", root / "1", root / "2", root / "3"},
               .io_method = GetParam().method};
    restart();
  }
  void TearDown() override {
    store.reset();
    fs::remove_all(root);
  }
  void restart() {
    store.reset();
    store = Store::open(options).value();
  }
  Path a_segment(std::size_t disk) {
    return fs::directory_iterator(options.disks[disk] / "segments")->path();
  }
  static void flip(const Path& path, std::streamoff offset) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ 4));
  }
  // The store lists exactly what it can read, and writing the rest makes the version whole again.
  void expect_partial_loss_and_mend(VersionId version) {
    const auto left = readable(*store, version, all);
    EXPECT_EQ(store->extents(version), left);
    EXPECT_LT(left.size(), all.size());
    EXPECT_GT(left.size(), all.size() / 2);
    std::vector<ExtentId> lost;
    std::ranges::set_difference(all, left, std::back_inserter(lost));
    ASSERT_TRUE(put(*store, version, lost));
    EXPECT_EQ(readable(*store, version, all), all);
    restart();
    EXPECT_EQ(readable(*store, version, all), all);
  }

  const std::vector<ExtentId> all = range(0, 200);
  Path root;
  StoreOptions options;
  std::unique_ptr<Store> store;
};

INSTANTIATE_TEST_SUITE_P(Backends, StoreTest,
                         testing::Values(Setting{"io_uring", false, IoMethod::io_uring},
                                         Setting{"aio", false, IoMethod::aio},
                                         Setting{"threads", false, IoMethod::threads},
                                         Setting{"tmpfs", true, IoMethod::io_uring}),
                         [](const auto& about) { return about.param.name; });

TEST_P(StoreTest, SealedBlobsSurviveARestartAndAreSpreadOverTheDisks) {
  ASSERT_TRUE(put(*store, 7, all));
  const auto stamp = store->loss_stamp();
  EXPECT_EQ(readable(*store, 7, range(0, 300)), all);
  EXPECT_TRUE(readable(*store, 8, all).empty());
  EXPECT_EQ(store->loss_stamp(), stamp);
  restart();
  EXPECT_NE(store->loss_stamp(), stamp);
  EXPECT_EQ(readable(*store, 7, all), all);
  EXPECT_EQ(store->versions(), std::vector<VersionId>{7});
  for (const DiskStatus& disk : store->status()) EXPECT_GT(disk.used_bytes, 400 * kKiB);
}

TEST_P(StoreTest, OnlyAmongFewNodesAreADisksOtherCopiesSpreadOverAllDisks) {
  // A writer steers blobs away from a disk that is behind with its writes. These are so small that none is
  // written before the seal, so the disks' timing has no say in where they go.
  std::vector<ExtentId> tiny = range(0, 1000);
  std::erase_if(tiny, [](ExtentId extent) { return blob_of(7, extent).size() > 8; });
  // Of the extents on one node's first disk, the share that another has on its own first.
  const auto overlap = [&](std::size_t nodes) {
    std::array<std::vector<ExtentId>, 2> firsts;
    for (const NodeId node : {0, 1}) {
      options.node = node + 1;
      restart();
      EXPECT_TRUE(put(*store, 7, tiny, nodes));
      store.reset();
      for (const Path& disk : options.disks | std::views::drop(1)) fs::remove_all(disk);
      restart();
      firsts.at(node) = store->extents(7);
      store.reset();
      fs::remove_all(options.disks[0]);
    }
    std::vector<ExtentId> both;
    std::ranges::set_intersection(firsts[0], firsts[1], std::back_inserter(both));
    return static_cast<double>(both.size()) / static_cast<double>(firsts[0].size());
  };
  EXPECT_NEAR(overlap(6), 0.25, 0.2);
  EXPECT_EQ(overlap(240), 1);
}

TEST_P(StoreTest, AnUnsealedWriterShowsAndLeavesNothing) {
  auto writer = store->write(7, 2).value();
  ASSERT_TRUE(append(*writer, 7, all));
  EXPECT_TRUE(readable(*store, 7, all).empty());
  writer.reset();
  EXPECT_TRUE(store->versions().empty());
  for (const Path& disk : options.disks) EXPECT_TRUE(fs::is_empty(disk / "drafts"));
}

TEST_P(StoreTest, ThreadsAppendWhileOthersReadAndTrim) {
  ASSERT_TRUE(put(*store, 7, range(0, 100)));
  const auto writer = store->write(7, 2).value();
  {
    const std::jthread first([&] { EXPECT_TRUE(append(*writer, 7, range(40, 130))); });
    const std::jthread second([&] { EXPECT_TRUE(append(*writer, 7, range(130, 200))); });
    const std::jthread trimmer([&] {
      for (ExtentId end = 90; end >= 50; end -= 10) {
        EXPECT_TRUE(store->trim(7, [=](ExtentId extent) { return extent < end; }));
      }
    });
    for (int i = 0; i < 30; ++i) EXPECT_EQ(readable(*store, 7, range(0, 50)), range(0, 50));
  }
  ASSERT_TRUE(writer->seal());
  EXPECT_EQ(store->extents(7), all);
  EXPECT_EQ(readable(*store, 7, all), all);
}

TEST_P(StoreTest, TrimAndRemoveFreeSpaceAndAreNoLoss) {
  const auto used = [&] {
    std::uint64_t bytes = 0;
    for (const DiskStatus& disk : store->status()) bytes += disk.used_bytes;
    return bytes;
  };
  ASSERT_TRUE(put(*store, 7, all));
  const auto stamp = store->loss_stamp();
  const auto before = used();
  ASSERT_TRUE(store->trim(7, [](ExtentId extent) { return extent < 50; }));
  EXPECT_EQ(readable(*store, 7, all), range(0, 50));
  EXPECT_LT(used(), before / 2);
  ASSERT_TRUE(store->remove(7));
  EXPECT_TRUE(readable(*store, 7, all).empty());
  EXPECT_EQ(used(), 0);
  EXPECT_EQ(store->loss_stamp(), stamp);
}

TEST_P(StoreTest, AFlippedBitLosesOneBlob) {
  ASSERT_TRUE(put(*store, 7, all));
  const auto stamp = store->loss_stamp();
  flip(a_segment(1), 50'000);
  EXPECT_EQ(readable(*store, 7, all).size(), all.size() - 1);
  EXPECT_NE(store->loss_stamp(), stamp);
  expect_partial_loss_and_mend(7);
}

TEST_P(StoreTest, ADamagedCopyFallsBackOnAnOlderOne) {
  ASSERT_TRUE(put(*store, 7, all));
  ASSERT_TRUE(put(*store, 7, all));
  const auto stamp = store->loss_stamp();
  const std::vector<Path> copies(fs::directory_iterator(options.disks[1] / "segments"), {});
  flip(std::ranges::max(copies), 50'000);
  EXPECT_EQ(readable(*store, 7, all), all);
  EXPECT_NE(store->loss_stamp(), stamp);
}

TEST_P(StoreTest, TheScrubFindsDamageThatNobodyReads) {
  ASSERT_TRUE(put(*store, 7, all));
  flip(a_segment(1), 50'000);
  options.scrub_rest = 1ms;
  options.scrub_mb_per_s = 1000;
  const auto& passes = metrics::number("scrub_passes_total", "");
  const std::int64_t before = passes;
  restart();
  while (passes == before) std::this_thread::sleep_for(5ms);
  EXPECT_EQ(store->extents(7).size(), all.size() - 1);
}

TEST_P(StoreTest, ATruncatedSegmentIsLost) {
  ASSERT_TRUE(put(*store, 7, all));
  fs::resize_file(a_segment(2), 10'000);
  expect_partial_loss_and_mend(7);
}

TEST_P(StoreTest, ASegmentUnderAnotherVersionsNameGivesNothing) {
  ASSERT_TRUE(put(*store, 7, all));
  const Path path = a_segment(0);
  fs::copy(path, path.parent_path() / path.filename().string().replace(15, 1, "8"));
  EXPECT_EQ(store->versions(), (std::vector<VersionId>{7, 8}));
  EXPECT_TRUE(readable(*store, 8, all).empty());
}

TEST_P(StoreTest, ADiskWipedWhileRunningIsNoticedAndUsedAgain) {
  ASSERT_TRUE(put(*store, 7, all));
  EXPECT_EQ(readable(*store, 7, all), all);
  const auto stamp = store->loss_stamp();
  fs::remove_all(options.disks[1]);
  fs::create_directory(options.disks[1]);
  EXPECT_NE(store->loss_stamp(), stamp);
  expect_partial_loss_and_mend(7);
  EXPECT_GT(store->status()[1].used_bytes, 0);
}

TEST_P(StoreTest, ADiskWipedUnderAWriterFailsTheSeal) {
  const auto writer = store->write(7, 2).value();
  ASSERT_TRUE(append(*writer, 7, all));
  fs::remove_all(options.disks[1]);
  store->loss_stamp();
  EXPECT_FALSE(writer->seal());
}

TEST_P(StoreTest, ADiskRolledBackWhileRunningIsNoticed) {
  ASSERT_TRUE(put(*store, 6, all));
  fs::copy(options.disks[1], root / "old", fs::copy_options::recursive);
  ASSERT_TRUE(put(*store, 7, all));
  const auto stamp = store->loss_stamp();
  fs::remove_all(options.disks[1]);
  fs::rename(root / "old", options.disks[1]);
  EXPECT_NE(store->loss_stamp(), stamp);
  EXPECT_EQ(readable(*store, 6, all), all);
  expect_partial_loss_and_mend(7);
}

TEST_P(StoreTest, SwappedDisksAndADamagedLabelLoseNothing) {
  ASSERT_TRUE(put(*store, 7, all));
  std::swap(options.disks[0], options.disks[3]);
  flip(options.disks[1] / "label", 13);
  restart();
  EXPECT_EQ(readable(*store, 7, all), all);
}

TEST_P(StoreTest, AForeignDiskIsNeitherReadNorWritten) {
  const Path theirs = root / "theirs";
  {
    const auto other = Store::open({.cluster_id = "theirs", .disks = {theirs}}).value();
    ASSERT_TRUE(put(*other, 9, all));
    ASSERT_TRUE(other->put_note("secret", "1"));
  }
  const auto files = [&] { return std::distance(fs::recursive_directory_iterator(theirs), {}); };
  const auto before = files();
  options.disks[2] = theirs;
  restart();
  EXPECT_EQ(store->status()[2].state, "foreign");
  EXPECT_TRUE(store->versions().empty());
  EXPECT_TRUE(store->notes().empty());
  ASSERT_TRUE(put(*store, 7, all));
  ASSERT_TRUE(store->remove(9));
  ASSERT_TRUE(store->remove_note("secret"));
  EXPECT_EQ(files(), before);
}

TEST_P(StoreTest, NotesAreKeptTwice) {
  const std::string key = "../a name/with anything";
  ASSERT_TRUE(store->put_note(key, "old"));
  ASSERT_TRUE(store->put_note("gone", "x"));
  EXPECT_EQ(store->notes().size(), 4);
  ASSERT_TRUE(store->put_note(key, "new"));
  ASSERT_TRUE(store->remove_note("gone"));
  EXPECT_EQ(store->notes(), (NoteList{{key, "new"}, {key, "new"}}));
  const auto holder =
      std::ranges::find_if(options.disks, [](auto& disk) { return !fs::is_empty(disk / "notes"); });
  flip(fs::directory_iterator(*holder / "notes")->path(), 20);
  restart();
  EXPECT_EQ(store->notes(), (NoteList{{key, "new"}}));
}

TEST_P(StoreTest, IndexesAndTheirFilesAreEvicted) {
  options.index_cache_bytes = 1000;
  restart();
  const auto open_files = [] { return std::distance(fs::directory_iterator("/proc/self/fd"), {}); };
  for (VersionId version = 1; version <= 12; ++version) ASSERT_TRUE(put(*store, version, range(0, 30)));
  const auto before = open_files();
  for (VersionId version = 1; version <= 24; ++version) {
    EXPECT_EQ(readable(*store, version % 12 + 1, all), range(0, 30));
  }
  EXPECT_LE(open_files(), before + 16);
}

TEST_P(StoreTest, NoReadOrWriteGoesAroundTheThrottle) {
  options.disks.resize(1);
  restart();
  ASSERT_TRUE(store->set_throttle(0, {.mb_per_s = 20}));
  const Time began = Clock::now();
  ASSERT_TRUE(put(*store, 7, range(0, 50)));
  EXPECT_EQ(readable(*store, 7, all), range(0, 50));
  const Duration spent = Clock::now() - began;
  EXPECT_GE(to_ms(spent), 2 * static_cast<double>(store->status()[0].used_bytes) / 20'000);
  EXPECT_FALSE(store->set_throttle(1, {}));
  EXPECT_FALSE(store->set_throttle(0, {.mb_per_s = -1}));
}

TEST_P(StoreTest, AVerySlowDiskIsNamedAndGivesUpItsReads) {
  ASSERT_TRUE(put(*store, 7, all));
  EXPECT_EQ(readable(*store, 7, all), all);
  ASSERT_TRUE(store->set_throttle(2, {.latency_ms = 250}));
  std::ptrdiff_t late = 0;
  for (int round = 0; round < 20 && (late == 0 || store->status()[2].state != "slow"); ++round) {
    late += std::ranges::count(outcomes(*store, 7, all, true), Outcome::late);
  }
  EXPECT_GT(late, 0);
  EXPECT_EQ(store->status()[2].state, "slow");
}

TEST_P(StoreTest, AWriterLeavesADiskOnlyOnceItHasStayedSlow) {
  if (!GetParam().in_memory) GTEST_SKIP() << "on a busy machine a real disk lags";
  // The bytes that disk 2 is given at that speed.
  const auto share = [&](double mb_per_s, ExtentId extents) {
    EXPECT_TRUE(store->remove(7));
    restart();
    EXPECT_TRUE(store->set_throttle(2, {.mb_per_s = mb_per_s}));
    EXPECT_TRUE(put(*store, 7, range(0, extents)));
    return store->status()[2].used_bytes;
  };
  EXPECT_EQ(share(40, 400), share(0, 400));  // It is behind for 60 ms.
  // Even a busy machine must write faster than this, or the disk would keep up.
  EXPECT_LT(share(0.5, 1000), share(0, 1000) / 2);
}

TEST_P(StoreTest, DestructionAnswersEveryReadOnce) {
  ASSERT_TRUE(put(*store, 7, all));
  options.throttle = {.mb_per_s = 5};
  restart();
  std::atomic<std::size_t> answers = 0;
  for (const ExtentId extent : all)
    store->read({7, {extent}, static_cast<Priority>(extent % 3), false, 0, for_each([&](const Found&) {
                   ++answers;
                 })});
  store->hurry(7, range(100, 101));
  store.reset();
  EXPECT_EQ(answers, all.size());
}

TEST_P(StoreTest, RefusesBadOptions) {
  EXPECT_FALSE(Store::open({.cluster_id = "ours"}));
  EXPECT_FALSE(Store::open({.cluster_id = "ours", .disks = {root / "x", root / "." / "x"}}));
}

}  // namespace
}  // namespace microtome::store
