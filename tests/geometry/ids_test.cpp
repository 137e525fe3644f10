// uint64 holds ids, so every way to cut it must give whole ones.
#include "geometry/dice.h"
#include "geometry/levels.h"
#include "geometry/support.h"
#include "reference/reference.h"

namespace microtome::geometry {
namespace {

constexpr VoxelType kIds = VoxelType::uint64;

// Any bits at all, or a few ids that differ in one word each.
Bytes any_ids(Dice& dice, const Dims& dims) {
  const bool few = dice.below(2) == 0;
  Bytes ids;
  for (std::uint64_t i = 0; i < Box{.size = dims}.voxels(); ++i) {
    ids.put(few ? UINT64_MAX - (std::uint64_t{1} << 16 * dice.below(4))
                : std::uint64_t{dice.below(UINT32_MAX)} << 32 | dice.below(UINT32_MAX));
  }
  return ids;
}

MT_ON_EVERY_TARGET(Ids);
TEST_P(Ids, SlicesAndLevelsMatchTheReference) {
  std::uint32_t checked = 0;
  for (std::uint32_t seed = first_seed(GetParam()); seed < first_seed(GetParam()) + 8; ++seed) {
    Dice dice(seed);
    const Shape shape{dice.dims(), kIds};
    const Bytes ids = any_ids(dice, shape.dims);
    const reference::DenseScan scan{kIds, shape.dims, ids.view(), true};
    Bytes half(Box{.size = halved(shape.dims, {1, 1, 1})}.voxels() * voxel_bytes(kIds));
    halve(kIds, true, ids.view(), {.size = shape.dims}, {.size = shape.dims}, half.span(), {1, 1, 1});
    ASSERT_TRUE(std::ranges::equal(half.view(), reference::level_voxels(scan, 1).view())) << seed;
    for (int turn = 0; turn < 12; ++turn) {
      SliceRequest request =
          (dice.*(turn % 3 == 0 ? &Dice::aligned_request : &Dice::request))(shape.dims, false);
      request.interp = dice.pick({Interp::automatic, Interp::nearest});
      const Result<Cut> cut = Cut::make(shape, request);
      if (!cut) continue;  // Parallel steps.
      ++checked;
      const auto tiles = cut_all(shape, *cut, dense_blobs(kIds, shape.dims, ids.view()));
      ASSERT_TRUE(std::ranges::equal(merge_all(*cut, tiles), reference::slice(scan, request).view())) << seed;
    }
  }
  EXPECT_GT(checked, 60U);
}

TEST(IdsOf64Bits, AreNeverBlendedAndHaveNoRoundedFill) {
  const auto is_cut = [](auto change) {
    SliceRequest request{
        .u = {1, 0, 0}, .v = {0, 1, 0}, .width = 9, .height = 9, .interp = Interp::automatic};
    change(request);
    return Cut::make({{9, 9, 9}, kIds}, request).has_value();
  };
  EXPECT_TRUE(is_cut([](SliceRequest& request) { request.fill = 0x1p53 - 1; }));
  EXPECT_FALSE(is_cut([](SliceRequest& request) { request.fill = 0x1p53; }));
  EXPECT_FALSE(is_cut([](SliceRequest& request) { request.interp = Interp::linear; }));
  EXPECT_FALSE(is_cut([](SliceRequest& request) { request.slab = SlabMode::max; }));
}

}  // namespace
}  // namespace microtome::geometry
