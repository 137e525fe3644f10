#include "geometry/levels.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#include "base/result.h"
#include "base/vectorise.h"

namespace microtome::geometry {
namespace {

// The four rows of a level that make one row of the next.
using Rows = std::array<const std::byte*, 4>;
// `first` is the place of the row's first voxel in the next level.
using HalveRow = void (*)(const Rows& rows, std::size_t width, const Dims& first, std::byte* out);

template <class T>
using Block = std::array<T, 8>;

template <class T>
[[gnu::always_inline]] inline T mean(const Block<T>& block) {
  if constexpr (std::is_same_v<T, float>) {
    const auto sum = [](const Block<float>& of) {
      const auto pair = [&](std::size_t at) { return double{of[at]} + of[at + 1]; };
      return (pair(0) + pair(2)) + (pair(4) + pair(6));
    };
    Block<float> finite;
    int count = 0;
    for (std::size_t corner = 0; corner < 8; ++corner) {
      const bool counts = std::isfinite(block[corner]);
      finite[corner] = counts ? block[corner] : -0.0F;
      count += counts ? 1 : 0;
    }
    const auto value = static_cast<float>(count > 0 ? sum(finite) / count : sum(block));
    return std::isnan(value) ? std::numeric_limits<float>::quiet_NaN() : value;
  } else {
    std::conditional_t<sizeof(T) == 4, std::uint64_t, int> sum = 4;
    for (const T voxel : block) sum += voxel;
    return static_cast<T>(sum >> 3);
  }
}

// Of equally common values, the first.
template <class T>
[[gnu::always_inline]] inline T commonest(const Block<T>& block) {
  T best = block[0];
  int best_votes = 0;
  for (std::size_t first = 0; first < 7 && best_votes < 4; ++first) {
    const auto votes = static_cast<int>(std::count(block.begin() + first, block.end(), block[first]));
    if (votes <= best_votes) continue;
    best = block[first];
    best_votes = votes;
  }
  return best;
}

// A voxel is kChannels values of type T, each reduced alone by reduce(block, its place in the output).
template <class T, std::size_t kChannels, class Reduce>
[[gnu::always_inline]] inline void halve_row(const Rows& source, std::size_t width, std::byte* __restrict out,
                                             const Reduce& reduce) {
  const Rows rows = source;
  const auto write = [&](std::size_t x, std::size_t step) __attribute__((always_inline)) {
    for (std::size_t channel = 0; channel < kChannels; ++channel) {
      Block<T> block;
      for (std::size_t corner = 0; corner < 8; ++corner) {
        const std::size_t index = (((2 * x) + (corner % 2 * step)) * kChannels) + channel;
        std::memcpy(&block[corner], rows[corner / 2] + (index * sizeof(T)), sizeof(T));
      }
      const T value = reduce(block, x);
      std::memcpy(out + (((x * kChannels) + channel) * sizeof(T)), &value, sizeof(T));
    }
  };
  for (std::size_t x = 0; x < width / 2; ++x) write(x, 1);
  if (width % 2 != 0) write(width / 2, 0);
}

MT_VECTORISE void mean_row(VoxelType type, const Rows& rows, std::size_t width, std::byte* out) {
  const auto reduce = [](const auto& block, std::size_t /*x*/)
                          __attribute__((always_inline)) { return mean(block); };
  if (type == VoxelType::uint8) halve_row<std::uint8_t, 1>(rows, width, out, reduce);
  if (type == VoxelType::int16) halve_row<std::int16_t, 1>(rows, width, out, reduce);
  if (type == VoxelType::uint16) halve_row<std::uint16_t, 1>(rows, width, out, reduce);
  if (type == VoxelType::float32) halve_row<float, 1>(rows, width, out, reduce);
  if (type == VoxelType::uint32) halve_row<std::uint32_t, 1>(rows, width, out, reduce);
  if (type == VoxelType::rgb8) halve_row<std::uint8_t, 3>(rows, width, out, reduce);
}

// A tie goes to the far side of a block at an even coordinate, and to the near side at an odd one. That
// rounds a boundary half to even, so regions drift in no direction, and flat faces stay flat.
template <class T>
void label_row(const Rows& rows, std::size_t width, const Dims& first, std::byte* out) {
  const std::size_t lead = 3 - (first[1] % 2) - (first[2] % 2 * 2);
  const Rows mirrored{rows[lead], rows[lead ^ 1], rows[lead ^ 2], rows[lead ^ 3]};
  halve_row<T, 1>(mirrored, width, out, [first_x = first[0]](const Block<T>& b, std::size_t x) {
    return (first_x + x) % 2 == 0 ? commonest<T>({b[1], b[0], b[3], b[2], b[5], b[4], b[7], b[6]})
                                  : commonest(b);
  });
}

// In the order of VoxelType.
constexpr std::array<HalveRow, 7> kLabelRows{label_row<std::uint8_t>,
                                             label_row<std::uint16_t>,
                                             label_row<std::uint16_t>,
                                             label_row<std::uint32_t>,
                                             label_row<std::array<std::uint8_t, 3>>,
                                             label_row<std::uint32_t>,
                                             label_row<std::uint64_t>};

// Copies each voxel of the rows twice into `room`, so that halving them leaves x as it was.
Rows doubled(const Rows& rows, std::size_t width, std::size_t bytes, std::span<std::byte> room) {
  Rows copies{};
  std::byte* next = room.data();
  for (std::size_t row = 0; row < rows.size(); ++row) {
    copies[row] = next;
    for (std::size_t x = 0; x < 2 * width; ++x, next += bytes)
      std::memcpy(next, rows[row] + (x / 2 * bytes), bytes);
  }
  return copies;
}

}  // namespace

void halve(VoxelType type, bool labels, ByteView voxels, const Box& box, const Box& part,
           std::span<std::byte> out, const Halvings& step) {
  const Dims half = halved(part.size, step);
  const std::size_t bytes = voxel_bytes(type);
  MT_CHECK(voxels.size() >= box.voxels() * bytes);
  MT_CHECK(out.size() >= Box{.size = half}.voxels() * bytes);
  Dims offset{};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    offset[axis] = part.start[axis] - box.start[axis];
    MT_CHECK(part.start[axis] >= box.start[axis] && offset[axis] + part.size[axis] <= box.size[axis]);
  }
  const HalveRow vote_row = kLabelRows.at(static_cast<std::size_t>(type));
  const auto row = [&](std::size_t y, std::size_t z) {
    y = offset[1] + std::min<std::size_t>(y, part.size[1] - 1);
    z = offset[2] + std::min<std::size_t>(z, part.size[2] - 1);
    return voxels.data() + (((((z * box.size[1]) + y) * box.size[0]) + offset[0]) * bytes);
  };
  const std::size_t width = std::size_t{part.size[0]} * (2 - step[0]);
  std::vector<std::byte> room(step[0] == 0 ? 4 * width * bytes : 0);
  std::byte* next = out.data();
  for (std::uint32_t z = 0; z < part.size[2]; z += 1 + step[2]) {
    for (std::uint32_t y = 0; y < part.size[1]; y += 1 + step[1], next += half[0] * bytes) {
      Rows rows{row(y, z), row(y + step[1], z), row(y, z + step[2]), row(y + step[1], z + step[2])};
      if (step[0] == 0) rows = doubled(rows, part.size[0], bytes, room);
      const Dims first = halved({part.start[0], part.start[1] + y, part.start[2] + z}, step);
      labels ? vote_row(rows, width, first, next) : mean_row(type, rows, width, next);
    }
  }
}

}  // namespace microtome::geometry
