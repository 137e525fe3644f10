// The reference extraction: docs/slice-definition.md as plain loops. It shares no code with src/geometry.
// Requests must be valid, and must name their level: pass the one that the slice reported.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "microtome/slice.h"

namespace microtome::reference {

using HalvedAxes = std::vector<std::string>;  // As in ScanInfo.

// A whole scan in memory, at full resolution.
struct DenseScan {
  VoxelType type = VoxelType::uint16;
  Dims dims{};
  ByteView voxels;
  bool labels = false;
  HalvedAxes halved_axes;
};

// The dense voxels of one level.
Bytes level_voxels(const DenseScan& scan, std::uint32_t level);

// Any slice or slab of any level.
Bytes slice(const DenseScan& scan, const SliceRequest& request);

// The same of a phantom, into `out`, which is resized. Slices of level 0 take a few nanoseconds a pixel.
// Slabs take about 100 ns a sample, and each level takes 8 times longer than the last.
void phantom_slice(std::uint32_t seed, const Dims& dims, const SliceRequest& request, Bytes& out,
                   const HalvedAxes& axes = {});

// zlib's CRC-32 of phantom_slice.
std::uint32_t phantom_slice_crc32(std::uint32_t seed, const Dims& dims, const SliceRequest& request,
                                  const HalvedAxes& axes = {});

}  // namespace microtome::reference
