#include "client/region.h"

#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>

namespace microtome::client {
namespace {

// In units of the least float, a square has 554 bits, and a count has at most 44.
using Exact = boost::multiprecision::int1024_t;

std::optional<double> voxel_mm3(const Volume& volume) {
  if (volume.affine) {
    const Affine& m = *volume.affine;
    const auto term = [&](int a, int b, int c) {
      return m[0][a] * ((m[1][b] * m[2][c]) - (m[1][c] * m[2][b]));
    };
    return std::abs(term(0, 1, 2) + term(1, 2, 0) + term(2, 0, 1));
  }
  return volume.spacing_mm.transform([](const Vec3& mm) { return mm[0] * mm[1] * mm[2]; });
}

}  // namespace

void Region::cover(const Box& box, const Level& level) {
  std::uint64_t full_voxels = 1;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::uint32_t end = box.start[axis] + box.size[axis];
    low_[axis] = std::min(low_[axis], box.start[axis]);
    end_[axis] = std::max(end_[axis], end);
    doubled_index_sums_[axis] += __uint128_t{box.voxels()} * (box.start[axis] + end - 1);
    const auto factor = static_cast<std::uint64_t>(level.factors[axis]);
    full_voxels *= std::min<std::uint64_t>(end * factor, level.full_dims[axis]) - (box.start[axis] * factor);
  }
  full_voxels_ += full_voxels;
}

void Region::add(const Region& other) {
  values.add(other.values);
  full_voxels_ += other.full_voxels_;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    low_[axis] = std::min(low_[axis], other.low_[axis]);
    end_[axis] = std::max(end_[axis], other.end_[axis]);
    doubled_index_sums_[axis] += other.doubled_index_sums_[axis];
  }
}

RegionStatistics Region::describe(const Volume& volume) const {
  RegionStatistics out;
  out.voxels = values.finite + values.not_finite;
  out.not_finite = values.not_finite;
  out.histogram = values.histogram;
  const auto voxels = static_cast<double>(out.voxels);
  out.volume_mm3 =
      voxel_mm3(volume).transform([&](double mm3) { return mm3 * static_cast<double>(full_voxels_); });
  out.box.start = low_;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    out.box.size[axis] = end_[axis] - low_[axis];
    out.centre[axis] = static_cast<double>(doubled_index_sums_[axis]) / (2 * voxels);
  }
  if (values.finite == 0 || volume.type == VoxelType::uint64) return out;

  constexpr int kUnit = ops::ValueSums::kLeastExponent;
  Exact sum = 0;
  Exact squares = 0;
  for (const auto& [exponent, term] : values.terms) {
    const Exact scale = Exact(1) << (exponent - kUnit);
    sum += Exact(term.sum) * scale;
    squares += Exact(term.squares) * scale * scale;
  }
  const auto count = static_cast<double>(values.finite);
  const auto real = [&](double stored) { return (stored * volume.slope) + volume.intercept; };
  const Exact spread = (squares * values.finite) - (sum * sum);
  out.min = std::min(real(values.min), real(values.max));
  out.max = std::max(real(values.min), real(values.max));
  out.mean = real(std::ldexp(sum.convert_to<double>(), kUnit) / count);
  out.deviation = std::ldexp(std::sqrt(spread.convert_to<double>()), kUnit) / count * std::abs(volume.slope);
  return out;
}

}  // namespace microtome::client
