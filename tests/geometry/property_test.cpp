// Seeded random scans and requests, against the reference extraction.
#include <fmt/ranges.h>

#include <cmath>
#include <set>

#include "geometry/cut_code.h"
#include "geometry/dice.h"
#include "geometry/levels.h"
#include "geometry/reformat.h"
#include "geometry/resolve.h"
#include "geometry/support.h"
#include "reference/reference.h"

namespace microtome::geometry {
namespace {

Bytes halve_to(std::uint32_t level, const reference::DenseScan& scan) {
  Bytes voxels(scan.voxels);
  Dims dims = scan.dims;
  for (std::uint32_t done = 0; done < level; ++done) {
    const Halvings step = shape_of({.volume = {.halved_axes = scan.halved_axes}}).step_to(done + 1);
    Bytes next(Box{.size = halved(dims, step)}.voxels() * voxel_bytes(scan.type));
    halve(scan.type, scan.labels, voxels.view(), {.size = dims}, {.size = dims}, next.span(), step);
    dims = halved(dims, step);
    voxels = std::move(next);
  }
  return voxels;
}

void expect_plan_covers(const Shape& shape, const Cut& cut, const std::vector<Tile>& tiles) {
  std::set<ExtentId> planned;
  for (const Tile& tile : tiles) {
    EXPECT_TRUE(planned.insert(tile.extent).second);
    EXPECT_EQ(cut.needs(tile.extent), !tile.bytes().empty());
  }
  for (ExtentId extent = 0; extent <= extent_count(shape); ++extent)
    EXPECT_TRUE(!cut.needs(extent) || planned.contains(extent));
}

TEST(Levels, ThatKeepAxesMatchTheReferenceAndSoDoTheirCuts) {
  constexpr std::array kAxes{"x", "y", "z", "xy", "xz", "yz", "xyz"};
  std::uint32_t cut_count = 0;
  for (std::uint32_t seed = 0; seed < 98; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    const ScanInfo info{.volume = {.dims = dice.dims(),
                                   .type = kTypes.at(seed % kTypes.size()),
                                   .halved_axes = {kAxes.at(seed % 7), kAxes.at(seed / 7 % 7)}},
                        .levels = 3};
    const Shape shape = shape_of(info);
    const Bytes voxels = dice.voxels(shape.type, shape.dims);
    const reference::DenseScan scan{shape.type, shape.dims, voxels.view(), dice.below(3) == 0,
                                    info.volume.halved_axes};
    SliceRequest request = dice.request(shape.dims, dice.below(3) == 0);
    request.level = dice.pick({1, 2});
    const Bytes level = halve_to(request.level, scan);
    ASSERT_TRUE(std::ranges::equal(level.view(), reference::level_voxels(scan, request.level).view()));
    const Dims dims = grid_of(shape, request.level).dims;
    ASSERT_EQ(dims, level_volume(info, request.level).dims);
    const Result<Cut> cut = decode_cut(encode_cut(shape, request).view());
    if (!cut) continue;  // Parallel steps.
    ++cut_count;
    const auto tiles = cut_all(shape, *cut, dense_blobs(shape.type, dims, level.view()));
    expect_plan_covers(shape, *cut, tiles);
    ASSERT_TRUE(std::ranges::equal(merge_all(*cut, tiles), reference::slice(scan, request).view()));
  }
  EXPECT_GT(cut_count, 80U);
}

// The reference cuts each row from the level, as a slice of its own.
Bytes reference_reformat(const ScanInfo& info, ByteView level, const Reformat& cut,
                         const SliceRequest& request) {
  const Vec3 factors = level_factors(info, cut.level());
  const reference::DenseScan scan{info.volume.type, level_volume(info, cut.level()).dims, level};
  SliceRequest plane{.width = request.width, .height = 1, .interp = request.interp, .fill = request.fill};
  Bytes image;
  for (std::int32_t j = 0; std::cmp_less(j, request.height); ++j) {
    plane.origin = divided(cut.row(j).origin + Vec3{0.5, 0.5, 0.5}, factors) - Vec3{0.5, 0.5, 0.5};
    plane.u = divided(cut.row(j).u, factors);
    image.append(reference::slice(scan, plane).view());
  }
  return image;
}

MT_ON_EVERY_TARGET(Reformats);
TEST_P(Reformats, MatchTheReferenceAndPlanExactlyTheExtentsThatTheyNeed) {
  std::size_t tile_count = 0;
  for (std::uint32_t seed = 0; seed < 60; ++seed) {
    Dice dice(seed + (100 * std::countr_zero(static_cast<std::uint64_t>(GetParam()))));
    const ScanInfo info{.volume = {.dims = dice.dims(),
                                   .type = kTypes.at(seed % kTypes.size()),
                                   .spacing_mm = dice.pick({Vec3{1, 1, 1}, Vec3{0.5, 0.7, 3}}),
                                   .halved_axes = {dice.pick({"xy", "xyz"})}},
                        .levels = 2};
    const Shape shape = shape_of(info);
    const Bytes voxels =
        seed % 4 == 0 ? dice.smooth_voxels(shape.type, shape.dims) : dice.voxels(shape.type, shape.dims);
    const reference::DenseScan scan{shape.type, shape.dims, voxels.view(), false, info.volume.halved_axes};
    for (int turn = 0; turn < 8; ++turn) {
      SCOPED_TRACE(fmt::format("seed {}, request {}", seed, turn));
      const SliceRequest request = resolve(info, dice.reformat(shape.dims)).value().order();
      const auto made = Reformat::decode(Reformat::encode(info, request).view());
      ASSERT_TRUE(made) << made.error().message;
      const Reformat& cut = *made;
      const Bytes level = halve_to(cut.level(), scan);
      const auto tiles =
          cut_all(shape, cut, dense_blobs(shape.type, grid_of(shape, cut.level()).dims, level.view()));
      for (const Tile& tile : tiles) EXPECT_FALSE(tile.bytes().empty());
      tile_count += tiles.size();
      ASSERT_TRUE(std::ranges::equal(merge_all(cut, tiles),
                                     reference_reformat(info, level.view(), cut, request).view()));
    }
  }
  EXPECT_GT(tile_count, 250U);
}

// The client and the nodes must agree on every row, whatever their CPUs.
TEST(Reformat, HasTheSameRowsOnEveryInstructionSet) {
  Dice dice(2);
  const ScanInfo info{.volume = {.dims = {90, 80, 70}, .spacing_mm = Vec3{0.43, 0.7, 2.9}}, .levels = 2};
  for (int turn = 0; turn < 30; ++turn) {
    const SliceRequest request = resolve(info, dice.reformat(info.volume.dims)).value().request;
    const Slice slice{.scan = std::make_shared<ScanInfo>(info), .height = request.height, .request = request};
    std::set<std::string> outcomes;
    for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      const std::vector<Row> rows = reformat_rows(slice);
      EXPECT_EQ(rows.size(), request.height);
      outcomes.emplace(text_of(std::as_bytes(std::span(rows))));
    }
    hwy::SetSupportedTargetsForTest(0);
    EXPECT_EQ(outcomes.size(), 1U);
  }
}

// A node takes the code from anyone with a token, and a client takes tiles from any node.
TEST(Reformat, SurvivesDamagedCodesAndRefusesDamagedTiles) {
  Dice dice(1);
  const ScanInfo info{.volume = {.dims = {40, 40, 40}}};
  const Bytes voxels = dice.voxels(info.volume.type, info.volume.dims);
  const BlobSource blobs = dense_blobs(info.volume.type, info.volume.dims, voxels.view());
  const Bytes code = Reformat::encode(
      info, {.width = 30, .height = 50, .curve = Curve{{{0, 0, 0}, {20, 30, 9}, {39, 39, 39}}, 1}});
  std::size_t accepted = 0;
  for (std::size_t at = 0; at < code.size(); ++at) {
    EXPECT_FALSE(Reformat::decode(code.view().first(at)));
    Bytes damaged(code.view());
    damaged.data()[at] = static_cast<std::byte>(dice.pick({0x7F, 0xFF, 0x41, 0x00}));
    if (const auto outline = Reformat::outline(damaged.view())) EXPECT_LE(outline->tile_work, kExtentVoxels);
    const Result<Reformat> cut = Reformat::decode(damaged.view());
    if (!cut) continue;
    ++accepted;
    Bytes blob;
    Bytes out;
    encode_extent(cut->type(), Bytes(4).view(), {.size = {1, 1, 1}}, {.size = {1, 1, 1}}, blob);
    const std::byte* extent = decode_extent(cut->type(), blob.view())->data();
    cut->cut_tiles(std::array{ExtentView{0, extent}, ExtentView{7, extent}, ExtentView{UINT32_MAX, extent}},
                   out);
  }
  EXPECT_GT(accepted, 100U);

  const Reformat cut = Reformat::decode(code.view()).value();
  const Tile tile = cut_all(shape_of(info), cut, blobs).front();
  std::vector<std::byte> image(cut.image_bytes());
  ReformatCanvas canvas(cut, image);
  EXPECT_FALSE(canvas.merge(tile.extent, tile.bytes().first(tile.bytes().size() - 1)));
  EXPECT_FALSE(canvas.merge(UINT32_MAX, tile.bytes()));
  EXPECT_TRUE(canvas.merge(tile.extent, tile.bytes()));
  EXPECT_FALSE(canvas.finish());
}

void check_random_requests(std::uint32_t first_seed, std::uint32_t scans, bool slab, bool smooth = false,
                           decltype(&Dice::request) draw = &Dice::request) {
  std::uint32_t cut_count = 0;
  for (std::uint32_t seed = first_seed; seed < first_seed + scans; ++seed) {
    Dice dice(seed);
    const Shape shape{dice.dims(), kTypes.at(seed % kTypes.size()), 3};
    const Bytes voxels =
        smooth ? dice.smooth_voxels(shape.type, shape.dims) : dice.voxels(shape.type, shape.dims);
    const reference::DenseScan scan{shape.type, shape.dims, voxels.view(), dice.below(4) == 0};
    for (int turn = 0; turn < 10; ++turn) {
      SCOPED_TRACE(fmt::format("seed {}, request {}", seed, turn));
      SliceRequest request = (dice.*draw)(shape.dims, slab);
      request.level = dice.pick({0, 0, 0, 0, 0, 0, 0, 1, 2, 1});
      const Result<Cut> cut = Cut::make(shape, request);
      if (!cut) continue;  // Parallel steps.
      ++cut_count;
      ASSERT_EQ(cut->level(), request.level);
      const Bytes level = halve_to(cut->level(), scan);
      const auto tiles =
          cut_all(shape, *cut, dense_blobs(shape.type, grid_of(shape, cut->level()).dims, level.view()));
      expect_plan_covers(shape, *cut, tiles);
      ASSERT_TRUE(std::ranges::equal(merge_all(*cut, tiles), reference::slice(scan, request).view()));
    }
  }
  EXPECT_GT(cut_count, scans * 8);
}

MT_ON_EVERY_TARGET(Random);

TEST_P(Random, SlicesMatchTheReference) { check_random_requests(first_seed(GetParam()), 50, false); }
TEST_P(Random, SlabsMatchTheReference) { check_random_requests(first_seed(GetParam()), 40, true); }
TEST_P(Random, SmoothScansMatchTheReference) {
  check_random_requests(first_seed(GetParam()) + 50, 30, false, true);
  check_random_requests(first_seed(GetParam()) + 80, 10, true, true);
}
TEST_P(Random, AlignedPlanesMatchTheReference) {
  for (std::uint32_t kind = 0; kind < 4; ++kind)
    check_random_requests(first_seed(GetParam()) + (12 * kind), 12, kind == 0, kind == 1,
                          &Dice::aligned_request);
}

TEST(Levels, MatchTheReference) {
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    Dice dice(seed);
    const VoxelType type = kTypes.at(seed % kTypes.size());
    const Dims dims = dice.dims();
    const Bytes voxels = dice.voxels(type, dims);
    const reference::DenseScan scan{type, dims, voxels.view(), seed % 2 == 0};
    for (const std::uint32_t level : {1, 2}) {
      EXPECT_TRUE(
          std::ranges::equal(halve_to(level, scan).view(), reference::level_voxels(scan, level).view()))
          << seed;
    }
  }
}

}  // namespace
}  // namespace microtome::geometry
