// Reading a brick's voxels with the vectors that every CPU has.
#if defined(MICROTOME_GEOMETRY_BRICKS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MICROTOME_GEOMETRY_BRICKS_INL_H
#undef MICROTOME_GEOMETRY_BRICKS_INL_H
#else
#define MICROTOME_GEOMETRY_BRICKS_INL_H
#endif

#include "geometry/blocks-inl.h"
#include "geometry/bricks.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

inline constexpr hn::Full128<std::uint16_t> kBlockWords;

// The 16 voxels, each plus `bias`, whose bytes `pick` takes from a line.
template <class Pick>
HWY_INLINE auto widen(const Pick& pick, const Bricks& bricks, std::size_t brick, std::uint16_t bias) {
  const std::uint16_t note = bricks.notes()[brick];
  const bool wide = note % 2 != 0;
  const auto low = pick(bricks.bytes(brick));
  const auto high = wide ? pick(bricks.high_bytes(note)) : hn::Zero(kBlock);
  const auto base = hn::Set(kBlockWords, wide ? bias : static_cast<std::uint16_t>(note + bias));
  return std::array{hn::BitCast(kBlockWords, hn::InterleaveLower(kBlock, low, high)) + base,
                    hn::BitCast(kBlockWords, hn::InterleaveUpper(kBlock, low, high)) + base};
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
