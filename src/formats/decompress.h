// Whole blocks of compressed data.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace microtome::formats {

// `deflate` has a zlib or a gzip wrapper, and `lz4` follows four bytes of its size.
enum class Compression : std::uint8_t { deflate, zstd, blosc, lz4, xz, bzip2 };

// Returns how many bytes it made. Nothing unless the stream ends within `out` and passes any checksum it has.
std::optional<std::size_t> decompress(Compression method, std::span<std::byte> in, std::span<std::byte> out);

// Whether `in` holds just enough to fill `out`. With no method it is copied.
bool decompress_exactly(std::optional<Compression> method, std::span<std::byte> in, std::span<std::byte> out);

// No method makes so many bytes longer than this.
inline std::size_t most_compressed(std::size_t bytes) { return bytes + (bytes / 8) + 4096; }

}  // namespace microtome::formats
