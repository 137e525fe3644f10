// Reading a stack of slices, in boxes if they are wide and their files allow it.
#pragma once

#include "formats/reader.h"

namespace microtome::formats {

struct SliceDecoder {
  // Fills a box that is one slice deep. Called from several threads at once.
  ReadBox decode;
  // The columns and rows that are decoded as one, such as a strip or a tile. Boxes are made of whole ones.
  std::array<std::uint32_t, 2> block{UINT32_MAX, UINT32_MAX};
  // What one call needs, and what it needs besides for each pixel of its box.
  std::size_t scratch_bytes = 0;
  std::size_t pixel_scratch_bytes = 0;
};

// Sets the reader's `access` and `read`, given its dims and sample.
Result<> read_slices(const Opening& opening, Reader& reader, SliceDecoder slices);

}  // namespace microtome::formats
