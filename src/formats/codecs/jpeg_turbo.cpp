#include <cstdio>

extern "C" {
#include <jpeglib.h>
// The messages depend on the library's configuration, so they come second.
#include <jerror.h>
}

#include "formats/codecs/jpeg.h"

namespace microtome::formats {

Result<Precision> decode_plain_jpeg(ByteView in, const Raster& raster, std::span<std::byte> out) {
  return JpegDecoder<kTurbo>(in).decode(raster, out);
}

}  // namespace microtome::formats
