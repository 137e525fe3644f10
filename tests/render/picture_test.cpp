#include <gtest/gtest.h>

#include <set>

#include "catalog/cubes.h"
#include "catalog/layout.h"
#include "geometry/dice.h"
#include "geometry/support.h"
#include "render/stage.h"
#include "render/view.h"

namespace microtome::render {
namespace {

using geometry::Dice;

Scene scene_of(const geometry::Shape& shape, const Vec3& from, std::uint32_t level = 0) {
  const ScanInfo scan{.volume = {.dims = shape.dims, .type = shape.type}, .levels = shape.levels};
  const View view{
      .look = {.curve = {{0, 0, {1, 0, 0}}, {255, 0.01, {0, 1, 1}}}}, .from = from, .level = level};
  return Scene::make(shape, resolve(scan, view).value()).value();
}

// Otherwise no node would hold a whole cube, and every piece would come by the extent.
TEST(Cubes, AreThoseOfPlacement) {
  Dice dice(1);
  for (int turn = 0; turn < 20; ++turn) {
    const geometry::Shape shape{
        {4 + dice.below(1500), 4 + dice.below(900), 4 + dice.below(700)}, VoxelType::uint8, 2};
    const Scene scene = scene_of(shape, {1, 2, 3}, turn % 2);
    const catalog::Cubes placed({.members = {{.node = 0}}, .initial_nodes = {0}}, 1, shape);
    std::set<std::uint32_t> seen;
    std::size_t cells = 0;
    for (const Box& cube : scene.cubes()) {
      EXPECT_TRUE(scene.is_cube(cube));
      EXPECT_FALSE(scene.is_cube({cube.start, {cube.size[0] + 1, cube.size[1], cube.size[2]}}));
      const std::uint32_t number = placed.cube(scene.grid().id(cube.start));
      EXPECT_TRUE(seen.insert(number).second);
      for (const Dims& cell : scene.in_depth_order(cube, scene.cells_of(cube))) {
        ASSERT_EQ(placed.cube(scene.grid().id(cell)), number);
        ++cells;
      }
    }
    EXPECT_EQ(cells, scene.grid().size());
  }
}

class Pieces : public testing::Test {
 protected:
  const geometry::Shape shape{{3000, 8, 8}, VoxelType::uint8};
  Stage stage{shape, Dice(2).smooth_voxels(shape.type, shape.dims)};
  const Scene scene = scene_of(shape, {0.1, -1, 0.3});
  const Box cube = scene.cubes()[1];
  const Cells half{{.size = {1, 1, 1}}};
};

TEST_F(Pieces, HaveTheSameBytesOnEveryProcessor) {
  for (const Cells& cells : {Cells::all(cube), half}) {
    const Bytes first = stage.piece(scene, cube, cells);
    EXPECT_GT(first.size(), 200U);
    for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_TRUE(std::ranges::equal(stage.piece(scene, cube, cells).view(), first.view()));
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST_F(Pieces, OfTheWrongLengthAreRefusedAndChangeNothing) {
  Picture picture(scene);
  for (const Cells& cells : {Cells::all(cube), half}) {
    Bytes piece = stage.piece(scene, cube, cells);
    for (std::size_t size = 0; size < piece.size(); ++size)
      ASSERT_EQ(picture.add(1, piece.view().first(size)).error().code, Code::damaged) << size;
    piece.put(std::byte{0});
    EXPECT_EQ(picture.add(1, piece.view()).error().code, Code::damaged);
    EXPECT_EQ(picture.owed(1), Cells::all(cube));
  }
  ASSERT_TRUE(picture.add(1, stage.piece(scene, cube, half).view()));
  EXPECT_EQ(picture.owed(1), Cells::all(cube) - half);
  EXPECT_FALSE(picture.owed(1).empty());
  EXPECT_EQ(picture.awaited(), 0U);
}

TEST(Picture, DoesNotWaitForHiddenCubesAndSaysWhichTheyWere) {
  const geometry::Shape shape{{8, 100, 8}, VoxelType::uint8};
  Stage stage(shape, Dice(3).smooth_voxels(shape.type, shape.dims));
  const View view{.look = {.curve = {{0, 1}, {255, 1}}}, .width = 4, .height = 4, .pixel = 1};
  const Scene scene = Scene::make(shape, resolve({.volume = {.dims = shape.dims}}, view).value()).value();
  Picture picture(scene);
  ASSERT_EQ(picture.cubes().size(), 4U);
  for (const std::size_t cube : {2, 0}) {
    EXPECT_FALSE(picture.whole());
    ASSERT_TRUE(picture.add(cube, stage.piece(scene, picture.cubes()[cube], picture.owed(cube)).view()));
  }
  EXPECT_TRUE(picture.whole());
  for (std::size_t cube = 0; cube < 4; ++cube) {
    EXPECT_TRUE(picture.owed(cube).empty());
    EXPECT_EQ(picture.was_hidden(cube), cube > 0);
  }
}

}  // namespace
}  // namespace microtome::render
