#include "reference/plain.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <compare>
#include <numeric>
#include <optional>
#include <vector>

#include "base/result.h"

namespace microtome::reference {
namespace {

using Voxel = std::uint64_t;
constexpr Voxel kNan = 0x7FC00000;

float real(Voxel voxel) { return std::bit_cast<float>(static_cast<std::uint32_t>(voxel)); }
Voxel stored(float value) { return std::isnan(value) ? kNan : std::bit_cast<std::uint32_t>(value); }

std::int64_t channel(VoxelType type, Voxel voxel, int index) {
  if (type == VoxelType::int16) return static_cast<std::int16_t>(voxel);
  return static_cast<std::int64_t>(type == VoxelType::rgb8 ? (voxel >> (8 * index)) & 255 : voxel);
}

// The integer voxel whose channel `index` is `value(index)`.
template <class F>
Voxel from_channels(VoxelType type, F value) {
  if (type == VoxelType::uint32 || type == VoxelType::uint64) return static_cast<Voxel>(value(0));
  if (type != VoxelType::rgb8) return static_cast<Voxel>(value(0)) & 0xFFFF;
  return static_cast<Voxel>(value(0) | (value(1) << 8) | (value(2) << 16));
}

Voxel integer_mean(VoxelType type, std::span<const Voxel> voxels) {
  return from_channels(type, [&](int index) {
    double sum = 0;
    for (const Voxel voxel : voxels) sum += static_cast<double>(channel(type, voxel, index));
    return static_cast<std::int64_t>(std::floor((sum / static_cast<double>(voxels.size())) + 0.5));
  });
}

Voxel blend(VoxelType type, Interp interp, Voxel a, Voxel b, std::int64_t weight) {
  if (type == VoxelType::float32) {
    const float value =
        weight == 0 ? real(a) : real(a) + ((real(b) - real(a)) * (static_cast<float>(weight) / 16384));
    return stored(interp == Interp::linear || std::isfinite(value) ? value : real(weight < 8192 ? a : b));
  }
  return from_channels(type, [&](int index) {
    const std::int64_t low = channel(type, a, index);
    return low + ((((channel(type, b, index) - low) * weight) + 8192) >> 14);
  });
}

std::optional<Voxel> sample(const Source& source, Point p, Interp interp) {
  if (source.type == VoxelType::uint64) interp = Interp::nearest;
  Dims lo{};
  Dims hi{};
  Point weight{};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const std::int64_t n = source.dims[axis];
    if (p[axis] < -kHalf || p[axis] >= (n * kOne) - kHalf) return std::nullopt;
    p[axis] = std::clamp<std::int64_t>(p[axis], 0, (n - 1) * kOne);
    lo[axis] = static_cast<std::uint32_t>((p[axis] + (interp == Interp::nearest ? kHalf : 0)) >> 24);
    hi[axis] = std::min(lo[axis] + 1, source.dims[axis] - 1);
    weight[axis] = (p[axis] >> 10) & 16383;
  }
  if (interp == Interp::nearest) return source.voxel(lo);
  const auto along_x = [&](std::uint32_t y, std::uint32_t z) {
    return blend(source.type, interp, source.voxel({lo[0], y, z}), source.voxel({hi[0], y, z}), weight[0]);
  };
  const auto along_y = [&](std::uint32_t z) {
    return blend(source.type, interp, along_x(lo[1], z), along_x(hi[1], z), weight[1]);
  };
  return blend(source.type, interp, along_y(lo[2]), along_y(hi[2]), weight[2]);
}

float float_mean(const std::vector<float>& values) {
  float largest = 0;
  for (const float value : values) largest = std::max(largest, std::abs(value));
  if (largest == 0) return 0;
  if (std::isinf(largest)) {
    return std::accumulate(values.begin(), values.end(), 0.0F,
                           [](float sum, float value) { return std::isinf(value) ? sum + value : sum; });
  }
  const int unit = (32 * ((std::ilogb(largest) + 149) / 32)) - 181;
  __int128 sum = 0;
  for (const float value : values) sum += static_cast<__int128>(std::ldexp(double{value}, -unit));
  return static_cast<float>(std::ldexp(static_cast<double>(sum), unit) / static_cast<double>(values.size()));
}

Voxel reduce_floats(SlabMode mode, const std::vector<Voxel>& samples) {
  std::vector<float> values;
  for (const Voxel voxel : samples) {
    if (!std::isnan(real(voxel))) values.push_back(real(voxel));
  }
  if (values.empty()) return kNan;
  if (mode == SlabMode::mean) return stored(float_mean(values));
  const auto less = [](float a, float b) { return a == b ? std::signbit(a) && !std::signbit(b) : a < b; };
  return stored(mode == SlabMode::max ? std::ranges::max(values, less) : std::ranges::min(values, less));
}

Voxel reduce(VoxelType type, SlabMode mode, const std::vector<Voxel>& samples) {
  if (mode == SlabMode::none) return samples.front();
  if (type == VoxelType::float32) return reduce_floats(mode, samples);
  if (mode == SlabMode::mean) return integer_mean(type, samples);
  return from_channels(type, [&](int index) {
    const auto value = [&](Voxel voxel) { return channel(type, voxel, index); };
    return value(mode == SlabMode::max ? std::ranges::max(samples, {}, value)
                                       : std::ranges::min(samples, {}, value));
  });
}

Voxel reduce_block(VoxelType type, bool labels, std::array<Voxel, 8> block) {
  if (labels)
    return std::ranges::max(block, {}, [&](Voxel label) { return std::ranges::count(block, label); });
  if (type != VoxelType::float32) return integer_mean(type, block);
  const auto is_finite = [](Voxel voxel) { return std::isfinite(real(voxel)); };
  const auto count = static_cast<double>(std::ranges::count_if(block, is_finite));
  if (count > 0) std::ranges::replace_if(block, std::not_fn(is_finite), stored(-0.0F));
  const auto four = [&](std::size_t at) {
    return (double{real(block[at])} + real(block[at + 1])) +
           (double{real(block[at + 2])} + real(block[at + 3]));
  };
  return stored(static_cast<float>((four(0) + four(4)) / std::max(count, 1.0)));
}

}  // namespace

FixedPlane fix_plane(const SliceRequest& request, const Dims& halvings) {
  MT_CHECK(request.level >= 0);
  FixedPlane plane;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto fix = [&](double value) {
      return std::llrint(std::ldexp(value, 24 - static_cast<int>(halvings[axis])));
    };
    plane.origin[axis] = fix(request.origin[axis]) + (kHalf >> halvings[axis]) - kHalf;
    plane.u[axis] = fix(request.u[axis]);
    plane.v[axis] = fix(request.v[axis]);
    plane.own_origin[axis] = plane.origin[axis];
    if (request.slab == SlabMode::none) continue;
    plane.w[axis] = fix(request.w[axis]);
    plane.origin[axis] += std::llrint(request.shift * static_cast<double>(plane.w[axis]));
    plane.origin[axis] -= (plane.w[axis] * (request.samples - 1)) >> 1;
  }
  return plane;
}

Source halved_source(const Source& source, bool labels, std::string_view axes) {
  const std::array halves{axes.contains('x'), axes.contains('y'), axes.contains('z')};
  Source next = source;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (!halves[axis]) continue;
    next.dims[axis] = (source.dims[axis] + 1) / 2;
    ++next.halvings[axis];
  }
  next.voxel = [source, labels, halves](const Dims& at) {
    std::array<Voxel, 8> block{};
    for (std::uint32_t corner = 0; corner < 8; ++corner) {
      const auto index = [&](std::size_t axis) {
        if (!halves[axis]) return at[axis];
        const std::uint32_t mirror = labels && at[axis] % 2 == 0 ? 1 : 0;
        return std::min((2 * at[axis]) + (((corner >> axis) & 1) ^ mirror), source.dims[axis] - 1);
      };
      block[corner] = source.voxel({index(0), index(1), index(2)});
    }
    return reduce_block(source.type, labels, block);
  };
  return next;
}

void extract(const Source& level, const SliceRequest& request, Bytes& out) {
  const FixedPlane plane = fix_plane(request, level.halvings);
  std::vector<Point> origins;
  for (std::int64_t k = 0; k < (request.slab == SlabMode::none ? 1 : request.samples); ++k) {
    const auto at = [&](std::size_t a) { return plane.origin[a] + (k * plane.w[a]); };
    origins.push_back({at(0), at(1), at(2)});
  }
  if (request.with_centre && request.slab != SlabMode::none) origins.push_back(plane.own_origin);
  const Voxel fill = level.type == VoxelType::float32
                         ? stored(static_cast<float>(request.fill))
                         : from_channels(level.type, [&](int) { return std::llrint(request.fill); });
  std::vector<Voxel> samples;
  out.clear();
  for (std::int64_t j = 0; j < request.height; ++j) {
    for (std::int64_t i = 0; i < request.width; ++i) {
      samples.clear();
      for (const Point& origin : origins) {
        const auto at = [&](std::size_t a) { return origin[a] + (i * plane.u[a]) + (j * plane.v[a]); };
        if (const auto value = sample(level, {at(0), at(1), at(2)}, request.interp))
          samples.push_back(*value);
      }
      const Voxel pixel = samples.empty() ? fill : reduce(level.type, request.slab, samples);
      out.append(std::as_bytes(std::span(&pixel, 1)).first(voxel_bytes(level.type)));
    }
  }
}

}  // namespace microtome::reference
