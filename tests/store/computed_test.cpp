// Computed disks, against the real thing.
#include "geometry/extent.h"
#include "geometry/pyramid.h"
#include "reference/phantom.h"
#include "reference/reference.h"
#include "store/computed_blobs.h"
#include "store/memory_store.h"

namespace microtome::store {
namespace {

constexpr std::uint32_t kSeed = reference::kRepeating + 31'000;
const geometry::Shape kShape{{288, 96, 64}, VoxelType::uint16, 6};

std::string computed_bytes(const ComputedBlob& blob) {
  std::string bytes(computed::length_of(blob), '\0');
  computed::compute(blob, std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

class ComputedDisks : public MemoryStore {
 protected:
  ComputedDisks() { options.cluster_id = "computed-c"; }

  Result<> write_all(Store& target, bool one_is_other = false) const {
    const auto writer = MT_TRY(target.write(1, arrangement));
    for (const ComputedBlob& blob : blobs) {
      std::string bytes = computed_bytes(blob);
      if (one_is_other && blob.extent == 50) bytes.back() ^= 1;
      MT_TRY(writer->append(std::array{Blob{blob.extent, bytes_of(bytes)}}));
    }
    return writer->seal();
  }
  // Those that can be read, and have the right bytes.
  std::vector<ExtentId> right() {
    std::vector<ExtentId> found;
    read_all(*store, {1, extents}, [&](const Found& one) {
      if (one.outcome == Outcome::ok && text_of(one.blob) == computed_bytes(blobs.at(one.extent)))
        found.push_back(one.extent);
    });
    std::ranges::sort(found);
    return found;
  }
  std::size_t real_bytes() {
    std::size_t bytes = 0;
    for (const Path& disk : options.disks) {
      for (const auto& [path, text] : files->durable(disk / "segments")) bytes += text.size();
    }
    return bytes;
  }

  const Arrangement arrangement{2, {.run = 4}};
  const std::vector<ExtentId> extents = range(0, geometry::extent_count(kShape));
  const std::vector<ComputedBlob> blobs = computed::blobs_of(kShape, kSeed, extents);
};

TEST_F(ComputedDisks, HaveTheReferencesVoxelsAtEveryLevelAndAnIngestsBlobs) {
  ASSERT_TRUE(computed::check_shape(kShape));
  Bytes full(Box{{}, kShape.dims}.voxels() * 2);
  reference::fill_phantom(kSeed, {{}, kShape.dims}, full.span());
  for (std::uint32_t level = 0; level < kShape.levels; ++level) {
    const geometry::Grid grid = geometry::grid_of(kShape, level);
    const Bytes wanted = reference::level_voxels({kShape.type, kShape.dims, full.view()}, level);
    Bytes voxels(wanted.size());
    for (ExtentId extent = grid.first; grid.holds(extent); ++extent) {
      const Box box = grid.box(grid.cell(extent));
      const std::string blob = computed_bytes(blobs.at(extent));
      ASSERT_TRUE(geometry::copy_extent(kShape.type, bytes_of(blob), box, voxels.span(), {{}, grid.dims}));
      if (box.size != Dims{32, 32, 32}) continue;
      Bytes ingested;
      geometry::encode_extent(kShape.type, wanted.view(), {{}, grid.dims}, box, ingested);
      ASSERT_EQ(text_of(ingested.view()), blob) << extent;
    }
    EXPECT_EQ(text_of(voxels.view()), text_of(wanted.view())) << level;
  }
  EXPECT_FALSE(computed::check_shape({{288, 96, 65}, VoxelType::uint16, 6}));
}

TEST_F(ComputedDisks, ShowWhatRealOnesDoAndTakeNoRoom) {
  ASSERT_TRUE(store->plant(1, arrangement, blobs));
  restart();
  EXPECT_EQ(right(), extents);
  EXPECT_LE(real_bytes(), 2 * kBlockBytes);
  StoreOptions real_options = options;
  real_options.cluster_id = "c";
  real_options.files = std::make_shared<MemoryFiles>();
  const auto real = Store::open(real_options).value();
  EXPECT_EQ(real->plant(1, arrangement, blobs).error().code, Code::invalid);
  ASSERT_TRUE(write_all(*real));
  EXPECT_EQ(store->held(1).extents, real->held(1).extents);
  for (std::size_t disk = 0; disk < 2; ++disk)
    EXPECT_EQ(store->status()[disk].used_bytes, real->status()[disk].used_bytes);
  restart_and_scrub();
  EXPECT_EQ(store->extents(1), extents);
}

TEST_F(ComputedDisks, KeepOnlyAListOfWhatARepairWrites) {
  ASSERT_TRUE(write_all(*store));
  EXPECT_LE(real_bytes(), 2 * kBlockBytes);
  EXPECT_EQ(right(), extents);
}

TEST_F(ComputedDisks, KeepTheBytesOfASegmentThatTheyCannotCompute) {
  ASSERT_TRUE(write_all(*store, true));
  EXPECT_GT(real_bytes(), kMiB);
  std::vector<ExtentId> others = extents;
  std::erase(others, 50);
  EXPECT_EQ(right(), others);
  EXPECT_EQ(store->extents(1), extents);
}

TEST_F(ComputedDisks, AreTrimmed) {
  ASSERT_TRUE(store->plant(1, arrangement, blobs));
  for (const ExtentId end : {130, 20}) {
    ASSERT_TRUE(store->trim(1, [&](ExtentId extent) { return extent < end; }));
    restart();
    EXPECT_EQ(right(), range(0, end));
    EXPECT_EQ(store->extents(1), range(0, end));
  }
}

TEST_F(ComputedDisks, AreForeignToRealNodesAndRealOnesToThem) {
  ASSERT_TRUE(store->plant(1, arrangement, blobs));
  options.cluster_id = "c";
  restart();
  EXPECT_EQ(state(0), "foreign");
  EXPECT_TRUE(store->versions().empty());

  files = std::make_shared<MemoryFiles>();
  restart();
  ASSERT_TRUE(write_all(*store));
  options.cluster_id = "computed-c";
  restart();
  EXPECT_EQ(state(0), "foreign");
  EXPECT_TRUE(store->versions().empty());
}

}  // namespace
}  // namespace microtome::store
