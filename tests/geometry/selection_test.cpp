#include "geometry/selection.h"

#include <gtest/gtest.h>

#include <random>

namespace microtome::geometry {
namespace {

// Each voxel holds its own place, so a box says where it came from.
std::uint32_t value_at(const Dims& at) { return at[0] | at[1] << 10U | at[2] << 20U; }

Bytes voxels_of(const Selection& picked) {
  Bytes voxels;
  const auto at = [&](std::size_t axis, std::uint32_t index) {
    return picked.start[axis] + (index * picked.step[axis]);
  };
  for (std::uint32_t z = 0; z < picked.size[2]; ++z) {
    for (std::uint32_t y = 0; y < picked.size[1]; ++y) {
      for (std::uint32_t x = 0; x < picked.size[0]; ++x) voxels.put(value_at({at(0, x), at(1, y), at(2, z)}));
    }
  }
  return voxels;
}

TEST(Crop, PiecesAndBlobsGiveTheSelectionFromOnlyTheExtentsThatHoldIt) {
  const Shape shape{{94, 63, 70}, VoxelType::uint32};
  const Grid grid = grid_of(shape, 0);
  const Bytes volume = voxels_of({.size = shape.dims});
  std::vector<Bytes> blobs(grid.size());
  for (ExtentId id = 0; id < grid.size(); ++id)
    encode_extent(shape.type, volume.view(), {{}, shape.dims}, grid.box(grid.cell(id)), blobs[id]);

  for (std::uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    Selection selection;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      selection.start[axis] = random() % shape.dims[axis];
      selection.step[axis] = seed % 2 == 0 ? 1 : 1 + (random() % 40);
      selection.size[axis] =
          1 + (random() % ((shape.dims[axis] - 1 - selection.start[axis]) / selection.step[axis] + 1));
    }
    const Crop crop = Crop::make(shape, selection).value();
    const Crop on_node = Crop::decode(crop.encode().view()).value();
    Bytes from_pieces(crop.bytes());
    Bytes from_blobs(crop.bytes());
    std::size_t bytes = 0;
    for (const ExtentId id : crop.plan()) {
      Bytes piece;
      on_node.cut_piece(id, decode_extent(shape.type, blobs[id].view()).value().data(), piece);
      EXPECT_GT(piece.size(), 0);
      bytes += piece.size();
      ASSERT_TRUE(crop.paste_piece(id, piece.view(), from_pieces.span()));
      ASSERT_TRUE(crop.paste_blob(id, blobs[id].view(), from_blobs.span()));
    }
    EXPECT_EQ(bytes, crop.bytes());
    EXPECT_TRUE(std::ranges::equal(from_pieces.view(), voxels_of(selection).view())) << seed;
    EXPECT_TRUE(std::ranges::equal(from_blobs.view(), from_pieces.view())) << seed;
  }
}

TEST(Crop, RefusesWhatIsNotInTheScan) {
  const Shape shape{{94, 63, 70}};
  EXPECT_FALSE(Crop::make(shape, {.level = 1, .size = {1, 1, 1}}));
  EXPECT_FALSE(Crop::make(shape, {.size = {1, 0, 1}}));
  EXPECT_FALSE(Crop::make(shape, {.size = {1, 1, 1}, .step = {1, 0, 1}}));
  EXPECT_FALSE(Crop::make(shape, {.size = {3, 1, 1}, .step = {1U << 31, 1, 1}}));
  const Crop crop = Crop::make(shape, {.size = {2, 2, 2}}).value();
  EXPECT_EQ(crop.piece_bytes(1) + crop.piece_bytes(UINT32_MAX), 0);
  Bytes voxels(crop.bytes());
  EXPECT_FALSE(crop.paste_piece(0, Bytes(3).view(), voxels.span()));
}

}  // namespace
}  // namespace microtome::geometry
