// An unreadable sector under a segment's index costs only the records that lie in it.
#include "store/lost_index.h"

#include <cstring>

#include "geometry/extent.h"
#include "store/memory_store.h"

namespace microtome::store {
namespace {

// Blank, sparse or noisy, and of up to `depth` planes.
std::string coded_blob(VoxelType type, ExtentId extent, std::uint32_t depth) {
  std::mt19937_64 random(extent);
  const Box box{.size = {32, 32, 1 + static_cast<std::uint32_t>(random() % depth)}};
  std::string voxels(box.voxels() * voxel_bytes(type), '\0');
  const std::size_t step = std::array{voxels.size(), 301UL, 1UL}.at(random() % 3);
  for (std::size_t i = step; i < voxels.size(); i += step) voxels[i] = static_cast<char>(random());
  Bytes blob;
  geometry::encode_extent(type, bytes_of(voxels), box, box, blob);
  return std::string(text_of(blob.view()));
}

class LostIndex : public MemoryStore {
 protected:
  void store_extents(const std::vector<ExtentId>& extents, std::uint32_t depth,
                     VoxelType type = VoxelType::int16) {
    files = std::make_shared<MemoryFiles>();
    options.disks = {"a"};
    restart();
    blobs.clear();
    add_segment(extents, depth, type);
    name = name_of(segment("a"));
  }

  void add_segment(const std::vector<ExtentId>& extents, std::uint32_t depth,
                   VoxelType type = VoxelType::int16) {
    const auto writer = store->write(1, 2).value();
    for (const ExtentId extent : extents) {
      const Blob blob{extent, bytes_of(blobs[extent] = coded_blob(type, extent, depth))};
      ASSERT_TRUE(writer->append({&blob, 1}));
    }
    ASSERT_TRUE(writer->seal());
  }

  // Damages a record in just the way that makes it fit another extent. `first` is the segment's first.
  void rot_into(const Path& path, ExtentId first, ExtentId extent, ExtentId other) {
    ASSERT_NE(blobs.at(extent), blobs.at(other));
    std::uint64_t offset = 0;
    for (const ExtentId before : range(first, extent)) offset += kChecksumBytes + blobs.at(before).size();
    const std::uint32_t checksum = blob_checksum(1, other, bytes_of(blobs.at(extent)));
    files->edit(path, [&](std::string& text) { std::memcpy(&text.at(offset), &checksum, kChecksumBytes); });
  }

  // Those whose records touch none of the blocks that hold these bytes.
  std::set<ExtentId> clear_of(std::initializer_list<std::uint64_t> bad) {
    std::set<ExtentId> extents;
    std::uint64_t end = 0;
    for (const auto& [extent, blob] : blobs) {
      const std::uint64_t begin = std::exchange(end, end + kChecksumBytes + blob.size());
      const auto touches = [&](std::uint64_t at) { return block_floor(begin) <= at && at < block_ceil(end); };
      if (std::ranges::none_of(bad, touches)) extents.insert(extent);
    }
    return extents;
  }

  std::set<ExtentId> served() {
    std::set<ExtentId> extents;
    for (const auto& [extent, blob] : blobs) {
      read_all(*store, {1, {extent}}, [&](const Found& found) {
        EXPECT_TRUE(found.outcome != Outcome::ok || text_of(found.blob) == blob);
        if (found.outcome == Outcome::ok) extents.insert(extent);
      });
    }
    return extents;
  }

  // All that the store offers, which includes any number that it has made up.
  std::set<ExtentId> offered() {
    const Held held = store->held(1, {});
    EXPECT_TRUE(held.extents.empty()) << "repair must write them again";
    return {held.at_risk.begin(), held.at_risk.end()};
  }

  std::map<ExtentId, std::string> blobs;
  SegmentName name;
};

TEST_F(LostIndex, CostsOnlyTheExtentsInTheBadSector) {
  for (const VoxelType type : {VoxelType::uint8, VoxelType::int16, VoxelType::float32, VoxelType::rgb8}) {
    store_extents(range(5'000'000, 5'000'030), 32, type);
    files->spoil(segment("a"), name.record_bytes);
    restart();
    EXPECT_EQ(served(), clear_of({name.record_bytes}));
    EXPECT_EQ(offered(), clear_of({name.record_bytes}));
  }
}

TEST_F(LostIndex, SoDoesEachSectorOfALongIndex) {
  store_extents(range(0, 1200), 1);
  for (std::uint64_t at = block_floor(name.record_bytes); at < name.record_bytes + name.tail_bytes();
       at += kBlockBytes) {
    files->mend_blocks();
    files->spoil(segment("a"), at);
    restart();
    EXPECT_EQ(served(), clear_of({at}));
    EXPECT_EQ(offered(), clear_of({at}));
  }
}

TEST_F(LostIndex, SoDoesAPageOfAHugeVersion) {
  store_extents(range(0, 17'000), 1);
  files->spoil(segment("a"), name.record_bytes + 50'000);
  restart();
  std::ignore = store->held(1, {});  // It finds the bad page.
  EXPECT_EQ(offered(), clear_of({}));
}

TEST_F(LostIndex, TheSearchGoesOnPastBadSectorsRotAndHoles) {
  store_extents(range(0, 200), 8);
  ASSERT_TRUE(store->trim(1, [](ExtentId extent) { return extent < 150 || extent >= 170; }));
  ASSERT_EQ(name_of(segment("a")), name);
  const std::uint64_t bad = name.record_bytes / 4;
  const std::uint64_t rotten = name.record_bytes / 2;
  files->spoil(segment("a"), name.record_bytes);
  files->spoil(segment("a"), bad);
  files->flip(segment("a"), rotten);
  restart();
  std::set<ExtentId> whole = clear_of({name.record_bytes, bad, rotten});
  std::erase_if(whole, [](ExtentId extent) { return extent >= 150 && extent < 170; });
  const std::set<ExtentId> found = served();
  EXPECT_TRUE(std::ranges::includes(found, whole));
  EXPECT_EQ(offered(), found);
}

TEST_F(LostIndex, NeitherOfTwoRecordsThatFitOneExtentIsServed) {
  store_extents(range(0, 40), 32);
  rot_into(segment("a"), 0, 20, 10);
  rot_into(segment("a"), 0, 5, 15);
  files->spoil(segment("a"), name.record_bytes);
  restart();
  std::set<ExtentId> certain = clear_of({name.record_bytes});
  for (const ExtentId extent : {5, 10, 15, 20}) certain.erase(extent);
  EXPECT_EQ(served(), certain);
  EXPECT_EQ(offered(), certain);
}

// The larger version's index is read in pages.
TEST_F(LostIndex, ARottenRecordDoesNotHideACopyThatAnIndexLists) {
  for (const ExtentId listed : {40U, 17'000U}) {
    store_extents(range(0, listed), 1);
    add_segment(range(listed, listed + 40), 32);
    const Path newer = std::ranges::max(paths("a/segments"));
    rot_into(newer, listed, listed + 20, listed - 10);
    files->spoil(newer, name_of(newer).record_bytes);
    restart();
    std::erase_if(blobs, [&](const auto& blob) { return blob.first + 40 < listed; });
    const std::set<ExtentId> found = served();
    EXPECT_TRUE(found.contains(listed - 10));
    EXPECT_TRUE(found.contains(listed + 21));
  }
}

TEST_F(LostIndex, IsSearchedOnceAndItsSegmentIsNeverFreed) {
  store_extents(range(0, 40), 32);
  files->spoil(segment("a"), name.record_bytes);
  restart();
  std::this_thread::sleep_for(kLeastBetweenReads);
  const std::set<ExtentId> found = offered();
  ASSERT_FALSE(found.empty());
  std::ignore = store->trim(1, [](ExtentId) { return false; });
  EXPECT_EQ(offered(), found);
  const auto& read_bytes = metrics::number("index_read_bytes_total", "");
  std::this_thread::sleep_for(kLeastBetweenReads);
  const std::int64_t before = read_bytes;
  EXPECT_EQ(offered(), found);
  EXPECT_LT(read_bytes - before, name.record_bytes / 4);
}

// The reads of the version's other segments wait meanwhile, and each failure can take seconds.
TEST_F(LostIndex, AFileThatCannotBeReadAtAllIsNotSearched) {
  store_extents(range(0, 40), 32);
  for (std::uint64_t at = 0; at < name.freed_offset(); at += kBlockBytes) files->spoil(segment("a"), at);
  restart();
  EXPECT_TRUE(offered().empty());
  EXPECT_LE(files->bad_reads, 3);
}

TEST(FindRecords, TakesNoDamagedRecordForAnotherExtent) {
  std::string records;
  for (const ExtentId extent : range(0, 6)) {
    const std::string blob = coded_blob(VoxelType::uint8, extent, 1);
    const std::uint32_t checksum = blob_checksum(1, extent, bytes_of(blob));
    records += std::string(text_of(std::as_bytes(std::span(&checksum, 1)))) + blob;
  }
  ASSERT_EQ(find_records(1, bytes_of(records), 0, true).size(), 6);
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    std::string damaged = records;
    char& byte = damaged[random() % damaged.size()];
    byte = static_cast<char>(byte ^ (1 << (random() % 8)));
    const auto found = find_records(1, bytes_of(damaged), 0, true);
    EXPECT_GE(found.size(), 4);
    for (const auto& [entry, offset] : found) {
      EXPECT_EQ(damaged.substr(offset + kChecksumBytes, entry.blob_bytes),
                coded_blob(VoxelType::uint8, entry.extent, 1));
    }
  }
}

}  // namespace
}  // namespace microtome::store
