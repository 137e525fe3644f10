// Frees the copies of a version that a node does not need.
//
// Such copies become holes in their segments. A segment is replaced by a copy of the rest only if holes would
// free little of it, or cannot be made. A copy of an extent that must stay is freed only when that extent has
// just been read from another file, or synced to a new one.
#pragma once

#include "store/reader.h"

namespace microtome::store {

// Whether a trim would free the copy because the node has a better one. `entry` must lie in the index.
bool is_duplicate(const Index& index, const Index::Entry& entry, const Disks& disks, bool scarce = false);

// Blocks. As Store::trim, but calls about one version must not overlap.
Result<> trim_version(Context& context, Disks& disks, Reader& reader, VersionId version,
                      const ExtentTest& keep, const ExtentTest& scarce, const std::stop_token& stop);

}  // namespace microtome::store
