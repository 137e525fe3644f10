#include "geometry/pyramid.h"

#include <random>

#include "base/json.h"
#include "geometry/resolve.h"
#include "geometry/support.h"

namespace microtome::geometry {
namespace {

using Axes = std::vector<std::string>;

ScanInfo scan_of(const Dims& dims, std::optional<Vec3> spacing = {}) {
  return with_levels({.dims = dims, .spacing_mm = spacing});
}

TEST(Pyramid, EvenAndSmallScansHalveEveryAxis) {
  for (const auto& [scan, levels] : {std::pair{scan_of({4000, 4000, 4000}), 7U},
                                     {scan_of({5000, 5000, 700}), 8U},
                                     {scan_of({700, 5000, 5000}, Vec3{1.3, 1, 1}), 8U},
                                     {scan_of({9000, 9000, 1}, Vec3{1, 1, 50}), 9U},
                                     {scan_of({256, 256, 8}, Vec3{1, 1, 5}), 3U},
                                     {scan_of({64, 64, 64}), 1U}}) {
    EXPECT_EQ(scan.volume.halved_axes, Axes{});
    EXPECT_EQ(scan.levels, levels);
  }
}

TEST(Pyramid, ALevelHalvesTheFinestAxesAndSparesAStack) {
  EXPECT_EQ(scan_of({2048, 2048, 8}).volume.halved_axes, Axes(5, "xy"));
  EXPECT_EQ(scan_of({512, 512, 90}, Vec3{0.7, 0.7, 5}).volume.halved_axes, Axes(3, "xy"));
  EXPECT_EQ(scan_of({90, 512, 512}, Vec3{5, 0.7, 0.7}).volume.halved_axes, Axes(3, "yz"));
  EXPECT_EQ(scan_of({4000, 4000, 1200}, Vec3{1, 1, 4}).volume.halved_axes,
            (Axes{"xy", "xy", "xyz", "xyz", "xy", "xy"}));
}

TEST(Pyramid, AnySpacingGivesLevelsThatShrink) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp)
  const auto side = [&] { return static_cast<std::uint32_t>(1 + (random() % (2U << (random() % 13)))); };
  const auto step = [&] {
    return std::exp2(static_cast<double>(random() % 200) / (random() % 2 == 0 ? 1 : 50));
  };
  for (int round = 0; round < 2000; ++round) {
    const ScanInfo scan = scan_of({side(), side(), side()}, Vec3{step(), step(), step()});
    ASSERT_TRUE(check_shape(shape_of(scan))) << dump(scan);
    for (std::uint32_t level = 1; level < scan.levels; ++level)
      ASSERT_NE(level_volume(scan, level).dims, level_volume(scan, level - 1).dims) << dump(scan);
    ASSERT_EQ(Json(scan).get<ScanInfo>().volume.halved_axes, scan.volume.halved_axes);
  }
}

TEST(Pyramid, AnOverviewOfAStackNeedsFewExtents) {
  for (const ScanInfo& scan : {scan_of({2048, 2048, 8}), scan_of({2048, 2048, 8}, Vec3{1, 1, 4}),
                               scan_of({512, 512, 90}, Vec3{0.7, 0.7, 5}), scan_of({20000, 20000, 700})}) {
    const double step = scan.volume.dims[0] / 128.0;
    const SliceRequest overview{
        .u = {step, 0, 0}, .v = {0, step, 0}, .width = 128, .height = 128, .level = kAutoLevel};
    const Cut cut = Cut::make(shape_of(scan), resolve(scan, overview)->order()).value();
    EXPECT_LE(cut.plan().size(), 36U);
    EXPECT_GE(level_volume(scan, cut.level()).dims[2], std::min(scan.volume.dims[2], 256U));
  }
}

TEST(Pyramid, AStepAlongAKeptAxisDoesNotHoldTheLevelBack) {
  const ScanInfo scan = scan_of({512, 512, 90}, Vec3{0.7, 0.7, 5});
  EXPECT_EQ(automatic_level(scan, {.u = {4, 0, 0}, .v = {0, 0, 0.56}}), 2);
  EXPECT_EQ(automatic_level(scan, {.u = {1, 0, 0}, .v = {0, 0, 0.14}}), 0);
}

}  // namespace
}  // namespace microtome::geometry
