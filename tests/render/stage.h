// A scan in memory, and the nodes' and the client's parts of a 3-D view of it, run in one thread.
#pragma once

#include <map>
#include <vector>

#include "geometry/bricks.h"
#include "geometry/extent.h"
#include "geometry/scratch.h"
#include "reference/render.h"
#include "render/caster.h"
#include "render/picture.h"

namespace microtome::render {

class Stage {
 public:
  Stage(const geometry::Shape& shape, Bytes voxels, reference::HalvedAxes axes = {})
      : shape(shape), voxels_(std::move(voxels)), axes_(std::move(axes)) {}

  [[nodiscard]] reference::DenseScan dense() const {
    return {.type = shape.type, .dims = shape.dims, .voxels = voxels_.view(), .halved_axes = axes_};
  }

  Bytes blob(ExtentId id) {
    std::uint32_t level = 0;
    while (!geometry::grid_of(shape, level).holds(id)) ++level;
    if (level > 0 && levels_[level].empty()) levels_[level] = reference::level_voxels(dense(), level);
    const geometry::Grid grid = geometry::grid_of(shape, level);
    Bytes blob;
    geometry::encode_extent(shape.type, (level == 0 ? voxels_ : levels_[level]).view(), {.size = grid.dims},
                            grid.box(grid.cell(id)), blob);
    return blob;
  }

  const std::byte* extent(ExtentId id) {
    geometry::Scratch<std::byte>& slot = extents_[id];
    if (slot.data() != nullptr) return slot.data();
    const ByteView packed = geometry::decode_extent(shape.type, blob(id).view()).value();
    geometry::store_extent(packed, slot.reserve(packed.size()));
    return slot.data();
  }

  Bytes piece(const Scene& scene, const Box& cube, const Cells& cells, bool with_bounds = true) {
    Bytes piece;
    if (scene.needs_peaks()) {
      PeakFinder finder(scene, cube);
      for (std::uint32_t index = 0; index < cube.voxels(); ++index) {
        const Dims cell = geometry::Grid{.counts = cube.size}.cell(index);
        if (!cells.has(cell)) continue;
        const ExtentId id = scene.grid().id(cube.start) + scene.grid().id(cell) - scene.grid().first;
        finder.add(id, extent(id));
      }
      MT_CHECK(cast_peaks(scene, cube, finder.finish(), piece));
      return piece;
    }
    Caster caster(scene, cube, cells);
    while (const auto id = caster.next()) {
      const std::byte* const voxels = extent(*id);
      const Dims size = scene.grid().box(scene.grid().cell(*id)).size;
      if (with_bounds && caster.skip(bounds_of(shape.type, voxels, size))) continue;
      caster.cast(voxels);
      ++extents_cast;
    }
    caster.finish(piece);
    return piece;
  }

  // Asks for whole cubes, one at a time from the front.
  std::vector<std::byte> image(const Scene& scene) {
    Picture picture(scene);
    for (; !picture.whole(); ++cubes_asked) {
      const std::size_t cube = picture.awaited();
      MT_CHECK(picture.add(cube, piece(scene, picture.cubes()[cube], picture.owed(cube)).view()));
    }
    std::vector<std::byte> image(scene.image_bytes(), std::byte{0xA5});
    picture.finish(image);
    return image;
  }

  const geometry::Shape shape;
  std::size_t extents_cast = 0;
  std::size_t cubes_asked = 0;

 private:
  Bytes voxels_;
  reference::HalvedAxes axes_;
  std::map<std::uint32_t, Bytes> levels_;
  std::map<ExtentId, geometry::Scratch<std::byte>> extents_;
};

}  // namespace microtome::render
