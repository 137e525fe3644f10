// One version's voxels in a backup: an OME-Zarr image of one level, in the order in which the scan has them.
#pragma once

#include "backup/job.h"

namespace microtome::backup {

// Goes on from where an earlier attempt ended. When it succeeds, the copy is on the disk and has been read
// back. Fails as `conflict` if `scan` is no longer the current version.
Result<> make_copy(const Job& job, const ScanInfo& scan, const Path& copy);

// Reads it all from the disk. Fails as `damaged` unless the voxels have the checksum that was taken at
// ingest, and the metadata describes `scan`.
Result<> check_copy(const Job& job, const ScanInfo& scan, const Path& copy);

// The copy's voxels, described by `volume` and not by the copy's own metadata.
Result<std::unique_ptr<Source>> open_copy(const Job& job, const Volume& volume, const Path& copy);

}  // namespace microtome::backup
