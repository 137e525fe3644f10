// Sums of float32 values that do not depend on their order.
//
// Bit positions, from 2^-149 up, are divided into bins of 32. Each bin is summed alone, with no carries, and
// only the largest value's bin and the one below are kept. So what is dropped is the same in any order.
#if defined(MICROTOME_GEOMETRY_FLOAT_SUM_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MICROTOME_GEOMETRY_FLOAT_SUM_INL_H
#undef MICROTOME_GEOMETRY_FLOAT_SUM_INL_H
#else
#define MICROTOME_GEOMETRY_FLOAT_SUM_INL_H
#endif

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "geometry/blocks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

// Field 0 is the top bin and, in its low word, the count of values. Fields 1 to 4 are signed sums of the two
// bins' four words, lowest first.
using FloatSums = std::array<U32, 5>;

// In this bin, field 1 counts positive infinities and field 2 negative ones.
inline constexpr std::uint32_t kInfiniteBin = 100;

// The sum of one value in each lane. A NaN is skipped.
HWY_INLINE FloatSums float_sums_of(U32 bits) {
  const auto all = [](std::uint32_t value) HWY_ATTR { return hn::Set(kU32, value); };
  const U32 exponent = hn::ShiftRight<23>(bits) & all(255);
  const U32 digits =
      hn::IfThenElse(exponent == all(0), hn::ShiftLeft<8>(bits), hn::ShiftLeft<8>(bits) | all(1U << 31));
  const U32 top_bit = hn::Max(exponent, all(1)) + all(22);
  const U32 upper = digits >> hn::AndNot(top_bit, all(31));
  const U32 lower = (digits + digits) << (top_bit & all(31));
  const U32 sign = hn::BitCast(kU32, hn::ShiftRight<31>(hn::BitCast(kI32, bits)));
  const auto with_sign = [&](U32 word) HWY_ATTR { return (word ^ sign) - sign; };
  FloatSums sums{hn::ShiftLeft<16>(hn::ShiftRight<5>(top_bit)) + all(1), with_sign(lower & all(0xFFFF)),
                 with_sign(hn::ShiftRight<16>(lower)), with_sign(upper & all(0xFFFF)),
                 with_sign(hn::ShiftRight<16>(upper))};
  const auto special = exponent == all(255);
  if (HWY_LIKELY(hn::AllFalse(kU32, special))) return sums;
  const auto infinite = hn::ShiftLeft<9>(bits) == all(0);
  const FloatSums infinity{all((kInfiniteBin << 16) + 1), all(1) + sign, all(0) - sign, all(0), all(0)};
  for (std::size_t field = 0; field < sums.size(); ++field) {
    sums[field] = hn::IfThenElse(special, hn::IfThenElseZero(infinite, infinity[field]), sums[field]);
  }
  return sums;
}

HWY_INLINE FloatSums add_float_sums(const FloatSums& a, const FloatSums& b) {
  const U32 bin = hn::ShiftRight<16>(hn::Max(a[0], b[0]));
  FloatSums total{hn::ShiftLeft<16>(bin) | ((a[0] + b[0]) & hn::Set(kU32, 0xFFFF)), hn::Zero(kU32),
                  hn::Zero(kU32), hn::Zero(kU32), hn::Zero(kU32)};
  for (const FloatSums* part : {&a, &b}) {
    const U32 drop = bin - hn::ShiftRight<16>((*part)[0]);
    const auto level = drop == hn::Zero(kU32);
    for (std::size_t word = 1; word < 3; ++word) {
      total[word] += hn::IfThenElse(level, (*part)[word],
                                    hn::IfThenElseZero(drop == hn::Set(kU32, 1), (*part)[word + 2]));
      total[word + 2] += hn::IfThenElseZero(level, (*part)[word + 2]);
    }
  }
  return total;
}

// The mean of one lane's fields. It has no branches or tables, so that a loop of it is vectorised.
HWY_INLINE float float_mean(const std::array<std::uint32_t, 5>& sum) {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  const std::uint32_t bin = sum[0] >> 16;
  const auto count = static_cast<std::int32_t>(sum[0] & 0xFFFF);
  const auto bin_sum = [&](std::size_t low) HWY_ATTR {
    return static_cast<std::int32_t>(sum[low]) + (static_cast<std::int32_t>(sum[low + 1]) * 0x1p16);
  };
  // 2^(32 * bin - 181). A float's bins are below 16.
  const auto unit = std::bit_cast<double>(std::uint64_t{(32 * (bin % 16)) + 1023 - 181} << 52);
  const auto mean = static_cast<float>((bin_sum(1) + (bin_sum(3) * 0x1p32)) * unit / count);
  const float infinite = (sum[1] != 0 ? kInfinity : 0) - (sum[2] != 0 ? kInfinity : 0);
  const float value = bin >= kInfiniteBin ? infinite : mean;
  return count == 0 ? std::numeric_limits<float>::quiet_NaN() : value;
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
