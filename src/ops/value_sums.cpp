#include "ops/value_sums.h"

#include <cmath>

#include "base/vectorise.h"

namespace microtome::ops {
namespace {

// An extent has at most 2^15 voxels, so the sum of a 16-bit type fits 32 bits.
template <class Sum, class Squares, class T>
[[gnu::always_inline]] inline void add_whole_as(std::span<const T> values, ValueSums& to) {
  Sum sum = 0;
  Squares squares = 0;
  T least = values[0];
  T most = values[0];
  for (const T value : values) {
    const auto wide = static_cast<std::make_unsigned_t<Sum>>(Sum{value});
    sum += value;
    squares += static_cast<decltype(wide)>(wide * wide);
    least = value < least ? value : least;
    most = value > most ? value : most;
  }
  ValueSums::Term& term = to.terms[0];
  term.sum += sum;
  term.squares += squares;
  to.finite += values.size();
  to.min = std::min<double>(to.min, least);
  to.max = std::max<double>(to.max, most);
}

MT_VECTORISE void add_whole(std::span<const std::uint8_t> values, ValueSums& to) {
  add_whole_as<std::int32_t, std::uint32_t>(values, to);
}
MT_VECTORISE void add_whole(std::span<const std::int16_t> values, ValueSums& to) {
  add_whole_as<std::int32_t, std::uint64_t>(values, to);
}
MT_VECTORISE void add_whole(std::span<const std::uint16_t> values, ValueSums& to) {
  add_whole_as<std::int32_t, std::uint64_t>(values, to);
}
void add_whole(std::span<const std::uint32_t> values, ValueSums& to) {
  add_whole_as<std::int64_t, __uint128_t>(values, to);
}

void add_floats(std::span<const float> values, ValueSums& to) {
  constexpr std::uint32_t kHiddenBit = 1U << 23;
  std::array<std::pair<std::int64_t, std::uint64_t>, 255> by_exponent{};
  for (const float value : values) {
    if (!std::isfinite(value)) {
      ++to.not_finite;
      continue;
    }
    const auto bits = std::bit_cast<std::uint32_t>(value);
    const std::uint32_t biased = (bits >> 23) & 0xFF;
    const std::int64_t mantissa = (bits % kHiddenBit) | (biased > 0 ? kHiddenBit : 0);
    auto& [sum, squares] = by_exponent[std::max(biased, 1U) - 1];
    sum += value < 0 ? -mantissa : mantissa;
    squares += mantissa * mantissa;
    ++to.finite;
    // Adding zero turns -0 into 0. Otherwise the first of the two to arrive would win.
    to.min = std::min(to.min, double{value} + 0.0);
    to.max = std::max(to.max, double{value} + 0.0);
  }
  for (int exponent = ValueSums::kLeastExponent; const auto& [sum, squares] : by_exponent) {
    if (squares != 0) {
      ValueSums::Term& term = to.terms[static_cast<std::int16_t>(exponent)];
      term.sum += sum;
      term.squares += squares;
    }
    ++exponent;
  }
}

template <class T>
void add_to_bins(std::span<const T> values, const Binning binning, std::span<std::uint64_t> counts) {
  if (counts.empty()) return;
  const auto bins = static_cast<double>(binning.bins);
  for (const T value : values) {
    const double real = (static_cast<double>(value) * binning.slope) + binning.intercept;
    if (real >= binning.low && real <= binning.high) {
      const double bin = (real - binning.low) * bins / (binning.high - binning.low);
      ++counts[static_cast<std::uint32_t>(std::min(bin, bins - 1))];
    }
  }
}

}  // namespace

Result<> Binning::check() const {
  if (bins > kMostBins) return fail(Code::invalid, "a histogram has at most {} bins", kMostBins);
  if (low >= high || !std::isfinite((high - low) * kMostBins))
    return fail(Code::invalid, "a histogram's range must be two finite, rising numbers");
  return {};
}

void ValueSums::add_voxels(VoxelType type, ByteView voxels, const Binning& binning) {
  if (voxels.empty()) return;
  histogram.resize(binning.bins);
  if (type == VoxelType::uint64) {
    finite += values_of<std::uint64_t>(voxels).size();
    return;
  }
  if (type == VoxelType::float32) {
    add_floats(values_of<float>(voxels), *this);
    return add_to_bins(values_of<float>(voxels), binning, histogram);
  }
  visit_whole_numbers(type, voxels, [&](auto values) {
    add_whole(values, *this);
    add_to_bins(values, binning, histogram);
  });
}

void ValueSums::add(const ValueSums& other) {
  finite += other.finite;
  not_finite += other.not_finite;
  min = std::min(min, other.min);
  max = std::max(max, other.max);
  for (const auto& [exponent, term] : other.terms) {
    terms[exponent].sum += term.sum;
    terms[exponent].squares += term.squares;
  }
  histogram.resize(std::max(histogram.size(), other.histogram.size()));
  for (std::size_t bin = 0; bin < other.histogram.size(); ++bin) histogram[bin] += other.histogram[bin];
}

void ValueSums::encode(Bytes& out) const {
  out.put(static_cast<std::uint16_t>(finite));
  out.put(static_cast<std::uint16_t>(not_finite));
  out.put(min);
  out.put(max);
  out.put(static_cast<std::uint8_t>(terms.size()));
  for (const auto& [exponent, term] : terms) {
    out.put(exponent);
    out.put(static_cast<std::int64_t>(term.sum));
    out.put(term.squares);
  }
  for (std::size_t bin = 0; bin < histogram.size(); ++bin) {
    if (histogram[bin] == 0) continue;
    out.put(static_cast<std::uint16_t>(bin));
    out.put(static_cast<std::uint16_t>(histogram[bin]));
  }
}

Result<> ValueSums::add_encoded(ByteView code, std::size_t bins) {
  const auto malformed = [] { return fail(Code::damaged, "a node could not summarise an extent"); };
  ByteReader in(code);
  finite += in.get<std::uint16_t>();
  not_finite += in.get<std::uint16_t>();
  min = std::min(min, in.get<double>());
  max = std::max(max, in.get<double>());
  for (auto left = in.get<std::uint8_t>(); left > 0; --left) {
    const auto exponent = in.get<std::int16_t>();
    if (exponent < kLeastExponent) return malformed();
    Term& term = terms[exponent];
    term.sum += in.get<std::int64_t>();
    term.squares += in.get<__uint128_t>();
  }
  histogram.resize(bins);
  while (!in.done()) {
    const auto bin = in.get<std::uint16_t>();
    if (bin >= bins) return malformed();
    histogram[bin] += in.get<std::uint16_t>();
  }
  if (!in.ok()) return malformed();
  return {};
}

}  // namespace microtome::ops
