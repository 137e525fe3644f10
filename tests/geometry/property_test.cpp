// Seeded random scans and requests, against the reference extraction.
#include <fmt/ranges.h>

#include <cmath>
#include <set>

#include "geometry/cut_code.h"
#include "geometry/levels.h"
#include "geometry/reformat.h"
#include "geometry/resolve.h"
#include "geometry/support.h"
#include "reference/reference.h"

namespace microtome::geometry {
namespace {

class Dice {
 public:
  explicit Dice(std::uint32_t seed) : random_(seed) {}

  std::uint32_t below(std::size_t limit) { return random_() % limit; }
  double between(double low, double high) { return low + ((high - low) * random_() * 0x1p-32); }
  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  Dims dims() {
    const auto side = [&] { return below(3) == 0 ? pick({1U, 2U, 31U, 32U, 33U, 63U, 64U}) : 1 + below(80); };
    return {side(), side(), side()};
  }

  // Any bits at all, few values, or ordinary floats with special ones among them.
  Bytes voxels(VoxelType type, const Dims& dims) {
    const std::uint32_t kind = below(3);
    Bytes out;
    for (std::size_t i = 0; i < Box{.size = dims}.voxels(); ++i) {
      std::uint32_t voxel =
          kind == 0 ? pick({0U, 0xFFFFFFFFU, 0x80008000U, 0x7FFF7FFFU, 0x80000000U}) : random_();
      if (kind == 1 && type == VoxelType::float32) {
        voxel = below(3000) == 0 ? pick({0x7F800000U, 0xFF800000U, 0x7F800001U})
                                 : std::bit_cast<std::uint32_t>(static_cast<float>(between(-3000, 3000)));
      }
      out.append(std::as_bytes(std::span(&voxel, 1)).first(voxel_bytes(type)));
    }
    return out;
  }

  // Words that mostly differ by about a byte's worth, so that bricks of both kinds lie side by side.
  Bytes smooth_voxels(VoxelType type, const Dims& dims) {
    const std::uint32_t least = pick({0U, 1001U, 32700U, 65400U});
    const std::uint32_t range = pick({2U, 250U, 262U});
    Bytes out;
    while (out.size() < Box{.size = dims}.voxels() * voxel_bytes(type))
      out.put(static_cast<std::uint16_t>(least + below(below(300) == 0 ? 65536 : range)));
    out.resize(Box{.size = dims}.voxels() * voxel_bytes(type));
    return out;
  }

  // On a lattice, so that samples land exactly on seams and faces, or in general position.
  Vec3 step(bool lattice, double scale) {
    const auto component = [&] {
      return scale * (lattice ? pick({0.0, 0.0, 0.0, 1.0, -1.0, 0.5, 2.0}) : between(-1, 1));
    };
    return {component(), component(), component()};
  }

  SliceRequest request(const Dims& dims, bool slab) {
    const bool lattice = below(3) == 0;
    const auto scale = [&] { return pick({1.0, 1.0, 1.0, 1.0, 0.25, 0x1p-6, 0x1p-22, 4.0, 31.0, 32768.0}); };
    const double common = scale();
    const std::uint32_t most = slab ? 70 : 260;
    SliceRequest request{.u = step(lattice, common),
                         .v = step(lattice, below(4) == 0 ? scale() : common),
                         .width = 1 + below(most),
                         .height = 1 + below(most),
                         .interp = pick({Interp::linear, Interp::automatic, Interp::nearest}),
                         .fill = between(0, 1) < 0.5 ? 0.0 : 200};
    if (below(6) == 0)
      std::tie(request.width, request.height) = pick({std::pair(1U, 600U), std::pair(600U, 1U)});
    if (below(12) == 0) request.v = {request.u[0] + 0x1p-23, request.u[1], request.u[2]};
    if (slab) {
      request.slab = pick({SlabMode::max, SlabMode::min, SlabMode::mean});
      request.samples = 1 + below(pick({3, 40, 40, 150}));
      request.w = step(lattice, below(3) == 0 ? scale() : common);
      if (below(2) == 0) request.shift = pick({0.5, -1.0, between(-1, 1), between(-90, 90)});
      request.with_centre = below(2) == 0;
    }
    const double i = below(request.width);
    const double j = below(request.height);
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const double target =
          lattice ? pick({-0.5, 0.0, 31.0, dims[axis] - 0.5, dims[axis] / 2.0}) : between(-2, dims[axis] + 1);
      request.origin[axis] = target - (i * request.u[axis]) - (j * request.v[axis]);
    }
    return request;
  }

  // Rows and columns run along two of the axes, either way.
  SliceRequest aligned_request(const Dims& dims, bool slab) {
    SliceRequest aligned = request(dims, slab);
    const auto length = [&] {
      return pick({1, -1}) * pick({1.0, 0.5, between(0.05, 1), between(0.9, 1.1), 3.0});
    };
    const std::uint32_t axis = pick({0, 0, 0, 1, 1, 2});
    aligned.u = aligned.v = {};
    aligned.u[axis] = length();
    aligned.v[(axis + pick({1, 1, 2})) % 3] = length();
    for (std::size_t each = 0; each < 3; ++each) {
      aligned.origin[each] = pick({between(-1, dims[each]), 1.0 * below(dims[each])}) -
                             (below(aligned.width) * aligned.u[each]) -
                             (below(aligned.height) * aligned.v[each]);
    }
    return aligned;
  }

  // Paths wind through the scan and out of it. On a lattice, samples land exactly on seams and faces.
  SliceRequest reformat(const Dims& dims) {
    const bool lattice = below(3) == 0;
    Curve curve{.pixel = pick({1.0, 1.0, 1.0, 0.5, 0.3, 0x1p-6, 1e-9, 4.0, 31.0, 400.0}),
                .angle = lattice ? pick({0.0, 90.0, 180.0}) : between(-400, 400),
                .start = pick({0.0, 0.0, -7.0, 30.0}),
                .offset = pick({0.0, 0.0, 15.5})};
    Vec3 point{};
    for (std::uint32_t left = lattice ? 2 : pick({2, 3, 5, 40, 300}); left > 0; --left) {
      for (std::size_t axis = 0; axis < 3; ++axis) {
        if (!lattice) point[axis] = between(-9, dims[axis] + 9);
        if (lattice && left == 2) point[axis] = pick({-0.5, 0.0, 31.0, dims[axis] - 0.5});
      }
      if (lattice && left == 1) point[below(3)] += pick({-40, 40});
      curve.path.push_back(point);
    }
    return {.width = 1 + below(pick({2, 60, 260})),
            .height = 1 + below(pick({2, 260, 600})),
            .interp = pick({Interp::linear, Interp::automatic, Interp::nearest}),
            .fill = pick({0.0, 200.0}),
            .level = pick({0, 0, 0, 1}),
            .curve = curve};
  }

 private:
  std::mt19937 random_;
};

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

// Each target gets its own seeds, and so does each turn of --gtest_repeat with --gtest_shuffle.
std::uint32_t first_seed(std::int64_t target) {
  const int turn = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  return (std::countr_zero(static_cast<std::uint64_t>(target)) + (64 * turn)) * 100;
}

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
