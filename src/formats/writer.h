// What each export format provides.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/files.h"
#include "formats/draft.h"
#include "formats/sample.h"
#include "geometry/lattice.h"
#include "microtome/stream.h"

namespace microtome::formats {

// The description of a NIfTI export whose axes are stated only so that its position can be.
inline constexpr std::string_view kOrientationUnknown = "orientation unknown";

// Everything that precedes the voxels in a file. See FlatFile.
Bytes nifti_header(const Volume& volume, const geometry::Lattice& lattice,
                   std::optional<std::uint32_t> voxels_crc32 = {});
Bytes nrrd_header(const Volume& volume, const geometry::Lattice& lattice, Sample sample);
Bytes tiff_header(const Volume& volume, const geometry::Lattice& lattice, Sample sample);

// Refuses an oblique or sheared volume, and a folder that holds anything but an earlier export.
Result<std::unique_ptr<Sink>> create_zarr(const Path& path, const ScanInfo& scan);

// One level, with the voxels in the scan's own order. Only the attribute "microtome" states the orientation.
std::unique_ptr<Sink> create_zarr_as_stored(Draft draft, const ScanInfo& scan);

}  // namespace microtome::formats
