// The bricks that a tile reads, unpacked into words that stay in the CPU's cache. Bricks keep their places in
// the extent, and the rest is rubbish that no sample gives any weight. The extent's origin moves against the
// plane's offset, so that all tiles of a plane use nearly the same lines.
//
// A lane runs along y, and is four voxels across in x. One starts at every third x. So one 16-byte load
// holds the four voxels that a sample needs from each z, and only one voxel in three is stored twice.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "geometry/footprint.h"
#include "geometry/scratch.h"

namespace microtome::geometry {

class Sheet {
 public:
  static constexpr std::size_t kLaneStep = kBrickSide - 1;  // In voxels.
  static constexpr std::size_t kLanes = (kExtentStep / kLaneStep) + 1;
  // Strides in bytes. The padding spreads the layers over the sets of the CPU's cache.
  static constexpr std::size_t kRow = 2 * kBrickSide;
  static constexpr std::size_t kLane = kExtentSide * kRow;
  static constexpr std::size_t kLayer = (kLanes * kLane) + kLineBytes;
  static constexpr std::size_t kChannel = (kExtentSide + 1) * kLayer;

  // Meanwhile it takes some lines from `prefetches`.
  void unpack(VoxelType type, const std::byte* extent, const Footprint& footprint, Prefetches& prefetches);
  [[nodiscard]] const std::byte* data() const { return origin_; }
  // As Bricks::steep, for the first channel.
  [[nodiscard]] bool steep() const { return steep_; }

 private:
  Scratch<std::byte> bytes_;
  std::byte* origin_ = nullptr;
  bool steep_ = false;
};

}  // namespace microtome::geometry
