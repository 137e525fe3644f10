// One PNG, BMP, JPEG or JPEG 2000 file. The calls are thread-safe, and their errors do not name the file.
#pragma once

#include "formats/codecs/codecs.h"
#include "formats/pictures/colours.h"

namespace microtome::formats {

struct Picture {
  Raster raster;  // Grey or an index, or RGB. Either may be followed by alpha.
  bool is_signed = false;
  bool lossy = false;
  Palette palette;
  std::uint8_t grey_step = 1;  // Greys of under 8 bits are multiplied by this, so that white is 255.

  bool operator==(const Picture&) const = default;
};

// Each describes the picture from the start of its file. Given the whole file and a `pixels`, it also decodes
// the raster into that. No gamma or colour profile is applied.
using PictureReader = Result<Picture>(ByteView file, Bytes* pixels);

PictureReader read_png, read_bmp;

}  // namespace microtome::formats
