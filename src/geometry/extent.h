// An extent's forms: dense voxels outside the cluster, a losslessly coded blob on disks and in
// transfers, and the packed form in memory that the kernels read (bricks.h).
#pragma once

#include <cstddef>
#include <span>

#include "base/bytes.h"
#include "geometry/channels.h"

namespace microtome::geometry {

// No blob is longer.
inline constexpr std::size_t kMaxBlobBytes = extent_bytes(VoxelType::uint64) + 16384;

// Readers before release 0.8 know only `padded` blobs. The others are far smaller for a thin extent.
enum class BlobFormats : std::uint8_t { padded, any };

// Appends the blob of the extent that holds `extent_box`. `voxels` is the dense `voxels_box`, which contains
// it.
void encode_extent(VoxelType type, ByteView voxels, const Box& voxels_box, const Box& extent_box, Bytes& out,
                   BlobFormats formats = BlobFormats::any);
// The dense voxels of the extent that this thread has just encoded, which are still in the CPU's cache. They
// are valid until it codes another, and may lie in `room`.
ByteView last_encoded(VoxelType type, const Dims& size, Bytes& room);

// Appends the blob of the first `depth` z planes of an extent that decode_extent made.
void encode_packed_extent(VoxelType type, const std::byte* extent, std::uint32_t depth, Bytes& out);

// Decodes a blob for the kernels. The result is aligned to a line, and lasts until this thread's next call.
// A blob that is malformed or of another type fails as `damaged`.
Result<ByteView> decode_extent(VoxelType type, ByteView blob);

// Copies the part of the blob's `extent_box` that lies in `voxels_box` into the dense `voxels`.
Result<> copy_extent(VoxelType type, ByteView blob, const Box& extent_box, std::span<std::byte> voxels,
                     const Box& voxels_box);

// Some of an extent's voxels: from `first`, `step` apart.
struct Sieve {
  Dims first{};
  Dims step{};
};

// These copy `to.size` of those voxels, which the extent must have, from a blob or from what decode_extent
// made.
Result<> sift_blob(VoxelType type, ByteView blob, const Sieve& sieve, const Stack& to, std::byte* voxels);
void sift_extent(VoxelType type, const std::byte* extent, const Sieve& sieve, const Stack& to,
                 std::byte* voxels);

}  // namespace microtome::geometry
