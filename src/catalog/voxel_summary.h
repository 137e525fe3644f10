// What a draft saves of the voxels that it has read. client/voxel_summary.h computes it.
#pragma once

#include <array>
#include <limits>
#include <vector>

#include "base/json.h"

namespace microtome::catalog {

// What a display window is chosen from. All are finite stored values.
struct WindowSamples {
  double least = std::numeric_limits<double>::max();  // Of all voxels, as is the next.
  double greatest = std::numeric_limits<double>::lowest();
  std::uint64_t count = 0;       // Of the samples that were taken.
  std::vector<double> values{};  // At least those of them that can decide the window.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WindowSamples, least, greatest, count, values)

// What a commit must know of some layers of voxels. Those of different layers add up in any order.
struct VoxelSummary {
  std::uint64_t bytes = 0;
  std::uint32_t crc = 0;
  std::array<std::uint64_t, 2> hash{};
  WindowSamples samples{};  // Of the first channel.
  std::vector<WindowSamples> later_channels{};

  WindowSamples& of_channel(std::uint32_t channel) {
    if (later_channels.size() < channel) later_channels.resize(channel);
    return channel == 0 ? samples : later_channels[channel - 1];
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(VoxelSummary, bytes, crc, hash, samples, later_channels)

}  // namespace microtome::catalog
