#include "geometry/reduce.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "geometry/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "geometry/reduce.cpp"
#include <hwy/foreach_target.h>

#include "geometry/float_sum-inl.h"

HWY_BEFORE_NAMESPACE();
namespace microtome::geometry::HWY_NAMESPACE {

using Fields = decltype(Results::fields);

constexpr std::uint32_t kSign = 0x80000000;

bool sums_floats(const Plane& plane) {
  return plane.type == VoxelType::float32 && plane.slab == SlabMode::mean;
}

// Whether a result is one 32-bit key. The mean of uint32 voxels is instead a sum for each half.
bool has_wide_keys(const Plane& plane) {
  return voxel_bytes(plane.type) == 4 && plane.slab != SlabMode::mean;
}

// The fields' addresses are copied, or each vector's store would make the compiler load them again.
using SumArrays = std::array<std::uint32_t*, std::tuple_size_v<FloatSums>>;

SumArrays arrays_of(const Fields& fields) {
  return {fields[0].data(), fields[1].data(), fields[2].data(), fields[3].data(), fields[4].data()};
}

HWY_INLINE FloatSums load_sums(const SumArrays& fields, std::size_t at) {
  FloatSums sums;
  for (std::size_t field = 0; field < sums.size(); ++field) sums[field] = hn::LoadU(kU32, fields[field] + at);
  return sums;
}

// Adds sums_at(n), for the nth place, into the fields.
template <class SumsAt>
void combine_float_sums(const SumsAt sums_at, Places places, const SumArrays into) {
  const std::int32_t* const begins = places.spans.begin.data();
  const std::int32_t* const ends = places.spans.end.data();
  std::size_t next = 0;
  for (std::size_t r = 0, rows = places.spans.rows; r < rows; ++r) {
    const std::size_t count = ends[r] - begins[r];
    const std::size_t start = places.row_starts[r] + begins[r];
    for (std::size_t done = 0; done < count; done += kIntLanes) {
      FloatSums sums = sums_at(next + done);
      for (U32& field : sums)
        field = hn::IfThenElseZero(hn::FirstN(kU32, std::min(count - done, kIntLanes)), field);
      sums = add_float_sums(sums, load_sums(into, start + done));
      for (std::size_t field = 0; field < sums.size(); ++field)
        hn::StoreU(sums[field], kU32, into[field] + start + done);
    }
    next += count;
  }
}

// An integer's key is its word xor this.
std::uint32_t integer_flip(const Plane& plane) {
  return (plane.type == VoxelType::int16 ? 0x8000 : 0) ^ (plane.slab == SlabMode::min ? 0xFFFF : 0);
}

// Keys rise with the value, or fall for a minimum. A NaN's is 0, so it loses to any other.
HWY_INLINE U32 float_keys(U32 bits, SlabMode mode) {
  const U32 rising =
      bits ^ (hn::BitCast(kU32, hn::ShiftRight<31>(hn::BitCast(kI32, bits))) | hn::Set(kU32, kSign));
  const auto is_nan = hn::RebindMask(kU32, hn::IsNaN(hn::BitCast(hn::ScalableTag<float>(), bits)));
  return hn::IfThenZeroElse(is_nan, mode == SlabMode::min ? hn::Not(rising) : rising);
}

HWY_INLINE float float_of_key(std::uint32_t key, SlabMode mode) {
  const std::uint32_t rising = mode == SlabMode::min ? ~key : key;
  return std::bit_cast<float>((rising & kSign) != 0 ? rising & ~kSign : ~rising);
}

// Combines each value, xor `flip`, into its place.
template <bool kSum, class From, class Into>
void combine_keys(const From* from, std::uint32_t flip, Places places, Into* into) {
  const hn::ScalableTag<Into> d;
  const hn::RebindToSigned<decltype(d)> di;
  const auto load = [&](const From* at) HWY_ATTR {
    const auto values = hn::LoadU(hn::Rebind<From, decltype(d)>(), at);
    if constexpr (sizeof(From) < sizeof(Into))
      return hn::PromoteTo(d, values);
    else
      return values;
  };
  const auto flips = hn::Set(d, static_cast<Into>(flip));
  const std::int32_t* const begins = places.spans.begin.data();
  const std::int32_t* const ends = places.spans.end.data();
  for (std::size_t r = 0, rows = places.spans.rows; r < rows; ++r) {
    const std::int32_t count = ends[r] - begins[r];
    if (count == 0) continue;  // Its `begin` may be anywhere.
    Into* const row = into + (places.row_starts[r] + begins[r]);
    auto left = hn::Set(di, static_cast<hn::TFromD<decltype(di)>>(count));
    std::int32_t done = 0;
    do {  // Most rows take one turn, so the branch is predicted.
      for (std::size_t part = 0; part < 32 / hn::Lanes(d); ++part, done += hn::Lanes(d)) {
        const auto keys =
            hn::IfThenElseZero(hn::RebindMask(d, hn::Iota(di, 0) < left), load(from + done) ^ flips);
        const auto old = hn::LoadU(d, row + done);
        hn::StoreU(kSum ? old + keys : hn::Max(old, keys), d, row + done);
        left -= hn::Set(di, hn::Lanes(d));
      }
    } while (done < count);
    from += count;
  }
}

void combine_results(const Plane& plane, const Results& others, Places places, Results& results) {
  if (sums_floats(plane)) {
    return combine_float_sums([from = arrays_of(others.fields)](std::size_t at)
                                  HWY_ATTR { return load_sums(from, at); },
                              places, arrays_of(results.fields));
  }
  for (std::size_t i = 0; i < Results::word_count(plane); ++i)
    combine_keys<false>(others.words[i], 0, places, results.words[i]);
  for (std::size_t i = 0; i < Results::field_count(plane); ++i) {
    if (plane.slab == SlabMode::mean) {
      combine_keys<true>(others.fields[i].data(), 0, places, results.fields[i].data());
    } else {
      combine_keys<false>(others.fields[i].data(), 0, places, results.fields[i].data());
    }
  }
}

void combine_samples(const Plane& plane, const Channels& samples, Places places, Results& results,
                     Results& work) {
  const SlabMode mode = plane.slab;
  if (!sums_floats(plane) && !has_wide_keys(plane)) {
    for (std::size_t i = 0; i < channel_count(plane.type); ++i) {
      if (mode == SlabMode::mean) {
        combine_keys<true>(samples[i], integer_flip(plane), places, results.fields[i].data());
      } else {
        combine_keys<false>(samples[i], integer_flip(plane), places, results.words[i]);
      }
    }
    return;
  }
  const auto bits = [low = samples[0], high = samples[1]](std::size_t at) HWY_ATTR {
    const hn::Rebind<std::uint16_t, hn::ScalableTag<std::uint32_t>> words;
    return hn::PromoteTo(kU32, hn::LoadU(words, low + at)) |
           hn::ShiftLeft<16>(hn::PromoteTo(kU32, hn::LoadU(words, high + at)));
  };
  if (mode == SlabMode::mean) {
    return combine_float_sums([bits](std::size_t at) HWY_ATTR { return float_sums_of(bits(at)); }, places,
                              arrays_of(results.fields));
  }
  std::uint32_t* const keys = work.fields[0].reserve(places.spans.pixels);
  const bool floats = plane.type == VoxelType::float32;
  const U32 flip = hn::Set(kU32, mode == SlabMode::min ? ~0U : 0);
  for (std::size_t at = 0; at < places.spans.pixels; at += kIntLanes)
    hn::Store(floats ? float_keys(bits(at), mode) : bits(at) ^ flip, kU32, keys + at);
  combine_results(plane, work, places, results);
}

// Each case has a loop of its own, which the compiler can vectorise.
void final_wide_values(const Plane& plane, const Fields& fields, std::size_t first, std::size_t count,
                       const std::int32_t* samples, const Channels& out) {
  const auto store = [count, lows = out[0], highs = out[1]](const auto& value) HWY_ATTR {
    for (std::size_t i = 0; i < count; ++i) {
      const std::uint32_t bits = value(i);
      lows[i] = static_cast<std::uint16_t>(bits);
      highs[i] = static_cast<std::uint16_t>(bits >> 16);
    }
  };
  const auto bits_of = [](float value) HWY_ATTR {
    return std::isnan(value) ? kNan : std::bit_cast<std::uint32_t>(value);
  };
  const auto field = [&](std::size_t index, std::size_t i) HWY_ATTR { return fields[index][first + i]; };
  const SlabMode mode = plane.slab;
  if (plane.type == VoxelType::float32) {
    if (mode != SlabMode::mean)
      return store([&](std::size_t i) HWY_ATTR { return bits_of(float_of_key(field(0, i), mode)); });
    return store([&](std::size_t i) HWY_ATTR {
      return bits_of(float_mean({field(0, i), field(1, i), field(2, i), field(3, i), field(4, i)}));
    });
  }
  if (mode != SlabMode::mean)
    return store([&](std::size_t i) HWY_ATTR { return mode == SlabMode::min ? ~field(0, i) : field(0, i); });
  store([&](std::size_t i) HWY_ATTR {
    const std::uint64_t sum = field(0, i) + (std::uint64_t{field(1, i)} << 16);
    const std::uint64_t divisor = std::max(samples[i], 1);
    return static_cast<std::uint32_t>(((2 * sum) + divisor) / (2 * divisor));
  });
}

void final_values(const Plane& plane, const Results& results, std::size_t first, std::size_t count,
                  const std::int32_t* samples, const Channels& out) {
  const SlabMode mode = plane.slab;
  if (voxel_bytes(plane.type) == 4)
    return final_wide_values(plane, results.fields, first, count, samples, out);
  const std::uint32_t flip = integer_flip(plane);
  for (std::size_t channel = 0; channel < channel_count(plane.type); ++channel) {
    std::uint16_t* const words = out[channel];
    if (mode != SlabMode::mean) {
      std::transform(results.words[channel] + first, results.words[channel] + first + count, words,
                     [flip](std::uint16_t key) { return key ^ flip; });
      continue;
    }
    const std::uint32_t* const sums = &results.fields[channel][first];
    for (std::size_t i = 0; i < count; ++i) {
      // Doubles divide in vectors, and are exact here. The mask bounds a hostile sum.
      const double divisor = 2.0 * std::max(samples[i], 1);
      const auto sum = static_cast<std::int32_t>(sums[i] & 0x3FFFFFFF);
      words[i] =
          static_cast<std::uint16_t>(static_cast<std::int32_t>(((2.0 * sum) + samples[i]) / divisor) ^ flip);
    }
  }
}

}  // namespace microtome::geometry::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace microtome::geometry {

HWY_EXPORT(combine_samples);
HWY_EXPORT(combine_results);
HWY_EXPORT(final_values);

std::size_t Results::word_count(const Plane& plane) {
  return voxel_bytes(plane.type) == 4 || plane.slab == SlabMode::mean ? 0 : channel_count(plane.type);
}

std::size_t Results::field_count(const Plane& plane) {
  if (plane.slab != SlabMode::mean) return voxel_bytes(plane.type) == 4 ? 1 : 0;
  return plane.type == VoxelType::float32 ? std::tuple_size_v<decltype(fields)> : channel_count(plane.type);
}

void reduce_samples(const Plane& plane, const Channels& samples, Places places, Results& results,
                    Results& work) {
  HWY_DYNAMIC_DISPATCH(combine_samples)(plane, samples, places, results, work);
}

void reduce_results(const Plane& plane, const Results& others, Places places, Results& results) {
  HWY_DYNAMIC_DISPATCH(combine_results)(plane, others, places, results);
}

void finish_results(const Plane& plane, const Results& results, std::size_t first, std::size_t count,
                    const std::int32_t* samples, const Channels& out) {
  HWY_DYNAMIC_DISPATCH(final_values)(plane, results, first, count, samples, out);
}

}  // namespace microtome::geometry
#endif
