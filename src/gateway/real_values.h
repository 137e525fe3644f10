// Real values in place of stored ones, for Zarr's readers, which apply no slope or intercept.
#pragma once

#include "base/bytes.h"
#include "microtome/scan.h"

namespace microtome::gateway {

inline constexpr std::string_view kRealValuesGroup = "real";  // Inside a version's OME-Zarr.

// Whether the stored voxels will do. Labels must also be integers.
bool stores_real_values(const Volume& volume);

// The volume with no slope or intercept. If the stored voxels will not do, it is float32, or uint32 for
// labels.
Volume with_real_values(Volume volume);

// Voxels of `volume` as those of `with_real_values(volume)`: themselves, or else in `room`. NaN is the label
// 0. Fails as `invalid` for any other label that uint32 cannot hold.
Result<ByteView> real_values(const Volume& volume, ByteView stored, Bytes& room);

}  // namespace microtome::gateway
