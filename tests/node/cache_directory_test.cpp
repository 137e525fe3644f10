#include "node/cache_directory.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "geometry/bricks.h"

namespace microtome::node {
namespace {

using geometry::kChannelBytes;
using geometry::kLineBytes;

constexpr std::uint32_t kFitting = 2000;  // Extents.
constexpr std::size_t kArenaBytes = kFitting * (kChannelBytes + (50 * kLineBytes));

class CacheDirectoryTest : public testing::Test {
 protected:
  // Uses the extents one by one over `length`, and returns how many had to be read.
  std::uint32_t frame(ExtentId first, std::uint32_t count, Duration length = 67ms, bool bulk = false) {
    std::uint32_t reads = 0;
    for (ExtentId extent = first; extent < first + count; ++extent) {
      now += length / count;
      std::size_t offset = 0;
      directory.find({}, {&extent, 1}, {now, bulk}, 0, {&offset, 1});
      if (offset != CacheDirectory::kAbsent) continue;
      ++reads;
      const std::size_t bytes = kChannelBytes + (mix64(extent) % 100 * kLineBytes);
      directory.publish(directory.reserve(bytes, {now, bulk}).value(), {.extent = extent}, 0);
    }
    return reads;
  }

  CacheDirectory directory{kArenaBytes};
  Time now = Time(UINT32_MAX * 1ms) - 1s;  // The directory's clock wraps during each test.
};

TEST_F(CacheDirectoryTest, AMovingPlaneThatNearlyFillsTheCacheReadsLittleButItsNewExtents) {
  constexpr std::uint32_t kPlane = kFitting * 0.88;
  constexpr std::uint32_t kNew = 80;
  frame(0, kPlane);
  std::uint32_t reads = 0;
  for (std::uint32_t step = 1; step <= 100; ++step) reads += frame(step * kNew, kPlane);
  EXPECT_LE(reads, 110 * kNew);
}

TEST_F(CacheDirectoryTest, APlaneLargerThanTheCacheMissesAboutItsExcessAtAnyFrameRate) {
  constexpr std::uint32_t kExcess = kFitting / 4;
  for (const Duration length : {17ms, 67ms, 300ms, 900ms}) {
    directory = CacheDirectory(kArenaBytes);
    for (int warm_up = 0; warm_up < 20; ++warm_up) frame(0, kFitting + kExcess, length);
    EXPECT_LE(frame(0, kFitting + kExcess, length), 1.5 * kExcess) << length / 1ms;
    EXPECT_TRUE(directory.full(now));
    EXPECT_FALSE(directory.full(now + 2s));
  }
}

TEST_F(CacheDirectoryTest, APlaneThatHasBeenLeftGivesWayToTheNext) {
  constexpr std::uint32_t kPlane = kFitting * 0.8;
  for (ExtentId first = 0; first < 10 * kPlane; first += kPlane) {
    for (int warm_up = 0; warm_up < 3; ++warm_up) frame(first, kPlane);
    EXPECT_LE(frame(first, kPlane), kPlane / 100);
  }
}

TEST_F(CacheDirectoryTest, BulkReadsLeaveARestingViewersExtents) {
  constexpr std::uint32_t kPlane = kFitting * 0.98;
  frame(0, kPlane);
  frame(kFitting, 10 * kFitting, 10s, true);
  EXPECT_LE(frame(0, kPlane), CacheDirectory::kWindowSlots / 2);
}

TEST_F(CacheDirectoryTest, BulkReadsAreCachedOnceTheViewersHaveGone) {
  frame(0, kFitting);
  now += 5min;
  frame(kFitting, kFitting / 2, 1s, true);
  EXPECT_EQ(frame(kFitting, kFitting / 2, 1s, true), 0);
}

TEST_F(CacheDirectoryTest, AnEmptyCacheEvictsNothingUntilItIsFull) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(frame(0, kFitting - 20), kFitting - 20);
    EXPECT_EQ(frame(0, kFitting - 20), 0);
    directory.clear();
  }
}

// The model is which extent last wrote each part of the arena.
TEST_F(CacheDirectoryTest, NoExtentThatIsFoundOrPinnedHasBeenOverwritten) {
  struct Written {
    std::size_t end;
    ExtentId extent;
  };
  for (const std::size_t arena_bytes : {2 * kMiB, (4 * kMiB) + 100'000, 9 * kMiB}) {
    std::minstd_rand random(arena_bytes);
    directory = CacheDirectory(arena_bytes);
    std::map<std::size_t, Written> model;
    std::vector<std::size_t> pinned;
    for (int step = 0; step < 20'000; ++step) {
      now += random() % 3 * 1ms;
      const CacheDirectory::Use use{now, random() % 4 == 0};
      const ExtentId extent = random() % 200;
      std::size_t offset = 0;
      directory.find({}, {&extent, 1}, use, 1, {&offset, 1});
      if (offset == CacheDirectory::kAbsent) {
        const std::size_t most = extent % 3 == 0 ? geometry::kMaxPackedLines - geometry::kChannelLines : 60;
        const std::size_t bytes = kChannelBytes + (random() % (most + 1) * kLineBytes);
        offset = directory.reserve(bytes, use).value();
        ASSERT_LE(offset + bytes, arena_bytes);
        std::erase_if(model, [&](const auto& old) {
          const bool overlaps = old.first < offset + bytes && offset < old.second.end;
          EXPECT_FALSE(overlaps && std::ranges::count(pinned, old.first) > 0);
          return overlaps;
        });
        model[offset] = {offset + bytes, extent};
        directory.publish(offset, {.extent = extent}, 1);
      }
      ASSERT_EQ(model.at(offset).extent, extent);
      pinned.push_back(offset);
      if (random() % 2000 == 0) directory.clear();
      if (pinned.size() < 6) continue;
      std::swap(pinned[random() % pinned.size()], pinned.back());
      directory.unpin(pinned.back());
      pinned.pop_back();
    }
  }
}

}  // namespace
}  // namespace microtome::node
