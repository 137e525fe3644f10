// The encodings of a precomputed volume's chunks. The errors do not name the file.
#pragma once

#include "formats/chunks/array.h"
#include "formats/decompress.h"

namespace microtome::formats::precomputed {

class Encoding {
 public:
  // That of a scale, whose array has its chunks and sample set. It may throw Json::exception.
  static Result<Encoding> of(const Json& scale, const chunks::Array& array);

  [[nodiscard]] bool is_raw() const { return kind_ == Kind::raw; }
  // No chunk is encoded in more, before any compression.
  [[nodiscard]] std::size_t most_bytes() const { return most_bytes_; }

  // Fills `values` with a chunk of `size` along x, y, z and the channels, fastest first. Thread-safe.
  [[nodiscard]] Result<> decode(std::optional<Compression> compression, Bytes stored,
                                const chunks::Shape& size, std::span<std::byte> values) const;

 private:
  enum class Kind : std::uint8_t { raw, compressed_segmentation, jpeg, png };

  [[nodiscard]] Result<> decode_picture(ByteView in, const chunks::Shape& size,
                                        std::span<std::byte> values) const;

  Kind kind_ = Kind::raw;
  std::size_t width_ = 1;  // Of a value.
  chunks::Shape block_;    // Of compressed_segmentation.
  std::size_t most_bytes_ = 0;
};

// Neuroglancer's compressed_segmentation, for ids of 4 or 8 bytes. False if `in` is damaged or cut short.
bool decode_segmentation(ByteView in, const chunks::Shape& size, const chunks::Shape& block,
                         std::span<std::byte> ids);

}  // namespace microtome::formats::precomputed
