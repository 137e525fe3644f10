// Seeded random scans and requests.
#pragma once

#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "base/bytes.h"
#include "microtome/slice.h"

namespace microtome::geometry {

class Dice {
 public:
  explicit Dice(std::uint32_t seed) : random_(seed) {}

  std::uint32_t below(std::size_t limit) { return random_() % limit; }
  double between(double low, double high) { return low + ((high - low) * random_() * 0x1p-32); }
  template <class T>
  T pick(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  Dims dims() {
    const auto side = [&] { return below(3) == 0 ? pick({1U, 2U, 31U, 32U, 33U, 63U, 64U}) : 1 + below(80); };
    return {side(), side(), side()};
  }

  // Any bits at all, few values, or ordinary floats with special ones among them.
  Bytes voxels(VoxelType type, const Dims& dims) {
    const std::uint32_t kind = below(3);
    Bytes out;
    for (std::size_t i = 0; i < Box{.size = dims}.voxels(); ++i) {
      std::uint32_t voxel =
          kind == 0 ? pick({0U, 0xFFFFFFFFU, 0x80008000U, 0x7FFF7FFFU, 0x80000000U}) : random_();
      if (kind == 1 && type == VoxelType::float32) {
        voxel = below(3000) == 0 ? pick({0x7F800000U, 0xFF800000U, 0x7F800001U})
                                 : std::bit_cast<std::uint32_t>(static_cast<float>(between(-3000, 3000)));
      }
      out.append(std::as_bytes(std::span(&voxel, 1)).first(voxel_bytes(type)));
    }
    return out;
  }

  // Words that mostly differ by about a byte's worth, so that bricks of both kinds lie side by side.
  Bytes smooth_voxels(VoxelType type, const Dims& dims) {
    const std::uint32_t least = pick({0U, 1001U, 32700U, 65400U});
    const std::uint32_t range = pick({2U, 250U, 262U});
    Bytes out;
    while (out.size() < Box{.size = dims}.voxels() * voxel_bytes(type))
      out.put(static_cast<std::uint16_t>(least + below(below(300) == 0 ? 65536 : range)));
    out.resize(Box{.size = dims}.voxels() * voxel_bytes(type));
    return out;
  }

  // On a lattice, so that samples land exactly on seams and faces, or in general position.
  Vec3 step(bool lattice, double scale) {
    const auto component = [&] {
      return scale * (lattice ? pick({0.0, 0.0, 0.0, 1.0, -1.0, 0.5, 2.0}) : between(-1, 1));
    };
    return {component(), component(), component()};
  }

  SliceRequest request(const Dims& dims, bool slab) {
    const bool lattice = below(3) == 0;
    const auto scale = [&] { return pick({1.0, 1.0, 1.0, 1.0, 0.25, 0x1p-6, 0x1p-22, 4.0, 31.0, 32768.0}); };
    const double common = scale();
    const std::uint32_t most = slab ? 70 : 260;
    SliceRequest request{.u = step(lattice, common),
                         .v = step(lattice, below(4) == 0 ? scale() : common),
                         .width = 1 + below(most),
                         .height = 1 + below(most),
                         .interp = pick({Interp::linear, Interp::automatic, Interp::nearest}),
                         .fill = between(0, 1) < 0.5 ? 0.0 : 200};
    if (below(6) == 0)
      std::tie(request.width, request.height) = pick({std::pair(1U, 600U), std::pair(600U, 1U)});
    if (below(12) == 0) request.v = {request.u[0] + 0x1p-23, request.u[1], request.u[2]};
    if (slab) {
      request.slab = pick({SlabMode::max, SlabMode::min, SlabMode::mean});
      request.samples = 1 + below(pick({3, 40, 40, 150}));
      request.w = step(lattice, below(3) == 0 ? scale() : common);
      if (below(2) == 0) request.shift = pick({0.5, -1.0, between(-1, 1), between(-90, 90)});
      request.with_centre = below(2) == 0;
    }
    const double i = below(request.width);
    const double j = below(request.height);
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const double target =
          lattice ? pick({-0.5, 0.0, 31.0, dims[axis] - 0.5, dims[axis] / 2.0}) : between(-2, dims[axis] + 1);
      request.origin[axis] = target - (i * request.u[axis]) - (j * request.v[axis]);
    }
    return request;
  }

  // Rows and columns run along two of the axes, either way.
  SliceRequest aligned_request(const Dims& dims, bool slab) {
    SliceRequest aligned = request(dims, slab);
    const auto length = [&] {
      return pick({1, -1}) * pick({1.0, 0.5, between(0.05, 1), between(0.9, 1.1), 3.0});
    };
    const std::uint32_t axis = pick({0, 0, 0, 1, 1, 2});
    aligned.u = aligned.v = {};
    aligned.u[axis] = length();
    aligned.v[(axis + pick({1, 1, 2})) % 3] = length();
    for (std::size_t each = 0; each < 3; ++each) {
      aligned.origin[each] = pick({between(-1, dims[each]), 1.0 * below(dims[each])}) -
                             (below(aligned.width) * aligned.u[each]) -
                             (below(aligned.height) * aligned.v[each]);
    }
    return aligned;
  }

  // Paths wind through the scan and out of it. On a lattice, samples land exactly on seams and faces.
  SliceRequest reformat(const Dims& dims) {
    const bool lattice = below(3) == 0;
    Curve curve{.pixel = pick({1.0, 1.0, 1.0, 0.5, 0.3, 0x1p-6, 1e-9, 4.0, 31.0, 400.0}),
                .angle = lattice ? pick({0.0, 90.0, 180.0}) : between(-400, 400),
                .start = pick({0.0, 0.0, -7.0, 30.0}),
                .offset = pick({0.0, 0.0, 15.5})};
    Vec3 point{};
    for (std::uint32_t left = lattice ? 2 : pick({2, 3, 5, 40, 300}); left > 0; --left) {
      for (std::size_t axis = 0; axis < 3; ++axis) {
        if (!lattice) point[axis] = between(-9, dims[axis] + 9);
        if (lattice && left == 2) point[axis] = pick({-0.5, 0.0, 31.0, dims[axis] - 0.5});
      }
      if (lattice && left == 1) point[below(3)] += pick({-40, 40});
      curve.path.push_back(point);
    }
    return {.width = 1 + below(pick({2, 60, 260})),
            .height = 1 + below(pick({2, 260, 600})),
            .interp = pick({Interp::linear, Interp::automatic, Interp::nearest}),
            .fill = pick({0.0, 200.0}),
            .level = pick({0, 0, 0, 1}),
            .curve = curve};
  }

 private:
  std::mt19937 random_;
};

// Each target gets its own seeds, and so does each turn of --gtest_repeat with --gtest_shuffle.
inline std::uint32_t first_seed(std::int64_t target) {
  const int turn = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  return (std::countr_zero(static_cast<std::uint64_t>(target)) + (64 * turn)) * 100;
}

}  // namespace microtome::geometry
