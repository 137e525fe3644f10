#include "geometry/footprint.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/footprint.cpp"
#include <hwy/foreach_target.h>

#include "geometry/blocks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

// Twice the distance in bricks from the extent's centre, on each axis.
alignas(64) constexpr auto kCentres = [] {
  std::array<std::array<std::int16_t, kBricks>, 3> centres{};
  for (std::size_t brick = 0; brick < kBricks; ++brick) {
    const std::array at{brick_x(brick), brick_y(brick), brick_z(brick)};
    for (std::size_t axis = 0; axis < 3; ++axis)
      centres[axis][brick] = static_cast<std::int16_t>((2 * at[axis]) - 7);
  }
  return centres;
}();

void gauge_bricks(const std::array<std::int16_t, 3>& slope, std::int16_t* depths) {
  for (std::size_t at = 0; at < kBricks; at += kWordLanes) {
    const auto along = [&](std::size_t axis) HWY_ATTR {
      return hn::Load(kI16, &kCentres[axis][at]) * hn::Set(kI16, slope[axis]);
    };
    hn::Store(along(0) + along(1) + along(2), kI16, depths + at);
  }
}

// Writes the chosen words, and may write a vector's worth.
HWY_INLINE void append(U16 words, hn::Mask<decltype(kU16)> chosen, std::uint16_t*& out) {
#if HWY_TARGET == HWY_AVX3_DL
  _mm512_storeu_si512(out, _mm512_mask_compress_epi16(words.raw, chosen.raw, words.raw));
  out += hn::CountTrue(kU16, chosen);
#else
  out += hn::CompressStore(words, chosen, kU16, out);
#endif
}

// Returns the count of bricks and of lines.
std::pair<std::size_t, std::size_t> list_lines(VoxelType type, const std::int16_t* depths,
                                               BrickDepths::Reach reach, const std::byte* extent,
                                               std::uint16_t* const start) {
  const auto within = [&](std::size_t at) HWY_ATTR {
    const auto depth = hn::Load(kI16, depths + at);
    return hn::RebindMask(kU16, hn::And(depth > hn::Set(kI16, reach.low), depth < hn::Set(kI16, reach.high)));
  };
  std::uint16_t* out = start;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    U16 lines = hn::Iota(kU16, 0) + hn::Set(kU16, channel * kChannelLines);
    for (std::size_t at = 0; at < kBricks; at += kWordLanes, lines += hn::Set(kU16, kWordLanes))
      append(lines, within(at), out);
  }
  const std::size_t bricks = (out - start) / channel_count(type);
  for (std::size_t channel = 0; !is_narrow(type) && channel < channel_count(type); ++channel) {
    for (std::size_t at = 0; at < kBricks; at += kWordLanes) {
      const U16 notes = hn::Load(kU16, Bricks(extent, channel).notes() + at);
      append(hn::ShiftRight<1>(notes), hn::And(within(at), hn::TestBit(notes, hn::Set(kU16, 1))), out);
    }
  }
  return {bricks, out - start};
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {
namespace {

HWY_EXPORT(gauge_bricks);
HWY_EXPORT(list_lines);

constexpr double kDepthsAVoxel = 512;
constexpr double kRounding = 14;  // Each of three slopes is out by at most a half, and is multiplied by 7.

}  // namespace

BrickDepths::BrickDepths(const Plane& plane) {
  std::array<std::int16_t, 3> slope{};
  double spread = 0;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    slope[axis] =
        static_cast<std::int16_t>(std::lrint(plane.depth.slope[axis] * kDepthsAVoxel * kBrickSide / 2));
    spread += std::abs(plane.depth.slope[axis]);
  }
  HWY_DYNAMIC_DISPATCH(gauge_bricks)(slope, depths_.data());
  support_voxels_ = spread * (plane.interp == Interp::linear ? 2.5 : 2);
  clamp_voxels_ = spread / 2;
}

BrickDepths::Reach BrickDepths::reach(const Plane& plane, const Dims& cell) const {
  Fixed from_centre = plane.origin;
  for (std::size_t axis = 0; axis < 3; ++axis)
    from_centre[axis] -= ((2 * cell[axis]) + 1) * kHalf * kExtentStep;
  const double first = plane.depth.at(from_centre) / kOne;
  const double last = first + (plane.depth.at(plane.w) / kOne * (plane.planes - 1));
  const double margin =
      support_voxels_ + (plane.on_rim(cell) ? clamp_voxels_ : 0) + (kRounding / kDepthsAVoxel);
  const auto depth = [](double voxels) {
    return static_cast<std::int16_t>(std::clamp(voxels, -60.0, 60.0) * kDepthsAVoxel);
  };
  return {depth(std::min(first, last) - margin), depth(std::max(first, last) + margin)};
}

void Footprint::find(VoxelType type, const BrickDepths& depths, BrickDepths::Reach reach,
                     const std::byte* extent) {
  std::tie(bricks_, lines_) =
      HWY_DYNAMIC_DISPATCH(list_lines)(type, depths.data(), reach, extent, numbers_.data());
}

void Footprint::find(const Plane& plane, const Dims& cell, std::int32_t k,
                     std::span<const std::uint32_t> pixels) {
  std::array<std::uint64_t, kBricks / 64> marks{};
  const Fixed origin = plane.origin_of(k);
  for (const std::uint32_t pixel : pixels) {
    std::array<std::array<std::size_t, 2>, 3> sides{};
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const std::int64_t p =
          origin[axis] + ((pixel & 0xFFFF) * plane.u[axis]) + ((pixel >> 16) * plane.v[axis]);
      const auto low = static_cast<std::size_t>(std::max<std::int64_t>(p - (cell[axis] * kCell), 0) / kOne);
      sides[axis] = {low / kBrickSide, std::min<std::size_t>(low + 1, kExtentStep) / kBrickSide};
    }
    for (std::size_t corner = 0; corner < 8; ++corner) {
      const std::size_t brick =
          brick_at(sides[0][corner % 2], sides[1][corner / 2 % 2], sides[2][corner / 4]);
      marks[brick / 64] |= std::uint64_t{1} << (brick % 64);
    }
  }
  bricks_ = lines_ = 0;
  for (std::size_t word = 0; word < marks.size(); ++word) {
    for (std::uint64_t bits = marks[word]; bits != 0; bits &= bits - 1)
      numbers_[bricks_++] = (64 * word) + std::countr_zero(bits);
  }
}

}  // namespace microtome::geometry
#endif
