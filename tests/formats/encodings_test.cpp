// Encoded and filtered chunks, written without the code under test. peers.py compares with other libraries.
#include <blosc.h>
#include <bzlib.h>
#include <malloc.h>

#include <list>

#include "base/json.h"
#include "formats/decompress.h"
#include "formats/pictures.h"

namespace microtome::formats {
namespace {

class Encodings : public FolderTest {
 protected:
  // One chunk of 3 x 2 x 1.
  Path precomputed(const char* encoding, const char* type, const std::string& chunk, int channels = 1,
                   const Json& block = {2, 2, 1}) {
    const Json scale{{"key", "k"},
                     {"size", {3, 2, 1}},
                     {"resolution", {1, 1, 1}},
                     {"chunk_sizes", {{4, 4, 4}}},
                     {"encoding", encoding},
                     {"compressed_segmentation_block_size", block}};
    put("p/k/0-3_0-2_0-1", chunk);
    return put("p/info", dump({{"data_type", type}, {"num_channels", channels}, {"scales", {scale}}}))
        .parent_path();
  }

  Path segmentation(const std::vector<std::uint32_t>& words) {
    return precomputed("compressed_segmentation", "uint32", packed(words));
  }

  Path zarr(const char* filters, const std::string& chunk, const char* type = "<u2") {
    put("z/0.0.0", chunk);
    const Json array{{"shape", {1, 1, 3}}, {"chunks", {1, 1, 3}},   {"dtype", type},
                     {"order", "C"},       {"compressor", nullptr}, {"filters", Json::parse(filters)}};
    return put("z/.zarray", dump(array)).parent_path();
  }

  // The first block has the ids 7 and 9 at one bit each, and the second only 5.
  const std::vector<std::uint32_t> two_blocks{1, 0x0100'0005, 4, 7, 7, 0b0110, 7, 9, 5};
};

TEST_F(Encodings, ASegmentationsBlocksMayPassTheChunksEdge) {
  const Values expected{7, 9, 5, 9, 7, 5};
  EXPECT_EQ(loaded(segmentation(two_blocks)).stored(), expected);
  EXPECT_EQ(loaded(precomputed("compressed_segmentation", "uint32", gzipped(packed(two_blocks)))).stored(),
            expected);
}

TEST_F(Encodings, ADamagedSegmentationIsRefused) {
  const std::string whole = packed(two_blocks);
  for (std::size_t bytes = 0; bytes < whole.size(); ++bytes) {
    EXPECT_TRUE(refused(precomputed("compressed_segmentation", "uint32", whole.substr(0, bytes)),
                        {"0-3_0-2_0-1", "damaged"}));
  }
  for (const auto& [at, word] : {std::pair(0, 0U),
                                 {0, ~0U},
                                 {1, 0x0300'0005},
                                 {1, 0x4000'0005},
                                 {1, 0x0100'0007},
                                 {1, 0},
                                 {2, 8},
                                 {2, ~0U},
                                 {3, 0xFF'FFFF}}) {
    std::vector<std::uint32_t> words = two_blocks;
    words.at(at) = word;
    EXPECT_TRUE(refused(segmentation(words), {"damaged"})) << at << ' ' << word;
  }
}

TEST_F(Encodings, AnEncodingMustSuitItsVolume) {
  EXPECT_TRUE(refused(precomputed("compressed_segmentation", "uint8", ""), {"cannot hold", "uint8"}));
  EXPECT_TRUE(refused(precomputed("jpeg", "uint8", "", 2), {"cannot hold 2 channels"}));
  EXPECT_TRUE(refused(precomputed("png", "float32", ""), {"cannot hold"}));
  for (const Json& block : {Json{1ULL << 39, 1ULL << 39, 1ULL << 39}, Json{8, 8}, Json{8, 0, 8}})
    EXPECT_TRUE(refused(precomputed("compressed_segmentation", "uint64", "", 1, block), {"info"}));
}

TEST_F(Encodings, APicturesColoursAreChannels) {
  EXPECT_EQ(loaded(precomputed("png", "uint8", grey_png(1))).stored(), counting(6, 1));
  const Path colours = precomputed("png", "uint8", png_file(packed(counting<std::uint8_t>(18)), 2), 3);
  EXPECT_EQ(loaded(colours, {.channel = 1}).stored(), (Values{1, 4, 7, 10, 13, 16}));
}

TEST_F(Encodings, ADamagedOrUnsuitablePictureIsRefused) {
  const std::string png = grey_png(1);
  for (std::size_t bytes = 0; bytes < png.size(); ++bytes)
    EXPECT_TRUE(refused(precomputed("png", "uint8", png.substr(0, bytes)), {"0-3_0-2_0-1", "damaged"}));
  EXPECT_TRUE(refused(precomputed("png", "uint16", png), {"not of its chunk's size"}));
  EXPECT_TRUE(
      refused(precomputed("png", "uint8", png_file(std::string(6, 0), 3, 8, "abc")), {"size and type"}));
  EXPECT_TRUE(refused(precomputed("jpeg", "uint8", png), {"JPEG", "damaged"}));
}

TEST_F(Encodings, ZarrsFiltersAreUndoneLastFirst) {
  std::string shuffled{2, -1, 3, 1, -1, 0};  // The differences 258, -1 and 3.
  std::string compressed(100, 0);
  unsigned bytes = compressed.size();
  ASSERT_EQ(BZ2_bzBuffToBuffCompress(compressed.data(), &bytes, shuffled.data(), shuffled.size(), 1, 0, 0),
            BZ_OK);
  const char* filters =
      R"([{"id": "delta", "dtype": "<u2"}, {"id": "shuffle", "elementsize": 2}, {"id": "bz2"}])";
  EXPECT_EQ(loaded(zarr(filters, compressed.substr(0, bytes))).stored(), (Values{258, 257, 260}));
  EXPECT_TRUE(refused(zarr(filters, compressed.substr(0, bytes - 5)), {"0.0.0", "damaged"}));
}

TEST_F(Encodings, DifferencesMayBeNarrowerThanTheValues) {
  const char* delta = R"([{"id": "delta", "dtype": "<u2", "astype": "|i1"}])";
  EXPECT_EQ(loaded(zarr(delta, {127, 127, -4})).stored(), (Values{127, 254, 250}));
  EXPECT_TRUE(refused(zarr(delta, "123456"), {"6 bytes instead of 3"}));
}

TEST_F(Encodings, FiltersThatCannotBeUndoneAreRefused) {
  EXPECT_TRUE(refused(zarr(R"([{"id": "shuffle"}])", "123456"), {"within an element"}));
  EXPECT_TRUE(
      refused(zarr(R"([{"id": "shuffle"}, {"id": "delta", "dtype": "<u2"}])", ""), {"after another"}));
  EXPECT_TRUE(refused(zarr(R"([{"id": "delta", "dtype": "<u4"}])", ""), {"uint32", "uint16"}));
  EXPECT_TRUE(refused(zarr(R"([{"id": "delta", "dtype": "<f4", "astype": "<i2"}])", "", "<f4"), {"int16"}));
  EXPECT_TRUE(refused(zarr(R"([{"id": "quantize"}])", ""), {"quantize", "not supported"}));
}

TEST(Blosc, LeavesNoHolesBetweenWhatItsCallerKeeps) {
  const std::vector<std::uint16_t> values(128 * kKiB, 7);
  Bytes chunk(std::as_bytes(std::span(values)));
  Bytes coded(chunk.size() + BLOSC_MAX_OVERHEAD);
  coded.resize(blosc_compress_ctx(5, BLOSC_SHUFFLE, 2, chunk.size(), chunk.data(), coded.data(), coded.size(),
                                  "lz4", 0, 1));
  const std::size_t before = mallinfo2().arena;
  std::list<Bytes> kept;
  for (std::size_t k = 0; k < 400; ++k) {
    kept.emplace_back(16 * (1 + (k % 5)));
    ASSERT_EQ(decompress(Compression::blosc, coded.span(), chunk.span()), chunk.size());
  }
  EXPECT_LT(mallinfo2().arena, before + (4 * kMiB));
}

}  // namespace
}  // namespace microtome::formats
