// A reformat's rows against the closed form of a helix, which shares no step with the spline.
#include "geometry/reformat.h"

#include <gtest/gtest.h>

#include <numbers>

#include "geometry/resolve.h"

namespace microtome::geometry {
namespace {

constexpr double kPi = std::numbers::pi;

// In millimetres, by the length `s` along it.
struct Helix {
  static constexpr double kRadius = 20;
  static constexpr double kRise = 15;   // For each radian.
  static constexpr double kSpeed = 25;  // The length of a radian.
  static constexpr double kLength = 4 * kPi * kSpeed;

  static Vec3 point(double s) { return inward(s) * -kRadius + Vec3{0, 0, kRise * s / kSpeed}; }
  static Vec3 inward(double s) { return {-std::cos(s / kSpeed), -std::sin(s / kSpeed), 0}; }
  static Vec3 binormal(double s) {
    return Vec3{kRise * std::sin(s / kSpeed), -kRise * std::cos(s / kSpeed), kRadius} * (1 / kSpeed);
  }
  // A frame that does not twist turns back against the Frenet frame at the rate of the torsion.
  static Vec3 across(double s, double degrees) {
    const double angle = kPi + (degrees * kPi / 180) - (s * kRise / (kSpeed * kSpeed));
    return inward(s) * std::cos(angle) + binormal(s) * std::sin(angle);
  }
};

// How far the worst pixel lies from its true place, in millimetres.
double worst_error(const Affine& affine, int points, double degrees, std::int32_t level) {
  const ScanInfo scan{.volume = {.dims = {99, 99, 99}, .affine = affine, .halved_axes = {"xy"}}, .levels = 3};
  const Lattice lattice = Lattice::of(scan.volume);
  Curve curve{.pixel = 0.5, .angle = degrees, .start = 2, .offset = 3};
  for (int k = 0; k < points; ++k)
    curve.path.push_back(lattice.step_voxels(Helix::point(Helix::kLength * k / (points - 1))));
  const SliceRequest request = resolve(scan, {.width = 41, .level = level, .curve = curve}).value().order();
  EXPECT_NEAR(request.height, (Helix::kLength - curve.start) / curve.pixel, 1.5);
  const Reformat reformat = Reformat::decode(Reformat::encode(scan, request).view()).value();
  double worst = 0;
  for (std::int32_t j = 0; std::cmp_less(j, request.height); ++j) {
    const double s = curve.start + (j * curve.pixel);
    for (const double i : {0, 20, 40}) {
      const Vec3 truth =
          Helix::point(s) + Helix::across(s, degrees) * (curve.offset + ((i - 20) * curve.pixel));
      const Vec3 found = lattice.step_mm(reformat.row(j).origin + reformat.row(j).u * i);
      worst = std::max(worst, length(found - truth));
    }
  }
  return worst;
}

TEST(Reformat, FollowsAHelixToScaleAndWithoutTwisting) {
  const Affine plain{{{1, 0, 0, 0}, {0, 1, 0, 0}, {0, 0, 1, 0}, {0, 0, 0, 1}}};
  const Affine mirrored_and_sheared{{{-0.5, 0.1, 0, 9}, {0, 0.6, 0.9, -7}, {0.05, 0, 3, 5}, {0, 0, 0, 1}}};
  for (const Affine& affine : {plain, mirrored_and_sheared}) {
    for (const auto& [degrees, level] : {std::pair(0.0, 0), {90, 1}, {-200, 2}}) {
      EXPECT_LT(worst_error(affine, 25, degrees, level), 0.7);
      EXPECT_LT(worst_error(affine, 200, degrees, level), 0.03);
      EXPECT_LT(worst_error(affine, 2048, degrees, level), 0.001);
    }
  }
}

}  // namespace
}  // namespace microtome::geometry
