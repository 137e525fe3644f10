// Legal requests at the limits: shears, flat pixels, deep zooms, very wide scans and very uneven spacing.
// Each is served exactly, and none takes long or makes much in one go.
#include <fmt/ranges.h>

#include <cmath>
#include <ranges>

#include "geometry/lattice.h"
#include "geometry/pyramid.h"
#include "geometry/reformat.h"
#include "geometry/resolve.h"
#include "geometry/support.h"
#include "reference/phantom.h"
#include "reference/reference.h"

namespace microtome::geometry {
namespace {

// A loop looks at its allowance between items, so it may pass it by the costliest of those.
constexpr Work kMostTileWork = 5'000'000;       // On a node: 1,024 planes of 256 rows.
constexpr Work kMostStepWork = 10 * kStepWork;  // At a client: 1,024 planes of 1,024 columns, and a step.
constexpr Allowance kTurn{.work = 320'000, .bytes = 256 * kKiB};

class Dice {
 public:
  explicit Dice(std::uint32_t seed) : random_(seed) {}

  double between(double low, double high) { return low + ((high - low) * random_() * 0x1p-32); }
  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[random_() % choices.size()];
  }

  Dims dims() {
    return pick<Dims>({{10'000, 32, 1},
                       {100'000, 512, 1},
                       {kMaxSide, 40, 3},
                       {1000, 1000, 32},
                       {63, 63, 32},
                       {6, 5, 131'072},
                       {98'304, 98'304, 1}});
  }

  Vec3 step() {
    const double scale = pick({0x1p-20, 0.001, 1 / 64.0, 0.1, 1.0, 9.75, 70.0, 600.0, 65536.0});
    const auto part = [&] {
      return scale * pick({0.0, 0.0, 1.0, -1.0, between(-1, 1), between(-1e-5, 1e-5)});
    };
    return {part(), part(), part()};
  }

  // It has a sample near the scan, and at most `most_samples`.
  SliceRequest request(const Dims& dims, std::uint64_t most_samples) {
    SliceRequest request{.u = step(), .v = step(), .w = step()};
    const auto nearly = [&](const Vec3& along) {
      const Vec3 aside{0, between(-1e-3, 1e-3), pick({0.0, 1e-6})};
      return (along * pick({0.999, -0.999, 0.5, 1 / 600.0})) + aside;
    };
    if (pick({true, false, false})) request.v = nearly(request.u);
    if (pick({true, false, false})) request.w = nearly(pick({request.u, request.v}));
    if (pick({true, false})) std::swap(request.u, request.v);
    do {
      request.width = pick({1, 2, 14, 300, 1024, 16384});
      request.height = pick({1, 2, 14, 300, 1024, 16384});
      request.samples = pick({1, 2, 30, 1024});
    } while (std::uint64_t{request.width} * request.height * request.samples > most_samples ||
             std::uint64_t{request.width} * request.height > kMaxSlabPixels / 4);
    if (request.samples > 1) request.slab = pick({SlabMode::max, SlabMode::mean});
    const double i = std::floor(between(0, request.width));
    const double j = std::floor(between(0, request.height));
    for (std::size_t axis = 0; axis < 3; ++axis)
      request.origin[axis] = between(-0.4, dims[axis] - 0.6) - (i * request.u[axis]) - (j * request.v[axis]);
    return request;
  }

  // Its path starts inside the scan, and may coil in one place or leap about.
  SliceRequest reformat(const Dims& dims, std::uint64_t most_pixels) {
    Curve curve{.pixel = pick({0x1p-12, 0.01, 0.3, 1.0, 31.0, 1000.0}),
                .angle = pick({0.0, between(0, 360)})};
    const double reach = curve.pixel * pick({0.1, 30.0, 3000.0});
    const Vec3 first{between(0, dims[0] - 1), between(0, dims[1] - 1), between(0, dims[2] - 1)};
    const double depth = pick({0.0, 1.0});
    curve.path = {first};
    for (int left = pick({1, 5, 300, 2047}); left > 0; --left)
      curve.path.push_back(first + (Vec3{between(-1, 1), between(-1, 1), depth * between(-1, 1)} * reach));
    SliceRequest request{.curve = std::move(curve)};
    do {
      request.width = pick({1, 15, 301, 4095, 16383});
      request.height = pick({1, 17, 300, 4096, 16384});
    } while (std::uint64_t{request.width} * request.height > most_pixels);
    return request;
  }

 private:
  std::mt19937 random_;
};

// The same noise stands in for every extent. It has the largest tiles.
const std::byte* noise(VoxelType type) {
  static Scratch<std::byte> slot;
  std::vector<std::uint64_t> words(extent_bytes(type) / sizeof(std::uint64_t));
  std::ranges::generate(words, [next = 0]() mutable { return mix64(++next); });
  constexpr Box kCube{.size = {kExtentSide, kExtentSide, kExtentSide}};
  Bytes blob;
  encode_extent(type, std::as_bytes(std::span(words)), kCube, kCube, blob);
  const ByteView packed = decode_extent(type, blob.view()).value();
  store_extent(packed, slot.reserve(packed.size()));
  return slot.data();
}

// Empty if it would take more than so many steps.
std::vector<ExtentId> plan_in_steps(const auto& cut, int steps) {
  auto planner = cut.planner();
  for (int step = 0; step < steps; ++step) {
    const Work before = planner.work();
    const bool ended = planner.advance(kStepWork);
    EXPECT_LE(planner.work() - before, kMostStepWork);
    if (ended) return planner.finish();
  }
  return {};
}

// A node's turn, and the client's first steps with what that made. Returns how many tiles that was.
template <class AnyCut>
std::size_t take_a_turn(const AnyCut& cut, std::span<const ExtentId> plan) {
  std::vector<ExtentView> batch;
  const std::byte* voxels = noise(cut.type());
  for (const ExtentId extent : plan.subspan(plan.size() / 2) | std::views::take(56))
    batch.push_back({extent, voxels});
  Bytes frame;
  const Progress made = cut.cut_tiles(batch, kTurn, frame);
  EXPECT_LE(made.work, kTurn.work + kMostTileWork);
  EXPECT_LE(frame.size(), kTurn.bytes + kMaxBlobBytes + (made.tiles * sizeof(TileHeader)));

  Bytes image(cut.image_bytes());
  typename AnyCut::Canvas canvas(cut, image.span());
  const auto expect_short = [&](const auto& step) {
    const Work before = canvas.work();
    step();
    EXPECT_LE(canvas.work() - before, kMostStepWork);
  };
  ByteReader reader(frame.view());
  for (const ExtentView& extent : std::span(batch).first(made.tiles)) {
    const auto header = reader.get<TileHeader>();
    EXPECT_EQ(header.extent, extent.id);
    const Tile tile(header.extent, reader.take(header.bytes));
    expect_short([&] { EXPECT_TRUE(canvas.begin_merge(tile.extent, tile.bytes())); });
  }
  EXPECT_TRUE(reader.done());
  for (int step = 0; step < 3; ++step) expect_short([&] { canvas.step(); });
  return made.tiles;
}

TEST(Limits, NoRequestTakesLongOrMakesMuchInOneGo) {
  int planned = 0;
  int cut_short = 0;
  for (std::uint32_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Dice dice(seed);
    const Shape shape{dice.dims(), kTypes.at(seed % kTypes.size())};
    const Result<Cut> cut = Cut::make(shape, dice.request(shape.dims, kMaxSlabSamples));
    if (!cut) continue;  // Parallel steps, or an origin that is too far.
    const std::vector<ExtentId> plan = plan_in_steps(*cut, 4);
    if (plan.empty()) continue;
    ++planned;
    cut_short += take_a_turn(*cut, plan) < std::min<std::size_t>(plan.size() / 2, 56) ? 1 : 0;
  }
  EXPECT_GT(planned, 150);
  EXPECT_GT(cut_short, 10);
}

Result<Reformat> make_reformat(const Shape& shape, const SliceRequest& request) {
  return Reformat::decode(
      Reformat::encode({.volume = {.dims = shape.dims, .type = shape.type}}, request).view());
}

TEST(Limits, NoReformatTakesLongOrMakesMuchInOneGo) {
  int planned = 0;
  int cut_short = 0;
  for (std::uint32_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Dice dice(seed);
    const Shape shape{dice.dims(), kTypes.at(seed % kTypes.size())};
    const Result<Reformat> cut = make_reformat(shape, dice.reformat(shape.dims, kMaxSlicePixels));
    if (!cut) continue;  // The path turns straight back.
    const std::vector<ExtentId> plan = plan_in_steps(*cut, 4);
    if (plan.empty()) continue;
    ++planned;
    cut_short += take_a_turn(*cut, plan) < std::min<std::size_t>(plan.size() / 2, 56) ? 1 : 0;
  }
  EXPECT_GT(planned, 100);
  EXPECT_GT(cut_short, 0);
}

void phantom_blob(const Box& box, Bytes& out) {
  Bytes voxels(box.voxels() * 2);
  reference::fill_phantom(1, box, voxels.span());
  encode_extent(VoxelType::uint16, voxels.view(), box, box, out);
}

void expect_exact(const Shape& shape, const SliceRequest& request) {
  const Cut cut = Cut::make(shape, request).value();
  Bytes expected;
  reference::phantom_slice(1, shape.dims, request, expected);
  EXPECT_TRUE(std::ranges::equal(merge_all(cut, cut_all(shape, cut, phantom_blob)), expected.view()));
}

TEST(Limits, ShearedAndFlatRequestsMatchTheReference) {
  int checked = 0;
  for (std::uint32_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Dice dice(seed);
    const Shape shape{dice.dims()};
    const SliceRequest request = dice.request(shape.dims, 40'000);
    const Result<Cut> cut = Cut::make(shape, request);
    if (!cut || cut->plan().size() > 400) continue;
    expect_exact(shape, request);
    ++checked;
  }
  EXPECT_GT(checked, 150);
}

// The reference cuts each row as a slice of its own.
void expect_exact(const Shape& shape, const Reformat& cut, const SliceRequest& request) {
  Bytes expected;
  for (std::int32_t j = 0; std::cmp_less(j, request.height); ++j) {
    const auto [origin, u] = cut.row(j);
    Bytes row;
    reference::phantom_slice(1, shape.dims, {.origin = origin, .u = u, .width = request.width, .height = 1},
                             row);
    expected.append(row.view());
  }
  EXPECT_TRUE(std::ranges::equal(merge_all(cut, cut_all(shape, cut, phantom_blob)), expected.view()));
}

TEST(Limits, CoiledAndLeapingReformatsOfWideScansMatchTheReference) {
  int checked = 0;
  for (std::uint32_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Dice dice(seed);
    const Shape shape{dice.dims()};
    const SliceRequest request = dice.reformat(shape.dims, 100'000);
    const Result<Reformat> cut = make_reformat(shape, request);
    if (!cut || cut->plan().size() > 400) continue;
    expect_exact(shape, *cut, request);
    ++checked;
  }
  EXPECT_GT(checked, 100);
}

TEST(Limits, AReformatsExtentThatIsMergedInStepsMatchesTheReference) {
  const Shape shape{{32, 32, 32}};
  const SliceRequest zoomed{
      .width = 2200, .height = 2200, .curve = Curve{{{9, 9, 3}, {20, 12, 15}, {12, 20, 28}}, 0.01}};
  const Reformat cut = make_reformat(shape, zoomed).value();
  Bytes image(cut.image_bytes());
  ReformatCanvas canvas(cut, image.span());
  ASSERT_TRUE(canvas.begin_merge(0, cut_all(shape, cut, phantom_blob).front().bytes()));
  EXPECT_TRUE(canvas.behind());
  expect_exact(shape, cut, zoomed);
}

TEST(Limits, AnExtentThatIsMergedInStepsMatchesTheReference) {
  const SliceRequest zoomed{.origin = {3, 3, 9},
                            .u = {0.01, 0, 0},
                            .v = {0, 0.01, 0.001},
                            .width = 1000,
                            .height = 900,
                            .slab = SlabMode::mean,
                            .samples = 3,
                            .w = {0, 0, 1}};
  const Shape shape{{32, 32, 32}};
  const Cut cut = Cut::make(shape, zoomed).value();
  Bytes image(cut.image_bytes());
  Canvas canvas(cut, image.span());
  ASSERT_TRUE(canvas.begin_merge(0, cut_all(shape, cut, phantom_blob).front().bytes()));
  EXPECT_TRUE(canvas.behind());
  expect_exact(shape, zoomed);
}

// Only 1,024 of its 16 million samples lie inside the scan, but every row passes through every extent.
TEST(Limits, AShearedStripCostsAboutWhatItsSamplesDo) {
  const Shape shape{{10'000, 32, 1}};
  const Cut cut = Cut::make(shape, {.origin = {5000, 30, 0},
                                    .u = {65536, 0.0019, 0},
                                    .v = {65536, 0, 0},
                                    .width = 1,
                                    .height = 16384,
                                    .slab = SlabMode::max,
                                    .samples = 1024,
                                    .w = {9.75, 0, 0}})
                      .value();
  const std::vector<ExtentId> plan = plan_in_steps(cut, 10);
  ASSERT_GT(plan.size(), 300);
  Bytes image(cut.image_bytes());
  Canvas canvas(cut, image.span());
  for (const Tile& tile : cut_all(shape, cut, phantom_blob))
    ASSERT_TRUE(canvas.merge(tile.extent, tile.bytes()));
  EXPECT_LT(canvas.work(), plan.size() * 100'000);
  EXPECT_GE(cut.tile_cost(plan.size()), canvas.work() / plan.size());
}

TEST(Limits, EverySlabByThicknessIsServed) {
  int long_steps = 0;
  for (std::uint32_t seed = 0; seed < 40'000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Dice dice(seed);
    const Dims dims = dice.pick<Dims>({{131'072, 6, 5}, dice.dims()});
    const auto spacing = [&] { return dice.pick({1e-6, 0.001, 1.0, 30.0, 1e4}); };
    const ScanInfo scan{.volume = {.dims = dims, .spacing_mm = Vec3{spacing(), spacing(), spacing()}},
                        .levels = with_levels({.dims = dims}).levels};
    SliceRequest request = dice.request(dims, kMaxSlabPixels);
    request.slab = dice.pick({SlabMode::max, SlabMode::mean});
    request.level = dice.pick({0, 0, static_cast<int>(scan.levels) - 1});
    request.samples = 1;
    request.w = {};
    if (!Cut::make(shape_of(scan), request)) continue;
    request.thickness = dice.pick({1e-9, 0.5, 40.0, 3000.0, 1e300});
    const Result<Resolved> resolved = resolve(scan, request);
    ASSERT_TRUE(resolved) << resolved.error().message;
    const Result<Cut> cut = Cut::make(shape_of(scan), resolved->order());
    ASSERT_TRUE(cut) << cut.error().message;
    const SliceRequest& slab = resolved->request;
    if (length(slab.w) < 2 * 65536 || slab.level > 0 || slab.width * slab.height * slab.samples > 3000)
      continue;
    if (++long_steps <= 60) expect_exact(shape_of(scan), slab);
  }
  EXPECT_GT(long_steps, 20);
}

TEST(Limits, ACallersOwnStepAndShiftAreBounded) {
  const ScanInfo scan{.volume = {.dims = {9, 9, 9}}, .levels = 1};
  const auto refusal = [&](const Vec3& w, double shift) {
    const auto resolved =
        resolve(scan, {.width = 9, .height = 9, .slab = SlabMode::max, .samples = 2, .w = w, .shift = shift});
    return resolved ? std::string() : resolved.error().message;
  };
  EXPECT_EQ(refusal({0, -65536, 0}, 512), "");
  EXPECT_TRUE(refusal({0, -65537, 0}, 0).starts_with("w has a component beyond the limit of 65536"));
  EXPECT_TRUE(refusal({0, 65536, 0}, -513).starts_with("a slab's shift"));
}

}  // namespace
}  // namespace microtome::geometry
