// Facts about a whole volume, gathered from its parts in any order.
#pragma once

#include <atomic>

#include "catalog/voxel_summary.h"
#include "client/blocks.h"

namespace microtome::client {

// Compares shapes, types and checksums. Scans stored before release 0.5 have only the CRC.
bool same_voxels(const ScanInfo& a, const ScanInfo& b);

// zlib's CRC-32 of the voxels in raw order. Each voxel must be added exactly once.
class VolumeCrc {
 public:
  explicit VolumeCrc(const Volume& volume) : dims_(volume.dims), type_(volume.type) {}

  // Thread-safe. It takes the `part` of the dense `voxels` of `box`.
  void add(ByteView voxels, const Box& box, const Box& part);
  [[nodiscard]] std::uint32_t value() const { return crc_; }

 private:
  const Dims dims_;
  const VoxelType type_;
  std::atomic<std::uint32_t> crc_ = 0;
};

// All but the hash, of the `part` of the dense `voxels` of `box`.
catalog::VoxelSummary summarise(const Volume& volume, ByteView voxels, const Box& box, const Box& part,
                                std::uint32_t frame = 0);

// The hash is the sum of the 128-bit XXH3 of each full-resolution extent's dense voxels, seeded with the
// extent's number. Unlike a CRC it is not linear in the voxels, so no regular pattern of changes cancels out.
void add_extent(catalog::VoxelSummary& summary, std::uint64_t extent, ByteView voxels);

// What the CRC of one frame, or of a part of it, adds by xor to the CRC of all frames.
std::uint32_t crc_in_frame(const Volume& volume, std::uint32_t frame, std::uint32_t crc);

// The two must have no voxel in common.
void add_summary(catalog::VoxelSummary& sum, const catalog::VoxelSummary& more);

// Keeps a few thousand samples. The window is the same whenever, and however often, this is done.
void drop_needless_samples(const Volume& volume, catalog::VoxelSummary& summary);

// A display window that leaves out the darkest and the brightest 0.5% of a lattice of samples. If that
// leaves one value, or the lattice is nearly all NaN, it spans every finite voxel. Of labels it spans all but
// those that are so large that they would leave the others black.
DisplayWindow window_of(const Volume& volume, catalog::WindowSamples samples);

// `info` with the checksums of all its voxels, and with a display window if it had none.
ScanInfo with_summary(ScanInfo info, catalog::VoxelSummary whole);

}  // namespace microtome::client
