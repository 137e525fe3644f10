// What a node can work out from the extents that it holds, and keep in order to read less next time. None of
// it is stored with a version or known to another node, so it may be dropped at any time.
#pragma once

#include <vector>

#include "base/bytes.h"
#include "render/scene.h"

namespace microtome::render {

// Of the first `size` voxels on each axis of an extent, as decode_extent gives it.
Bounds bounds_of(VoxelType type, const std::byte* extent, const Dims& size);

// Some cells of a cube of level 0, reduced to a coarser level by keeping the brightest voxel of each block.
// They serve every maximum of that level whose `scale` has the same sign.
struct Peaks {
  struct Part {
    Box voxels;  // Of the level, and at most an extent's size.
    Bounds bounds;
    Bytes blob;
  };

  Cells cells;
  std::vector<Part> parts;
  geometry::Halvings halvings{};  // From level 0.
};

// A block that reaches into other cells gets the brightest of its voxels in these. The picture takes the
// greatest of all pieces, so it does not depend on how the cells are divided.
class PeakFinder {
 public:
  // The scene must outlive the finder.
  PeakFinder(const Scene& scene, const Box& cube);

  // One of the cube's extents, as decode_extent gives it. They may come in any order.
  void add(ExtentId extent, const std::byte* voxels);
  // In place of their cells' extents, the cube's peaks of a finer level, which a finder made for the same
  // sign.
  void add(const Peaks& finer);
  [[nodiscard]] Peaks finish() const;

 private:
  void raise(const Box& owned, const geometry::Halvings& halvings, const std::byte* voxels);

  const Scene& scene_;
  Box cube_;
  Box voxels_;
  Cells cells_;
  std::uint32_t flip_;  // Makes the brightest voxel's key the greatest.
  std::vector<std::uint32_t> keys_;
};

}  // namespace microtome::render
