// Boxes of voxels, and the blocks in which transfers handle them.
#pragma once

#include <cstddef>
#include <span>

#include "base/bytes.h"
#include "microtome/scan.h"

namespace microtome::client {

inline std::uint32_t end_of(const Box& box, std::size_t axis) { return box.start[axis] + box.size[axis]; }
inline std::size_t box_bytes(VoxelType type, const Box& box) { return box.voxels() * voxel_bytes(type); }

// Calls visit(offset in `outer`, offset in `part`, length), in bytes, for each stretch of `part` that is
// unbroken in the dense `outer`, which contains it. No stretch spans two planes.
template <class Visit>
void for_each_stretch(VoxelType type, const Box& outer, const Box& part, Visit visit) {
  const std::uint32_t rows = part.size[0] == outer.size[0] ? part.size[1] : 1;
  const std::size_t length = std::size_t{part.size[0]} * rows * voxel_bytes(type);
  std::size_t done = 0;
  for (std::uint64_t z = part.start[2]; z < end_of(part, 2); ++z) {
    for (std::uint64_t y = part.start[1]; y < end_of(part, 1); y += rows, done += length) {
      const std::uint64_t row = ((z - outer.start[2]) * outer.size[1]) + y - outer.start[1];
      visit(((row * outer.size[0]) + part.start[0] - outer.start[0]) * voxel_bytes(type), done, length);
    }
  }
}

// A box cut along a lattice. Blocks are numbered x fastest, so each layer's blocks follow one another.
class Blocks {
 public:
  // The lattice passes through `anchor`. A block is one `unit`
  // deep, and as many wide and then high as keep its volume within `most`; it is at least one unit.
  Blocks(const Box& whole, const Dims& anchor, const Dims& unit, std::uint64_t most);

  [[nodiscard]] std::size_t size() const { return std::size_t{counts_[0]} * counts_[1] * counts_[2]; }
  [[nodiscard]] Box operator[](std::size_t number) const;
  [[nodiscard]] const Box& whole() const { return whole_; }
  [[nodiscard]] const Dims& step() const { return step_; }

 private:
  Box whole_;
  std::array<std::int64_t, 3> origin_{};
  Dims step_{};
  Dims counts_{};
};

// Calls visit(point) for each point of the box, x fastest.
template <class Visit>
void for_each_point(const Box& box, Visit visit) {
  for (std::uint32_t z = box.start[2]; z < end_of(box, 2); ++z) {
    for (std::uint32_t y = box.start[1]; y < end_of(box, 1); ++y) {
      for (std::uint32_t x = box.start[0]; x < end_of(box, 0); ++x) visit(Dims{x, y, z});
    }
  }
}

}  // namespace microtome::client
