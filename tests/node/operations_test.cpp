// What every operation on a node owes the other clients.
#include <gtest/gtest.h>

#include "geometry/cut_code.h"
#include "geometry/reformat.h"
#include "ops/box.h"

namespace microtome::ops {
namespace {

using geometry::Crop;

const geometry::Shape kShape{{1000, 1000, 1000}};

TEST(Operations, EachStopsWhenEitherAllowanceIsSpent) {
  const SliceRequest request{.width = 900, .height = 20, .curve = Curve{{{450, 0, 0}, {450, 20, 1}}, 1}};
  const std::map<std::string, std::string> orders{
      {"slice", std::string(text_of(geometry::encode_cut(kShape, request).view()))},
      {"reformat",
       std::string(text_of(geometry::Reformat::encode({.volume = {kShape.dims}}, request).view()))},
      {"box", std::string(text_of(Crop::make(kShape, {.size = {900, 20, 1}})->encode().view()))}};
  std::vector<std::uint16_t> noise(geometry::kExtentVoxels);
  std::ranges::generate(noise, [next = 0]() mutable { return mix64(++next); });
  Bytes blob;
  constexpr Box kCube{.size = {32, 32, 32}};
  geometry::encode_extent(kShape.type, std::as_bytes(std::span(noise)), kCube, kCube, blob);
  std::vector<geometry::ExtentView> extents;
  const std::byte* voxels = geometry::decode_extent(kShape.type, blob.view())->data();
  while (extents.size() < 20) extents.push_back({static_cast<ExtentId>(extents.size()), voxels});

  for (const auto& [name, parameters] : orders) {
    const Leaf leaf = all_operations().at(name)(bytes_of(parameters)).value();
    Bytes out;
    const geometry::Progress all = leaf.on_voxels(extents, {}, out);
    EXPECT_EQ(all.tiles, 20) << name;
    EXPECT_GE(all.work, 20 * 31 * 20) << name;
    const geometry::Allowance half{.bytes = out.size() / 2};
    EXPECT_NEAR(leaf.on_voxels(extents, half, out).tiles, 10, 1) << name;
    EXPECT_EQ(leaf.on_voxels(extents, {.work = 1}, out).tiles, 1) << name;
  }
}

TEST(Operations, OnlyBoxesAsThinAsASliceUseTheViewersCache) {
  const auto bulk = [](const Dims& size, std::uint32_t step = 1) {
    return is_bulk(
        Crop::make(kShape, {.start = {5, 5, 5}, .size = size, .step = {step, step, step}}).value());
  };
  EXPECT_FALSE(bulk({1, 1, 1}));
  EXPECT_FALSE(bulk({900, 1, 900}));
  EXPECT_FALSE(bulk({10, 10, 10}, 100));
  EXPECT_TRUE(bulk({32, 32, 32}));
  EXPECT_TRUE(bulk({96, 96, 96}));
  EXPECT_TRUE(bulk({99, 99, 99}, 10));
}

TEST(Operations, ABoxIsPlannedInSteps) {
  const Crop crop = Crop::make(kShape, {.size = {9, 8, 7}, .step = {40, 50, 60}}).value();
  std::vector<ExtentId> extents;
  EXPECT_FALSE(crop.extend_plan(extents, 500));
  EXPECT_EQ(extents.size(), 500);
  EXPECT_TRUE(crop.extend_plan(extents, 500));
  EXPECT_EQ(extents, crop.plan());
}

}  // namespace
}  // namespace microtome::ops
