// A slice as the bytes of a file. Every function is thread-safe.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/files.h"
#include "microtome/slice.h"

namespace microtome {
struct Rendering;
}

namespace microtome::formats {

enum class ImageFormat : std::uint8_t {
  raw,  // The bare pixels.
  npy,  // The stored values as a NumPy array of (height, width), or (height, width, 3) for rgb8.
  png,  // 8 bits: real values through a window. NaN is black. rgb8 is written as it is.
  // These are a volume of one plane, which says where it lies.
  nifti,
  nifti_gzip,
  nrrd,
  tiff,
};

// From the extension. Call it before cutting the slice, so that a wrong name is refused at once.
Result<ImageFormat> image_format(const Path& path);

// `window` is in real values and matters only to PNG. The default is the scan's, or else the slice's range.
// With `black_outside`, a PNG is black outside the scan, whatever grey the window gives to the fill value.
Result<Bytes> encode_image(const Slice& slice, ImageFormat format, std::optional<DisplayWindow> window = {},
                           bool black_outside = false);

// The same two for a 3-D view, which is raw, NPY or PNG. A PNG shows it against black.
Result<ImageFormat> rendering_format(const Path& path);
Result<Bytes> encode_rendering(const Rendering& rendering, ImageFormat format);

// The file appears whole or not at all.
Result<> write_output(const Path& path, ByteView content);

}  // namespace microtome::formats
