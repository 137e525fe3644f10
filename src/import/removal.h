// Deleting the files of a DICOM series that the cluster holds, for --remove-after-s.
#pragma once

#include "import/importer.h"

namespace microtome::import {

// Deletes the files whose every frame is in a scan that was just verified, and then the earlier copies that
// the receiver set aside. Fails, and deletes nothing, unless the nodes confirm every copy of those scans.
Result<> remove_stored(const Cluster& cluster, const Item& item, const std::vector<Outcome>& outcomes,
                       const Path& root);

}  // namespace microtome::import
