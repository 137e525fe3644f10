// Where a blob ends, by its own bytes.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace microtome::geometry {

// The length of the blob with which `bytes` begin. None if they begin with no well-formed blob. It accepts
// any bytes, and cannot tell whether the voxels are intact.
std::optional<std::size_t> blob_length(ByteView bytes);

}  // namespace microtome::geometry
