// Tools save derived values under the description of their input. So the unit and the polarity that an export
// of ours states hold only for the values that were exported.
#pragma once

#include "formats/reader.h"

namespace microtome::formats {

inline constexpr std::string_view kValuesWereChanged =
    "the values were changed after the export, whose unit and polarity were dropped";

inline bool has_meaning(const Volume& volume) { return volume.unit || volume.inverted; }

// Gives the checksum of `voxels`, which are `width` bytes each, and of those that had the checksum `before`.
using AddToChecksum = std::uint64_t(std::uint64_t before, ByteView voxels, std::size_t width);

// The voxels may come in any order, as they do when a Zarr export turns them and writes them in parallel.
AddToChecksum add_unordered;

// Drops the reader's unit and polarity unless its voxels have the checksum, which takes a pass over them.
// With no checksum it keeps both, with a doubt.
Result<> check_meaning(const Opening& opening, std::optional<std::uint64_t> checksum, AddToChecksum* add,
                       Reader& reader);

}  // namespace microtome::formats
