// N5, Neuroglancer's volumes, and stacks whose planes do not fit in memory. peers.py has sound files that
// others wrote.
#include <atomic>
#include <random>

#include "base/json.h"
#include "base/parallel.h"
#include "formats/pictures.h"
#include "formats/slices.h"

namespace microtome::formats {
namespace {

class ChunkedTest : public FolderTest {
 protected:
  // 3 x 2 x 2 voxels that count from 1, in a block for each plane.
  Path n5(const Path& at, const Json& more = Json::object()) {
    Json attributes{{"dimensions", {3, 2, 2}},
                    {"blockSize", {4, 2, 1}},
                    {"dataType", "uint8"},
                    {"compression", {{"type", "raw"}}}};
    attributes.update(more);
    for (int z = 0; z < 2; ++z) put(at / "0/0" / std::to_string(z), block(3) + plane(z));
    return put(at / "attributes.json", dump(attributes)).parent_path();
  }

  Path precomputed(const Json& more = Json::object()) {
    Json scale{{"key", "k"},
               {"size", {3, 2, 2}},
               {"chunk_sizes", {{4, 2, 1}}},
               {"resolution", {1000, 2000, 3000}},
               {"voxel_offset", {-1, 0, 5}},
               {"encoding", "raw"}};
    scale.update(more);
    put("p/k/-1-2_0-2_5-6", gzipped(plane(0)));
    put("p/k/-1-2_0-2_6-7.gz", gzipped(plane(1)));
    const Json info{
        {"type", "segmentation"}, {"data_type", "uint8"}, {"num_channels", 1}, {"scales", {scale}}};
    return put("p/info", dump(info)).parent_path();
  }

  static std::string block(std::uint32_t columns) {
    return big_endian(3) + big_endian(columns) + big_endian(2) + big_endian(1);
  }
  static std::string plane(int z) { return packed(counting<std::uint8_t>(6, 1 + (6 * z))); }
};

TEST_F(ChunkedTest, AnN5ContainersImagesAreSeriesOfWhichTheFinestLevelIsRead) {
  put("a/attributes.json", R"({"n5": "2.0.0", "pixelResolution": {"dimensions": [1, 2, 3], "unit": "um"}})");
  n5("a/setup0/timepoint0/s1");
  EXPECT_TRUE(refused(folder / "a", {"s0", "incomplete"}));
  n5("a/setup0/timepoint0/s0");
  EXPECT_EQ(loaded(folder / "a").stored(), counting(12, 1));
  EXPECT_FALSE(loaded(folder / "a/setup0/timepoint0/s1").volume.spacing_mm);
  n5("a/setup1/timepoint0/s0");
  EXPECT_TRUE(refused(folder / "a", {"--series setup1/timepoint0/s0"}));
  EXPECT_TRUE(
      near(loaded(folder / "a", {.series = "setup1/timepoint0/s0"}).volume.spacing_mm.value_or(Vec3()),
           {1e-3, 2e-3, 3e-3}));
}

TEST_F(ChunkedTest, N5AttributesMustAgreeAndNameWhatIsNotDepth) {
  const Json cosem{{"axes", {"z", "y", "x"}}, {"scale", {3, 2, 1}}, {"units", {"mm", "mm", "mm"}}};
  EXPECT_TRUE(near(loaded(n5("a", {{"transform", cosem}})).volume.spacing_mm.value_or(Vec3()), {1, 2, 3}));
  EXPECT_TRUE(refused(n5("a", {{"transform", cosem}, {"resolution", {3, 2, 1}}, {"units", "mm"}}),
                      {"two sizes", "--spacing"}));
  EXPECT_TRUE(refused(n5("a", {{"transform", cosem}, {"axes", {"z", "y", "x"}}}), {"different orders"}));
  EXPECT_TRUE(refused(n5("a", {{"numSlices", 1}, {"numFrames", 2}}), {"2 time points"}));
  EXPECT_FALSE(loaded(n5("a", {{"resolution", {3, 2, 1}}})).volume.spacing_mm);
}

TEST_F(ChunkedTest, DamagedMissingAndUnknownN5BlocksAreRefused) {
  EXPECT_TRUE(refused(n5("a", {{"compression", {{"type", "lz4"}}}}), {"N5", "lz4"}));
  for (const std::string& bad :
       {std::string(), block(3), block(2) + "1234", block(5) + "1234567890", block(3) + plane(1) + "7"}) {
    put(n5("a") / "0/0/1", bad);
    EXPECT_TRUE(refused(folder / "a", {"0/0/1", "damaged"}));
  }
  remove(folder / "a/0/0/1");
  EXPECT_TRUE(refused(folder / "a", {"1 of 2 chunks are absent"}));
}

TEST_F(ChunkedTest, PrecomputedChunksMayBeGzippedUnderEitherName) {
  const Loaded volume = loaded(precomputed());
  EXPECT_EQ(volume.stored(), counting(12, 1));
  EXPECT_TRUE(volume.volume.labels);
  EXPECT_TRUE(near(volume.volume.origin_mm.value_or(Vec3()), {-1e-3, 0, 15e-3}));
}

TEST_F(ChunkedTest, DamagedMissingAndUnknownPrecomputedChunksAreRefused) {
  EXPECT_TRUE(refused(precomputed({{"encoding", "compresso"}}), {"compresso", "not read"}));
  EXPECT_TRUE(refused(precomputed({{"key", "../k"}}), {"outside"}));
  EXPECT_TRUE(refused(precomputed({{"voxel_offset", {0, 0, 0}}}), {"2 of 2 chunks are absent"}));
  const Path chunk = put(precomputed() / "k/-1-2_0-2_5-6", "12345");
  EXPECT_TRUE(refused(folder / "p", {"5-6", "truncated"}));
  rename(chunk, Path(chunk) += ".br");
  EXPECT_TRUE(refused(folder / "p", {".br", "not read"}));
}

TEST_F(ChunkedTest, AShardThatIsCutShortOrHasAFlippedIndexGivesNoWrongVoxels) {
  const Json sharding{{"@type", "neuroglancer_uint64_sharded_v1"},
                      {"hash", "identity"},
                      {"preshift_bits", 0},
                      {"minishard_bits", 0},
                      {"shard_bits", 0},
                      {"data_encoding", "gzip"}};
  const Path volume = precomputed({{"sharding", sharding}});
  const std::string first = gzipped(plane(0));
  const std::string second = gzipped(plane(1));
  const std::uint64_t data = first.size() + second.size();
  const std::string shard = packed(std::vector{data, data + 48}) + first + second +
                            packed(std::vector<std::uint64_t>{0, 1, 0, 0, first.size(), second.size()});
  put("p/k/0.shard", shard);
  EXPECT_EQ(loaded(volume).stored(), counting(12, 1));
  for (std::size_t at = 0; at < shard.size(); ++at) {
    put("p/k/0.shard", shard.substr(0, at));
    EXPECT_FALSE(try_load(volume)) << at;
    std::string flipped = shard;
    flipped[at] ^= 1;
    put("p/k/0.shard", flipped);
    const Result<Loaded> read = try_load(volume);
    EXPECT_TRUE(!read || read->stored() == counting(12, 1)) << at;
  }
}

class WideSlices : public testing::TestWithParam<std::pair<std::array<std::uint32_t, 2>, std::size_t>> {};

TEST_P(WideSlices, AreReadInBoxesWithEachBlockDecodedOnce) {
  const auto& [block, memory_bytes] = GetParam();
  const Dims dims{1500, 1450, 32};
  const auto fill = [](const Box& box, std::span<std::byte> voxels) {
    for (std::size_t row = 0; row < std::size_t{box.size[1]} * box.size[2]; ++row) {
      const std::size_t first = box.start[0] + (3 * (box.start[1] + (row % box.size[1]))) +
                                (7 * (box.start[2] + (row / box.size[1])));
      for (std::size_t x = 0; x < box.size[0]; ++x)
        voxels[(row * box.size[0]) + x] = static_cast<std::byte>((first + x) % 251);
    }
  };
  std::atomic<std::uint64_t> decoded = 0;
  const auto decode = [&](const Box& box, std::span<std::byte> voxels) {
    EXPECT_EQ((box.start[0] % block[0]) + (box.start[1] % block[1]), 0);
    decoded += box.voxels();
    fill(box, voxels);
    return Result<>();
  };
  Reader reader{{.dims = dims}};
  std::vector<Series> series;
  Watch watch;
  ASSERT_TRUE(read_slices({"stack", {.memory_bytes = memory_bytes}, series, watch}, reader, {decode, block}));
  ASSERT_EQ(reader.access, Access::any_box);
  EXPECT_TRUE(for_each_box({{}, dims}, {800, 31, 32}, [&](const Box& box) -> Result<> {
    Bytes voxels(box.voxels());
    Bytes expected(box.voxels());
    MT_TRY(reader.read(box, voxels.span()));
    fill(box, expected.span());
    return text_of(voxels.view()) == text_of(expected.view()) ? Result<>() : fail(Code::damaged, "wrong");
  }));
  EXPECT_EQ(decoded, (Box{{}, dims}.voxels()));
}

// The first keeps its rows in memory, and the second spools them.
INSTANTIATE_TEST_SUITE_P(StripsAndTiles, WideSlices,
                         testing::Values(WideSlices::ParamType{{1500, 7}, 66 * kMiB},
                                         WideSlices::ParamType{{256, 256}, 4 * kMiB}));

}  // namespace
}  // namespace microtome::formats
