// The boxes that were written to a draft, be they in memory or staged on the nodes.
#pragma once

#include "catalog/staging.h"
#include "client/blocks.h"
#include "client/parts.h"

namespace microtome::client {

// Absent if the two have no voxel in common.
std::optional<Box> intersection(const Box& a, const Box& b);

struct WrittenBox {
  Box box;
  Bytes voxels;
};

// How many numbers `stage` needs for the box.
std::size_t piece_count(const Box& box);

// Stores the boxes under the draft's pending ingest, with numbers from `first`.
Result<std::vector<catalog::StagedBox>> stage(Client::Parts& parts, catalog::PendingIngest ingest,
                                              VoxelType type, std::span<const WrittenBox> boxes,
                                              ExtentId first, const std::stop_token& stop);

struct DraftBoxes {
  Client::Parts& parts;
  VoxelType type;
  const catalog::PendingIngest& ingest;  // Of the staged ones.
  std::span<const catalog::StagedBox> staged;
  std::span<const WrittenBox> written;  // These are the later.

  [[nodiscard]] std::vector<Box> all() const;
  // Lays them over the dense `voxels` of `box`, in order. Thread-safe.
  Result<> paint(const Box& box, std::span<std::byte> voxels, const std::stop_token& stop) const;
};

}  // namespace microtome::client
