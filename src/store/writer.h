#pragma once

#include "store/disk.h"

namespace microtome::store {

// An extent's two copies are on disks of the same number, so that few pairs of disks can lose data together.
// With few nodes, that would leave too few disks to cover for a slow one, so each deals its own way.
constexpr std::uint64_t salt_of(NodeId node, const Arrangement& arrangement) {
  return arrangement.nodes <= 16 ? node : 0;
}

// Writes one segment on each disk that is healthy now. Once a write has failed, so does every later call.
// It must be destroyed before the store.
Result<std::unique_ptr<Writer>> make_writer(Context& context, Disks& disks, VersionId version,
                                            const Arrangement& arrangement);

// Writes one segment on that disk, even if it is full. For extents that replace larger files.
std::unique_ptr<Writer> make_rewriter(Context& context, Disk& disk, VersionId version);

}  // namespace microtome::store
