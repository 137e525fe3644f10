// The split, cut and merge of a slice, run in one thread.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>

#include "base/result.h"
#include "geometry/bricks.h"
#include "geometry/cut.h"
#include "geometry/extent.h"
#include "geometry/scratch.h"
#include "geometry/targets.h"

#include <hwy/targets.h>

namespace microtome::geometry {

inline constexpr std::array kTypes{VoxelType::uint8,   VoxelType::int16, VoxelType::uint16,
                                   VoxelType::float32, VoxelType::rgb8,  VoxelType::uint32};

// Runs each test on every instruction set that this CPU has.
class EveryTarget : public testing::TestWithParam<std::int64_t> {
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

// NOLINTBEGIN(bugprone-macro-parentheses): the argument is a name.
#define MT_ON_EVERY_TARGET(Suite)                                                           \
  using Suite = EveryTarget;                                                                \
  INSTANTIATE_TEST_SUITE_P(, Suite, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()), \
                           [](const auto& target) { return hwy::TargetName(target.param); })

// NOLINTEND(bugprone-macro-parentheses)

// Appends the blob of the extent that holds a box.
using BlobSource = std::function<void(const Box&, Bytes&)>;

inline BlobSource dense_blobs(VoxelType type, const Dims& dims, ByteView voxels) {
  return [=](const Box& box, Bytes& out) { encode_extent(type, voxels, {.size = dims}, box, out); };
}

struct Tile {
  ExtentId extent = 0;
  std::vector<std::byte> padded;  // With exactly the 64 bytes that `merge` may read past the end.

  Tile(ExtentId id, ByteView bytes) : extent(id), padded(bytes.size() + 64) {
    std::ranges::copy(bytes, padded.begin());
  }
  [[nodiscard]] ByteView bytes() const { return ByteView(padded).first(padded.size() - 64); }
};

// `cut` is a Cut or a Reformat.
std::vector<Tile> cut_all(const Shape& shape, const auto& cut, const BlobSource& blobs) {
  constexpr std::size_t kBatch = 5;
  const Grid grid = grid_of(shape, cut.level());
  const std::vector<ExtentId> plan = cut.plan();
  std::array<Scratch<std::byte>, kBatch> slots;
  Bytes stream;
  for (std::size_t first = 0; first < plan.size(); first += kBatch) {
    std::vector<ExtentView> batch;
    for (const ExtentId extent : std::span(plan).subspan(first, std::min(kBatch, plan.size() - first))) {
      Bytes blob;
      blobs(grid.box(grid.cell(extent)), blob);
      const ByteView packed = decode_extent(shape.type, blob.view()).value();
      std::byte* slot = slots[batch.size()].reserve(packed.size());
      store_extent(packed, slot);
      batch.push_back({extent, slot});
    }
    cut.cut_tiles(batch, stream);
  }
  std::vector<Tile> tiles;
  for (ByteReader reader(stream.view()); !reader.done();) {
    const auto header = reader.get<TileHeader>();
    EXPECT_LE(header.bytes, kMaxBlobBytes);
    tiles.emplace_back(header.extent, reader.take(header.bytes));
  }
  return tiles;
}

// Merges in a shuffled order, into an image that starts as rubbish.
template <class AnyCut>
std::vector<std::byte> merge_all(const AnyCut& cut, std::vector<Tile> tiles) {
  std::ranges::shuffle(tiles, std::mt19937(tiles.size()));
  std::vector<std::byte> image(cut.image_bytes(), std::byte{0xA5});
  typename AnyCut::Canvas canvas(cut, image);
  for (const Tile& tile : tiles) EXPECT_TRUE(canvas.merge(tile.extent, tile.bytes()));
  const Result<> finished = canvas.finish();
  EXPECT_TRUE(finished) << finished.error().message;
  return image;
}

}  // namespace microtome::geometry
