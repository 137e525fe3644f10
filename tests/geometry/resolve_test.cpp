// What people see by default: slabs by thickness, interpolation, and levels.
#include "geometry/resolve.h"
#include "geometry/pyramid.h"

#include <cmath>

#include "geometry/lattice.h"
#include "geometry/levels.h"
#include "geometry/support.h"
#include "reference/reference.h"

namespace microtome::geometry {
namespace {

template <class T>
struct Scan {
  explicit Scan(const Volume& volume, T value = {})
      : info(with_levels(volume)), voxels(Box{.size = volume.dims}.voxels(), value) {}

  T& at(const Dims& p) {
    return voxels[(((p[2] * info.volume.dims[1]) + p[1]) * info.volume.dims[0]) + p[0]];
  }

  // Real values, through the kernels.
  [[nodiscard]] std::vector<double> cut(const SliceRequest& request) const {
    const Volume& volume = info.volume;
    const SliceRequest order = resolve(info, request).value().order();
    const Cut cut = Cut::make(shape_of(info), order).value();
    const Bytes level = reference::level_voxels(
        {volume.type, volume.dims, std::as_bytes(std::span(voxels)), volume.labels, info.volume.halved_axes},
        cut.level());
    const auto image = merge_all(
        cut, cut_all(shape_of(info), cut,
                     dense_blobs(volume.type, grid_of(shape_of(info), cut.level()).dims, level.view())));
    std::vector<double> values;
    for (ByteReader reader(image); !reader.done();)
      values.push_back((reader.get<T>() * volume.slope) + volume.intercept);
    return values;
  }

  ScanInfo info;
  std::vector<T> voxels;
};

class Dice {
 public:
  explicit Dice(std::uint32_t seed) : random_(seed) {}

  std::uint32_t below(std::uint32_t limit) { return random_() % limit; }
  double between(double low, double high) { return low + ((high - low) * random_() * 0x1p-32); }
  Vec3 vector(double low, double high) {
    return {between(low, high), between(low, high), between(low, high)};
  }
  // Often whole or a half, where planes and faces fall exactly on layers or between them.
  double round_or_not(double value) { return below(2) == 0 ? value : std::round(2 * value) / 2; }

  Scan<std::int16_t> scan() {
    const auto side = [&] { return 1 + below(70); };
    Scan<std::int16_t> scan({.dims = {side(), side(), side()},
                             .type = VoxelType::int16,
                             .slope = below(3) == 0 ? -2.0 : 1.0,
                             .spacing_mm = below(2) == 0 ? Vec3{1, 0.5, 2} : vector(0.3, 3),
                             .labels = below(5) == 0});
    for (std::int16_t& voxel : scan.voxels) voxel = static_cast<std::int16_t>(random_());
    return scan;
  }

  // A plane through the scan that lies along the layers of `axis`.
  SliceRequest along_layers(const Dims& dims, std::size_t axis) {
    SliceRequest plane{
        .origin = vector(-3, 3), .u = vector(0.5, 2), .v = vector(0.5, 2), .width = 19, .height = 17};
    plane.u[axis] = plane.v[axis] = plane.v[(axis + 1) % 3] = 0;
    if (below(2) == 0) std::swap(plane.u, plane.v);
    plane.origin[axis] = round_or_not(between(-0.49, dims[axis] - 1));
    return plane;
  }

 private:
  std::mt19937 random_;
};

SliceRequest thickened(SliceRequest plane, SlabMode mode, double thickness) {
  plane.slab = mode;
  plane.thickness = thickness;
  return plane;
}

// The stored value outside the scan that loses to every other.
double losing_fill(const Volume& volume, SlabMode mode) {
  return (mode == SlabMode::max) == (volume.slope > 0) ? INT16_MIN : INT16_MAX;
}

TEST(Thickness, NeverHidesWhatTheCentreSliceShows) {
  for (std::uint32_t seed = 0; seed < 150; ++seed) {
    Dice dice(seed);
    Scan scan = dice.scan();
    Volume& volume = scan.info.volume;
    if (seed % 3 == 0) volume.affine = Lattice{{Vec3{0.7, 0, 0}, {0, 0.7, 0.2}, {0, 0, 2.5}}}.affine();
    SliceRequest plane = dice.along_layers(volume.dims, dice.below(3));
    const double tilt = std::array{0.0, 1e-7, 0.01, 1.0}[seed % 4];
    plane.u = plane.u + dice.vector(-tilt, tilt);
    plane.level = seed % 5 == 0 ? static_cast<std::int32_t>(scan.info.levels) - 1 : 0;
    for (const SlabMode mode : {SlabMode::max, SlabMode::min}) {
      plane.fill = losing_fill(volume, mode);
      const double thickness =
          seed % 11 == 0 ? std::pow(10, dice.between(-12, 12)) : dice.round_or_not(dice.between(0.3, 12));
      const auto slab = scan.cut(thickened(plane, mode, thickness));
      const auto centre = scan.cut(plane);
      for (std::size_t i = 0; i < slab.size(); ++i)
        ASSERT_TRUE(mode == SlabMode::max ? slab[i] >= centre[i] : slab[i] <= centre[i]) << seed;
    }
  }
}

TEST(Thickness, AlongAnAxisIsExactlyTheCentreAndEveryLayerWithin) {
  for (std::uint32_t seed = 0; seed < 120; ++seed) {
    Dice dice(seed);
    const Scan scan = dice.scan();
    const Volume& volume = scan.info.volume;
    const std::size_t axis = seed % 3;
    const SlabMode mode = seed % 2 == 0 ? SlabMode::max : SlabMode::min;
    SliceRequest plane = dice.along_layers(volume.dims, axis);
    plane.fill = losing_fill(volume, mode);
    const double layers = seed % 13 == 0 ? 1e6 : dice.round_or_not(dice.between(0.3, 9));
    SliceRequest slab = thickened(plane, mode, layers * volume.spacing_mm.value_or(Vec3{})[axis]);
    if (seed % 5 == 0) std::tie(slab.thickness, slab.thickness_unit) = std::pair(layers, LengthUnit::voxels);

    std::vector<double> expected = scan.cut(plane);
    for (std::uint32_t layer = 0; layer < volume.dims[axis]; ++layer) {
      if (std::abs(layer - slab.origin[axis]) > layers / 2) continue;
      plane.origin[axis] = layer;
      std::ranges::transform(expected, scan.cut(plane), expected.begin(), [&](double a, double b) {
        return mode == SlabMode::max ? std::max(a, b) : std::min(a, b);
      });
    }
    ASSERT_EQ(scan.cut(slab), expected) << seed;
    EXPECT_FALSE(resolve(scan.info, slab)->coarse);
  }
}

TEST(Thickness, SaysWhenItLeavesLayersOut) {
  const ScanInfo scan{.volume = {.dims = {900, 900, 3000}, .spacing_mm = Vec3{1, 1, 1}}, .levels = 3};
  const auto slab = [&](SlabMode mode, double thickness, std::uint32_t side, std::int32_t level = 0) {
    const SliceRequest plane{.origin = {0, 0, 1500.3}, .width = side, .height = side, .level = level};
    const Resolved resolved = resolve(scan, thickened(plane, mode, thickness)).value();
    EXPECT_TRUE(Cut::make(shape_of(scan), resolved.order()));
    EXPECT_NEAR(resolved.request.samples * resolved.request.w[2], std::min(thickness, 3000.0), 5);
    EXPECT_EQ(resolve(scan, resolved.request)->request.samples, resolved.request.samples);
    return resolved.coarse;
  };
  for (const SlabMode mode : {SlabMode::max, SlabMode::mean}) {
    EXPECT_FALSE(slab(mode, 1024, 512));
    EXPECT_TRUE(slab(mode, 1026, 512));
    EXPECT_TRUE(slab(mode, 300, 2048));
    EXPECT_TRUE(slab(mode, 1e300, 512));
    EXPECT_TRUE(slab(mode, 20, 512, 1));
  }
}

TEST(Thickness, OfAMeanIsEqualLayersAtRightAnglesInThePatient) {
  const Lattice sheared{{Vec3{0.7, 0, 0}, {0, 0.7, 0.2}, {0, 0, 2.5}}};
  const ScanInfo scan{.volume = {.dims = {50, 50, 50}, .affine = sheared.affine()}};
  const SliceRequest plane{.v = sheared.step_voxels({0, 1, 0}), .width = 9, .height = 9};
  const SliceRequest slab = resolve(scan, thickened(plane, SlabMode::mean, 12))->request;
  EXPECT_EQ(slab.samples, 5U);
  EXPECT_LT(length(sheared.step_mm(slab.w * slab.samples) - Vec3{0, 0, 12}), 1e-9);
  EXPECT_TRUE(slab.shift == 0 && !slab.with_centre);
}

TEST(Thickness, IsRefusedWhenItMeansNothing) {
  ScanInfo scan{.volume = {.dims = {9, 9, 9}}};
  const SliceRequest plane{.width = 9, .height = 9};
  EXPECT_TRUE(
      resolve(scan, thickened(plane, SlabMode::max, 5)).error().message.contains("spacing is unknown"));
  scan.volume.spacing_mm = Vec3{1, 1, 1};
  for (const double thickness : {-1.0, double{NAN}, -double{INFINITY}})
    EXPECT_FALSE(resolve(scan, thickened(plane, SlabMode::max, thickness)));
  EXPECT_FALSE(resolve(scan, thickened(plane, SlabMode::none, 5)));
  for (const SliceRequest& bad : {SliceRequest{},
                                  {.origin = {0, 0, NAN}, .width = 9, .height = 9},
                                  {.v = {1, 0, 0}, .width = 9, .height = 9},
                                  {.width = 9, .height = 9, .level = 900},
                                  {.width = 9, .height = 9, .samples = 3}})
    EXPECT_FALSE(resolve(scan, thickened(bad, SlabMode::max, 5)));
}

TEST(Defaults, AMaximumBySamplesIsOfRealValues) {
  Scan<std::int16_t> scan({.dims = {1, 1, 5}, .type = VoxelType::int16, .slope = -1});
  scan.voxels = {0, -1000, 0, 7, 0};
  SliceRequest slab{
      .origin = {0, 0, 2}, .width = 1, .height = 1, .slab = SlabMode::max, .samples = 3, .w = {0, 0, 1}};
  EXPECT_EQ(scan.cut(slab).front(), 1000);
  EXPECT_EQ(resolve(scan.info, slab)->request.slab, SlabMode::max);
  slab.slab = SlabMode::min;
  EXPECT_EQ(scan.cut(slab).front(), -7);
}

TEST(Defaults, LabelsAreBlendedOnlyOnRequest) {
  Scan<std::uint32_t> scan({.dims = {2, 1, 1}, .type = VoxelType::uint32, .labels = true});
  scan.voxels = {614'454'277, 4'294'967'295};
  SliceRequest plane{.u = {0.25, 0, 0}, .width = 3, .height = 1};
  EXPECT_EQ(scan.cut(plane), (std::vector<double>{614'454'277, 614'454'277, 4'294'967'295}));
  plane.interp = Interp::linear;
  EXPECT_EQ(scan.cut(plane), (std::vector<double>{614'454'277, 1'534'582'532, 2'454'710'786}));
}

TEST(Defaults, APixelIsFiniteExactlyWhereItsNearestVoxelIs) {
  for (std::uint32_t seed = 0; seed < 20; ++seed) {
    Dice dice(seed);
    Scan<float> scan({.dims = {40, 35, 33}, .type = VoxelType::float32});
    for (float& voxel : scan.voxels)
      voxel = std::array{NAN, INFINITY, -INFINITY, 3e38F, -3e38F, 1.0F, 2.0F}[dice.below(7)];
    SliceRequest plane{.origin = dice.vector(5, 30),
                       .u = dice.vector(-0.3, 0.3),
                       .v = dice.vector(-0.3, 0.3),
                       .width = 60,
                       .height = 60};
    const auto shown = scan.cut(plane);
    plane.interp = Interp::nearest;
    const auto finite = [](double value) { return std::isfinite(value); };
    EXPECT_TRUE(std::ranges::equal(shown, scan.cut(plane), {}, finite, finite)) << seed;
  }
}

TEST(Defaults, AVoxelAmongNanSurvivesInLevels) {
  Scan<float> scan({.dims = {130, 4, 4}, .type = VoxelType::float32}, NAN);
  scan.at({1, 2, 3}) = 5;
  std::vector<float> half(scan.voxels.size() / 8);
  const Box whole{.size = scan.info.volume.dims};
  halve(VoxelType::float32, false, std::as_bytes(std::span(scan.voxels)), whole, whole,
        std::as_writable_bytes(std::span(half)));
  EXPECT_EQ(std::ranges::count(half, 5), 1);
  EXPECT_EQ(scan.cut({.origin = {1, 1, 1}, .width = 1, .height = 1, .level = 2}).front(), 5);
}

TEST(Defaults, TheAutomaticLevelKeepsSlicesApart) {
  const auto level = [](const Dims& dims, std::optional<Vec3> spacing, const Vec3& u, const Vec3& v) {
    // Every level halves all three axes, as in the scans of earlier releases.
    const ScanInfo scan{.volume = {.dims = dims, .spacing_mm = spacing},
                        .levels = with_levels({.dims = {std::ranges::max(dims), 1, 1}}).levels};
    return resolve(scan, {.u = u, .v = v, .level = kAutoLevel})->request.level;
  };
  for (const double step : {2, 6, 16, 100}) {
    EXPECT_EQ(level({512, 512, 90}, Vec3{0.7, 0.7, 5}, {step, 0, 0}, {0, step, 0}), 0);
    EXPECT_EQ(level({90, 512, 512}, Vec3{5, 0.7, 0.7}, {step / 20, step, 0}, {0, 0, step}), 0);
    EXPECT_EQ(level({2048, 2048, 8}, {}, {step, 0, 0}, {0, step, 0}), 0);
  }
  // Many slices are merged only once they are about as thin as a pixel is wide.
  EXPECT_EQ(level({9000, 9000, 3000}, Vec3{1, 1, 4}, {5, 0, 0}, {0, 5, 0}), 0);
  EXPECT_EQ(level({9000, 9000, 3000}, Vec3{1, 1, 4}, {16, 0, 0}, {0, 16, 0}), 2);
  EXPECT_EQ(level({3000, 3000, 600}, Vec3{0.3, 0.3, 0.3}, {4, 4, 0}, {-4, 4, 0}), 3);
  EXPECT_EQ(level({9000, 9000, 1}, Vec3{1, 1, 50}, {8, 0, 0}, {0, 8, 0}), 3);
}

TEST(Defaults, ASlabOfALevelTakesInTheLayersThatTheLevelKeeps) {
  Scan<std::int16_t> scan({.dims = {300, 4, 12}, .type = VoxelType::int16, .spacing_mm = Vec3{1, 1, 5}});
  for (std::uint32_t z = 0; z < 12; ++z) {
    for (std::uint32_t at = 0; at < 16; ++at) scan.at({(4 * z) + (at % 4), at / 4, z}) = 1000;
  }
  const SliceRequest slab{.origin = {1.5, 1.5, 5},
                          .u = {4, 0, 0},
                          .v = {0, 4, 0},
                          .width = 10,
                          .height = 1,
                          .level = 2,
                          .slab = SlabMode::max,
                          .thickness = 20};
  EXPECT_EQ(scan.cut(slab), (std::vector<double>{0, 0, 0, 1000, 1000, 1000, 1000, 1000, 0, 0}));
}

TEST(LabelLevels, BoundariesMoveNeitherWayOnAverage) {
  constexpr std::uint32_t kLevels = 4;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    double drift = 0;
    for (std::uint32_t boundary = 32; boundary < 64; ++boundary) {
      Dims dims{1, 1, 1};
      dims[axis] = 128;
      Bytes voxels(128);
      for (std::uint32_t at = 0; at < 128; ++at) voxels.span()[at] = std::byte{at < boundary};
      for (std::uint32_t level = 0; level < kLevels; ++level, dims = halved(dims)) {
        Bytes half(voxels.size() / 2);
        halve(VoxelType::uint8, true, voxels.view(), {.size = dims}, {.size = dims}, half.span());
        voxels = std::move(half);
      }
      const auto moved =
          static_cast<double>((std::ranges::count(voxels.view(), std::byte{1}) << kLevels) - boundary);
      EXPECT_LT(std::abs(moved), 2.0 / 3 * (1 << kLevels));
      drift += moved;
    }
    EXPECT_EQ(drift, 0);
  }
}

TEST(Geometry, ALevelsVoxelIsAtTheMiddleOfItsBlock) {
  const Lattice lattice{{Vec3{0, -0.7, 0.1}, {0.5, 0, 0}, {0, 0.3, 2.5}}, {10, -20, 30}};
  const Volume placed = level_volume(
      {.volume = {.dims = {9, 8, 1}, .affine = lattice.affine(), .spacing_mm = lattice.spacing()}}, 2);
  EXPECT_EQ(placed.dims, (Dims{3, 2, 1}));
  EXPECT_LT(length(Lattice::of(placed).point_mm({2, 1, 0}) - lattice.point_mm({9.5, 5.5, 1.5})), 1e-9);
  EXPECT_EQ(placed.spacing_mm, lattice.spacing() * 4);
  const Volume loose = level_volume(
      {.volume = {.dims = {9, 8, 1}, .spacing_mm = Vec3{1, 2, 4}, .origin_mm = Vec3{10, 0, 0}}}, 1);
  EXPECT_EQ(loose.origin_mm, (Vec3{10.5, 1, 2}));
}

}  // namespace
}  // namespace microtome::geometry
