#include "reference/phantom.h"

#include <array>
#include <bit>
#include <cstring>

#include "base/result.h"
#include "base/vectorise.h"

namespace microtome::reference {
namespace {

MT_VECTORISE void phantom_row(std::uint32_t seed, Dims start, std::uint32_t count, std::byte* out) {
  for (std::size_t i = 0; i < count; ++i) {
    const auto voxel = static_cast<std::uint16_t>(phantom_voxel(start[0] + i, start[1], start[2], seed));
    std::memcpy(out + (2 * i), &voxel, 2);
  }
}

MT_VECTORISE void repeating_row(std::uint32_t seed, Dims start, std::uint32_t count, std::byte* out) {
  for (std::size_t i = 0; i < count; ++i) {
    const auto voxel = static_cast<std::uint16_t>(repeating_voxel(start[0] + i, start[1], start[2], seed));
    std::memcpy(out + (2 * i), &voxel, 2);
  }
}

// The voxel's bytes, in the low end of the result.
std::uint64_t noise_voxel(VoxelType type, std::uint32_t hash) {
  switch (type) {
    case VoxelType::uint8:
      return hash >> 24;
    case VoxelType::int16:
      return (hash >> 16) - 32768;
    case VoxelType::uint16:
      return hash >> 16;
    case VoxelType::float32:
      return std::bit_cast<std::uint32_t>((static_cast<float>(hash >> 8) - 8388608.0F) / 256);
    case VoxelType::uint32:
      return hash;
    case VoxelType::uint64:
      return hash * std::uint64_t{0x9E37'79B9'7F4A'7C15};
    case VoxelType::rgb8:
      break;
  }
  return std::byteswap(hash);
}

}  // namespace

void fill_phantom(std::uint32_t seed, const Box& box, std::span<std::byte> out) {
  MT_CHECK(out.size() == box.voxels() * 2);
  std::byte* row = out.data();
  for (std::uint32_t z = 0; z < box.size[2]; ++z) {
    for (std::uint32_t y = 0; y < box.size[1]; ++y, row += std::size_t{box.size[0]} * 2) {
      const Dims start{box.start[0], box.start[1] + y, box.start[2] + z};
      repeats(seed) ? repeating_row(seed, start, box.size[0], row)
                    : phantom_row(seed, start, box.size[0], row);
    }
  }
}

void fill_noise(VoxelType type, std::uint32_t seed, const Box& box, std::span<std::byte> out) {
  const std::size_t bytes = voxel_bytes(type);
  MT_CHECK(out.size() == box.voxels() * bytes);
  std::byte* next = out.data();
  for (std::uint32_t z = 0; z < box.size[2]; ++z) {
    for (std::uint32_t y = 0; y < box.size[1]; ++y) {
      for (std::uint32_t x = 0; x < box.size[0]; ++x, next += bytes) {
        const std::uint64_t voxel =
            noise_voxel(type, voxel_hash(box.start[0] + x, box.start[1] + y, box.start[2] + z, seed));
        std::memcpy(next, &voxel, bytes);
      }
    }
  }
}

}  // namespace microtome::reference
