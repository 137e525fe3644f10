// Whether one scan may be laid over another, as labels or on a shared grid.
#pragma once

#include "microtome/scan.h"

namespace microtome::client {

// True if they have one size, and all that both state of their spacing and place agrees: no voxel of one is
// over a tenth of a voxel from the same voxel of the other.
bool share_grid(const Volume& a, const Volume& b);

// Why the two may not belong together. It quotes no attribute, and is ASCII. It is no ground for a refusal,
// since an atlas, or a registered or de-identified scan, differs in these ways too.
std::optional<std::string> pairing_doubt(const ScanInfo& a, const ScanInfo& b);

}  // namespace microtome::client
