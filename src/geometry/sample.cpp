// The kernels. They use no gather instructions: a sample is two plain loads from the sheet.
#include "geometry/sample.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/sample.cpp"
#include <hwy/foreach_target.h>

#include "geometry/kernel-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

// In each block, the even or the odd 32-bit lanes of `a` and then those of `b`.
template <bool kOdd>
HWY_INLINE U16 alternate_lanes(U16 a, U16 b) {
  [[maybe_unused]] constexpr int kLanes = kOdd ? 0xDD : 0x88;
  const hn::ScalableTag<float> d;
  const auto first = hn::BitCast(d, a);
  const auto second = hn::BitCast(d, b);
#if HWY_TARGET <= HWY_AVX3
  return hn::BitCast(kU16, decltype(first){_mm512_shuffle_ps(first.raw, second.raw, kLanes)});
#elif HWY_TARGET == HWY_AVX2
  return hn::BitCast(kU16, decltype(first){_mm256_shuffle_ps(first.raw, second.raw, kLanes)});
#else
  return hn::BitCast(kU16, kOdd ? hn::ConcatOdd(d, second, first) : hn::ConcatEven(d, second, first));
#endif
}

HWY_INLINE Corners load_cube(const std::byte* channel, const Ring& ring, std::size_t at) {
  const auto one = [&](std::size_t pixel, std::size_t z,
                       std::ptrdiff_t shift) HWY_ATTR __attribute__((always_inline)) {
    return hn::BitCast(kU32, load_pieces<16>([&](std::size_t block) {
                         return channel + (z * Sheet::kLayer) + ring.offset(at, pixel + (8 * block)) + shift;
                       }));
  };
  // The second pixel is loaded from a little earlier, so that its rows fall between the first one's.
  const auto two = [&](std::size_t pixel) HWY_ATTR __attribute__((always_inline)) {
    std::array layers{hn::BitCast(kU16, hn::OddEven(one(pixel + 2, 0, -4), one(pixel, 0, 0))),
                      hn::BitCast(kU16, hn::OddEven(one(pixel + 2, 1, -4), one(pixel, 1, 0)))};
#if HWY_TARGET <= HWY_AVX3
    // Otherwise the compiler does all of a step's loads first, and runs out of registers.
    asm volatile("" : "+v"(layers[0].raw), "+v"(layers[1].raw) : : "memory");
#endif
    return layers;
  };
  const std::array pairs{two(0), two(1), two(4), two(5)};
  Corners cube;
  for (std::size_t z = 0; z < 2; ++z) {
    const auto rows = [&](std::size_t first) HWY_ATTR {
      return std::array{hn::InterleaveLower(kU16, pairs[first][z], pairs[first + 1][z]),
                        hn::InterleaveUpper(kU16, pairs[first][z], pairs[first + 1][z])};
    };
    for (std::size_t y = 0; y < 2; ++y) {
      cube[(4 * z) + (2 * y)] = alternate_lanes<false>(rows(0)[y], rows(2)[y]);
      cube[(4 * z) + (2 * y) + 1] = alternate_lanes<true>(rows(0)[y], rows(2)[y]);
    }
  }
  return cube;
}

template <VoxelType kType, bool kCareful>
HWY_INLINE U16 blend_integers(const Corners& cube, const Ring& ring, std::size_t at) {
  return blend_cube(cube, [&](U16 a, U16 b, std::size_t axis) HWY_ATTR __attribute__((always_inline)) {
    return blend_words<kType, kCareful>(a, b, hn::Load(kU16, &ring.weights[axis][at]));
  });
}

template <VoxelType kType, bool kCareful>
HWY_INLINE bool blend_step(const std::byte* sheet, const Ring& ring, std::size_t at, std::uint16_t* low_out,
                           std::uint16_t* high_out) {
  const Corners lows = load_cube(sheet, ring, at);
  const Corners highs = load_cube(sheet + Sheet::kChannel, ring, at);
  const auto weight = [&](std::size_t axis) HWY_ATTR { return hn::Load(kU16, &ring.weights[axis][at]); };
  return blend_halves<kType, kCareful>(lows, highs, weight, low_out, high_out);
}

HWY_NOINLINE void blend_floats_carefully(const std::byte* sheet, const Ring& ring, std::size_t at,
                                         std::uint16_t* low_out, std::uint16_t* high_out) {
  blend_step<VoxelType::float32, true>(sheet, ring, at, low_out, high_out);
}

template <VoxelType kType, bool kCareful = false>
void linear(const Job& job, const std::byte* sheet, const Channels& values) {
  const std::array out{values[0], values[1], values[2]};
  Ring ring;
  job.run<kType>(
      [&](const std::array<Point, 2>& points, std::size_t at) HWY_ATTR __attribute__((always_inline)) {
        ring.locate(points, at);
        ring.weigh(points, at);
      },
      [&](std::size_t at, std::size_t index) HWY_ATTR __attribute__((always_inline)) {
        if constexpr (voxel_bytes(kType) == 4) {
          const bool finite = blend_step<kType, false>(sheet, ring, at, out[0] + index, out[1] + index);
          if (kType == VoxelType::float32 && HWY_UNLIKELY(!finite && job.automatic))
            blend_floats_carefully(sheet, ring, at, out[0] + index, out[1] + index);
        } else {
          for (std::size_t channel = 0; channel < channel_count(kType); ++channel) {
            const Corners cube = load_cube(sheet + (channel * Sheet::kChannel), ring, at);
            hn::Store(blend_integers<kType, kCareful>(cube, ring, at), kU16, out[channel] + index);
          }
        }
      });
}

template <VoxelType kType>
void nearest(const Job& job, const std::byte* sheet, const Channels& values) {
  const std::array out{values[0], values[1], values[2], values[3]};
  Ring ring;
  job.run<kType>(
      [&](std::array<Point, 2> points, std::size_t at) HWY_ATTR __attribute__((always_inline)) {
        for (Point& point : points) {
          for (U32& coordinate : point) coordinate += hn::Set(kU32, kHalf);
        }
        ring.locate(points, at);
      },
      [&](std::size_t at, std::size_t index) HWY_ATTR __attribute__((always_inline)) {
        HWY_UNROLL(32)
        for (std::size_t pixel = 0; pixel < kStep; ++pixel) {
          for (std::size_t channel = 0; channel < channel_count(kType); ++channel) {
            std::memcpy(out[channel] + index + pixel,
                        sheet + (channel * Sheet::kChannel) + ring.offset(at, pixel), sizeof(std::uint16_t));
          }
        }
      });
}

void sample_pixels(const Plane& plane, const Dims& cell, std::int32_t k,
                   std::span<const std::uint32_t> pixels, const Points* points, const Sheet& sheet,
                   Prefetches& prefetches, const Channels& values) {
  using enum VoxelType;
  // Types share a kernel where they can.
  static constexpr std::array kLinear{linear<uint16>, linear<uint16>, linear<uint16>, linear<float32>,
                                      linear<rgb8>,   linear<uint32>, nearest<uint64>};
  static constexpr std::array kNearest{nearest<uint16>, nearest<uint16>,  nearest<uint16>, nearest<float32>,
                                       nearest<rgb8>,   nearest<float32>, nearest<uint64>};
  auto* kernel = (plane.interp == Interp::nearest ? kNearest : kLinear)[static_cast<std::size_t>(plane.type)];
  if (kernel == linear<uint16> && sheet.steep())
    kernel = plane.type == int16 ? linear<int16, true> : linear<uint16, true>;
  kernel(Job(plane, cell, k, pixels, points, prefetches), sheet.data(), values);
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {

HWY_EXPORT(sample_pixels);

void Sampler::open(const Plane& plane, const Dims& cell, const std::byte* extent, const Footprint* footprint,
                   Prefetches& prefetches) {
  plane_ = &plane;
  cell_ = cell;
  packed_ = footprint == nullptr ? extent : nullptr;
  if (footprint != nullptr) sheet_.unpack(plane.type, extent, *footprint, prefetches);
}

const Channels& Sampler::sample(std::int32_t k, const Spans& spans, Order order, Prefetches& prefetches) {
  values_.reserve(plane_->type, spans.pixels);
  if (packed_ == nullptr && is_aligned(*plane_)) {
    sample_aligned({*plane_, cell_, k, spans, order}, sheet_, prefetches, aligned_, values_);
    return values_;
  }
  const std::span pixels(spans.list(order, pixels_), spans.pixels);
  if (packed_ != nullptr) {
    round_pixels_.find(*plane_, cell_, k, pixels, packed_);
    Prefetches{packed_, round_pixels_.lines()}.issue_all();
    sheet_.unpack(plane_->type, packed_, round_pixels_, prefetches);
  }
  HWY_DYNAMIC_DISPATCH(sample_pixels)(*plane_, cell_, k, pixels, nullptr, sheet_, prefetches, values_);
  return values_;
}

const Channels& Sampler::sample(const Points& points, Prefetches& prefetches) {
  values_.reserve(plane_->type, points.count);
  HWY_DYNAMIC_DISPATCH(sample_pixels)(*plane_, cell_, 0, {points.axes[0].data(), points.count}, &points,
                                      sheet_, prefetches, values_);
  return values_;
}

}  // namespace microtome::geometry
#endif
