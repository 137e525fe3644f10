// What the kernels share: coordinates, addresses, and the loop. The loop runs two stages a
// little apart: the first finds addresses and weights, and the second loads and blends.
#if defined(MICROTOME_GEOMETRY_KERNEL_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MICROTOME_GEOMETRY_KERNEL_INL_H
#undef MICROTOME_GEOMETRY_KERNEL_INL_H
#else
#define MICROTOME_GEOMETRY_KERNEL_INL_H
#endif

#include <algorithm>
#include <array>
#include <span>

#include "geometry/blend-inl.h"
#include "geometry/footprint.h"
#include "geometry/sample.h"
#include "geometry/sheet.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

// The loop takes a vector of words' worth of pixels in each step. Their 32-bit coordinates take two vectors:
// the even pixels', and then the odd ones'.
inline constexpr std::size_t kStep = kWordLanes;
inline constexpr std::size_t kRing = 2 * kStep;

// `base` plus the products of the two signed words in each lane.
HWY_INLINE U32 dot_pairs(U32 base, U32 a, U32 b) {
#if HWY_TARGET == HWY_AVX3_DL
  return U32{_mm512_dpwssd_epi32(base.raw, a.raw, b.raw)};
#else
  // Highway may spread the products over the two sums' lanes in any way, so both must start from zero.
  I32 second = hn::Zero(kI32);
  const I32 first =
      hn::ReorderWidenMulAccumulate(kI32, hn::BitCast(kI16, a), hn::BitCast(kI16, b), hn::Zero(kI32), second);
  return base + hn::BitCast(kU32, hn::RearrangeToOddPlusEven(first, second));
#endif
}

HWY_INLINE U16 pairs_of(std::uint16_t low, std::uint16_t high) {
  return hn::BitCast(kU16, hn::Set(kU32, low | (std::uint32_t{high} << 16)));
}

// One coordinate within the extent. It is below 2^29, so arithmetic modulo 2^32 gives it exactly.
class Axis {
 public:
  Axis(const Plane& plane, const Dims& cell, std::int32_t k, std::size_t axis) {
    const std::int64_t first = std::int64_t{cell[axis]} * kExtentStep;
    const std::int64_t last = std::min<std::int64_t>(kExtentStep, plane.grid.dims[axis] - 1 - first);
    u_ = static_cast<std::uint32_t>(plane.u[axis]);
    v_ = static_cast<std::uint32_t>(plane.v[axis]) - (u_ << 16);
    origin_ = static_cast<std::uint32_t>(plane.origin_of(k)[axis] - (first * kOne));
    limit_ = static_cast<std::int32_t>(last * kOne);
  }

  [[nodiscard]] HWY_INLINE U32 at(U32 pixels) const {
    return (pixels * hn::Set(kU32, u_)) + (hn::ShiftRight<16>(pixels) * hn::Set(kU32, v_)) +
           hn::Set(kU32, origin_);
  }
  [[nodiscard]] HWY_INLINE U32 clamp(U32 p) const {
    return hn::BitCast(kU32, hn::Min(hn::Max(hn::BitCast(kI32, p), hn::Zero(kI32)), hn::Set(kI32, limit_)));
  }

 private:
  std::uint32_t u_;
  std::uint32_t v_;  // Less what a row adds through u_, which multiplies i + (j << 16).
  std::uint32_t origin_;
  std::int32_t limit_;
};

using Point = std::array<U32, 3>;

// What the first stage leaves for the second.
struct alignas(64) Ring {
  // Leaves where each pixel's first voxel is.
  HWY_INLINE void locate(const std::array<Point, 2>& points, std::size_t at) {
    for (std::size_t odd = 0; odd < 2; ++odd) {
      const auto& [x, y, z] = points[odd];
      const U32 yz =
          hn::BitCast(kU32, hn::ShiftRight<8>(hn::BitCast(kU16, pair_of(hn::ShiftRight<16>(y), z))));
      const U16 column = hn::BitCast(kU16, hn::ShiftRight<kFractionBits>(x));
      const U16 lane = hn::MulHigh(column, hn::Set(kU16, (0x10000 / Sheet::kLaneStep) + 1));
      const U16 across = column + column + (lane * hn::Set(kU16, Sheet::kLane - (2 * Sheet::kLaneStep)));
      hn::Store(
          dot_pairs(hn::BitCast(kU32, across), yz, hn::BitCast(kU32, pairs_of(Sheet::kRow, Sheet::kLayer))),
          kU32, &offsets[at + (odd * kIntLanes)]);
    }
  }

  HWY_INLINE void weigh(const std::array<Point, 2>& points, std::size_t at) {
    constexpr int kDropped = kFractionBits - kWeightBits - 1;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const U32 both =
          pair_of(hn::ShiftRight<kDropped>(points[0][axis]), hn::ShiftLeft<16 - kDropped>(points[1][axis]));
      hn::Store(hn::BitCast(kU16, both) & hn::Set(kU16, 0x7FFE), kU16, &weights[axis][at]);
    }
  }

  [[nodiscard]] HWY_INLINE std::uint32_t offset(std::size_t at, std::size_t pixel) const {
    return offsets[at + (pixel % 2 * kIntLanes) + (pixel / 2)];
  }

  std::array<std::array<std::uint16_t, kRing>, 3> weights;  // For each axis, in units of 2^-15.
  std::array<std::uint32_t, kRing> offsets;                 // In a channel of the sheet.
};

// One call's pixels. Their list is in a Scratch, so the first stage may run past its end. With `points`,
// they lie there and not on the plane. Clamping keeps what follows those inside the extent.
class Job {
 public:
  Job(const Plane& plane, const Dims& cell, std::int32_t k, std::span<const std::uint32_t> pixels,
      const Points* points, Prefetches& prefetches)
      : automatic(plane.interp == Interp::automatic),
        axes_{Axis(plane, cell, k, 0), Axis(plane, cell, k, 1), Axis(plane, cell, k, 2)},
        pixels_(pixels),
        points_(points),
        prefetches_(&prefetches),
        clamped_(points != nullptr || plane.on_rim(cell)) {}

  // For each step, calls first(coordinates, place in the ring), and later second(place in the
  // ring, place in the list).
  template <VoxelType kType, class First, class Second>
  HWY_INLINE void run(const First& first, const Second& second) const {
    clamped_ ? loop<kType, true>(first, second) : loop<kType, false>(first, second);
  }

  bool automatic;  // Whether the request has that interpolation.

 private:
  template <VoxelType kType, bool kClamped, class First, class Second>
  HWY_INLINE void loop(const First& first, const Second& second) const {
    // Most planes need a line of each channel for seven pixels, and unpacking has taken a third of them.
    constexpr std::size_t kPace = channel_count(kType) * std::max<std::size_t>(1, kStep / 8);
    const std::array<Axis, 3> axes = axes_;
    const std::span pixels = pixels_;
    Prefetches prefetches = *prefetches_;
    const Points* const listed = kClamped ? points_ : nullptr;
    const auto prepare = [&](std::size_t index) HWY_ATTR __attribute__((always_inline)) {
      const auto even_and_odd = [&](const std::uint32_t* list) HWY_ATTR __attribute__((always_inline)) {
        const U32 low = hn::Load(kU32, list + index);
        const U32 high = hn::Load(kU32, list + index + kIntLanes);
        return std::array{hn::ConcatEven(kU32, high, low), hn::ConcatOdd(kU32, high, low)};
      };
      std::array<Point, 2> points;
      if (listed != nullptr) {
        HWY_UNROLL(3)
        for (std::size_t axis = 0; axis < 3; ++axis) {
          const auto [even, odd] = even_and_odd(listed->axes[axis].data());
          points[0][axis] = even;
          points[1][axis] = odd;
        }
      } else {
        const auto [even, odd] = even_and_odd(pixels.data());
        points = {Point{axes[0].at(even), axes[1].at(even), axes[2].at(even)},
                  Point{axes[0].at(odd), axes[1].at(odd), axes[2].at(odd)}};
      }
      const auto clamped = [&](const Point& p) HWY_ATTR __attribute__((always_inline)) {
        return kClamped ? Point{axes[0].clamp(p[0]), axes[1].clamp(p[1]), axes[2].clamp(p[2])} : p;
      };
      first({clamped(points[0]), clamped(points[1])}, index % kRing);
    };
    prepare(0);
    for (std::size_t index = 0; index < pixels.size(); index += kStep) {
      prepare(index + kStep);
      prefetches.issue<kPace>();
      second(index % kRing, index);
    }
    prefetches_->lines = prefetches.lines;
  }

  std::array<Axis, 3> axes_;
  std::span<const std::uint32_t> pixels_;
  const Points* points_;
  Prefetches* prefetches_;
  bool clamped_;
};

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
