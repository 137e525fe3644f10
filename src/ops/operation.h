// The node's half of an operation. The client's half is a flow::Job that names it in its order.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "geometry/cut.h"
#include "wire/frames.h"

namespace microtome::render {
class Scene;
}

namespace microtome::ops {

// What a node does with each cube of an ask that names cubes.
class CubeLeaf {
 public:
  virtual ~CubeLeaf() = default;
  // Those that the cube's answer needs. The name is untrusted.
  [[nodiscard]] virtual Result<std::vector<ExtentId>> extents_of(ExtentId cube) const = 0;
  [[nodiscard]] virtual ExtentId cube_of(ExtentId extent) const = 0;
  // Appends the piece of those extents, and returns its work. `all` is empty but for a cube's first piece.
  virtual Result<geometry::Work> cut(ExtentId cube, std::span<const geometry::ExtentView> extents,
                                     std::span<const ExtentId> all, Bytes& out) const = 0;
};

// What a node does with each extent of one ask. It has `on_cubes`, `on_rays` or one of the two functions.
// Each appends a wire::Answer and at most geometry::kMaxBlobBytes for every extent that it answers.
struct Leaf {
  VoxelType type = VoxelType::uint16;
  geometry::Work work = 0;  // A guess for a typical extent, by which a node picks how many to look up.
  // Takes decoded extents from the node's cache. Their reads have the priority of a viewer's. It answers at
  // least one, stops when the allowance is spent, and moves those that it has answered to the front.
  std::function<geometry::Progress(std::span<geometry::ExtentView>, geometry::Allowance, Bytes& out)>
      on_voxels;
  // Takes an extent as it is stored. Its read is bulk work, and leaves the cache alone. With `work` it runs
  // in background turns, and without as soon as the read ends.
  std::function<void(ExtentId, ByteView blob, Bytes& out)> on_blob;
  std::shared_ptr<const CubeLeaf> on_cubes;      // It takes decoded extents too.
  std::shared_ptr<const render::Scene> on_rays;  // For node::RayWork, whose answers may have any length.
};

// Makes a leaf from an order's parameters, which are untrusted.
using Operation = Result<Leaf> (*)(ByteView parameters);
using Operations = std::map<std::string, Operation, std::less<>>;

// Those that a node serves.
const Operations& all_operations();

}  // namespace microtome::ops
