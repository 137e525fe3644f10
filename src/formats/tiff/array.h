// TIFF files whose pages are not planes of the volume. tifffile saves any array by cutting it into pages
// along its last axes, whatever they mean.
#pragma once

#include "formats/tiff/description.h"

namespace microtome::formats::tiff {

// `axes` are X, Y, Z, T or C with their sizes, fastest first.
Result<> read_array(const Opening& opening, Contents contents, const Sizes& axes, Reader& reader);

}  // namespace microtome::formats::tiff
