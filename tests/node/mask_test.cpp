#include "ops/mask.h"

#include <gtest/gtest.h>

namespace microtome::ops {
namespace {

TEST(Mask, GivesItsLabelsBackAndNeverCoversMoreThanItsPiece) {
  const std::array<std::int16_t, 12> labels{-1, -1, 5, -1, 5, 5, -1, 5, 5, 7, 5, -1};
  Bytes code;
  Mask::encode(VoxelType::int16, std::as_bytes(std::span(labels)), 3, code);
  const auto expand = [](const Mask& mask) {
    std::vector<std::int64_t> voxels;
    for (const Mask::Run& run : mask.runs)
      voxels.insert(voxels.end(), run.end - (voxels.size() % 3), mask.labels.at(run.label));
    return voxels;
  };
  EXPECT_TRUE(std::ranges::equal(expand(Mask::decode(code.view(), {3, 2, 2}).value()), labels));
  for (const Dims& size : {Dims{2, 2, 2}, Dims{4, 2, 2}, Dims{3, 2, 1}, Dims{3, 2, 3}})
    EXPECT_FALSE(Mask::decode(code.view(), size));
  for (std::size_t bit = 0; bit < 8 * code.size(); ++bit) {
    Bytes damaged(code.view());
    damaged.span()[bit / 8] ^= std::byte{1} << (bit % 8);
    if (const auto mask = Mask::decode(damaged.view(), {3, 2, 2}); mask && !mask->runs.empty()) {
      EXPECT_EQ(expand(*mask).size(), labels.size());
    }
  }
}

}  // namespace
}  // namespace microtome::ops
