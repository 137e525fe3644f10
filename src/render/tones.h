// An extent's voxels as tones, turned so that a row of 32 lies along a row of rays.
#pragma once

#include <array>
#include <cstdint>

#include "render/scene.h"

namespace microtome::render {

struct alignas(64) Tones {
  static constexpr std::size_t kRow = geometry::kExtentSide;
  // The spare row spreads the sheets over the sets of the CPU's cache.
  static constexpr std::size_t kSheet = kRow * (kRow + 1);

  std::array<std::int16_t, kSheet*(kRow + 1)> words;
  // For each sheet, a bit for each row that has a tone high enough to show.
  std::array<std::uint32_t, kRow + 1> bright;
};

// `extent` is as decode_extent gives it.
void unpack_tones(const Scene& scene, const std::byte* extent, Tones& tones);

}  // namespace microtome::render
