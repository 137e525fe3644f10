// Deleting the files of a DICOM series that the cluster holds, for --remove-after-s.
#pragma once

#include "import/importer.h"

namespace microtome::import {

// Deletes the files whose every frame is in a scan that was just verified, and any second copies of them.
// Fails, and deletes nothing, unless the nodes have read every copy of those scans and found it sound.
Result<> remove_stored(const Cluster& cluster, const Item& item, const std::vector<Outcome>& outcomes,
                       const Settings& settings);

}  // namespace microtome::import
