// The compressed forms of a DICOM frame, a TIFF tile or a picture. All are thread-safe, silent, and refuse
// damaged data.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"
#include "microtome/scan.h"

namespace microtome::formats {

// A decoded frame: rows of pixels, whose samples are interleaved and little-endian.
struct Raster {
  std::uint32_t columns = 0;
  std::uint32_t rows = 0;
  std::uint32_t samples = 1;
  std::uint32_t sample_bytes = 0;

  [[nodiscard]] std::size_t pixels() const { return std::size_t{columns} * rows; }
  [[nodiscard]] std::size_t bytes() const { return pixels() * samples * sample_bytes; }

  bool operator==(const Raster&) const = default;

  // Fails unless a compressed stream's own header agrees.
  [[nodiscard]] Result<> expect(std::uint32_t width, std::uint32_t height, std::int64_t components,
                                std::int64_t bits) const;

  // Sets sample number `index` to the low bytes of `value`.
  void put(std::span<std::byte> out, std::size_t index, std::uint32_t value) const {
    if (sample_bytes == 1) out[index] = static_cast<std::byte>(value);
    if (sample_bytes == 2) std::memcpy(&out[index * 2], &value, 2);
    if (sample_bytes == 4) std::memcpy(&out[index * 4], &value, 4);
  }
};

// What the compressed stream says of its samples.
struct Precision {
  std::uint32_t bits = 0;
  bool is_signed = false;
  std::optional<bool> ybr;  // Whether the decoded colours are luminance and chroma, if the stream says.
};

using Decoder = Result<Precision>(ByteView in, const Raster& raster, std::span<std::byte> out);

Decoder decode_rle, decode_jpeg, decode_jpeg_ls, decode_jpeg_2000;
// Only the usual lossy JPEG of 8 bits, as grey or RGB. It gives the very values that browsers give.
Decoder decode_plain_jpeg;

// From the start of a stream: what it decodes to, and whether the samples are signed.
Result<std::pair<Raster, bool>> describe_jpeg(ByteView in);
Result<std::pair<Raster, bool>> describe_jpeg_2000(ByteView in);

bool is_lossless_jpeg(ByteView in);

// The columns and rows of a tile. Zero if the header is damaged.
std::array<std::uint32_t, 2> jpeg_2000_tile(ByteView in);

// A stream that need not be in memory.
struct CodedStream {
  std::uint64_t bytes = 0;
  std::function<bool(std::uint64_t offset, std::span<std::byte> part)> read;
};
// Decodes the box's columns and rows, and reads only the tiles that they lie in.
Result<Precision> decode_jpeg_2000_part(const CodedStream& in, const Raster& raster, const Box& box,
                                        std::span<std::byte> out);

// For pixels of three bytes.
void ybr_to_rgb(std::span<std::byte> pixels);

// GDCM builds its JPEG library once for each sample size.
Decoder decode_jpeg_8, decode_jpeg_12, decode_jpeg_16;

}  // namespace microtome::formats
