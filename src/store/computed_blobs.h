// The blobs of all repeating phantoms, from one small table. See computed_files.h.
//
// A repeating phantom has 512 different extents at full resolution, and fewer at each lower level. Its seed
// lifts every voxel by one amount, which changes only the first word of each blob.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "geometry/grid.h"

namespace microtome::store {

// Stands for one extent's blob. It is stored, in computed segments.
struct ComputedBlob {
  ExtentId extent = 0;
  std::uint16_t pattern = 0;  // Its place in the table.
  std::uint16_t lift = 0;
};

// The table is made at the first call, in 0.1 s, and takes 20 MB. Thread-safe.
namespace computed {

// Fails unless the scan's extents are all in the table: one uint16 frame, whose every side can be halved
// exactly down to its last level.
Result<> check_shape(const geometry::Shape& shape);
// Of the repeating phantom with this seed. An extent at a far face is whole, and readers ignore the surplus.
std::vector<ComputedBlob> blobs_of(const geometry::Shape& shape, std::uint32_t seed,
                                   std::span<const ExtentId> extents);
// 0 if the table has no such pattern.
std::uint32_t length_of(const ComputedBlob& blob);
// `out` has the blob's length.
void compute(const ComputedBlob& blob, std::span<std::byte> out);
// What stands for exactly these bytes, if anything does.
std::optional<ComputedBlob> recognise(ExtentId extent, ByteView blob);

}  // namespace computed
}  // namespace microtome::store
