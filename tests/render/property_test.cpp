// The kernels give the reference's bytes, however the cells are divided and in whatever order pieces come.
#include <gtest/gtest.h>

#include "geometry/dice.h"
#include "geometry/support.h"
#include "render/stage.h"

namespace microtome::render {
namespace {

using geometry::Dice;
using geometry::EveryTarget;

MT_ON_EVERY_TARGET(RenderProperty);

// Waves from 0 to about 250, with some noise, so that there are both empty and solid extents.
Bytes waves(Dice& dice, VoxelType type, const Dims& dims) {
  std::array<std::vector<double>, 3> along;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double rate = dice.between(0.01, 0.12);
    for (std::uint32_t at = 0; at < dims[axis]; ++at) along[axis].push_back(40 + (40 * std::sin(at * rate)));
  }
  Bytes out;
  for (const double z : along[2]) {
    for (const double y : along[1]) {
      for (const double x : along[0]) {
        auto voxel = static_cast<std::uint32_t>(x + y + z) + dice.below(9);
        if (type == VoxelType::float32)
          voxel = dice.below(5000) == 0 ? geometry::kNan
                                        : std::bit_cast<std::uint32_t>(static_cast<float>(voxel));
        out.append(std::as_bytes(std::span(&voxel, 1)).first(voxel_bytes(type)));
      }
    }
  }
  return out;
}

void pick_look(Dice& dice, VoxelType type, bool wavy, RenderRequest& request) {
  const double wide = std::exp2(type == VoxelType::float32 ? 12 : 8 * voxel_bytes(type));
  const double range = wavy ? 250 : wide;
  request.low = static_cast<float>(dice.between(wavy || type != VoxelType::int16 ? 0.1 : -0.5, 0.8) * range);
  request.scale = static_cast<float>(dice.pick({1, 1, -1}) * dice.pick({1500, 4000, 90000}) / range);
  const std::uint32_t first = dice.pick({0U, 1U, 1U, dice.below(64)});
  const std::uint32_t last = dice.pick({63U, 63U, first + dice.below(64 - first)});
  const std::uint32_t most = dice.pick({40, 1500, 32768});
  const bool solid = dice.below(6) == 0;
  for (std::uint32_t knot = 0; knot < RenderRequest::kKnots; ++knot) {
    request.table[0][knot] = knot < first || knot > last ? 0 : solid ? kFull : dice.below(most);
    for (std::size_t channel = 1; channel < 4; ++channel)
      request.table[channel][knot] = solid ? kWhite : dice.below(kWhite + 1);
  }
  for (auto& row : request.to_eye) {
    for (std::int16_t& entry : row) entry = dice.pick({-7666.0, 7666.0, dice.between(-7666, 7666)});
    if (dice.below(5) == 0) row = {0, -23000, 0};
  }
  request.flat = dice.pick({1, 20, 8192});
  request.diffuse = dice.pick({0, 20000, 32767});
  request.specular = dice.pick({0, 2000, 8192});
}

RenderRequest pick_request(Dice& dice, const geometry::Shape& shape, bool wavy) {
  RenderRequest request{.mode = dice.pick({RenderMode::shaded, RenderMode::shaded, RenderMode::shaded,
                                           RenderMode::maximum, RenderMode::nearest_maximum}),
                        .axis = dice.below(3),
                        .phases = dice.pick({1U, 1U, 1U, 2U, 3U, 1 + dice.below(kMaxPhases)}),
                        .width = 1 + dice.below(40),
                        .height = 1 + dice.below(40)};
  if (request.mode != RenderMode::maximum) request.level = dice.pick({0U, dice.below(shape.levels)});
  const Dims dims = geometry::grid_of(shape, request.level).dims;
  if (std::ranges::min(dims) == 1) request.mode = RenderMode::nearest_maximum;
  const std::uint32_t least = request.mode == RenderMode::nearest_maximum ? 1 : 2;
  request.clip.size = dims;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (dice.below(4) > 0) continue;
    request.clip.size[axis] = least + dice.below(dims[axis] - least + 1);
    request.clip.start[axis] = dice.below(dims[axis] - request.clip.size[axis] + 1);
  }
  const auto spacing = [&] {
    return dice.pick({1.0, 1.0, 0.5, dice.between(0.5, 1), dice.between(0.0625, 1)});
  };
  request.row_step = static_cast<std::int32_t>(spacing() * kOne);
  const double ahead = std::floor(spacing() * kOne);
  for (std::int32_t& step : request.step)
    step = static_cast<std::int32_t>(ahead *
                                     dice.pick({0.0, 1.0, -1.0, dice.between(-1, 1), dice.between(-1, 1)}));
  request.step[request.axis] = static_cast<std::int32_t>(dice.pick({ahead, -ahead}));

  // The picture's middle is on a ray through the clip box.
  const Axes axes = axes_for(request.axis);
  const auto inside = [&](std::size_t n) {
    return request.clip.start[axes[n]] + dice.between(0, request.clip.size[axes[n]] - 1);
  };
  const double plane = inside(2) / request.step[request.axis];
  const double zoom = dice.pick({0.3, 1.0, 2.0, 4.0});
  for (std::size_t n = 0; n < 2; ++n) {
    const double rays = n == 0 ? request.phases : 1.0 * kOne / request.row_step;
    const double reach = zoom * (request.mode == RenderMode::nearest_maximum ? 1 : rays);
    request.u[n] = std::llrint(dice.pick({1.0, 0.0, dice.between(-1, 1)}) * reach * 65536);
    request.v[n] = std::llrint(dice.between(-1, 1) * reach * 65536);
    request.origin[n] = (std::llrint((inside(n) - (plane * request.step[axes[n]])) * rays) * 65536) -
                        (request.u[n] * (request.width / 2)) - (request.v[n] * (request.height / 2));
  }
  pick_look(dice, shape.type, wavy, request);
  return request;
}

Cells some_of(Dice& dice, const Box& cube) {
  Cells cells;
  for (std::uint32_t index = 0; index < cube.voxels(); ++index) {
    if (dice.below(2) == 0) cells |= Cells({geometry::Grid{.counts = cube.size}.cell(index), {1, 1, 1}});
  }
  return cells;
}

// Cubes come in any order, whole or in parts that overlap, and some come twice.
std::vector<std::byte> scattered_image(Dice& dice, Stage& stage, const Scene& scene) {
  Picture picture(scene);
  while (!picture.whole()) {
    const std::size_t cube = dice.pick<std::size_t>({picture.awaited(), dice.below(picture.cubes().size())});
    const Box& box = picture.cubes()[cube];
    const Cells cells =
        dice.pick({Cells::all(box), some_of(dice, box), some_of(dice, box), picture.owed(cube)});
    if (cells.empty()) continue;
    const Result<> added = picture.add(cube, stage.piece(scene, box, cells, dice.below(2) == 0).view());
    MT_CHECK(added);
  }
  std::vector<std::byte> image(scene.image_bytes(), std::byte{0x5A});
  picture.finish(image);
  return image;
}

// Returns how many of the pictures showed something.
int compare(Dice& dice, const Dims& dims, VoxelType type, bool wavy, std::uint32_t levels, int requests) {
  const bool stack = dice.below(3) == 0;
  const geometry::Shape shape{dims, type, levels, {0, 0, static_cast<std::uint16_t>(stack ? 2 : 0)}};
  Stage stage(shape, wavy ? waves(dice, type, dims) : dice.voxels(type, dims), {stack ? "xy" : "xyz"});
  int shown = 0;
  for (int turn = 0; turn < requests; ++turn) {
    const RenderRequest request = pick_request(dice, shape, wavy);
    SCOPED_TRACE(
        fmt::format("{} request {}, mode {}", type_name(type), turn, static_cast<int>(request.mode)));
    const Scene scene = Scene::make(shape, request).value();
    const Bytes expected = reference::render(stage.dense(), request);
    EXPECT_TRUE(std::ranges::equal(stage.image(scene), expected.view()));
    EXPECT_TRUE(std::ranges::equal(scattered_image(dice, stage, scene), expected.view()));
    shown += std::ranges::max(expected.view()) > std::byte{0} ? 1 : 0;
  }
  return shown;
}

TEST_P(RenderProperty, SmallScansOfEveryTypeMatchTheReference) {
  int shown = 0;
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(geometry::first_seed(GetParam()) + seed);
    shown += compare(dice, dice.dims(), kGreyTypes[seed % kGreyTypes.size()], seed % 2 == 0, 3, 6);
  }
  EXPECT_GT(shown, 120);
}

TEST(Peaks, OfAFinerLevelGiveWhatTheExtentsWould) {
  Dice dice(1);
  for (std::uint32_t turn = 0; turn < 10; ++turn) {
    const geometry::Shape shape{{70, 40, 37}, kGreyTypes[turn / 2], 4, {0, 0, 4}};
    Stage stage(shape, dice.voxels(shape.type, shape.dims));
    const auto scene_at = [&](std::uint32_t level) {
      const RenderRequest request{.mode = RenderMode::nearest_maximum,
                                  .level = level,
                                  .clip = {.size = {1, 1, 1}},
                                  .step = {0, 0, kOne},
                                  .width = 1,
                                  .height = 1,
                                  .scale = turn % 2 == 0 ? 1.0F : -1.0F};
      return Scene::make(shape, request).value();
    };
    const Scene fine = scene_at(1);
    const Scene coarse = scene_at(3);
    const Box cube{{1, 1, 0}, {1, 1, 1}};
    std::array finders{PeakFinder(fine, cube), PeakFinder(coarse, cube), PeakFinder(coarse, cube)};
    for (const std::size_t k : {0, 1})
      finders[k].add(fine.grid().id(cube.start), stage.extent(fine.grid().id(cube.start)));
    finders[2].add(finders[0].finish());
    EXPECT_TRUE(std::ranges::equal(finders[1].finish().parts.at(0).blob.view(),
                                   finders[2].finish().parts.at(0).blob.view()));
  }
}

// A scan needs 48 cubes before any has more than one extent, so these are long and narrow.
TEST_P(RenderProperty, CubesOfManyExtentsMatchTheReference) {
  int shown = 0;
  for (std::uint32_t seed = 0; seed < 3; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(geometry::first_seed(GetParam()) + seed);
    Dims dims{33 + dice.below(8), 33 + dice.below(8), 33 + dice.below(8)};
    dims[seed] = 3000 + dice.below(1600);
    shown += compare(dice, dims, kGreyTypes[dice.below(kGreyTypes.size())], true, 2, 8);
  }
  EXPECT_GT(shown, 12);
}

}  // namespace
}  // namespace microtome::render
