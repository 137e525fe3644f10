#include "render/march.h"

#include <bit>

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "render/march.cpp"
#include <hwy/foreach_target.h>

#include "render/light-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::render::HWY_NAMESPACE {

using geometry::kFractionBits;

constexpr std::size_t kMostRows = Tones::kRow * kOne / kLeastStep;

HWY_INLINE I16 weight_at(std::int64_t coordinate) { return all((coordinate >> 9) & kFull); }

// A vector's width of the rays of one phase, where they cross one plane.
struct Strip {
  const std::int16_t* tones;  // Of the near sheet's first row.
  std::int64_t across;        // Only the fractions of these two count.
  std::int64_t deep;
  std::int32_t down;  // The first row of rays, from the extent's corner.
  std::int32_t row_step;
  std::size_t rows;
  std::int16_t* rays;
  std::size_t row_words;
  std::size_t channel_words;
  Range lanes;  // Those that count.

  [[nodiscard]] std::size_t first_voxel() const { return down >> kFractionBits; }
  [[nodiscard]] std::size_t last_voxel() const { return (down + ((rows - 1) * row_step)) >> kFractionBits; }
};

HWY_INLINE auto mask_of(const Range& lanes) {
  return hn::AndNot(hn::FirstN(kI16, lanes.begin), hn::FirstN(kI16, lanes.end));
}

// The strip's rows of voxels, blended on the other two axes.
using Blended = std::array<I16, Tones::kRow + 1>;

HWY_INLINE void blend_rows(const Strip& strip, Blended& blended) {
  const I16 across = weight_at(strip.across);
  const I16 deep = weight_at(strip.deep);
  for (std::size_t y = strip.first_voxel(), last = strip.last_voxel() + 1; y <= last; ++y) {
    const std::int16_t* const near = strip.tones + (y * Tones::kRow);
    blended[y] = blend(blend(load(near), load(near + Tones::kSheet), deep),
                       blend(load(near + 1), load(near + Tones::kSheet + 1), deep), across);
  }
}

HWY_INLINE I16 tone_at(const Blended& blended, std::size_t down) {
  const I16* const near = &blended[down >> kFractionBits];
  return blend(near[0], near[1], weight_at(down));
}

// Each channel's value at the lanes' knots, and its rise to the next.
using Entries = std::array<I16, 8>;

// `places` is 16 times the knots.
HWY_INLINE Entries entries_at(const Palette& palette, const std::int16_t* places) {
  Entries found;
#if HWY_TARGET <= HWY_AVX3
  const I16 knot = hn::ShiftRight<4>(load(places));
  HWY_UNROLL(8)
  for (std::size_t index = 0; index < found.size(); ++index) {
    const std::int16_t* const knots = palette.by_channel[index].data();
    found[index] = I16{_mm512_permutex2var_epi16(load(knots).raw, knot.raw, load(knots + kWordLanes).raw)};
  }
#else
  // Each lane's entry is loaded whole, and each block's eight entries are transposed.
  HWY_UNROLL(8)
  for (std::size_t lane = 0; lane < found.size(); ++lane) {
    found[lane] = hn::BitCast(kI16, load_pieces<16>([&](std::size_t block) {
                                return as_u8(&palette.by_knot) + places[(8 * block) + lane];
                              }));
  }
  HWY_UNROLL(3)
  for (int turn = 0; turn < 3; ++turn) {
    const Entries before = found;
    HWY_UNROLL(4)
    for (std::size_t index = 0; index < 4; ++index) {
      found[2 * index] = hn::InterleaveLower(kI16, before[index], before[index + 4]);
      found[(2 * index) + 1] = hn::InterleaveUpper(kI16, before[index], before[index + 4]);
    }
  }
#endif
  return found;
}

[[maybe_unused]] HWY_INLINE Entries entries_near(const Palette& palette, std::size_t first, I16 knot) {
  const U8 bytes = hn::BitCast(kU8, (knot * all(0x0202)) + all(0x0100 - first * 0x0202));
  Entries found;
  HWY_UNROLL(8)
  for (std::size_t index = 0; index < found.size(); ++index)
    found[index] = hn::BitCast(kI16, hn::TableLookupBytes(hn::LoadDup128(kU8, as_u8(&palette.by_channel[index][first])), bytes));
  return found;
}

struct Light {
  I16 lit;
  I16 gleam;
};

// The lights between two sheets, for a vector's width of each row. Samples there share them.
struct Lights {
  std::array<Light, Tones::kRow> rows;
  std::uint32_t known = 0;
};

struct Lamp {
  explicit Lamp(const Scene& scene)
      : flat_squared(hn::Set(kI32, scene.request().flat * scene.request().flat)),
        flat(all(scene.request().flat)),
        diffuse(all(scene.request().diffuse)),
        specular(all(scene.request().specular)),
        too_low(all(scene.visible_tones().begin - 1)),
        too_high(all(scene.visible_tones().end)) {
    for (std::size_t index = 0; index < to_eye.size(); ++index)
      to_eye[index] = all(scene.request().to_eye[index / 3][scene.axes()[index % 3]]);
  }

  // The gradient of the eight voxels from each lane of `near`, as the eye sees it.
  [[nodiscard]] HWY_INLINE std::array<I16, 3> gradient(const std::int16_t* near) const {
    const auto halves = [](const std::int16_t* row) HWY_ATTR {
      const auto voxel = [&](std::size_t x, std::size_t z)
                             HWY_ATTR { return load(row + x + (z * Tones::kSheet)); };
      const I16 left = voxel(0, 0) + voxel(0, 1);
      const I16 right = voxel(1, 0) + voxel(1, 1);
      return std::array{hn::ShiftRight<1>(right - left), hn::ShiftRight<1>(left) + hn::ShiftRight<1>(right),
                        hn::ShiftRight<1>((voxel(0, 1) - voxel(0, 0)) + (voxel(1, 1) - voxel(1, 0)))};
    };
    const auto top = halves(near);
    const auto bottom = halves(near + Tones::kRow);
    const auto turned = [&](std::size_t row) HWY_ATTR {
      return times(top[0] + bottom[0], to_eye[3 * row]) + times(bottom[1] - top[1], to_eye[(3 * row) + 1]) +
             times(top[2] + bottom[2], to_eye[(3 * row) + 2]);
    };
    return {turned(0), turned(1), turned(2)};
  }

  // The squared cosine of the angle between a gradient and the ray, or a half if the gradient is weak.
  [[nodiscard]] HWY_INLINE I16 facing(const std::array<I16, 3>& gradient) const {
    const auto squares = [](I16 pairs) HWY_ATTR {
      I32 odd = hn::Zero(kI32);
      const I32 even = hn::ReorderWidenMulAccumulate(kI32, pairs, pairs, hn::Zero(kI32), odd);
      return hn::RearrangeToOddPlusEven(even, odd);
    };
    const auto share = [&](I16 side_pairs, I16 front_pairs) HWY_ATTR {
      const I32 front = squares(front_pairs);
      const F32 ratio =
          hn::ConvertTo(kF32, front) / hn::ConvertTo(kF32, front + squares(side_pairs) + flat_squared);
      alignas(16) static constexpr Block kLowWords{0, 1, 4, 5, 8, 9, 12, 13};
      return hn::BitCast(kU64, shuffle(hn::BitCast(kU8, to_word(ratio * hn::Set(kF32, kFull))), kLowWords));
    };
    const auto& [x, y, z] = gradient;
    return hn::BitCast(
        kI16,
        hn::InterleaveLower(kU64, share(hn::InterleaveLower(kI16, x, y), hn::InterleaveLower(kI16, z, flat)),
                            share(hn::InterleaveUpper(kI16, x, y), hn::InterleaveUpper(kI16, z, flat))));
  }

  // Finds the lights of the `needed` rows. One loop would be a chain too long for the CPU to overlap its
  // turns.
  HWY_INLINE void shine_on(const std::int16_t* tones, std::uint32_t needed, Lights& lights) const {
    needed &= ~lights.known;
    lights.known |= needed;
    const auto each_row = [&](const auto& work) HWY_ATTR {
      for (std::uint32_t left = needed; left != 0; left &= left - 1) work(std::countr_zero(left));
    };
    std::array<std::array<I16, 3>, Tones::kRow> gradients;
    each_row([&](std::size_t y) HWY_ATTR { gradients[y] = gradient(tones + (y * Tones::kRow)); });
    each_row([&](std::size_t y) HWY_ATTR { gradients[y][0] = facing(gradients[y]); });
    each_row([&](std::size_t y) HWY_ATTR {
      I16 share = gradients[y][0];
      lights.rows[y].lit = clear_of(times(times(clear_of(share), clear_of(share)), diffuse));
      for (int turn = 0; turn < 3; ++turn) share = times(share, share);
      lights.rows[y].gleam = times(share, specular);
    });
  }

  std::array<I16, 9> to_eye;
  I32 flat_squared;
  I16 flat;
  I16 diffuse;
  I16 specular;
  I16 too_low;
  I16 too_high;
};

// It lists the rows that show before it shades them, so that the long loops have no branch to mispredict.
HWY_INLINE std::size_t shade(const Strip& strip, const Palette& palette, const Lamp& lamp, Lights& lights) {
  Blended blended;
  blend_rows(strip, blended);
  const auto counts = mask_of(strip.lanes);
  std::array<std::uint16_t, kMostRows + 1> listed;
  std::array<I16, kMostRows + 1> tones;
  alignas(64) std::array<std::array<std::int16_t, kWordLanes>, kMostRows + 1> places;
  std::size_t count = 0;
  std::uint32_t needed = 0;
  I16 least = all(kLastKnotTone);
  I16 most = all(0);
  for (std::size_t row = 0; row < strip.rows; ++row) {
    const std::size_t down = strip.down + (row * strip.row_step);
    const I16 tone = tone_at(blended, down);
    const auto open = hn::And(counts, load(strip.rays + (row * strip.row_words)) < all(kFull));
    const std::uint32_t shows =
        hn::AllFalse(kI16, hn::And(open, hn::And(tone > lamp.too_low, tone < lamp.too_high))) ? 0 : 1;
    const I16 clamped = hn::Min(hn::Max(tone, all(0)), all(kLastKnotTone));
    tones[count] = clamped;
    store(hn::ShiftRight<1>(clamped) & all(~15), places[count].data());
    least = hn::Min(least, clamped);
    most = hn::Max(most, clamped);
    listed[count] = row;
    count += shows;
    needed |= shows << (down >> kFractionBits);
  }
  if (count == 0) return 0;

  lamp.shine_on(strip.tones, needed, lights);
  const auto look_at = [&](std::size_t index, const Entries& found) HWY_ATTR {
    const I16 between = hn::ShiftLeft<10>(tones[index]) & all(kFull);
    const auto channel = [&](std::size_t c) HWY_ATTR { return found[2 * c] + times(found[(2 * c) + 1], between); };
    return std::array{channel(0), channel(1), channel(2), channel(3)};
  };
  const auto add = [&](std::size_t index, const std::array<I16,4>& look) HWY_ATTR {
    const std::size_t row = listed[index];
    const std::size_t down = strip.down + (row * strip.row_step);
    const Light& light = lights.rows[down >> kFractionBits];
    std::int16_t* const rays = strip.rays + (row * strip.row_words);
    const I16 opacity = load(rays);
    const I16 weight = hn::IfThenElseZero(counts, times(clear_of(opacity), look[0]));
    const I16 gleam = times(weight, light.gleam);
    const I16 glow = times(weight, light.lit);
    store(stopped(opacity + weight), rays);
    HWY_UNROLL(3)
    for (std::size_t channel = 1; channel < 4; ++channel) {
      std::int16_t* const colour = rays + (channel * strip.channel_words);
      store(load(colour) + times(glow, look[channel]) + gleam, colour);
    }
  };
#if HWY_TARGET > HWY_AVX3
  const std::size_t first = std::min(hn::GetLane(hn::MinOfLanes(kI16, hn::IfThenElse(counts, least, all(kLastKnotTone)))) >> 5, 56);
  if (hn::AllFalse(kI16, hn::And(counts, most > all((32 * first) + 255)))) {
    for (std::size_t index = 0; index < count; ++index) add(index, look_at(index, entries_near(palette, first, hn::ShiftRight<5>(tones[index]))));
    return count;
  }
#endif
  std::array<std::array<I16,4>, kMostRows> looks;
  for (std::size_t index = 0; index < count; ++index) looks[index] = look_at(index, entries_at(palette, places[index].data()));
  for (std::size_t index = 0; index < count; ++index) add(index, looks[index]);
  return count;
}

template <bool kNearest>
HWY_INLINE std::size_t raise(const Strip& strip) {
  Blended blended;
  if constexpr (!kNearest) blend_rows(strip, blended);
  const auto counts = mask_of(strip.lanes);
  for (std::size_t row = 0; row < strip.rows; ++row) {
    const std::size_t down = strip.down + (row * strip.row_step);
    const std::size_t y = down >> kFractionBits;
    const I16 tone = kNearest ? load(strip.tones + (y * Tones::kRow)) : tone_at(blended, down);
    std::int16_t* const rays = strip.rays + (row * strip.row_words);
    store(hn::Max(load(rays), hn::IfThenElseZero(counts, tone)), rays);
  }
  return strip.rows;
}

std::size_t march_through(const Scene& scene, const Palette& palette, const Tones& tones, const Dims& corner,
                          const Region& region, Layer& layer) {
  const Lamp lamp(scene);
  const Shadow shadow = layer.shadow();
  const Range planes = scene.planes_in(region);
  const RenderMode mode = scene.request().mode;
  const std::int64_t row_step = scene.request().row_step;
  const auto origin = [&](std::size_t index) {
    return static_cast<std::int32_t>(corner[scene.axes()[index]]);
  };
  const auto local = [&](std::size_t index) {
    return Range{region[index].begin - origin(index), region[index].end - origin(index)};
  };
  const Range columns = local(0);
  const std::uint32_t owned_rows = (std::uint64_t{1} << local(1).end) - (std::uint64_t{1} << local(1).begin);
  const std::size_t far = scene.nearest() ? 0 : 1;
  std::size_t added = 0;
  std::array<Lights, Tones::kRow / kWordLanes> lights;
  std::size_t lit_sheet = SIZE_MAX;
  for (std::int64_t k = planes.begin; k < planes.end; ++k) {
    const auto at = [&](std::size_t index) {
      return (k * scene.step(index)) + scene.bias() - (origin(index) * kOne);
    };
    const std::size_t sheet = at(2) >> kFractionBits;
    std::uint32_t bright = tones.bright[sheet] | tones.bright[sheet + far];
    bright = (bright | (bright >> far)) & owned_rows;
    if (bright == 0) continue;
    const Range rows = within(shadow.rows, divide_up((std::countr_zero(bright) * kOne) - at(1), row_step),
                              divide_up((std::bit_width(bright) * kOne) - at(1), row_step));
    if (rows.empty()) continue;
    if (std::exchange(lit_sheet, sheet) != sheet) {
      for (Lights& each : lights) each.known = 0;
    }
    for (std::size_t phase = 0; phase < layer.phases(); ++phase) {
      const std::int64_t across = at(0) + static_cast<std::int64_t>(phase * kOne / layer.phases());
      const std::int64_t shift = across >> kFractionBits;  // From a column of rays to its voxel.
      const Range lanes = within(columns, shadow.columns.begin + shift, shadow.columns.end + shift);
      if (lanes.empty()) continue;
      constexpr auto kLanes = static_cast<std::int32_t>(kWordLanes);
      for (std::int32_t lane = lanes.begin / kLanes * kLanes; lane < lanes.end; lane += kLanes) {
        const Strip strip{.tones = &tones.words[(sheet * Tones::kSheet) + lane],
                          .across = across,
                          .deep = at(2),
                          .down = static_cast<std::int32_t>(at(1) + (rows.begin * row_step)),
                          .row_step = static_cast<std::int32_t>(row_step),
                          .rows = rows.size(),
                          .rays = layer.line(((rows.begin - shadow.rows.begin) * layer.phases()) + phase) +
                                  (lane - shift - shadow.columns.begin),
                          .row_words = layer.phases() * layer.line_words(),
                          .channel_words = layer.channel_words(),
                          .lanes = within({0, kLanes}, lanes.begin - lane, lanes.end - lane)};
        if (mode == RenderMode::shaded) {
          added += shade(strip, palette, lamp, lights[lane / kLanes]);
        } else {
          added += mode == RenderMode::maximum ? raise<false>(strip) : raise<true>(strip);
        }
      }
    }
  }
  return added * kWordLanes;
}

}  // namespace microtome::render::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::render {

HWY_EXPORT(march_through);

Palette::Palette(const RenderRequest& request) {
  for (std::size_t channel = 0; channel < request.table.size(); ++channel) {
    const auto& knots = request.table[channel];
    for (std::size_t knot = 0; knot < knots.size(); ++knot) {
      by_knot[knot][2 * channel] = by_channel[2 * channel][knot] = knots[knot];
      by_knot[knot][(2 * channel) + 1] = by_channel[(2 * channel) + 1][knot] =
          static_cast<std::int16_t>(knots[std::min(knot + 1, knots.size() - 1)] - knots[knot]);
    }
  }
}

std::size_t march(const Scene& scene, const Palette& palette, const Tones& tones, const Dims& corner,
                  const Region& region, Layer& layer) {
  return HWY_DYNAMIC_DISPATCH(march_through)(scene, palette, tones, corner, region, layer);
}

}  // namespace microtome::render
#endif
