// The size of a voxel, where the user states it and where a file leaves it open.
#pragma once

#include "formats/reader.h"
#include "formats/space.h"

namespace microtome::formats {

// Refuses a file whose voxel size `cause` leaves open, unless the user gave --spacing.
Result<> require_spacing(const Opening& opening, std::string_view cause);

// For the formats whose writers put microns where millimetres belong. Requires --spacing of a volume that
// would be larger than any patient. If the file names its unit, its voxels must be implausible too.
Result<> check_size(const Opening& opening, const Volume& volume, bool unit_stated);

// Gives the voxels the size that the user states, and keeps their directions.
Result<> apply_spacing(const Vec3& spacing_mm, Volume& volume);

// For a file with no unit. ITK writes a patient's axes for every image, so only a turn or an origin suggests
// that it came from a scanner, in millimetres.
void doubt_unit_if_unplaced(const Lattice& stated, Volume& volume);

}  // namespace microtome::formats
