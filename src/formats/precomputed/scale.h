// One scale of a Neuroglancer precomputed volume, with a file for each chunk or with shards.
#pragma once

#include "formats/chunks/array.h"
#include "formats/decompress.h"

namespace microtome::formats::precomputed {

// Its axes are x, y, z and the channels, fastest first. It may throw Json::exception.
Result<chunks::Array> read_scale(const Path& folder, const Json& info, const Json& scale);

// Where a chunk is stored.
struct Place {
  Path file;
  std::optional<Compression> compression{};
  std::uint64_t offset = 0;
  std::optional<std::uint64_t> bytes{};  // Absent if it is the whole file.
};

// Gives nothing for an absent chunk. Thread-safe.
using Finder = std::function<Result<std::optional<Place>>(const chunks::Shape& position)>;

// Sets the array's `for_each_chunk` too. It may throw Json::exception.
Result<Finder> find_in_shards(chunks::Array& array, const Json& sharding);

}  // namespace microtome::formats::precomputed
