// Facts about a whole volume, gathered from its parts in any order.
#pragma once

#include <atomic>
#include <cmath>
#include <mutex>
#include <vector>

#include "client/blocks.h"

namespace microtome::client {

// Compares shapes, types and checksums. Scans stored before release 0.5 have only the CRC.
bool same_voxels(const ScanInfo& a, const ScanInfo& b);

// Each voxel must be added exactly once. In each class `add` is thread-safe, and takes the `part` of the
// dense `voxels` of `box`.

// zlib's CRC-32 of the voxels in raw order.
class VolumeCrc {
 public:
  explicit VolumeCrc(const Volume& volume) : dims_(volume.dims), type_(volume.type) {}

  void add(ByteView voxels, const Box& box, const Box& part);
  [[nodiscard]] std::uint32_t value() const { return crc_; }

 private:
  const Dims dims_;
  const VoxelType type_;
  std::atomic<std::uint32_t> crc_ = 0;
};

// The sum of the 128-bit XXH3 of each full-resolution extent's voxels, seeded with the extent's number.
// Unlike a CRC it is not linear in the voxels, so no regular pattern of changes cancels out.
class VolumeHash {
 public:
  // Here each extent is added once, with its dense voxels.
  void add(std::uint64_t extent, ByteView voxels);
  [[nodiscard]] std::string value() const;

 private:
  std::atomic<std::uint64_t> high_ = 0;  // Each half is summed alone.
  std::atomic<std::uint64_t> low_ = 0;
};

// A display window that leaves out the darkest and the brightest 0.5% of a lattice of samples. If that
// leaves one value, or the lattice is nearly all NaN, it spans every finite voxel. Of labels it spans all but
// those that are so large that they would leave the others black.
class WindowFinder {
 public:
  explicit WindowFinder(const Volume& volume);

  void add(ByteView voxels, const Box& box, const Box& part);
  [[nodiscard]] DisplayWindow value();

 private:
  const Volume volume_;
  Dims stride_{};
  std::mutex mutex_;
  std::vector<double> samples_;  // Finite stored values: at most 64 along each axis.
  double least_ = INFINITY;      // Of all finite stored values.
  double greatest_ = -INFINITY;
};

}  // namespace microtome::client
