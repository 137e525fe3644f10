// What OME-Zarr cannot tell Neuroglancer of a scan.
#pragma once

#include "base/json.h"

namespace microtome::gateway {

// The state of a Neuroglancer page that shows the scan whose OME-Zarr is at `url`, which ends with a slash.
// Its one layer is in LPS if the orientation is known, and has real values and the scan's window. Labels
// make a segmentation layer.
Json neuroglancer_state(const ScanInfo& scan, const std::string& url);

}  // namespace microtome::gateway
