// Exact sums of stored values. They are integers, so parts add up to the same result in any order.
#pragma once

#include <limits>
#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "microtome/scan.h"

namespace microtome::ops {

// A histogram's equal bins of real values, from `low` to `high` inclusive.
struct Binning {
  static constexpr std::uint64_t kMostBins = 4096;

  std::uint64_t bins = 0;
  double low = 0;
  double high = 1;
  double slope = 1;
  double intercept = 0;

  [[nodiscard]] Result<> check() const;
};

struct ValueSums {
  // The sums of m and of m², over the values that are m × 2^exponent.
  struct Term {
    __int128_t sum = 0;
    __uint128_t squares = 0;
  };

  std::uint64_t finite = 0;
  std::uint64_t not_finite = 0;
  double min = std::numeric_limits<double>::infinity();
  double max = -std::numeric_limits<double>::infinity();
  std::map<std::int16_t, Term> terms;    // By exponent. Whole-number types have only 0.
  std::vector<std::uint64_t> histogram;  // Empty until something is added.

  static constexpr int kLeastExponent = -149;  // That of a subnormal float.

  // The type is not rgb8, and the voxels are at most those of one extent. Those of uint64 are only counted.
  void add_voxels(VoxelType type, ByteView voxels, const Binning& binning);
  void add(const ValueSums& other);

  // The form on the wire, for the sums of at most one extent.
  void encode(Bytes& out) const;
  Result<> add_encoded(ByteView code, std::size_t bins);
};

template <class T>
std::span<const T> values_of(ByteView voxels) {
  return {reinterpret_cast<const T*>(voxels.data()), voxels.size() / sizeof(T)};
}

// Calls visit(span of values) for a type of whole numbers.
template <class Visit>
void visit_whole_numbers(VoxelType type, ByteView voxels, Visit visit) {
  if (type == VoxelType::uint8) return visit(values_of<std::uint8_t>(voxels));
  if (type == VoxelType::int16) return visit(values_of<std::int16_t>(voxels));
  if (type == VoxelType::uint16) return visit(values_of<std::uint16_t>(voxels));
  MT_CHECK(type == VoxelType::uint32);
  visit(values_of<std::uint32_t>(voxels));
}

}  // namespace microtome::ops
