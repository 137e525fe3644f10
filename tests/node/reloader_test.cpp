// A node's cache over a restart, with a real store.
#include "node/reloader.h"

#include <gtest/gtest.h>

#include "geometry/bricks.h"
#include "geometry/extent.h"

namespace microtome::node {
namespace {

constexpr VoxelType kType = VoxelType::uint8;
constexpr ExtentId kExtents = 200;

using Keys = std::set<std::pair<VersionId, ExtentId>>;

TEST(HotList, PutsTheMostRecentFirstAndIsBounded) {
  std::vector<CacheDirectory::Used> used;
  for (ExtentId extent = 0; extent < 100'000; ++extent)
    used.push_back({{mix64(extent), extent, VoxelType::uint64}, (100'000 - extent) / 2});
  HotList list = HotList::of(used);
  ASSERT_EQ(list.batches.size(), HotList::kMostExtents);
  EXPECT_GE(list.batches.front().extents.at(0), 99'500);
  for (const HotList::Batch& batch : list.batches) ASSERT_GT(batch.extents.at(0), 34'000);
  EXPECT_EQ(HotList::parse(bytes_of(list.text())).value().batches, list.batches);
  list.fit(40 * geometry::extent_bytes(VoxelType::uint64));
  EXPECT_EQ(list.batches.size(), 30);
}

TEST(HotList, IsRefusedIfAnyByteIsWrongOrMissing) {
  const std::string text = HotList{{{7, kType, {1, 2, 3}}, {8, kType, {4}}}}.text();
  for (std::size_t at = 0; at < text.size(); ++at) {
    std::string changed = text;
    changed[at] ^= 1;
    EXPECT_FALSE(HotList::parse(bytes_of(changed)));
    EXPECT_FALSE(HotList::parse(bytes_of(text).first(at)));
  }
  EXPECT_FALSE(HotList::parse(bytes_of(HotList{{{7, std::bit_cast<VoxelType>('x'), {1}}}}.text())));
}

class Reloading : public testing::Test {
 public:
  Reloading() {
    EXPECT_NE(::mkdtemp(folder_.data()), nullptr);
    file = Path(folder_) / "hot-list";
    store = store::Store::open({.cluster_id = "test", .disks = {Path(folder_) / "disk"}}).value();
    std::string voxels(geometry::extent_bytes(kType), 0);
    for (std::size_t at = 0; at < voxels.size(); ++at) voxels[at] = static_cast<char>(mix64(at));
    constexpr Box kCube{.size = {32, 32, 32}};
    Bytes blob;
    geometry::encode_extent(kType, bytes_of(voxels), kCube, kCube, blob);
    for (const VersionId version : {1, 2}) {
      const auto writer = store->write(version, 1).value();
      for (ExtentId extent = 0; extent < kExtents; ++extent)
        EXPECT_TRUE(writer->append(std::array{store::Blob{extent, blob.view()}}));
      EXPECT_TRUE(writer->seal());
    }
  }
  ~Reloading() override {
    reloader.reset();
    store.reset();
    std::filesystem::remove_all(folder_);
  }

  void start(Duration save_period = 1h) {
    reloader.reset();
    cache = ExtentCache::make(32 * kMiB).value();
    reloader.emplace(file, *cache, *store, lag, save_period);
  }
  void start_with(const HotList& list, Duration save_period = 1h) {
    ASSERT_TRUE(write_file_durably(file, list.text()));
    start(save_period);
  }
  // So slow that the list would take 20 s.
  void start_slowly() {
    ASSERT_TRUE(store->set_throttle(0, {.latency_ms = 100, .serial = true}));
    HotList list;
    for (ExtentId extent = 0; extent < kExtents; ++extent)
      list.batches.push_back({1 + (extent % 2), kType, {extent}});
    for (ExtentId extent = 0; extent < kExtents; ++extent)
      list.batches.push_back({2 - (extent % 2), kType, {extent}});
    start_with(list);
  }
  static void await(const auto& condition) {
    for (const Time end = Clock::now() + 60s; !condition(); std::this_thread::sleep_for(1ms))
      ASSERT_LT(Clock::now(), end);
  }
  void await_fit() {
    await([&] { return lag.percent(Clock::now()) == 0; });
  }
  [[nodiscard]] Keys cached() const {
    Keys keys;
    for (const auto& [key, age_ms] : cache->recently_used()) keys.emplace(key.version, key.extent);
    return keys;
  }

  Path file;
  std::unique_ptr<store::Store> store;
  std::unique_ptr<ExtentCache> cache;
  flow::MeanLag lag;
  std::optional<Reloader> reloader;

 private:
  std::string folder_ = std::filesystem::temp_directory_path() / "reloading-XXXXXX";
};

TEST_F(Reloading, CarriesOnlyWhatStillExistsOverEachRestart) {
  start_with({{{1, kType, {3, 4, kExtents}}, {9, kType, {3}}, {2, kType, {5}}}});
  const Keys expected{{1, 3}, {1, 4}, {2, 5}};
  await([&] { return cached() == expected; });
  await_fit();
  std::filesystem::remove(file);
  start();
  await([&] { return cached() == expected; });
  EXPECT_EQ(HotList::parse(bytes_of(read_file(file).value())).value().batches.size(), 2);
}

TEST_F(Reloading, SavesAsItRunsAndLeavesNoTraceOfAVersionThatHasGone) {
  start_with({{{1, kType, {3}}, {2, kType, {5}}}}, 5ms);
  await([&] { return cached().size() == 2; });
  cache->forget(1);
  reloader->forget(1);
  const std::string without = HotList{{{2, kType, {5}}}}.text();
  EXPECT_EQ(read_file(file).value_or(without), without);
  await([&] { return read_file(file).value_or("") == without; });
}

TEST_F(Reloading, MakesTheNodeLessFitAndKeepsItsListIfItIsCutShort) {
  start_slowly();
  EXPECT_LT(flow::weight_for(lag.percent(Clock::now())), 1);
  const std::string list = read_file(file).value();
  reloader.reset();
  EXPECT_EQ(read_file(file).value(), list);
}

TEST_F(Reloading, EndsForGoodWhenTheCacheIsEmptied) {
  start_slowly();
  await([&] { return !cached().empty(); });
  reloader->clear();
  EXPECT_EQ(lag.percent(Clock::now()), 0);
  std::this_thread::sleep_for(300ms);
  EXPECT_TRUE(cached().empty());
  EXPECT_FALSE(std::filesystem::exists(file));
}

TEST_F(Reloading, DiscardsADamagedListAndAnUnfinishedOne) {
  const Path draft = file.string() + ".Ab12cD";
  for (const Path& path : {file, draft}) ASSERT_TRUE(write_file_durably(path, "not a list"));
  start();
  EXPECT_EQ(lag.percent(Clock::now()), 0);
  EXPECT_FALSE(std::filesystem::exists(file) || std::filesystem::exists(draft));
}

}  // namespace
}  // namespace microtome::node
