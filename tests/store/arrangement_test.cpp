// Where a writer puts a version's blobs.
#include "store/memory_store.h"

namespace microtome::store {
namespace {

TEST(Dealing, RunsShareADiskAndEveryPlaneIsSpread) {
  constexpr std::uint32_t kDisks = 8;
  constexpr Dealing kRuns{.run = 4};
  for (VersionId version = 0; version < 20; ++version) {
    std::array<std::array<int, kDisks>, 2> counts{};  // Of a row, and of a column in rows of 32.
    for (ExtentId at = 0; at < 3200; ++at) {
      ASSERT_EQ(kRuns.disk(version, 0, at, kDisks), kRuns.disk(version, 0, at / 4 * 4, kDisks));
      ++counts[0].at(kRuns.disk(version, 0, at, kDisks));
      ++counts[1].at(kRuns.disk(version, 0, 32 * at, kDisks));
    }
    EXPECT_EQ(std::ranges::count(counts[0], 400), kDisks);
    EXPECT_LT(std::ranges::max(counts[1]), 480);
  }
}

// Layouts name a lost disk's extents by these rules, so a change that fails this needs a new format.
TEST(Dealing, IsAsStored) {
  std::string disks;
  for (const Dealing dealing : {Dealing{}, Dealing{4}, Dealing{4, 2}}) {
    for (ExtentId extent = 0; extent < 40; extent += 4)
      disks += std::to_string(dealing.disk(7, 3, extent, 8));
    disks += ' ';
  }
  EXPECT_EQ(disks, "4004127056 5670123470 1212211212 ");
  EXPECT_EQ(Dealing().disk(7, 3, 11, 8), mix64(mix64(7 + 3) ^ 11) % 8);
}

using Arranged = MemoryStore;

// Eight threads of an ingest send rows of two cubes, of which this node has one's first copy.
TEST_F(Arranged, FirstCopiesLieInLongRisingStretchesThoughTheyArriveMixed) {
  const auto is_first = [](ExtentId extent) { return extent % 24 < 12; };
  std::vector<ExtentId> extents = range(0, 1920);
  std::mt19937 random(1);
  for (auto rows = extents.begin(); rows != extents.end(); rows += 96) std::shuffle(rows, rows + 96, random);
  const auto writer = store->write(1, {2, {.run = 4}, is_first}).value();
  ASSERT_TRUE(append(*writer, 1, extents));
  ASSERT_TRUE(writer->seal());
  EXPECT_EQ(readable(*store, 1, extents), extents);

  std::size_t stretches = 0;
  for (std::uint32_t disk = 0; disk < 2; ++disk) {
    const auto [path, text] = *files->durable(options.disks[disk] / "segments").begin();
    const SegmentName name = name_of(path);
    const auto index = parse_tail(name, bytes_of(text).subspan(name.record_bytes, name.tail_bytes())).value();
    for (std::size_t k = 0; k < index.size(); ++k) {
      const ExtentId extent = index[k].extent;
      ASSERT_EQ((Dealing{4}.disk(1, 0, extent, 2)), disk);
      if (is_first(extent) && (k == 0 || !is_first(index[k - 1].extent) || index[k - 1].extent > extent))
        ++stretches;
    }
  }
  EXPECT_LT(stretches, 40);  // As they arrive, there are over 600.
}

}  // namespace
}  // namespace microtome::store
