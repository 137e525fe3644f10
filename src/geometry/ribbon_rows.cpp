// Lays a ribbon's rows along its centreline. Every node that is asked for a tile does this for all of them.
#include "base/result.h"
#include "geometry/ribbon.h"
#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/ribbon_rows.cpp"
#include <hwy/foreach_target.h>

#include "geometry/bands-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

using Vectors = std::array<Doubles, 3>;

HWY_INLINE Doubles root(Doubles a) {
  std::array<double, kLines> each;
  store(a, each.data());
#if HWY_HAVE_FLOAT64
  const hn::ScalableTag<double> d;
  hn::StoreU(hn::Sqrt(hn::LoadU(d, each.data())), d, each.data());
#else
  for (double& one : each) one = std::sqrt(one);
#endif
  return load<Doubles>(each.data());
}

HWY_INLINE Doubles magnitude(Doubles a) { return most(a, -a); }

// To the nearest whole number, ties to even, below 2^51.
HWY_INLINE Doubles rounded(Doubles a) { return (a + 0x1.8p52) - 0x1.8p52; }

// The band's `start` and `step` come holding each row's point of the centreline and its direction across.
// Returns whether every origin and every u is within its limit.
std::array<bool, 2> settle_rows(Band& band, const std::array<Vec3, 3>& inverse, const Halvings& halvings,
                                double left, double pixel, double most_step) {
  Doubles far{};
  Doubles wide{};
  for (std::size_t at = 0; at < kBandRows; at += kLines) {
    const Vectors across{lanes(band.step, 0, at), lanes(band.step, 1, at), lanes(band.step, 2, at)};
    const Doubles shrink =
        1 / root((across[0] * across[0]) + (across[1] * across[1]) + (across[2] * across[2]));
    Vectors origin_mm;
    Vectors u_mm;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      origin_mm[axis] = lanes(band.start, axis, at) + (across[axis] * shrink * left);
      u_mm[axis] = across[axis] * shrink * pixel;
    }
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const auto& [x, y, z] = inverse[axis];
      const Doubles origin = (x * origin_mm[0]) + (y * origin_mm[1]) + (z * origin_mm[2]);
      const Doubles u = (x * u_mm[0]) + (y * u_mm[1]) + (z * u_mm[2]);
      far = magnitude(origin) <= all(kOne) ? far : all(1);
      wide = magnitude(u) <= most_step ? wide : all(1);
      const auto scale = static_cast<double>(kOne >> halvings[axis]);
      const Doubles step = rounded(u * scale);
      store(rounded(origin * scale) + ((scale - kOne) / 2), &band.start[axis][at]);
      store(step, &band.step[axis][at]);
      store(1 / (step == 0 ? all(0x1p-20) : step), &band.columns_per_unit[axis][at]);
    }
  }
  return {greatest(far) == 0, greatest(wide) == 0};
}

// Makes the band's middle row a line of the bundle.
void summarise(const Band& band, std::int32_t width, Bundle& bundle, std::size_t line) {
  constexpr std::size_t kMiddle = kBandRows / 2;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double start = bundle.lines.start[axis][line] = band.start[axis][kMiddle];
    const double step = bundle.lines.step[axis][line] = band.step[axis][kMiddle];
    bundle.lines.columns_per_unit[axis][line] = band.columns_per_unit[axis][kMiddle];
    Doubles apart{};
    for (std::size_t at = 0; at < kBandRows; at += kLines) {
      const Doubles left = lanes(band.start, axis, at) - start;
      const Doubles right = left + ((lanes(band.step, axis, at) - step) * (width - 1.0));
      apart = most(apart, most(magnitude(left), magnitude(right)));
    }
    const double margin = bundle.margin[axis][line] = greatest(apart);
    const auto [low, high] = std::minmax({start, start + (step * (width - 1))});
    bundle.bounds.low[axis] = std::min(bundle.bounds.low[axis], static_cast<std::int64_t>(low - margin));
    bundle.bounds.high[axis] =
        std::max(bundle.bounds.high[axis], static_cast<std::int64_t>(high + margin) + 1);
  }
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {
namespace {

HWY_EXPORT(settle_rows);
HWY_EXPORT(summarise);

constexpr double kMostStepVoxels = 1024;  // Up to this, doubles place the pixels exactly.

// Moves the band's lines from `first` on to where they meet no region.
void banish(Band& band, std::size_t first) {
  for (std::size_t axis = 0; axis < 3; ++axis) {
    for (std::size_t line = first; line < kBandRows; ++line) {
      band.start[axis][line] = 0x1p50;
      band.step[axis][line] = band.columns_per_unit[axis][line] = 1;
    }
  }
}

}  // namespace

// The last band is filled up with copies of the last row, until it has been summarised.
Result<Ribbon> Ribbon::make(const Plane& frame, const Lattice& lattice, const Centreline& line,
                            const Curve& curve) {
  const auto& [x, y, z] = lattice.steps;
  const double scale = 1 / dot(x, cross(y, z));
  const std::array inverse{cross(y, z) * scale, cross(z, x) * scale, cross(x, y) * scale};
  const double left = curve.offset - (curve.pixel * ((frame.width - 1.0) / 2));
  Ribbon ribbon;
  ribbon.frame_ = frame;
  ribbon.bands_.resize((frame.height + kBandRows - 1) / kBandRows);
  ribbon.bundles_.resize((ribbon.bands_.size() + kBandRows - 1) / kBandRows);
  banish(ribbon.bundles_.back().lines, 0);
  std::size_t hint = 0;
  for (std::size_t index = 0; index < ribbon.bands_.size(); ++index) {
    Band& band = ribbon.bands_[index];
    for (std::size_t row = 0; row < kBandRows; ++row) {
      const auto j = std::min(static_cast<std::int32_t>((index * kBandRows) + row), frame.height - 1);
      const Station station = line.at(curve.start + (j * curve.pixel), hint);
      for (std::size_t axis = 0; axis < 3; ++axis) {
        band.start[axis][row] = station.point[axis];
        band.step[axis][row] = station.across[axis];
      }
    }
    const auto [near, fine] =
        HWY_DYNAMIC_DISPATCH(settle_rows)(band, inverse, frame.halvings, left, curve.pixel, kMostStepVoxels);
    if (!fine)
      return fail(Code::invalid, "a reformat's pixel must not span more than {} voxels", kMostStepVoxels);
    if (!near) return fail(Code::invalid, "the reformat reaches beyond the limit of {} voxels", kOne);
    HWY_DYNAMIC_DISPATCH(summarise)(band, frame.width, ribbon.bundles_[index / kBandRows], index % kBandRows);
  }
  banish(ribbon.bands_.back(), ((frame.height - 1) % kBandRows) + 1);
  return ribbon;
}

}  // namespace microtome::geometry
#endif
