// The paths that give stored voxels of one version: as a box, and as OME-Zarr.
#pragma once

#include "gateway/api.h"
#include "gateway/slicer.h"

namespace microtome::gateway {

// /v1/scans/NAME/voxels
Async<Result<Reply>> read_voxels(Call call);

// Whether the path lies under /v1/scans/NAME/zarr.
bool names_zarr(const std::vector<std::string>& path);
// Readers take a chunk's 404 for zeros, so only a key that no version has is ever `not_found`.
Async<Result<Reply>> read_zarr(Call call);

// A level or a box of any size as a file, which is sent while it is read.
Async<Result<Reply>> export_scan(Call call);

// Reads the order's box, and makes a reply of it.
Async<Result<Reply>> send_box(Call call, SliceOrder order, std::function<Result<Reply>(const Slice&)> encode);

}  // namespace microtome::gateway
