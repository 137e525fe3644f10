// Test disks that hold terabytes of repeating phantoms in a few megabytes.
//
// A *computed segment* is a real file with a segment's name, which lists its blobs in 8 bytes each. Read
// through this file system, it has the bytes that a writer would have stored. All other files are real, and
// so is any segment with one blob that cannot be computed. So the store above works as it always does, and
// loses nothing that it is given.
//
// A store has such disks if and only if its cluster's id says so. A disk's label has that id, so every other
// cluster's nodes find the disk foreign, and this cluster's nodes find theirs so.
#pragma once

#include "store/computed_blobs.h"
#include "store/file_system.h"
#include "store/format.h"

namespace microtome::store {

std::shared_ptr<FileSystem> with_computed_segments(std::shared_ptr<FileSystem> real);

// The file of a computed segment, padded to whole blocks.
Bytes encode_computed_segment(std::span<const ComputedBlob> blobs);

}  // namespace microtome::store
