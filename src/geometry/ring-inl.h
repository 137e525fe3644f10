// The ring kernel's vector loops. ring_frame.h has the idea. Only one instruction set has these permutes.
#if defined(MICROTOME_GEOMETRY_RING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef MICROTOME_GEOMETRY_RING_INL_H
#undef MICROTOME_GEOMETRY_RING_INL_H
#else
#define MICROTOME_GEOMETRY_RING_INL_H
#endif

#include <array>
#include <span>
#include <utility>

#include "geometry/blend-inl.h"
#include "geometry/footprint.h"
#include "geometry/ring_frame.h"
#include "geometry/trial.h"

#if HWY_TARGET == HWY_AVX3_DL
HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

using Vector = __m512i;

HWY_INLINE Vector load(const void* from) { return _mm512_loadu_si512(from); }
HWY_INLINE void store(Vector vector, void* to) { _mm512_storeu_si512(to, vector); }
HWY_INLINE Vector words(std::int32_t each) { return _mm512_set1_epi16(static_cast<std::int16_t>(each)); }
HWY_INLINE Vector ints(std::uint32_t each) { return _mm512_set1_epi32(static_cast<std::int32_t>(each)); }
// The bits of `ones` where `mask` is set, and those of `zeros` elsewhere.
HWY_INLINE Vector choose(Vector mask, Vector ones, Vector zeros) {
  return _mm512_ternarylogic_epi32(zeros, ones, mask, 0xD8);
}

// A queue of the lines that will be read soon, which the loops fetch a few at a time. They go to the
// second-level cache, which can wait for more of them at once. A busy CPU drops some, so each is asked for
// twice.
struct Fetches {
  static constexpr std::ptrdiff_t kRepeatAfter = 64;  // So many addresses can be read before the first.

  const std::byte* const* next = nullptr;
  const std::byte* const* end = nullptr;  // Twelve more can be read.

  template <std::ptrdiff_t kCount>
  HWY_INLINE void issue() {
    if (next >= end) return;
    const int how = variant & 7;
    if (how == 0 || how == 3 || how == 4) for (std::ptrdiff_t at = 0; at < kCount; ++at) __builtin_prefetch(next[at], 0, 2);
    if (how == 1 || how == 2) for (std::ptrdiff_t at = 0; at < kCount; ++at) __builtin_prefetch(next[at], 0, 3);
    if (how == 6 || how == 7) for (std::ptrdiff_t at = 0; at < kCount; ++at) __builtin_prefetch(next[at], 0, 0);
    if (how == 7) for (std::ptrdiff_t at = 0; at < kCount; ++at) __builtin_prefetch(next[at - kRepeatAfter], 0, 0);
    if (how == 0) for (std::ptrdiff_t at = 0; at < kCount; ++at) __builtin_prefetch(next[at - kRepeatAfter], 0, 2);
    if (how == 2 || how == 3) for (std::ptrdiff_t at = 0; at < kCount; ++at) __builtin_prefetch(next[at - kRepeatAfter], 0, 3);
    next += kCount;
  }
};

// Puts the listed bricks of one channel in the ring. `height` is that of the extent's centre.
HWY_NOINLINE void fold(const RingFrame& frame, const Bricks bricks, std::span<const std::uint16_t> list,
                       const RingFrame::Turn& turn, std::int32_t height, std::byte* ring, Fetches& fetches) {
  alignas(64) static constexpr std::array<std::byte, kLineBytes> kNoHighBytes{};
  const std::array bytes{load(turn.bytes.data()), load(&turn.bytes[32])};
  const std::array ceilings{_mm512_sub_epi16(load(turn.ceilings.data()), words(height)),
                            _mm512_sub_epi16(load(&turn.ceilings[32]), words(height))};
  const auto put = [&](std::size_t brick) HWY_ATTR __attribute__((always_inline)) {
    // Wide bricks lie among narrow ones in no order, so both take the same path.
    const std::size_t note = bricks.notes()[brick];
    const bool wide = __builtin_unpredictable(note % 2 != 0);
    const Vector lows = load(bricks.bytes(brick));
    const Vector highs = load(wide ? bricks.high_bytes(note) : kNoHighBytes.data());
    const Vector base = words(static_cast<std::int32_t>(wide ? 0 : note));
    std::byte* const home = ring + frame.homes[brick];
    for (std::size_t half = 0; half < 2; ++half) {
      _mm512_mask_storeu_epi16(home + (half * 2 * kRingRowBytes),
                               _mm512_cmplt_epi16_mask(ints(frame.heights[brick]), ceilings[half]),
                               _mm512_add_epi16(_mm512_permutex2var_epi8(lows, bytes[half], highs), base));
    }
  };
  if (variant & 0x2000) {
    Fetches ahead = fetches;
    for (; list.size() >= 4; list = list.subspan(4)) {
      if (ahead.next < ahead.end) { __builtin_prefetch(ahead.next[0], 0, 3); __builtin_prefetch(ahead.next[-64], 0, 3); ++ahead.next; }
      put(list[0]); put(list[1]); put(list[2]); put(list[3]);
    }
    fetches = ahead;
  }
  HWY_UNROLL(2)
  for (const std::size_t brick : list) put(brick);
}

HWY_NOINLINE void fold_by_width(const RingFrame& frame, const std::byte* extent, std::size_t channel, const Footprint::Lists& lists,
                       const RingFrame::Turn& turn, std::int32_t height, std::byte* ring) {
  const Bricks bricks(extent, channel);
  const std::array bytes{load(turn.bytes.data()), load(&turn.bytes[32])};
  const std::array ceilings{_mm512_sub_epi16(load(turn.ceilings.data()), words(height + 1)),
                            _mm512_sub_epi16(load(&turn.ceilings[32]), words(height + 1))};
  const Vector window = words(frame.steep ? 7 * 512 : 4 * 512);
  const auto put = [&](std::size_t brick, const auto& make) HWY_ATTR __attribute__((always_inline)) {
    std::byte* const home = ring + frame.homes[brick];
    const Vector own = ints(frame.heights[brick]);
    const std::array halves{make(bytes[0]), make(bytes[1])};
    for (std::size_t half = 0; half < 2; ++half) {
      _mm512_mask_storeu_epi16(home + (half * 2 * kRingRowBytes),
                               _mm512_cmplt_epu16_mask(_mm512_sub_epi16(ceilings[half], own), window), halves[half]);
    }
  };
  const std::size_t first = channel * kChannelLines;
  const std::uint16_t* at = &lists.rising[lists.starts[2 * channel]];
  const std::uint16_t* const middle = &lists.rising[lists.starts[2 * channel + 1]];
  const std::uint16_t* const end = &lists.rising[lists.starts[2 * channel + 2]];
  HWY_UNROLL(1)
  for (; at != middle; ++at) {
    const std::size_t brick = *at - first;
    const Vector lows = load(bricks.bytes(brick));
    const Vector base = words(bricks.notes()[brick]);
    put(brick, [&](Vector order) HWY_ATTR { return _mm512_add_epi16(_mm512_maskz_permutexvar_epi8(0x5555555555555555, order, lows), base); });
  }
  HWY_UNROLL(1)
  for (; at != end; ++at) {
    const std::size_t brick = *at - first;
    const Vector lows = load(bricks.bytes(brick));
    const Vector highs = load(bricks.high_bytes(bricks.notes()[brick]));
    put(brick, [&](Vector order) HWY_ATTR { return _mm512_permutex2var_epi8(lows, order, highs); });
  }
}

// Turns the bricks of some pairs of rows into those rows, in place: a transposition of 8 x 8 quadwords.
HWY_NOINLINE void transpose_rows(std::byte* set, Range pairs, Fetches& fetches) {
  Fetches ahead = fetches;
  const Vector firsts = _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13);
  const Vector seconds = _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15);
  for (std::int32_t pair = pairs.begin; pair < pairs.end; ++pair) {
    ahead.issue<1>();
    std::byte* const at = set + (2 * kRingRowBytes * pair);
    std::array<Vector, 8> halves;  // Of bricks n and n + 4, for each row.
    HWY_UNROLL(8)
    for (std::size_t n = 0; n < 8; ++n) {
      halves[n] = load_pieces<32>([&](std::size_t piece) {
                    return at + (((n % 4) + (4 * piece)) * kLineBytes) + (n / 4 * 32);
                  }).raw;
    }
    HWY_UNROLL(4)
    for (std::size_t n = 0; n < 4; ++n) {
      const std::size_t row = n / 2 * 4;
      const auto mix = [&](std::size_t first) HWY_ATTR {
        return n % 2 == 0 ? _mm512_unpacklo_epi64(halves[first], halves[first + 1])
                          : _mm512_unpackhi_epi64(halves[first], halves[first + 1]);
      };
      store(_mm512_permutex2var_epi64(mix(row), firsts, mix(row + 2)), at + ((row + (n % 2)) * kLineBytes));
      store(_mm512_permutex2var_epi64(mix(row), seconds, mix(row + 2)),
            at + ((row + (n % 2) + 2) * kLineBytes));
    }
  }
  fetches = ahead;
}

// Vectors of 32 pixels of one line, which together cover a column of extents. Each owns those of its pixels
// that lie in the column along a, and in its two rows along b.
struct Strokes {
  std::size_t count = 0;
  // The line's start along a, b and c. It counts from the column's first voxel, but along b from the stroke's
  // first row. Unless the column is on the rim, b is raised, and so is c unless the plane is steep.
  std::array<Scratch<std::uint32_t>, 3> starts;
  Scratch<std::uint32_t> columns;  // Of the first pixel.
  Scratch<std::uint32_t> rows;     // Where the first row is in a set of the ring.
  Scratch<std::uint32_t> bounds;   // The raised b where the stroke's share ends, in both words.
  Scratch<std::uint32_t> places;   // Of the first pixel in the canvas.
};

// What a column owns on one axis, and where samples are clamped, from its first voxel.
struct Walls {
  std::int32_t low = 0;
  std::int32_t high = 0;
  std::int32_t limit = 0;
};

struct RingJob {
  const RingFrame& frame;
  const Strokes& strokes;
  std::array<Walls, 3> faces;  // Along a, b and c.
  std::int32_t seams = 0;      // Between the column's extents.
  bool is_signed = false;
  bool automatic = false;  // Whether the request has that interpolation.
  const std::byte* ring = nullptr;
  // A blend of 32 bits takes the low halves and the high ones at once. Their rings lie one after the other.
  std::array<std::uint16_t*, 2> canvases{};
};

enum class Blend : std::uint8_t {
  linear,
  nearest,
  // These are rare or slow enough to have only the rim's form.
  wide,  // Linear, of words that may differ by 2^15 or more.
  float32,
  uint32,
};

// kB and kC say which of x, y and z those axes are, since the order of the blends matters.
template <std::size_t kB, std::size_t kC, bool kSteep, bool kRim, Blend kBlend>
class RingSampler {
 public:
  static void run(const RingJob& job, Fetches& fetches) {
    const RingSampler sampler(job);
    Fetches ahead = fetches;
    // Finding a stroke's places takes long enough to be begun a turn early.
    Located next = sampler.locate(0);
    HWY_UNROLL(2)
    for (std::size_t at = 0, count = job.strokes.count; at < count; ++at) {
      const Located now = next;
      next = sampler.locate(at + 1);
      if (variant & 0x4000) ahead.issue<3>(); else if (variant & 0x8000) ahead.issue<7>(); else
      ahead.issue<kBlend >= Blend::float32 ? 12 : 4 + (kSteep ? 1 : 0)>();
      sampler.blend(at, now);
    }
    fetches = ahead;
  }

 private:
  static constexpr std::size_t kA = 3 - kB - kC;
  using Points = std::array<Vector, 2>;

  struct Located {
    // For x, y and z, in units of 2^-15. Along b it is the second row's. Otherwise it is minus the odd
    // voxel's, since a whole weight fits a word only if it is negative. For `nearest`, so is b's. A blend of
    // 32 bits is not symmetric, so it has the higher voxel's weight, below the lower one's parity.
    std::array<Vector, 3> weights;
    std::array<std::array<Vector, 2>, 2> places;  // In two registers, for each parity of a and of c.
    std::array<__mmask32, 2> in_second_set;       // For each parity of c.
    __mmask32 owned;
  };

  HWY_INLINE explicit RingSampler(const RingJob& job)
      : offsets_{job.frame.offsets[kA].data(),
                 (kRim ? job.frame.offsets : job.frame.raised_offsets)[kB].data(),
                 (kRim || kSteep ? job.frame.offsets : job.frame.raised_offsets)[kC].data()},
        starts_{job.strokes.starts[0].data(), job.strokes.starts[1].data(), job.strokes.starts[2].data()},
        columns_(job.strokes.columns.data()),
        rows_(job.strokes.rows.data()),
        bounds_(job.strokes.bounds.data()),
        places_(job.strokes.places.data()),
        ring_(job.ring),
        canvases_(job.canvases),
        faces_(job.faces),
        seams_(job.seams),
        sign_(job.is_signed ? 0x8000 : 0),
        automatic_(job.automatic) {}

  static HWY_INLINE Vector half_of(const Points& points, std::uint16_t half) {
    return _mm512_permutex2var_epi16(
        points[0], (hn::Iota(kU16, 0) * hn::Set(kU16, 2) + hn::Set(kU16, half)).raw, points[1]);
  }
  // Twice the weight, below the voxel's parity.
  static HWY_INLINE Vector phase_of(const Points& points, Vector highs) {
    return _mm512_shrdi_epi16(half_of(points, 0), highs, 9) & words(0xFFFE);
  }
  static HWY_INLINE Vector odd_weight(Vector phase) {
    if (kBlend >= Blend::float32) return phase;
    if (kBlend == Blend::nearest) return _mm512_add_epi16(phase, words(0x4000)) & words(0x8000);
    return _mm512_min_epi16(phase, _mm512_sub_epi16(words(0), phase));
  }

  // Returns the pixels that the stroke owns, and leaves their points as they are off the rim.
  HWY_INLINE __mmask32 clamp(std::size_t at, Points& a, Points& b, Points& c) const {
    const auto within = [](const Points& points, std::int32_t low, std::int32_t high) HWY_ATTR {
      const auto test = [&](Vector p) HWY_ATTR {
        return _mm512_cmplt_epu32_mask(_mm512_sub_epi32(p, ints(low)), ints(high - low));
      };
      return _mm512_kunpackw(test(points[1]), test(points[0]));
    };
    const auto limit = [](Points& points, std::int32_t most, int raise) HWY_ATTR {
      for (Vector& p : points)
        p = _mm512_slli_epi32(_mm512_min_epi32(_mm512_max_epi32(p, ints(0)), ints(most)), raise);
    };
    const auto row = static_cast<std::int32_t>(rows_[at] * (kOne / kRingRowBytes));
    const __mmask32 owned =
        within(a, faces_[0].low, faces_[0].high) &
        within(b, row == 0 ? faces_[1].low : 0, std::min<std::int32_t>(2 * kOne, faces_[1].high - row));
    limit(a, faces_[0].limit, 0);
    limit(b, faces_[1].limit - row, RingFrame::kRaise);
    limit(c, faces_[2].limit, kSteep ? 0 : RingFrame::kRaise);
    return owned;
  }

  // Returns the place along c of its even and its odd voxel, in the lowest bit.
  HWY_INLINE std::array<Vector, 2> locate_c(const Points& c, Located& found) const {
    Vector highs = half_of(c, 1);
    if constexpr (!kSteep) {
      found.weights[kC] = odd_weight(_mm512_add_epi16(highs, highs));
      return {_mm512_srli_epi16(_mm512_add_epi16(highs, words(0x4000)), 15), _mm512_srli_epi16(highs, 15)};
    }
    // A ring of eight has room for both copies of a seam, so an extent counts as 32 voxels.
    Vector seams = _mm512_mulhi_epu16(_mm512_srli_epi16(highs, 8), words((0x10000 / kExtentStep) + 1));
    if (kRim) seams = _mm512_min_epu16(seams, words(seams_));
    highs = _mm512_add_epi16(highs, _mm512_slli_epi16(seams, 8));
    found.weights[kC] = odd_weight(phase_of(c, highs));
    const Vector next = _mm512_add_epi16(highs, words(0x100));
    found.in_second_set = {_mm512_test_epi16_mask(next, words(0x400)),
                           _mm512_test_epi16_mask(highs, words(0x400))};
    return {_mm512_srli_epi16(next, 9), _mm512_srli_epi16(highs, 9)};
  }

  [[nodiscard]] HWY_INLINE Located locate(std::size_t at) const {
    const auto points = [&, column = columns_[at]](std::size_t axis) HWY_ATTR {
      const Vector start = ints(starts_[axis][at]);
      return Points{_mm512_add_epi32(start, load(offsets_[axis] + column)),
                    _mm512_add_epi32(start, load(offsets_[axis] + column + kIntLanes))};
    };
    Located found;
    Points a = points(0);
    Points b = points(1);
    Points c = points(2);
    if (kRim) found.owned = clamp(at, a, b, c);
    const Vector a_highs = half_of(a, 1);
    const Vector b_highs = half_of(b, 1);
    if (!kRim) {
      found.owned = _mm512_mask_cmplt_epu16_mask(_mm512_cmplt_epu16_mask(a_highs, words(kExtentStep << 8)),
                                                 b_highs, ints(bounds_[at]));
    }
    found.weights[kA] = odd_weight(phase_of(a, a_highs));
    found.weights[kB] = kBlend == Blend::nearest ? _mm512_slli_epi16(b_highs, 2) & words(0x8000)
                                                 : _mm512_add_epi16(b_highs, b_highs) & words(0x7FFF);
    const std::array c_places = locate_c(c, found);
    // A sample has a = 31 only if it is clamped, and then its even voxel has no weight.
    const Vector odd = choose(words(31), _mm512_srli_epi16(a_highs, 8), _mm512_srli_epi16(b_highs, 9));
    for (std::size_t c_odd = 0; c_odd < 2; ++c_odd) {
      found.places[0][c_odd] = choose(words(1), c_places[c_odd], _mm512_add_epi16(odd, words(1)));
      found.places[1][c_odd] = choose(words(1), c_places[c_odd], odd);
    }
    return found;
  }

  // The definition's blend gives the same from either end, so the even voxel can always come first.
  static HWY_INLINE Vector mix(Vector first, Vector second, const Located& found, std::size_t axis) {
    const bool rising = axis == kB && kBlend != Blend::nearest;
    const Vector plus = rising ? second : first;
    const Vector minus = rising ? first : second;
    const Vector weight = found.weights[axis];
    const Vector difference = _mm512_sub_epi16(plus, minus);
    if (kBlend != Blend::wide) return _mm512_add_epi16(first, _mm512_mulhrs_epi16(difference, weight));
    // As in blend_words.
    const Vector part = _mm512_add_epi16(first, _mm512_mulhrs_epi16(difference ^ words(0x8000), weight));
    return _mm512_mask_sub_epi16(_mm512_add_epi16(part, weight), _mm512_cmplt_epu16_mask(plus, minus), part,
                                 weight);
  }

  // `is` has the corner's parities along a and c, and its row along b, for x, y and z.
  static HWY_INLINE Vector corner(const std::byte* rows, const Located& found,
                                  const std::array<std::size_t, 3>& is) {
    const std::byte* const row = rows + (is[kB] * kRingRowBytes) + (((2 * is[kA]) + is[kC]) * kLineBytes);
    const Vector places = found.places[is[kA]][is[kC]];
    if (!kSteep) return _mm512_permutex2var_epi16(load(row), places, load(row + kRingRowBytes));
    // Lanes that a permute skips keep their places for the next.
    const __mmask32 second = found.in_second_set[is[kC]];
    const Vector some = _mm512_mask2_permutex2var_epi16(load(row + kRingSetBytes), places, second,
                                                        load(row + kRingSetBytes + kRingRowBytes));
    return _mm512_mask2_permutex2var_epi16(load(row), some, ~second, load(row + kRingRowBytes));
  }

  HWY_INLINE void blend(std::size_t at, const Located& found) const
    requires(kBlend < Blend::float32)
  {
    const std::byte* const rows = ring_ + rows_[at];
    const Vector sign = words(kBlend == Blend::wide ? sign_ : 0);
    const auto line = [&](std::size_t y, std::size_t z) HWY_ATTR __attribute__((always_inline)) {
      return mix(corner(rows, found, {0, y, z}) ^ sign, corner(rows, found, {1, y, z}) ^ sign, found, 0);
    };
    const Vector pixels =
        mix(mix(line(0, 0), line(1, 0), found, 1), mix(line(0, 1), line(1, 1), found, 1), found, 2);
    _mm512_mask_storeu_epi16(canvases_[0] + places_[at], found.owned, pixels ^ sign);
  }

  // The corners from low to high, x fastest.
  static HWY_INLINE Corners ordered_corners(const std::byte* rows, const Located& found) {
    Corners corners;
    HWY_UNROLL(8)
    for (std::size_t n = 0; n < 8; ++n) corners[n] = U16{corner(rows, found, {n % 2, n / 2 % 2, n / 4})};
    HWY_UNROLL(2)
    for (const std::size_t axis : {kA, kC}) {
      const __mmask32 odd_is_lower = _mm512_movepi16_mask(found.weights[axis]);
      const Corners by_parity = corners;
      HWY_UNROLL(8)
      for (std::size_t n = 0; n < 8; ++n)
        corners[n].raw =
            _mm512_mask_blend_epi16(odd_is_lower, by_parity[n].raw, by_parity[n ^ (1 << axis)].raw);
    }
    return corners;
  }

  HWY_INLINE void blend(std::size_t at, const Located& found) const
    requires(kBlend >= Blend::float32)
  {
    constexpr VoxelType kType = kBlend == Blend::float32 ? VoxelType::float32 : VoxelType::uint32;
    const Corners lows = ordered_corners(ring_ + rows_[at], found);
    const Corners highs = ordered_corners(ring_ + kRingBytes + rows_[at], found);
    const auto weight = [&](std::size_t axis) HWY_ATTR { return U16{found.weights[axis] & words(0x7FFF)}; };
    alignas(64) std::array<std::array<std::uint16_t, kWordLanes>, 2> halves;
    const bool finite = blend_halves<kType, false>(lows, highs, weight, halves[0].data(), halves[1].data());
    if (kBlend == Blend::float32 && HWY_UNLIKELY(!finite && automatic_))
      blend_halves<kType, true>(lows, highs, weight, halves[0].data(), halves[1].data());
    for (std::size_t half = 0; half < 2; ++half)
      _mm512_mask_storeu_epi16(canvases_[half] + places_[at], found.owned, load(halves[half].data()));
  }

  std::array<const std::uint32_t*, 3> offsets_;
  std::array<const std::uint32_t*, 3> starts_;
  const std::uint32_t* columns_;
  const std::uint32_t* rows_;
  const std::uint32_t* bounds_;
  const std::uint32_t* places_;
  const std::byte* ring_;
  std::array<std::uint16_t*, 2> canvases_;
  std::array<Walls, 3> faces_;
  std::int32_t seams_;
  std::int32_t sign_;
  bool automatic_;
};

// A blend from `wide` on needs strokes for the rim.
HWY_INLINE void sample_ring(const RingJob& job, bool rim, Blend blend, Fetches& fetches) {
  static constexpr auto kRuns = []<std::size_t... kAll>(std::index_sequence<kAll...>) {
    return std::array{RingSampler < ((kAll % 3) + 1 + (kAll / 3 % 2)) % 3, kAll % 3, kAll / 6 % 2 == 1,
                      kAll / 12 % 2 == 1 || kAll / 24 >= 2, static_cast<Blend>(kAll / 24) > ::run...};
  }(std::make_index_sequence<120>());
  const RingFrame& frame = job.frame;
  kRuns[frame.c + (frame.b == (frame.c + 1) % 3 ? 0 : 3) + (frame.steep ? 6 : 0) + (rim ? 12 : 0) +
        (24 * static_cast<std::size_t>(blend))](job, fetches);
}

// Word n of row r comes from row r + drops[n] of `in`. The loads take eight rows of that at a time, and three
// stages of registers take four, two and one. It writes up to 7 rows before the first and 3 after the last.
template <std::size_t kLoads>
void straighten(const std::uint16_t* in, std::ptrdiff_t in_pitch, Vector drops, std::int32_t rows,
                std::uint16_t* out, std::ptrdiff_t out_pitch) {
  std::array<__mmask32, kLoads> eights;
  for (std::size_t n = 0; n < kLoads; ++n)
    eights[n] = _mm512_cmpeq_epi16_mask(_mm512_srli_epi16(drops, 3), words(static_cast<std::int32_t>(n)));
  const auto stage = [&](std::int32_t bit, Vector& earlier, Vector row) HWY_ATTR {
    const Vector mixed = _mm512_mask_blend_epi16(_mm512_test_epi16_mask(drops, words(bit)), earlier, row);
    earlier = row;
    return mixed;
  };
  std::array<Vector, 4> by_eights{};
  std::array<Vector, 2> by_fours{};
  Vector by_twos{};
  out -= 7 * out_pitch;
  for (std::int32_t r = -7; r < rows; r += 4) {
    HWY_UNROLL(4)
    for (std::size_t n = 0; n < 4; ++n, in += in_pitch, out += out_pitch) {
      Vector row = load(in);
      for (std::size_t eight = 1; eight < kLoads; ++eight)
        row = _mm512_mask_loadu_epi16(row, eights[eight], in + (8 * eight * in_pitch));
      store(stage(1, by_twos, stage(2, by_fours[n % 2], stage(4, by_eights[n], row))), out);
    }
  }
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif

#endif
