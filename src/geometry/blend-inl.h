// Blending two voxels, as docs/slice-definition.md has it. Weights are in units of 2^-15, and even.
#if defined(MICROTOME_GEOMETRY_BLEND_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MICROTOME_GEOMETRY_BLEND_INL_H
#undef MICROTOME_GEOMETRY_BLEND_INL_H
#else
#define MICROTOME_GEOMETRY_BLEND_INL_H
#endif

#include "geometry/blocks-inl.h"
#include "geometry/plane.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

inline constexpr int kWeightBits = 14;

// The low word from `low` and the high word from `high`.
HWY_INLINE U32 pair_of(U32 low, U32 high) {
  return hn::BitCast(kU32, hn::OddEven(hn::BitCast(kU16, high), hn::BitCast(kU16, low)));
}

// With kCareful, the voxels may differ by 2^15 or more.
template <VoxelType kType, bool kCareful>
HWY_INLINE U16 blend_words(U16 a, U16 b, U16 weight) {
  const auto scaled = [&](U16 difference) HWY_ATTR {
    return hn::BitCast(kU16, hn::MulFixedPoint15(hn::BitCast(kI16, difference), hn::BitCast(kI16, weight)));
  };
  if constexpr (!kCareful) return a + scaled(b - a);
  // The difference is moved 2^15 towards zero, so that it fits. That much scales to exactly the weight.
  const U16 top = hn::Set(kU16, 0x8000);
  const U16 sign = kType == VoxelType::int16 ? hn::Zero(kU16) : top;
  const auto falls = hn::RebindMask(kU16, hn::BitCast(kI16, b ^ sign) < hn::BitCast(kI16, a ^ sign));
  return a + scaled((b - a) ^ top) + hn::IfThenElse(falls, hn::Zero(kU16) - weight, weight);
}

// The 32-bit values of the lower or the upper pixels of each block, from their halves.
HWY_INLINE U32 join_halves(U16 lows, U16 highs, bool upper) {
  return hn::BitCast(kU32,
                     upper ? hn::InterleaveUpper(kU16, lows, highs) : hn::InterleaveLower(kU16, lows, highs));
}

// With kCareful, a blend that is not finite gives way to the nearer of its two values.
template <bool kCareful>
HWY_INLINE U32 blend_floats(U32 a_bits, U32 b_bits, I32 whole_weight) {
  const hn::ScalableTag<float> d;
  const auto a = hn::BitCast(d, a_bits);
  const auto b = hn::BitCast(d, b_bits);
  const auto weight = hn::ConvertTo(d, whole_weight) * hn::Set(d, 0.5F / (1 << kWeightBits));
  const auto blended = hn::IfThenElse(weight == hn::Zero(d), a, a + ((b - a) * weight));
  if constexpr (!kCareful) return hn::BitCast(kU32, blended);
  return hn::BitCast(
      kU32, hn::IfThenElse(hn::IsFinite(blended), blended, hn::IfThenElse(weight < hn::Set(d, 0.5F), a, b)));
}

// The high halves' difference scales to a whole number, so only the low halves' is rounded. Both fit 32 bits.
HWY_INLINE U32 blend_uint32(U32 a, U32 b, I32 weight) {
  const U32 low = hn::Set(kU32, 0xFFFF);
  const U32 highs = (hn::ShiftRight<16>(b) - hn::ShiftRight<16>(a)) * hn::BitCast(kU32, weight + weight);
  const I32 lows = (hn::BitCast(kI32, (b & low) - (a & low)) * weight) + hn::Set(kI32, 1 << kWeightBits);
  return a + highs + hn::BitCast(kU32, hn::ShiftRight<kWeightBits + 1>(lows));
}

// For the types of 32 bits: the pixels that join_halves gave.
template <VoxelType kType, bool kCareful>
HWY_INLINE U32 blend_wide(U32 a, U32 b, U16 weights, bool upper) {
  const I32 weight = hn::BitCast(kI32, join_halves(weights, hn::Zero(kU16), upper));
  return kType == VoxelType::float32 ? blend_floats<kCareful>(a, b, weight) : blend_uint32(a, b, weight);
}

// Stores a step's blended values in their two channels.
template <VoxelType kType>
HWY_INLINE void store_halves(U32 lower, U32 upper, std::uint16_t* low_out, std::uint16_t* high_out) {
  if constexpr (kType == VoxelType::float32) {
    for (U32* value : {&lower, &upper}) {
      const auto is_nan = hn::RebindMask(kU32, hn::IsNaN(hn::BitCast(hn::ScalableTag<float>(), *value)));
      *value = hn::IfThenElse(is_nan, hn::Set(kU32, kNan), *value);
    }
  }
  alignas(16) static constexpr Block kLowsFirst{0, 1, 4, 5, 8, 9, 12, 13, 2, 3, 6, 7, 10, 11, 14, 15};
  const U64 first = hn::BitCast(kU64, shuffle(hn::BitCast(kU8, lower), kLowsFirst));
  const U64 second = hn::BitCast(kU64, shuffle(hn::BitCast(kU8, upper), kLowsFirst));
  hn::StoreU(hn::BitCast(kU16, hn::InterleaveLower(kU64, first, second)), kU16, low_out);
  hn::StoreU(hn::BitCast(kU16, hn::InterleaveUpper(kU64, first, second)), kU16, high_out);
}

// A step's words at each corner of its pixels' cubes, x fastest.
using Corners = std::array<U16, 8>;

// Blends along x, then y, then z, with blend(a, b, axis).
template <class Value, class Blend>
HWY_INLINE Value blend_cube(const std::array<Value, 8>& cube, const Blend& blend) {
  return blend(blend(blend(cube[0], cube[1], 0), blend(cube[2], cube[3], 0), 1),
               blend(blend(cube[4], cube[5], 0), blend(cube[6], cube[7], 0), 1), 2);
}

// For the types of 32 bits, whose halves are two channels. weight(axis) gives that axis's weights. Returns
// whether all results, as floats, are finite. If so, every blend was, and kCareful would change nothing.
template <VoxelType kType, bool kCareful, class Weight>
HWY_INLINE bool blend_halves(const Corners& lows, const Corners& highs, const Weight& weight,
                             std::uint16_t* low_out, std::uint16_t* high_out) {
  const auto half = [&](bool upper) HWY_ATTR __attribute__((always_inline)) {
    std::array<U32, 8> cube;
    for (std::size_t corner = 0; corner < 8; ++corner)
      cube[corner] = join_halves(lows[corner], highs[corner], upper);
    return blend_cube(cube, [&](U32 a, U32 b, std::size_t axis) HWY_ATTR __attribute__((always_inline)) {
      return blend_wide<kType, kCareful>(a, b, weight(axis), upper);
    });
  };
  const U32 lower = half(false);
  const U32 upper = half(true);
  store_halves<kType>(lower, upper, low_out, high_out);
  const hn::ScalableTag<float> d;
  return hn::AllTrue(d, hn::And(hn::IsFinite(hn::BitCast(d, lower)), hn::IsFinite(hn::BitCast(d, upper))));
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
