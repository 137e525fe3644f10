#include <cstdio>

extern "C" {
#include <gdcmjpeg/8/jpeglib.h>
// The messages depend on the library's configuration, so they come second.
#include <gdcmjpeg/8/jerror.h>
}

#include "formats/codecs/jpeg.h"

namespace microtome::formats {

Result<Precision> decode_jpeg_8(ByteView in, const Raster& raster, std::span<std::byte> out) {
  return JpegDecoder<BITS_IN_JSAMPLE>(in).decode(raster, out);
}

}  // namespace microtome::formats
