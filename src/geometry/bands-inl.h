// Vectors of a band's lines. Highway includes this once for each instruction set.
#if defined(MICROTOME_GEOMETRY_BANDS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MICROTOME_GEOMETRY_BANDS_INL_H
#undef MICROTOME_GEOMETRY_BANDS_INL_H
#else
#define MICROTOME_GEOMETRY_BANDS_INL_H
#endif

#include <cstring>

#include "geometry/blocks-inl.h"
#include "geometry/ribbon.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

// The compiler's own vectors, since Highway 1.0 has no doubles in WebAssembly.
inline constexpr std::size_t kLines = kVectorBytes / sizeof(double);
using Doubles [[gnu::vector_size(kVectorBytes)]] = double;
using Ints [[gnu::vector_size(kVectorBytes / 2)]] = std::int32_t;

template <class Vector, class T>
HWY_INLINE Vector load(const T* from) {
  Vector vector;
  std::memcpy(&vector, from, sizeof vector);
  return vector;
}
template <class Vector>
HWY_INLINE void store(Vector vector, void* to) {
  std::memcpy(to, &vector, sizeof vector);
}
HWY_INLINE Doubles lanes(const Band::Lanes& of, std::size_t axis, std::size_t at) {
  return load<Doubles>(&of[axis][at]);
}
HWY_INLINE Doubles all(double value) { return value - Doubles{}; }
HWY_INLINE Doubles least(Doubles a, Doubles b) { return a < b ? a : b; }
HWY_INLINE Doubles most(Doubles a, Doubles b) { return a > b ? a : b; }
HWY_INLINE double greatest(Doubles a) {
  double found = a[0];
  for (std::size_t line = 1; line < kLines; ++line) found = std::max(found, a[line]);
  return found;
}
HWY_INLINE Ints whole(Doubles a) { return __builtin_convertvector(a, Ints); }
HWY_INLINE Doubles real(Ints a) { return __builtin_convertvector(a, Doubles); }

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
