#include "geometry/footprint.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "geometry/targets.h"
#include "geometry/trial.h"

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

// Appends the number of each set bit, plus `first`. It may write a vector more.
HWY_INLINE std::uint16_t* append_bits(std::uint64_t bits, std::size_t first, std::uint16_t* out) {
#if HWY_TARGET == HWY_AVX3_DL
  const U8 iota = hn::Iota(kU8, 0);
  const U8 numbers{_mm512_mask_compress_epi8(iota.raw, bits, iota.raw)};
  const hn::Full256<std::uint8_t> d;
  const std::size_t count = std::popcount(bits);
  hn::StoreU(hn::PromoteTo(kU16, hn::LowerHalf(d, numbers)) + hn::Set(kU16, first), kU16, out);
  if (HWY_UNLIKELY(count > kWordLanes))
    hn::StoreU(hn::PromoteTo(kU16, hn::UpperHalf(d, numbers)) + hn::Set(kU16, first), kU16, out + kWordLanes);
  out += count;
#else
  alignas(16) static constexpr auto kBitsOf = [] {
    std::array<std::array<std::uint16_t, 8>, 256> bits_of{};
    for (std::uint32_t byte = 0; byte < 256; ++byte) {
      for (std::uint32_t bits = byte, count = 0; bits != 0; bits &= bits - 1)
        bits_of[byte][count++] = std::countr_zero(bits);
    }
    return bits_of;
  }();
  const hn::Full128<std::uint16_t> d;
  HWY_UNROLL(2)
  for (std::size_t half = 0; half < 64; half += 32) {
    // A plane misses most groups of 32 bricks, and mostly the same ones as in the tile before.
    if (static_cast<std::uint32_t>(bits >> half) == 0) continue;
    auto firsts = hn::Set(d, first + half);
    HWY_UNROLL(4)
    for (std::size_t at = 0; at < 32; at += 8, firsts += hn::Set(d, 8)) {
      const auto byte = static_cast<std::uint8_t>(bits >> (half + at));
      hn::StoreU(hn::Load(d, kBitsOf[byte].data()) + firsts, d, out);
      out += std::popcount(byte);
    }
  }
#endif
  return out;
}

// Appends the lines of notes that some bricks have. A line has the notes of 32.
HWY_INLINE std::uint16_t* append_note_lines(const BrickSet& set, std::size_t first, std::uint16_t* out) {
#if HWY_TARGET == HWY_AVX3_DL
  const __m512i all = _mm512_loadu_si512(&set);
  return append_bits(_mm512_test_epi32_mask(all, all), first, out);
#else
  HWY_UNROLL(16)
  for (std::size_t line = 0; line < kNoteLines; ++line) {
    *out = first + line;
    out += static_cast<std::uint32_t>(set[line / 2] >> (line % 2 * 32)) != 0 ? 1 : 0;
  }
  return out;
#endif
}

// Appends the lines of high bytes that some of 64 bricks have. `first` is that of the first wide one.
HWY_INLINE std::uint16_t* append_high_lines(std::uint64_t bricks, std::uint64_t wide, std::size_t first,
                                            std::uint16_t* out) {
#if HWY_TARGET == HWY_AVX3_DL
  return append_bits(_pext_u64(bricks, wide), first, out);
#else
  for (std::uint64_t bits = wide & bricks; bits != 0; bits &= bits - 1)
    *out++ = first + std::popcount(wide & ~bits & (bits - 1));
  return out;
#endif
}

HWY_INLINE BrickSet within(const std::int16_t* depths, BrickDepths::Reach reach) {
  std::array<std::uint8_t, sizeof(BrickSet) + 8> bytes;
  HWY_UNROLL(8)
  for (std::size_t at = 0; at < kBricks; at += kWordLanes) {
    const auto depth = hn::Load(kI16, depths + at);
    hn::StoreMaskBits(kI16, hn::And(depth > hn::Set(kI16, reach.low), depth < hn::Set(kI16, reach.high)),
                      &bytes[at / 8]);
  }
  BrickSet set;
  std::memcpy(&set, &bytes, sizeof set);
  return set;
}

// Fetching neighbouring lines in turn sets the CPU's own prefetchers fetching more that no one wants.
HWY_INLINE std::size_t scatter(std::span<std::uint16_t> lines, std::uint16_t* out) {
  alignas(16) static constexpr Block kApart{0, 1, 8, 9, 4, 5, 12, 13, 2, 3, 10, 11, 6, 7, 14, 15};
  hn::StoreU(hn::Set(kU16, kBricks), kU16, lines.data() + lines.size());
  for (std::size_t at = 0; at < lines.size(); at += kWordLanes) {
    const U16 apart = hn::BitCast(kU16, shuffle(hn::LoadU(kU8, as_u8(&lines[at])), kApart));
    hn::StoreU(apart * hn::Set(kU16, kLineBytes / kFetchUnit), kU16, out + at);
  }
  return (lines.size() + 7) / 8 * 8;
}

void list_lines(VoxelType type, const BrickSet& set, const std::byte* extent, Footprint::Lists& lists) {
  std::uint16_t* const start = lists.rising.data();
  std::uint16_t* out = start;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    HWY_UNROLL(8)
    for (std::size_t word = 0; word < set.size(); ++word)
      out = append_bits(set[word], (channel * kChannelLines) + (64 * word), out);
  }
  lists.bricks = (out - start) / channel_count(type);
  std::size_t high_line = channel_count(type) * kChannelLines;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    out = append_note_lines(set, (channel * kChannelLines) + kBricks, out);
    HWY_UNROLL(8)
    for (std::size_t word = 0; word < set.size(); ++word) {
      const std::uint64_t wide = Bricks(extent, channel).wide()[word];
      out = append_high_lines(set[word], wide, high_line, out);
      high_line += std::popcount(wide);
    }
  }
  lists.lines = scatter({start, out}, lists.scattered.data());
}

HWY_INLINE std::uint64_t within64(const std::int16_t* depths, BrickDepths::Reach reach) {
  std::uint64_t bits = 0;
  for (std::size_t at = 0; at < 64; at += kWordLanes) {
    const auto depth = hn::Load(kI16, depths + at);
    std::array<std::uint8_t, 8> bytes{};
    hn::StoreMaskBits(kI16, hn::And(depth > hn::Set(kI16, reach.low), depth < hn::Set(kI16, reach.high)), bytes.data());
    bits |= std::bit_cast<std::uint64_t>(bytes) << at;
  }
  return bits;
}

void list_by_width(VoxelType type, const std::int16_t* depths, BrickDepths::Reach reach,
                 const std::byte* extent, Footprint::Lists& lists) {
  BrickSet set;
  HWY_UNROLL(8)
  for (std::size_t word = 0; word < set.size(); ++word) set[word] = within64(depths + (64 * word), reach);
  std::uint16_t* const start = lists.rising.data();
  std::uint16_t* out = start;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    const BrickSet& wide = Bricks(extent, channel).wide();
    lists.starts[2 * channel] = out - start;
    HWY_UNROLL(8)
    for (std::size_t word = 0; word < set.size(); ++word)
      out = append_bits(set[word] & ~wide[word], (channel * kChannelLines) + (64 * word), out);
    lists.starts[2 * channel + 1] = out - start;
    HWY_UNROLL(8)
    for (std::size_t word = 0; word < set.size(); ++word)
      out = append_bits(set[word] & wide[word], (channel * kChannelLines) + (64 * word), out);
  }
  lists.starts[2 * channel_count(type)] = out - start;
  std::size_t high_line = channel_count(type) * kChannelLines;
  for (std::size_t channel = 0; channel < channel_count(type); ++channel) {
    HWY_UNROLL(8)
    for (std::size_t word = 0; word < set.size(); ++word) {
      const std::uint64_t wide = Bricks(extent, channel).wide()[word];
      out = append_high_lines(set[word], wide, high_line, out);
      high_line += std::popcount(wide);
    }
    out = append_note_lines(set, (channel * kChannelLines) + kBricks, out);
  }
  if (variant & 0x100000) { lists.lines = scatter({start, out}, lists.scattered.data()); return; }
  hn::StoreU(hn::Set(kU16, kBricks), kU16, out);
  lists.lines = out - start;
}

void list_within_quickly(VoxelType type, const std::int16_t* depths, BrickDepths::Reach reach,
                 const std::byte* extent, Footprint::Lists& lists) {
  BrickSet set;
  HWY_UNROLL(8)
  for (std::size_t word = 0; word < set.size(); ++word) set[word] = within64(depths + (64 * word), reach);
  list_lines(type, set, extent, lists);
}

void list_within(VoxelType type, const std::int16_t* depths, BrickDepths::Reach reach,
                 const std::byte* extent, Footprint::Lists& lists) {
  list_lines(type, within(depths, reach), extent, lists);
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {
namespace {

HWY_EXPORT(gauge_bricks);
HWY_EXPORT(list_lines);
HWY_EXPORT(list_within);
HWY_EXPORT(list_within_quickly);
HWY_EXPORT(list_by_width);

constexpr double kDepthsAVoxel = 512;
constexpr double kRounding = 14;  // Each of three slopes is out by at most a half, and is multiplied by 7.

}  // namespace

BrickDepths::BrickDepths(const Fixed& origin, const Gauge& depth, Gauge::Reading sweep, Interp interp)
    : origin_(origin), depth_(depth), sweep_(sweep) {
  std::array<std::int16_t, 3> slope{};
  double spread = 0;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    slope[axis] = static_cast<std::int16_t>(std::lrint(depth.slope[axis] * kDepthsAVoxel * kBrickSide / 2));
    spread += std::abs(depth.slope[axis]);
    if (std::abs(slope[axis]) > std::abs(slope[main_axis_])) main_axis_ = axis;
  }
  if (slope[main_axis_] != 0) bricks_per_depth_ = 0.5F / static_cast<float>(slope[main_axis_]);
  HWY_DYNAMIC_DISPATCH(gauge_bricks)(slope, depths_.data());
  support_voxels_ = spread * (interp == Interp::nearest ? 2 : 2.5);
  clamp_voxels_ = spread / 2;
}

BrickDepths::Reach BrickDepths::reach(const Plane& plane, const Dims& cell) const {
  Fixed from_centre = origin_;
  for (std::size_t axis = 0; axis < 3; ++axis)
    from_centre[axis] -= ((2 * cell[axis]) + 1) * kHalf * kExtentStep;
  const double first = depth_.at(from_centre);
  const double margin =
      support_voxels_ + (plane.on_rim(cell) ? clamp_voxels_ : 0) + (kRounding / kDepthsAVoxel);
  const auto depth = [](double voxels) {
    return static_cast<std::int16_t>(std::clamp(voxels, -60.0, 60.0) * kDepthsAVoxel);
  };
  return {depth(((first + sweep_.low) / kOne) - margin), depth(((first + sweep_.high) / kOne) + margin)};
}

BrickDepths::Offset BrickDepths::offset(Reach reach) const {
  const float bricks = static_cast<float>(reach.low + reach.high) / 2 * bricks_per_depth_;
  const int nearest =
      static_cast<int>(std::clamp<float>(bricks + kMaxOffset + 0.5F, 0, 2 * kMaxOffset)) - kMaxOffset;
  const auto along = [&](std::size_t axis) {
    return static_cast<std::int8_t>(axis == main_axis_ ? nearest : 0);
  };
  return {along(0), along(1), along(2)};
}

void Footprint::find(VoxelType type, const BrickDepths& depths, BrickDepths::Reach reach,
                     const std::byte* extent) {
  if (variant & 0x10000) return HWY_DYNAMIC_DISPATCH(list_by_width)(type, depths.data(), reach, extent, lists_);
  offset_ = depths.offset(reach);
  if (variant & 0x80) return HWY_DYNAMIC_DISPATCH(list_within_quickly)(type, depths.data(), reach, extent, lists_);
  HWY_DYNAMIC_DISPATCH(list_within)(type, depths.data(), reach, extent, lists_);
}

void Footprint::find(const Plane& plane, const Dims& cell, std::int32_t k,
                     std::span<const std::uint32_t> pixels, const std::byte* extent) {
  BrickSet marks{};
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
  HWY_DYNAMIC_DISPATCH(list_lines)(plane.type, marks, extent, lists_);
}

}  // namespace microtome::geometry
#endif
