#include "base/checksum.h"
#include "geometry/blob_length.h"
#include "geometry/support.h"
#include "reference/phantom.h"

namespace microtome::geometry {
namespace {

constexpr Box kWhole{{0, 0, 0}, {32, 32, 32}};

Bytes noise(VoxelType type, const Box& box) {
  Bytes voxels(box.voxels() * voxel_bytes(type));
  reference::fill_noise(type, 3, box, voxels.span());
  return voxels;
}

Bytes phantom(const Box& box) {
  Bytes voxels(box.voxels() * 2);
  reference::fill_phantom(3, box, voxels.span());
  return voxels;
}

Bytes blob_of(VoxelType type, ByteView voxels, const Box& box, BlobFormats formats = BlobFormats::padded) {
  Bytes blob;
  encode_extent(type, voxels, box, box, blob, formats);
  return blob;
}

// From a buffer of exactly the blob's size, so that a sanitizer sees any read past it.
Result<ByteView> decode(VoxelType type, ByteView blob) {
  const std::vector<std::byte> exact(blob.begin(), blob.end());
  return decode_extent(type, exact);
}

MT_ON_EVERY_TARGET(Blobs);

TEST_P(Blobs, RebuildAnyBoxOfAScan) {
  const Box scan{.size = {70, 33, 40}};
  const Grid grid = grid_of({scan.size}, 0);
  for (const VoxelType type : kTypes) {
    const Bytes voxels = noise(type, scan);
    for (const Box& box : {scan, Box{{30, 1, 31}, {35, 31, 2}}, Box{{69, 32, 39}, {1, 1, 1}}}) {
      std::vector<std::byte> copy(box.voxels() * voxel_bytes(type));
      for (ExtentId id = 0; id < grid.size(); ++id) {
        Bytes blob;
        encode_extent(type, voxels.view(), scan, grid.box(grid.cell(id)), blob);
        ASSERT_TRUE(copy_extent(type, blob.view(), grid.box(grid.cell(id)), copy, box));
      }
      EXPECT_TRUE(std::ranges::equal(copy, noise(type, box).view())) << type_name(type);
    }
  }
}

TEST_P(Blobs, KeepEveryWidthOfResidual) {
  std::mt19937 random(1);
  for (std::uint32_t bits = 1; bits <= 16; ++bits) {
    for (std::size_t smooth_axes = 0; smooth_axes < 3; ++smooth_axes) {
      std::vector<std::uint16_t> words(kWhole.voxels());
      for (std::size_t i = 33; i < words.size(); ++i) {
        const std::array<int, 3> guesses{words[i - 1], words[i - 32],
                                         words[i - 1] + words[i - 32] - words[i - 33]};
        words[i] = static_cast<std::uint16_t>(guesses.at(smooth_axes) + (random() >> (32 - bits)) -
                                              (1U << (bits - 1)));
      }
      const ByteView voxels = std::as_bytes(std::span(words));
      const Bytes blob = blob_of(VoxelType::uint16, voxels, kWhole);
      EXPECT_LE(blob.size(), (words.size() * (bits == 15 ? 16 : bits) / 8) + 2200) << bits;
      std::vector<std::byte> copy(voxels.size());
      ASSERT_TRUE(copy_extent(VoxelType::uint16, blob.view(), kWhole, copy, kWhole));
      EXPECT_TRUE(std::ranges::equal(copy, voxels)) << bits;
    }
  }
}

TEST_P(Blobs, HaveTheDocumentedSizes) {
  for (const VoxelType type : kTypes) {
    const std::size_t size = blob_of(type, noise(type, kWhole).view(), kWhole).size();
    EXPECT_LE(size, std::min(kMaxBlobBytes, extent_bytes(type) * 107 / 100));
    const Box edge{.size = {5, 32, 7}};
    EXPECT_LE(blob_of(type, std::vector(edge.voxels() * voxel_bytes(type), std::byte{9}), edge).size(), 9U);
  }
}

// A brick takes one line if its words lie within 255 of an even base, and two if not.
TEST_P(Blobs, ComeBackFromMemoryAndTakeLessOfItWhenSmooth) {
  for (const VoxelType type : {VoxelType::uint16, VoxelType::int16}) {
    for (const int least : {0, 1, 1001, 32700, 65278, -100}) {
      for (const int range : {254, 255, 256, 257}) {
        std::vector<std::uint16_t> words(kWhole.voxels(), least);
        for (std::size_t i = 0; i < words.size(); i += 3) words[i] += i % 2 == 0 ? range : i % range;
        const Bytes blob = blob_of(type, std::as_bytes(std::span(words)), kWhole);
        const ByteView packed = decode(type, blob.view()).value();
        const bool wraps = least == (type == VoxelType::int16 ? 32700 : -100);
        EXPECT_EQ(packed.size() - (2 * kLineBytes),
                  wraps || range + (least & 1) > 255 ? 65 * kKiB : 33 * kKiB)
            << least << " " << range;
        Bytes again;
        encode_packed_extent(type, packed.data(), 32, again);
        EXPECT_TRUE(std::ranges::equal(again.view(), blob.view())) << least << " " << range;
      }
    }
  }
}

// Stored blobs must stay readable, so a change that fails this needs a new format number.
TEST_P(Blobs, AreFormatOneOnEveryInstructionSet) {
  const Box edge{.size = {20, 31, 3}};
  std::uint32_t crc = crc32(blob_of(VoxelType::uint16, phantom(kWhole).view(), kWhole).view());
  const auto add = [&](VoxelType type) {
    crc = crc32(blob_of(type, noise(type, edge).view(), edge).view(), crc);
  };
  std::ranges::for_each(std::span(kTypes).first(5), add);
  EXPECT_EQ(crc, 2162528036U);
  add(VoxelType::uint32);
  EXPECT_EQ(crc, 1772968683U);
}

TEST_P(Blobs, AreRefusedIfCutShortPaddedOrOfAnotherType) {
  const Box thin{.size = {32, 32, 1}};
  for (const VoxelType type : kTypes) {
    for (const Bytes& voxels :
         {noise(type, thin), Bytes(std::vector<std::byte>(thin.voxels() * voxel_bytes(type)))}) {
      Bytes blob = blob_of(type, voxels.view(), thin);
      EXPECT_TRUE(decode(type, blob.view()));
      EXPECT_FALSE(decode(type == VoxelType::int16 ? VoxelType::uint16 : VoxelType::int16, blob.view()));
      for (std::size_t size = 0; size < blob.size(); size += size < 80 || size + 80 > blob.size() ? 1 : 61) {
        ASSERT_EQ(decode(type, blob.view().first(size)).error().code, Code::damaged);
      }
      blob.put(std::byte{0});
      EXPECT_FALSE(decode(type, blob.view()));
    }
  }
}

// Each byte of the phantom's voxels serves as one byte of any type's.
Bytes smooth(VoxelType type, const Box& box) {
  const Bytes words = phantom(box);
  Bytes voxels;
  for (std::size_t at = 0; at < box.voxels() * voxel_bytes(type); ++at)
    voxels.put(words.data()[2 * (at / voxel_bytes(type)) + 1]);
  return voxels;
}

TEST_P(Blobs, OfAnySizeDecodeAsPaddedOnesDoAndAreNoLongerThanTheirVoxels) {
  std::mt19937 random(3);
  std::set<int> formats;
  for (int turn = 0; turn < 600; ++turn) {
    const VoxelType type = kTypes.at(turn % kTypes.size());
    Box box;
    for (std::uint32_t& side : box.size)
      side = std::array{1U, 32U, 1 + static_cast<std::uint32_t>(random() % 32)}.at(random() % 3);
    const Bytes voxels = random() % 3 == 0 ? noise(type, box) : smooth(type, box);
    Bytes blob = blob_of(type, voxels.view(), box, BlobFormats::any);
    const Bytes padded = blob_of(type, voxels.view(), box);
    ASSERT_EQ(padded.data()[0], std::byte{1});
    formats.insert(static_cast<int>(blob.data()[0]));
    EXPECT_LE(blob.size(), voxels.size() + 5);
    std::vector<std::byte> copy(voxels.size());
    ASSERT_TRUE(copy_extent(type, blob.view(), box, copy, box));
    ASSERT_TRUE(std::ranges::equal(copy, voxels.view())) << turn;
    Bytes again;
    encode_packed_extent(type, decode(type, blob.view()).value().data(), box.size[2], again);
    ASSERT_TRUE(std::ranges::equal(again.view(), padded.view())) << turn;

    const std::size_t size = blob.size();
    EXPECT_FALSE(decode(type, blob.view().first(random() % size)));
    EXPECT_FALSE(decode(type == VoxelType::int16 ? VoxelType::uint16 : VoxelType::int16, blob.view()));
    blob.put(std::byte{0});
    EXPECT_FALSE(decode(type, blob.view()));
    EXPECT_EQ(blob_length(blob.view()), size);
    blob.data()[random() % std::min<std::size_t>(size, 12)] = static_cast<std::byte>(random() % 40);
    std::ignore = decode(type, blob.view().first(size));  // For the sanitizers.
  }
  EXPECT_EQ(formats, (std::set{1, 2, 3}));
}

TEST_P(Blobs, OfAPlaneHaveOneSizeOnEveryAxis) {
  const Box flat{.size = {32, 32, 1}};
  const Bytes voxels = phantom(flat);
  const std::size_t size = blob_of(VoxelType::uint16, voxels.view(), flat).size();
  for (const Dims& dims : {Dims{1, 32, 32}, Dims{32, 1, 32}})
    EXPECT_EQ(blob_of(VoxelType::uint16, voxels.view(), {{}, dims}, BlobFormats::any).size(), size + 2);
}

// As for format 1.
TEST_P(Blobs, AreFormatsTwoAndThreeOnEveryInstructionSet) {
  std::uint32_t crc = 0;
  for (const Box box : {Box{.size = {3, 20, 31}}, Box{.size = {32, 2, 32}}, Box{.size = {9, 9, 9}}}) {
    crc = crc32(blob_of(VoxelType::uint16, phantom(box).view(), box, BlobFormats::any).view(), crc);
    crc = crc32(blob_of(VoxelType::rgb8, noise(VoxelType::rgb8, box).view(), box, BlobFormats::any).view(),
                crc);
  }
  EXPECT_EQ(crc, 1560392872U);
}

TEST_P(Blobs, StayInBoundsWhenCorrupted) {
  std::mt19937 random(2);
  const Box thin{.size = {32, 32, 2}};
  int refused = 0;
  for (int turn = 0; turn < 500; ++turn) {
    Bytes blob = blob_of(VoxelType::uint16, phantom(thin).view(), thin);
    blob.data()[random() % 130] = static_cast<std::byte>(random());
    refused += decode(VoxelType::uint16, blob.view()) ? 0 : 1;
  }
  EXPECT_GT(refused, 400);  // A changed width code almost always changes the length.
}

}  // namespace
}  // namespace microtome::geometry
