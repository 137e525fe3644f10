// The kernels that make a patch's pixels.
#pragma once

#include <cstddef>
#include <span>

#include "geometry/patch.h"

namespace microtome::geometry {

// A packed extent, and where it is.
struct Source {
  const std::byte* voxels = nullptr;
  Dims cell{};
};

// One thread's working memory for one kernel.
class Painter {
 public:
  Painter() = default;
  Painter(const Painter&) = delete;
  Painter& operator=(const Painter&) = delete;
  virtual ~Painter() = default;

  // Turns to a plane, which must outlive the other calls. Returns false if the kernel cannot cut it.
  virtual bool accept(const Plane& plane) = 0;
  // Sources go up each column, and then along this axis.
  [[nodiscard]] virtual std::size_t across() const = 0;
  // Takes the sources of all of a piece's patches, so that it can fetch ahead, and how many each has.
  virtual void begin(std::span<const Source> sources, std::span<const std::size_t> counts) = 0;
  // The patch has the next `count` of them.
  virtual void paint(const Patch& patch, std::size_t count) = 0;
  // The pixels of some neighbouring blocks of that patch, and of the row above. They last until the next
  // call.
  virtual Picture picture(const Patch& patch, std::span<const Patch::Block> blocks) = 0;
};

// Cuts any plane one extent at a time, with the kernels of tiles.
Painter& tile_painter();
// Null unless the CPU has AVX-512 with VBMI2.
Painter* ring_painter();

}  // namespace microtome::geometry
