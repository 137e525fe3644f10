// Limits, plans, and tiles that are wrong.
#include <cmath>
#include <limits>

#include "geometry/levels.h"
#include "geometry/pyramid.h"
#include "geometry/resolve.h"
#include "geometry/support.h"
#include "reference/phantom.h"
#include "reference/reference.h"

namespace microtome::geometry {
namespace {

const Shape kSmall{{70, 70, 70}, VoxelType::uint16, 2};
constexpr SliceRequest kOblique{
    .origin = {-5, 3, 9}, .u = {0.8, 0.1, 0.3}, .v = {0.1, 0.9, 0.4}, .width = 90, .height = 70};

void phantom_blob(const Box& box, Bytes& out) {
  Bytes voxels(box.voxels() * 2);
  reference::fill_phantom(1, box, voxels.span());
  encode_extent(VoxelType::uint16, voxels.view(), box, box, out);
}

SliceRequest slab(SliceRequest request, SlabMode mode, std::uint32_t samples, const Vec3& w) {
  request.slab = mode;
  request.samples = samples;
  request.w = w;
  return request;
}

TEST(Grid, NumbersEveryLevelWithNoGaps) {
  const Shape shape = shape_of(with_levels({.dims = {125, 63, 1}}));
  ASSERT_EQ(shape.levels, 2U);
  EXPECT_EQ(grid_of(shape, 0).counts, (Dims{4, 2, 1}));
  EXPECT_EQ(grid_of(shape, 1).first, 8U);
  EXPECT_EQ(grid_of(shape, 1).box({1, 0, 0}).size, (Dims{32, 32, 1}));
  EXPECT_EQ(extent_count(shape), 10U);
}

TEST(Grid, RefusesAbsurdShapes) {
  EXPECT_TRUE(check_shape(shape_of(with_levels({.dims = {kMaxSide, 1, 1}, .type = VoxelType::rgb8}))));
  for (const Shape& shape :
       {Shape{{0, 1, 1}}, Shape{{kMaxSide + 1, 1, 1}}, Shape{{kMaxSide, kMaxSide, kMaxSide}},
        Shape{{1, 1, 1}, VoxelType::uint8, 0}, Shape{{1, 1, 1}, VoxelType::uint8, 17}}) {
    EXPECT_FALSE(check_shape(shape));
  }
}

TEST(Cut, NamesWhatIsWrongWithARequest) {
  const std::vector<std::pair<std::string, void (*)(SliceRequest&)>> faults{
      {"not finite", [](SliceRequest& r) { r.origin[1] = std::nan(""); }},
      {"origin has a component beyond", [](SliceRequest& r) { r.origin[0] = -0x1p24 - 1; }},
      {"v has a component beyond", [](SliceRequest& r) { r.v[2] = 65537; }},
      {"parallel", [](SliceRequest& r) { r.v = r.u; }},
      {"zero", [](SliceRequest& r) { r.u = {0x1p-26, 0, 0}; }},
      {"0 x 70", [](SliceRequest& r) { r.width = 0; }},
      {"16385", [](SliceRequest& r) { r.height = 16385; }},
      {"8193 x 8193", [](SliceRequest& r) { r.width = r.height = 8193; }},
      {"fill -1", [](SliceRequest& r) { r.fill = -1; }},
      {"fill 0.5", [](SliceRequest& r) { r.fill = 0.5; }},
      {"no level 2", [](SliceRequest& r) { r.level = 2; }},
      {"no level -2", [](SliceRequest& r) { r.level = -2; }},
      {"need a slab mode", [](SliceRequest& r) { r.samples = 2; }},
      {"1 to 1024 samples", [](SliceRequest& r) { r = slab(r, SlabMode::max, 1025, {0, 0, 1}); }},
      {"is zero", [](SliceRequest& r) { r = slab(r, SlabMode::max, 2, {}); }},
      {"too much work",
       [](SliceRequest& r) { r = slab({.width = 2048, .height = 2048}, SlabMode::min, 257, {0, 0, 1}); }}};
  for (const auto& [words, spoil] : faults) {
    SliceRequest request = kOblique;
    spoil(request);
    const Result<Cut> cut = Cut::make(kSmall, request);
    ASSERT_FALSE(cut) << words;
    EXPECT_EQ(cut.error().code, Code::invalid);
    EXPECT_TRUE(cut.error().message.contains(words)) << cut.error().message;
  }
}

TEST(Cut, PlansAlmostNoNeedlessExtents) {
  const Shape shape{{3000, 3000, 3000}};
  const SliceRequest tilted{
      .origin = {400, 300, 200}, .u = {0.8, 0.36, 0.48}, .v = {0, 0.8, -0.6}, .width = 2560, .height = 2048};
  for (const SliceRequest& request :
       {tilted, slab(tilted, SlabMode::max, 8, {-0.6, 0.48, 0.64}),
        SliceRequest{.origin = {0, 0, 62}, .width = 2560, .height = 2048},
        SliceRequest{.u = {0.6, 0.6, 0.5}, .v = {-0.3, -0.3, 0.9}, .width = 2560, .height = 2048},
        SliceRequest{.u = {90, 5, 30}, .v = {3, 80, 40}, .width = 64, .height = 64},
        SliceRequest{.u = {1, 1, 1}, .width = 4000, .height = 1}}) {
    const Cut cut = Cut::make(shape, request).value();
    const std::vector<ExtentId> plan = cut.plan();
    EXPECT_FALSE(plan.empty());
    EXPECT_LE(std::ranges::count_if(plan, [&](ExtentId extent) { return !cut.needs(extent); }) * 100,
              plan.size());
  }
}

TEST(Cut, AnOverviewOfAnyScanReadsAboutAsMuchAsASlice) {
  const std::size_t slice = Cut::make({{2000, 2000, 2000}}, {.width = 1024, .height = 1024})->plan().size();
  for (const std::uint32_t side : {1500U, 3100U, 5700U, 12000U}) {
    const Dims dims{side, side, side};
    const double step = side / 1024.0;
    const SliceRequest overview{
        .u = {step, 0, 0}, .v = {0, step, 0}, .width = 1024, .height = 1024, .level = kAutoLevel};
    const ScanInfo scan = with_levels({.dims = dims});
    EXPECT_LE(Cut::make(shape_of(scan), resolve(scan, overview)->order())->plan().size(), 2 * slice);
  }
}

TEST(Cut, ALevelShowsARampWhereFullResolutionDoes) {
  const Dims dims{64, 4, 4};
  std::vector<std::uint16_t> ramp(Box{.size = dims}.voxels());
  for (std::size_t i = 0; i < ramp.size(); ++i) ramp[i] = i % 64 * 64;
  std::vector<std::byte> half(ramp.size() / 4);
  halve(VoxelType::uint16, false, std::as_bytes(std::span(ramp)), {.size = dims}, {.size = dims}, half);
  const auto image = [&](std::int32_t level, const Dims& size, ByteView voxels) {
    const Shape shape{dims, VoxelType::uint16, 2};
    const Cut cut =
        Cut::make(shape, {.origin = {1, 1, 1}, .u = {0.25, 0, 0}, .width = 240, .height = 1, .level = level})
            .value();
    return merge_all(cut, cut_all(shape, cut, dense_blobs(shape.type, size, voxels)));
  };
  EXPECT_EQ(image(1, halved(dims), half), image(0, dims, std::as_bytes(std::span(ramp))));
}

TEST(Cut, IsExactAtTheLimitsOfItsInputs) {
  const Shape shape{{kMaxSide, 3000, 40}};
  const SliceRequest deep{
      .origin = {30.9, 30.9, 30.9}, .u = {1e-4, 0, 1e-5}, .v = {0, 2e-3, 0}, .width = 16384, .height = 90};
  for (const SliceRequest& request :
       {SliceRequest{
            .origin = {-0x1p24, 5, 20}, .u = {65536, 0.3, 0}, .v = {31, 7, 0.1}, .width = 16384, .height = 9},
        SliceRequest{.origin = {kMaxSide - 0.5, 0, 0},
                     .u = {-0x1p-24, 0, 0},
                     .v = {0, 0.1, 0x1p-24},
                     .width = 3,
                     .height = 16384},
        SliceRequest{.origin = {0x1p24, 0x1p24, 0x1p24}, .width = 9, .height = 9}, deep,
        slab({.origin = {9, 9, 20}, .width = 30, .height = 30}, SlabMode::mean, 1024, {0.001, 0, 0.01}),
        slab({.origin = {500000, 9, 20}, .width = 9, .height = 9}, SlabMode::min, 1024, {65536, 0, 0})}) {
    const Cut cut = Cut::make(shape, request).value();
    Bytes expected;
    reference::phantom_slice(1, shape.dims, request, expected);
    EXPECT_TRUE(std::ranges::equal(merge_all(cut, cut_all(shape, cut, phantom_blob)), expected.view()));
  }
}

TEST(Cut, ChargesAZoomedSlabForEverySample) {
  SliceRequest slab{.u = {0.4, 0, 0}, .v = {0, 0.4, 0}, .width = 900, .height = 900};
  const std::uint32_t one_plane = Cut::make(kSmall, slab).value().tile_samples();
  slab.slab = SlabMode::max;
  slab.samples = 32;
  slab.w = {0, 0, 1};
  EXPECT_GT(Cut::make(kSmall, slab).value().tile_samples(), 15 * one_plane);
}

TEST(Cut, GivesAnEmptyTileForAnyOtherExtent) {
  const Cut cut = Cut::make(kSmall, kOblique).value();
  Bytes blob;
  phantom_blob({.size = {32, 32, 32}}, blob);
  const std::byte* voxels = decode_extent(kSmall.type, blob.view()).value().data();
  for (const ExtentId extent : {18U, 27U, 1000U, std::numeric_limits<ExtentId>::max()}) {
    Bytes out;
    cut.cut_tiles(std::array{ExtentView{extent, voxels}}, out);
    EXPECT_FALSE(cut.needs(extent));
    EXPECT_EQ(out.size(), sizeof(TileHeader));
  }
}

MT_ON_EVERY_TARGET(Blends);

// The quickest kernel is right only while any two voxels differ by less than 2^15.
TEST_P(Blends, AreExactOnBothSidesOfTheLargestDifferenceThatFitsAWord) {
  constexpr Dims kDims{40, 40, 40};
  std::mt19937 random(1);
  std::vector<std::uint16_t> words(Box{.size = kDims}.voxels());
  const ByteView voxels = std::as_bytes(std::span(words));
  for (const VoxelType type : {VoxelType::uint16, VoxelType::int16}) {
    const Shape shape{kDims, type};
    SliceRequest request = kOblique;
    request.level = 0;
    const Cut cut = Cut::make(shape, request).value();
    for (const int least : {0, 1, 20000, 32768, -20000}) {
      for (const int difference : {1, 32767, 32768, 32769, 65535}) {
        for (std::uint16_t& word : words) word = least + (random() % 2 == 0 ? difference : 0);
        EXPECT_TRUE(std::ranges::equal(merge_all(cut, cut_all(shape, cut, dense_blobs(type, kDims, voxels))),
                                       reference::slice({type, kDims, voxels}, request).view()))
            << type_name(type) << " " << least << " " << difference;
      }
    }
  }
}

// One request for each form of tile.
const std::array kForms{
    kOblique, slab(kOblique, SlabMode::max, 9, {0, -0.4, 0.9}),
    slab(kOblique, SlabMode::mean, 9, {0, -0.4, 0.9}),
    SliceRequest{.origin = {25, 9, 9}, .u = {0.03, 0, 0}, .v = {0, 0.03, 0}, .width = 400, .height = 300}};

MT_ON_EVERY_TARGET(Tiles);

TEST_P(Tiles, OfTheWrongLengthAreRefusedAndChangeNothing) {
  for (const SliceRequest& request : kForms) {
    const Cut cut = Cut::make(kSmall, request).value();
    const std::vector<Tile> tiles = cut_all(kSmall, cut, phantom_blob);
    std::vector<std::byte> image(cut.image_bytes());
    Canvas canvas(cut, image);
    for (const Tile& tile : tiles) {
      const std::size_t size = tile.bytes().size();
      for (const std::size_t wrong : {std::size_t{0}, size / 2, size - 1, size + 1}) {
        if (size == 0 && wrong != 1) continue;
        const Tile bad(tile.extent, ByteView(tile.padded).first(wrong));
        ASSERT_EQ(canvas.merge(bad.extent, bad.bytes()).error().code, Code::damaged);
      }
      ASSERT_TRUE(canvas.merge(tile.extent, tile.bytes()));
    }
    EXPECT_FALSE(canvas.merge(1U << 30, tiles.front().bytes()));
    ASSERT_TRUE(canvas.finish());
    EXPECT_EQ(image, merge_all(cut, tiles));
  }
}

TEST_P(Tiles, ThatAreMissingOrRepeatedFailTheSlice) {
  for (const SliceRequest& request : kForms) {
    const Cut cut = Cut::make(kSmall, request).value();
    const std::vector<Tile> tiles = cut_all(kSmall, cut, phantom_blob);
    for (const int copies : {0, 2}) {
      std::vector<std::byte> image(cut.image_bytes());
      Canvas canvas(cut, image);
      for (const Tile& tile : tiles) {
        for (int copy = 0; copy < (&tile == tiles.data() ? copies : 1); ++copy)
          ASSERT_TRUE(canvas.merge(tile.extent, tile.bytes()));
      }
      EXPECT_FALSE(canvas.finish());
    }
  }
}

TEST_P(Tiles, StayInBoundsWhenCorrupted) {
  std::mt19937 random(1);
  for (const SliceRequest& request : kForms) {
    const Cut cut = Cut::make(kSmall, request).value();
    const std::vector<Tile> tiles = cut_all(kSmall, cut, phantom_blob);
    std::vector<std::byte> image(cut.image_bytes());
    Canvas canvas(cut, image);
    int refused = 0;
    for (int turn = 0; turn < 200; ++turn) {
      Tile tile = tiles[random() % tiles.size()];
      for (int flip = 0; flip < 9; ++flip)
        tile.padded[random() % tile.padded.size()] = static_cast<std::byte>(random());
      refused += canvas.merge(turn % 4 == 0 ? random() % 40 : tile.extent, tile.bytes()) ? 0 : 1;
    }
    EXPECT_GT(refused, 40);
    EXPECT_FALSE(canvas.finish());
  }
}

}  // namespace
}  // namespace microtome::geometry
