// The extents that viewers were using, as a node saves them for its next start. The list is only a hint. It
// holds numbers, and no voxel or name.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "node/cache_directory.h"

namespace microtome::node {

struct HotList {
  static constexpr std::size_t kMostExtents = 65536;
  static constexpr std::size_t kMostInBatch = 64;
  static constexpr std::size_t kMostBytes = 2 * kMiB;  // Of its text.

  struct Batch {
    VersionId version = 0;
    VoxelType type = VoxelType::uint16;
    std::vector<ExtentId> extents;

    bool operator==(const Batch&) const = default;
  };

  // The most recently used come first. Those of like age are in the order in which they lie on the disks.
  static HotList of(std::vector<CacheDirectory::Used> used);
  static Result<HotList> parse(ByteView text);
  // Keeps only so many of the first batches as a cache of that size holds with room to spare.
  void fit(std::size_t cache_bytes);
  [[nodiscard]] std::string text() const;

  std::vector<Batch> batches;
};

}  // namespace microtome::node
