// The node's half of an operation. The client's half is a flow::Job that names it in its order.
#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>

#include "geometry/cut.h"
#include "wire/frames.h"

namespace microtome::ops {

// What a node does with each extent of one ask. It has one of the two functions. Each appends a wire::Answer
// and at most geometry::kMaxBlobBytes for every extent that it answers.
struct Leaf {
  VoxelType type = VoxelType::uint16;
  geometry::Work work = 0;  // A guess for a typical extent, by which a node picks how many to look up.
  bool heavy = false;       // The whole request is so much work that it runs as background work.
  // Takes decoded extents from the node's cache. It answers at least one, stops when the allowance is spent,
  // and moves those that it has answered to the front.
  std::function<geometry::Progress(std::span<geometry::ExtentView>, geometry::Allowance, Bytes& out)>
      on_voxels;
  // Takes an extent as it is stored. Its read is bulk work, and leaves the cache alone. With `work` it runs
  // in background turns, and without as soon as the read ends.
  std::function<void(ExtentId, ByteView blob, Bytes& out)> on_blob;
};

// Makes a leaf from an order's parameters, which are untrusted.
using Operation = Result<Leaf> (*)(ByteView parameters);
using Operations = std::map<std::string, Operation, std::less<>>;

// Those that a node serves.
const Operations& all_operations();

}  // namespace microtome::ops
