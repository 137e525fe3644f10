// What a person sees, measured against the geometry of the thing shown and not against the reference.
#include "render/view.h"

#include <gtest/gtest.h>

#include <numbers>
#include <random>

#include "geometry/dice.h"
#include "geometry/lattice.h"
#include "render/stage.h"

namespace microtome::render {
namespace {

using namespace geometry;

constexpr std::uint32_t kSide = 96;

ScanInfo scan_of(const Dims& dims, const Lattice& lattice = {}, std::uint32_t levels = 1) {
  return {.volume = {.dims = dims, .type = VoxelType::int16, .affine = lattice.affine(), .unit = "HU"},
          .levels = levels};
}

// `value` takes a point in millimetres from the scan's middle.
Stage stage_of(const ScanInfo& scan, const auto& value) {
  const Lattice lattice = Lattice::of(scan.volume);
  const Grid voxels{.counts = scan.volume.dims};
  const Vec3 middle = (to_vec(scan.volume.dims) - Vec3{1, 1, 1}) * 0.5;
  Bytes bytes;
  for (std::uint32_t index = 0; index < voxels.size(); ++index)
    bytes.put(static_cast<std::int16_t>(value(lattice.step_mm(to_vec(voxels.cell(index)) - middle))));
  return {shape_of(scan), std::move(bytes)};
}

struct Image {
  Image(Stage& stage, const ScanInfo& scan, const View& view)
      : request(resolve(scan, view).value()), bytes(stage.image(Scene::make(stage.shape, request).value())) {}

  [[nodiscard]] int at(std::size_t x, std::size_t y, std::size_t channel) const {
    return static_cast<int>(bytes[(4 * (x + (y * request.width))) + channel]);
  }

  RenderRequest request;
  std::vector<std::byte> bytes;
};

Vec3 direction(Dice& dice) { return {dice.between(-1, 1), dice.between(-1, 1), dice.between(-1, 1)}; }

const Look kSolid{
    .curve = {{.value = 0, .opacity = 0}, {.value = 100, .opacity = 1}, {.value = 1000, .opacity = 1}}};

// The second is a thick stack, and the third is also mirrored and tilted.
const std::array kLattices{Lattice{}, Lattice{{{{0.8, 0, 0}, {0, 0.8, 0}, {0, 0, 2}}}},
                           Lattice{{{{0, 0.9, 0}, {1, 0, 0}, {0, 0.4, 1.5}}}}};

TEST(View, ABallIsRoundInPlaceAndLitFromTheEyeForAnySpacing) {
  const Vec3 centre{4, -3, 5};
  constexpr double kRadius = 18;
  constexpr double kPixel = 0.6;
  Dice dice(1);
  for (const Lattice& lattice : kLattices) {
    const ScanInfo scan = scan_of({80, 80, 66}, lattice, 2);
    Stage stage = stage_of(scan, [&](const Vec3& at) { return 200 * (kRadius - length(at - centre)); });
    for (std::uint32_t turn = 0; turn < 12; ++turn) {
      const Vec3 from = turn == 0 ? Vec3{0, -1, 0} : unit(direction(dice));
      const Vec3 right = unit(cross({0, 0, 1}, from));
      const Image image(stage, scan,
                        {.look = kSolid,
                         .from = from,
                         .width = kSide,
                         .height = kSide,
                         .pixel = kPixel,
                         .level = turn % 2});
      const double slack = turn % 2 == 0 ? 1.5 : 3;
      for (std::uint32_t index = 0; index < kSide * kSide; ++index) {
        const std::uint32_t x = index % kSide;
        const std::uint32_t y = index / kSide;
        const double off = std::hypot(((x - 47.5) * kPixel) - dot(centre, right),
                                      ((47.5 - y) * kPixel) - dot(centre, cross(from, right)));
        if (off > kRadius + slack) ASSERT_EQ(image.at(x, y, 3), 0) << turn;
        if (off < kRadius - slack) ASSERT_EQ(image.at(x, y, 3), 255) << turn;
        if (off < 0.3 * kRadius) ASSERT_GT(image.at(x, y, 0), 240) << turn;
        if (std::abs(off - (0.8 * kRadius)) < 0.3) ASSERT_NEAR(image.at(x, y, 0), 170, 45) << turn;
      }
    }
  }
}

// How much light passes an edge depends on where that lies between two samples. So whatever shows from behind
// it draws the ball's contour lines.
TEST(View, TheSurfacePresetsShowNothingFromBehindAnEdge) {
  constexpr double kRadius = 24;
  const ScanInfo scan = scan_of({60, 60, 60});
  Dice dice(5);
  for (const auto& [name, outside, inside] : {std::tuple("skin", -1000, 40), std::tuple("bone", 40, 700)}) {
    const auto ball = [&](double grain) {
      return stage_of(scan, [&](const Vec3& at) {
        const double depth = kRadius - length(at);
        return std::lerp(outside, inside, std::erfc(-depth / 0.7) / 2) +
               (depth > 2.25 ? dice.between(-grain, grain) : 0);
      });
    };
    Stage even = ball(0);
    Stage grainy = ball(150);
    for (const Vec3& from : {Vec3{0, -1, 0}, Vec3{1, 0, 0}, direction(dice)}) {
      const View view{.look = preset(name, scan.volume).value(),
                      .from = from,
                      .width = kSide,
                      .height = kSide,
                      .pixel = 0.3};
      const Image one(even, scan, view);
      const Image other(grainy, scan, view);
      int apart = 0;
      for (std::uint32_t index = 0; index < kSide * kSide; ++index) {
        ASSERT_EQ(one.at(index, 0, 3), 255);
        apart = std::max(apart, std::abs(one.at(index, 0, 0) - other.at(index, 0, 0)));
      }
      EXPECT_LE(apart, 1) << name;
    }
  }
}

TEST(View, HazeIsAsOpaqueAsItIsThickWhateverTheStepAndLevel) {
  const Look haze{.curve = {{.value = -100, .opacity = 0}, {.value = 100, .opacity = 0.04}}, .lit = false};
  Dice dice(2);
  for (const Lattice& lattice : kLattices) {
    const ScanInfo scan = scan_of({80, 80, 66}, lattice, 2);
    Stage stage =
        stage_of(scan, [](const Vec3& at) { return std::clamp(40 * (20 - length(at)), -100.0, 100.0); });
    for (std::uint32_t turn = 0; turn < 8; ++turn) {
      const Image image(stage, scan,
                        {.look = haze,
                         .from = direction(dice),
                         .width = 9,
                         .height = 9,
                         .pixel = 0.1,
                         .step = dice.between(0.125, 1),
                         .level = turn % 2});
      EXPECT_NEAR(image.at(4, 4, 3), 255 * (1 - std::pow(0.96, 40)), 2);
      EXPECT_NEAR(image.at(4, 4, 0), image.at(4, 4, 3), 1);
    }
  }
}

TEST(View, TheClipBoxUncoversWhatIsBehind) {
  const ScanInfo scan = scan_of({40, 70, 40});
  Stage stage = stage_of(scan, [](const Vec3& at) { return at[1] < 0 ? 500 : 1000; });
  const Look look{.curve = {{500, 1, {1, 0, 0}}, {1000, 1, {0, 0, 1}}}, .lit = false};
  View view{.look = look, .width = 40, .height = 40, .pixel = 1};
  EXPECT_EQ(Image(stage, scan, view).at(30, 20, 0), 255);
  view.clip = {{20, 35, 0}, {20, 35, 40}};
  const Image clipped(stage, scan, view);
  EXPECT_EQ(clipped.at(30, 20, 0), 0);
  EXPECT_EQ(clipped.at(30, 20, 2), 255);
  EXPECT_EQ(clipped.at(10, 20, 3), 0);
}

TEST(View, AZoomedOutMaximumKeepsOneBrightVoxel) {
  Dice dice(3);
  for (int turn = 0; turn < 12; ++turn) {
    ScanInfo scan = scan_of({70, 64, 66}, kLattices[turn % 3], 4);
    scan.volume.slope = turn % 2 == 0 ? 1 : -1;
    const std::uint32_t voxels = 70 * 64 * 66;
    std::uint32_t before = dice.pick({0U, voxels - 1, dice.below(voxels), dice.below(voxels)});
    Stage stage = stage_of(scan, [&](const Vec3&) { return scan.volume.slope * (before-- == 0 ? 250 : 26); });
    for (const std::uint32_t side : {8, 17, 30, 64}) {
      const Image image(stage, scan,
                        {.look = {.curve = {{0}, {255}}, .maximum = true},
                         .from = direction(dice),
                         .width = side,
                         .height = side});
      if (side == 8) EXPECT_EQ(image.request.level, 3U);
      EXPECT_EQ(std::ranges::max(image.bytes), std::byte{250}) << turn << " " << side;
    }
  }
}

TEST(View, HiddenAndEmptyPartsAreNotAskedForOrCast) {
  const ScanInfo scan = scan_of({33, 5900, 33});
  const View view{.look = kSolid, .width = 16, .height = 16, .pixel = 1};
  Stage solid = stage_of(scan, [](const Vec3&) { return 1000; });
  EXPECT_EQ(Image(solid, scan, view).at(8, 8, 3), 255);
  EXPECT_EQ(solid.cubes_asked, 1U);
  EXPECT_EQ(solid.extents_cast, 1U);
  Stage far = stage_of(scan, [](const Vec3& at) { return at[1] > 2945 ? 1000 : -1000; });
  EXPECT_EQ(Image(far, scan, view).at(8, 8, 3), 255);
  EXPECT_EQ(far.cubes_asked, 48U);
  EXPECT_EQ(far.extents_cast, 1U);
}

// The window is that of an ingest, which leaves out one voxel in 200 at each end.
TEST(View, AFibreStandsOutFromNoiseInThePresetMaximum) {
  ScanInfo scan = scan_of({kSide, kSide, kSide}, {}, 3);
  scan.volume.unit.reset();
  scan.volume.window = {.centre = 26, .width = 26};
  std::normal_distribution<double> noise(26, 5);
  std::mt19937 random(6);
  Stage stage =
      stage_of(scan, [&](const Vec3& at) { return at[0] == 0.5 && at[1] == 0.5 ? 250 : noise(random); });
  const Image image(stage, scan,
                    {.look = preset("maximum", scan.volume).value(), .width = 20, .height = 20, .pixel = 4});
  std::vector<int> row(20);
  for (std::size_t x = 0; x < row.size(); ++x) row[x] = image.at(x, 10, 0);
  std::ranges::sort(row);
  EXPECT_EQ(row.back(), 255);
  EXPECT_LT(row[row.size() - 3], 200);
}

TEST(View, PresetsFollowHounsfieldUnitsOrElseTheWindow) {
  Volume volume = scan_of({9, 9, 9}).volume;
  EXPECT_EQ(preset("bone", volume)->curve.front().value, 150);
  volume.unit.reset();
  EXPECT_EQ(preset("bone", volume).error().code, Code::invalid);
  volume.window = {.centre = 0.5, .width = 1};
  for (const char* name : {"bone", "skin", "translucent", "maximum"}) {
    const Look look = preset(name, volume).value();
    EXPECT_TRUE(look.curve.front().value >= 0 && look.curve.back().value <= (look.maximum ? 2 : 1)) << name;
    EXPECT_TRUE(Scene::make({volume.dims}, resolve({.volume = volume}, {.look = look}).value())) << name;
  }
  volume.type = VoxelType::uint8;
  for (const auto& [top, white] : {std::pair(40.0, 80), std::pair(200.0, 255), std::pair(300.0, 300)}) {
    volume.window = {.centre = top / 2, .width = top};
    EXPECT_EQ(preset("maximum", volume)->curve.back().value, white);
  }
  EXPECT_TRUE(preset("fat", volume).error().message.contains("use bone, skin"));
}

TEST(View, BadViewsAreRefusedWithTheReason) {
  const auto refused = [](std::string_view words, const View& view,
                          const ScanInfo& scan = scan_of({90, 90, 90})) {
    const Result<Scene> scene = [&]() -> Result<Scene> {
      const RenderRequest request = MT_TRY(resolve(scan, view));
      return Scene::make(shape_of(scan), request);
    }();
    ASSERT_FALSE(scene) << words;
    EXPECT_EQ(scene.error().code, Code::invalid);
    EXPECT_TRUE(scene.error().message.contains(words)) << scene.error().message;
  };
  refused("2 to 256 points", {});
  refused("never fall", {.look = {.curve = {{1}, {0}}}});
  refused("above its first", {.look = {.curve = {{1}, {1}}}});
  refused("finite", {.look = {.curve = {{0}, {NAN}}}});
  refused("range of values", {.look = {.curve = {{0}, {1e300}}}});
  refused("from 0 to 1", {.look = {.curve = {{0}, {1, 1.5}}}});
  refused("depth", {.look = {.curve = {{0}, {1}}, .depth = 0}});
  refused("eye", {.look = kSolid, .from = {}});
  refused("1 to 4096", {.look = kSolid, .width = 0});
  refused("1 to 4096", {.look = kSolid, .height = 4097});
  refused("centre", {.look = kSolid, .centre = Vec3{NAN, 0, 0}});
  refused("too far", {.look = kSolid, .centre = Vec3{1e30, 0, 0}});
  refused("pixel's size", {.look = kSolid, .pixel = 0});
  refused("zoom in", {.look = kSolid, .pixel = 1e4});
  refused("clip box", {.look = kSolid, .clip = Box{{0, 0, 50}, {9, 9, 41}}});
  refused("step", {.look = kSolid, .step = 2});
  refused("no level 1", {.look = kSolid, .level = 1});
  refused("at least 2 voxels along z", {.look = kSolid}, scan_of({90, 90, 1}));
  refused("too much work", {.look = kSolid}, scan_of({6000, 6000, 6000}));
  ScanInfo colours = scan_of({9, 9, 9});
  colours.volume.type = VoxelType::rgb8;
  refused("rgb8", {.look = kSolid}, colours);
}

TEST(View, AHugeScanFitsTheLimitsFromEverySide) {
  const ScanInfo scan = scan_of({3107, 3107, 3107}, {}, 7);
  Dice dice(4);
  for (int turn = 0; turn < 200; ++turn) {
    const View view{.look = preset(turn % 2 == 0 ? "bone" : "maximum", scan.volume).value(),
                    .from = turn == 0 ? Vec3{0, 0, 1} : direction(dice),
                    .width = 1024,
                    .height = 1024,
                    .pixel = dice.pick({0.01, 0.4, 1.0, 1.4, 2.8, 5.0})};
    const Result<Scene> scene = Scene::make(shape_of(scan), resolve(scan, view).value());
    ASSERT_TRUE(scene) << *view.pixel << ": " << scene.error().message;
    EXPECT_FALSE(scene->cubes().empty());
  }
}

}  // namespace
}  // namespace microtome::render
