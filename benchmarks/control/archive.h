// The sizes of the scans in an archive.
#pragma once

#include <algorithm>
#include <cmath>
#include <random>

#include "geometry/pyramid.h"

namespace microtome {

// Sizes are 60 GB times the seventh power of an even draw, so 6,000 scans come to 45 TB. Half are under 0.5
// GB.
inline Dims draw_scan(std::mt19937_64& random) {
  constexpr double kLargestBytes = 60e9;
  constexpr double kSmallestBytes = 30e6;
  std::uniform_real_distribution<double> even;
  const double voxels = std::max(kLargestBytes * std::pow(even(random), 7), kSmallestBytes) / 2;
  const double flatness = std::pow(10, even(random));  // Width over depth.
  const auto depth = static_cast<std::uint32_t>(std::cbrt(voxels / flatness / flatness));
  const auto width = static_cast<std::uint32_t>(depth * flatness);
  return {width, width, depth};
}

}  // namespace microtome
