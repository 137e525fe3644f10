// Cutting a slice by the cube. A piece is the pixels that some cells of one cube own. It names its cells, and
// both ends derive its pixels from those, so pieces and tiles of different cells never share a pixel.
// Canvas::merge_piece takes it. docs/blob-format.md gives the bytes.
//
// A cube is a box of the plane's grid, as a Division gives it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "geometry/cells.h"
#include "geometry/cut.h"

namespace microtome::geometry {

// False for slabs, for zooms so deep that an extent is smaller than its tile, and for pixels so sparse or so
// sheared that rows of them are no use. Those are cut as tiles. All that follows needs it to be true.
bool has_pieces(const Plane& plane);

inline constexpr std::size_t kMaxPiecePixels = 320'000;  // So it is cut in under a millisecond.

// Whether the plane can be cut by those cubes, in pieces of about so many pixels at most.
bool fits(const Plane& plane, Division division, std::size_t most_pixels = kMaxPiecePixels);
// The largest cubes that fit within those of a layout. None, if they would be single extents.
Division division_for(const Plane& plane, std::uint32_t layout_side, std::size_t most_pixels);

struct CrossedCube {
  Box cube;
  std::uint32_t pixels = 0;   // Exact, and at least 1.
  std::uint32_t extents = 0;  // An estimate.
};

// Exactly the cubes that own a pixel, from the image's top to its bottom.
std::vector<CrossedCube> crossed_cubes(const Plane& plane, Division division);

// Every extent among the cells that owns a pixel, and perhaps a few that own none, column by column.
std::vector<ExtentId> crossed_extents(const Plane& plane, const Box& cube, const Cells& cells);

// The cell of one of the cube's extents, and the whole column that it is in. Columns run along the axis
// nearest the plane's normal. A piece is cheapest if it is a few boxes of whole columns.
Cells cell_of(const Plane& plane, const Box& cube, ExtentId extent);
Cells column_of(const Plane& plane, const Box& cube, ExtentId extent);

// Appends the piece of the cells, and returns how many pixels it has. Its bytes are the same on every CPU.
// `extents` has those of crossed_extents, in any order, and may have others. If one is missing, it fails as
// `invalid` and appends nothing.
Result<std::uint32_t> cut_piece(const Plane& plane, const Box& cube, const Cells& cells,
                                std::span<const ExtentView> extents, Bytes& out);

}  // namespace microtome::geometry
