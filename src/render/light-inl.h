// The arithmetic of docs/render-definition.md on vectors of words.
#if defined(MICROTOME_RENDER_LIGHT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MICROTOME_RENDER_LIGHT_INL_H
#undef MICROTOME_RENDER_LIGHT_INL_H
#else
#define MICROTOME_RENDER_LIGHT_INL_H
#endif

#include "geometry/blocks-inl.h"
#include "render/scene.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::render::HWY_NAMESPACE {

using namespace geometry::HWY_NAMESPACE;

inline constexpr hn::ScalableTag<float> kF32;
using I16 = hn::Vec<hn::ScalableTag<std::int16_t>>;
using F32 = hn::Vec<hn::ScalableTag<float>>;

HWY_INLINE I16 all(std::int64_t word) { return hn::Set(kI16, static_cast<std::int16_t>(word)); }
HWY_INLINE I16 load(const std::int16_t* words) { return hn::LoadU(kI16, words); }
HWY_INLINE void store(I16 vector, std::int16_t* words) { hn::StoreU(vector, kI16, words); }

HWY_INLINE I16 times(I16 a, I16 b) { return hn::MulFixedPoint15(a, b); }
HWY_INLINE I16 blend(I16 a, I16 b, I16 weight) { return a + times(b - a, weight); }
HWY_INLINE I16 clear_of(I16 opacity) { return opacity ^ all(kFull); }
HWY_INLINE I16 stopped(I16 opacity) {
  return hn::IfThenElse(opacity > all(kFull - 256), all(kFull), opacity);
}

// The low word of each lane becomes the nearest whole number, ties to even. It must fit a word.
HWY_INLINE U32 to_word(F32 value) { return hn::BitCast(kU32, value + hn::Set(kF32, 0x1.8p23F)); }

}  // namespace microtome::render::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
