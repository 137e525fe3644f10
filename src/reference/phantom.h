// Test volumes whose voxels can be computed anywhere, as docs/slice-definition.md defines them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "microtome/scan.h"

namespace microtome::reference {

constexpr std::uint32_t voxel_hash(std::uint32_t x, std::uint32_t y, std::uint32_t z, std::uint32_t seed) {
  std::uint32_t h = (x * 0x9E3779B1) + (y * 0x85EBCA77) + (z * 0xC2B2AE3D) + (seed * 0x27D4EB2F);
  h = (h ^ (h >> 15)) * 0x2C1B3C6D;
  return (h ^ (h >> 12)) * 0x297A2D39;
}

// `seed` is below 2^31, and each coordinate is below 2^20.
constexpr std::int32_t phantom_voxel(std::uint32_t x, std::uint32_t y, std::uint32_t z, std::uint32_t seed) {
  const auto ramp = [](std::uint32_t t) {
    const std::int32_t centred = static_cast<std::int32_t>(t % 512) - 256;
    return centred < 0 ? -centred : centred;
  };
  // `wall` is (x + y + z + seed) % 192 < 12, by a multiplication that vectorises well.
  const std::uint32_t diagonal = x + y + z + (seed % 192);
  const bool wall = (diagonal % 64 < 12) & ((diagonal / 64) * 0xAAAAAAAB <= 0x55555555);
  return (4 * ramp(x + seed)) + (3 * ramp(y + (3 * seed))) + (2 * ramp(z + (5 * seed))) +
         static_cast<std::int32_t>(voxel_hash(x, y, z, seed) >> 26) + (wall ? 1200 : 0);
}

// A seed from 2^31 up names a repeating phantom: the first 248^3 voxels of phantom 0 again and again, each
// lifted by an amount that the seed gives.
inline constexpr std::uint32_t kRepeating = 1U << 31;
inline constexpr std::uint32_t kPhantomPeriod = 248;

constexpr bool repeats(std::uint32_t seed) { return seed >= kRepeating; }
constexpr std::uint16_t phantom_lift(std::uint32_t seed) { return seed % 32768; }
constexpr std::int32_t repeating_voxel(std::uint32_t x, std::uint32_t y, std::uint32_t z,
                                       std::uint32_t seed) {
  return phantom_voxel(x % kPhantomPeriod, y % kPhantomPeriod, z % kPhantomPeriod, 0) + phantom_lift(seed);
}

// Writes either kind of phantom's dense uint16 voxels in `box` to `out`, which is exactly that long.
void fill_phantom(std::uint32_t seed, const Box& box, std::span<std::byte> out);

// Likewise for the full-range noise volume of any type.
void fill_noise(VoxelType type, std::uint32_t seed, const Box& box, std::span<std::byte> out);

}  // namespace microtome::reference
