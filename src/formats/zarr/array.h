// A Zarr array in a folder, version 2 or 3: its metadata and its chunks.
#pragma once

#include <functional>
#include <vector>

#include "base/json.h"
#include "formats/input.h"
#include "formats/sample.h"

namespace microtome::formats::zarr {

using Shape = std::vector<std::uint64_t>;

enum class Codec : std::uint8_t { gzip, zlib, zstd, blosc, lz4, crc32c };

struct Array {
  Path folder;
  Shape shape;
  Shape chunk;  // The unit of decoding.
  Shape file;   // The part of the array in one file: a chunk, or a shard of them.
  Shape chunk_strides;
  Sample sample = Sample::uint8;
  bool big_endian = false;
  double fill = 0;
  std::vector<Codec> codecs;  // In the order of encoding.
  std::string key_prefix;
  char key_separator = '.';
  bool sharded = false;
  bool index_first = false;
  bool index_checked = false;
  std::vector<std::string> axis_names;  // Empty if not given.

  [[nodiscard]] double values() const;
  [[nodiscard]] std::size_t chunk_bytes() const;
};

// Fails as `not_found` if the folder has no such file.
Result<Json> read_metadata(const Path& file);

Result<Array> read_array(const Path& folder);

// The chunk with these grid coordinates, decoded and little-endian. Empty if it is absent. Thread-safe.
// It uses the memory of `room`, if it can.
Result<Bytes> read_chunk(const Array& array, const Shape& position, Bytes room);

Result<bool> has_chunk(const Array& array, const Shape& position);

// Calls `visit` with the grid coordinates of each chunk from `first` to `last` that exists, in any order.
// Takes time only for those.
using ChunkVisitor = std::function<Result<>(const Shape&)>;
Result<> for_each_chunk(const Array& array, const Shape& first, const Shape& last, const ChunkVisitor& visit);

}  // namespace microtome::formats::zarr
