#include "gateway/focus.h"

#include "base/cube_name.h"
#include "geometry/cut_code.h"
#include "geometry/lattice.h"

namespace microtome::gateway {

ops::Tiles nearest_first(const ops::Tiles& tiles, const ScanInfo& scan, std::uint32_t level,
                         const Vec3& focus) {
  const geometry::Shape shape = geometry::shape_of(scan);
  const geometry::Grid grid = geometry::grid_of(shape, level);
  const std::uint32_t per_frame = geometry::extent_count(shape) / shape.frames();
  const auto lattice = geometry::Lattice::of(scan.volume);
  const Vec3 factors = level_factors(scan, level);
  const auto cut = geometry::decode_divided_cut(bytes_of(tiles.cut));  // Unless it is a reformat's.
  const auto distance = [&](ExtentId name) {
    constexpr double kFar = 1e9;  // Beyond any scan. A larger focus could overflow.
    const Dims cell = grid.cell(first_extent(name) % per_frame);
    const Dims cells = names_cube(name) && cut ? cut->division().cube_at(grid, cell).size : Dims{1, 1, 1};
    Vec3 offset{};
    for (std::size_t axis = 0; axis < 3; ++axis)
      offset[axis] = ((cell[axis] + (0.5 * cells[axis])) * geometry::kExtentStep * factors[axis]) -
                     std::clamp(focus[axis], -kFar, kFar);
    return geometry::length(lattice.step_mm(offset));
  };

  std::vector<std::pair<double, ByteView>> found;
  for (ByteView rest : tiles.parts) {
    while (!rest.empty()) {
      const auto header = ByteReader(rest).get<geometry::TileHeader>();
      found.emplace_back(distance(header.extent), rest.first(sizeof header + header.bytes));
      rest = rest.subspan(sizeof header + header.bytes);
    }
  }
  std::ranges::sort(found, {}, [](const auto& tile) { return tile.first; });
  ops::Tiles sorted = tiles;
  sorted.parts.clear();
  for (const auto& tile : found) sorted.parts.push_back(tile.second);
  return sorted;
}

}  // namespace microtome::gateway
