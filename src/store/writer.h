#pragma once

#include "store/disk.h"

namespace microtome::store {

// Writes one segment on each disk that is healthy now. Once a write has failed, so does every later call.
// It must be destroyed before the store. The salt changes which extents go to which disk.
Result<std::unique_ptr<Writer>> make_writer(Context& context, Disks& disks, VersionId version,
                                            std::uint64_t salt);

}  // namespace microtome::store
