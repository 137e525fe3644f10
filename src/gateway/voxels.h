// The paths that give the voxels of one version: as a box, as a file, and as OME-Zarr.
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

// Gives the next piece of a body, which is valid until the next call.
using Pieces = std::function<Async<Result<Reply>>()>;
// The stored voxels of a box, read as for `export_scan`. No piece has parts of two planes.
Async<Result<Pieces>> download_frame(Call call, ScanInfo scan, FrameIndex frame, Box box);

// /v1/scans/NAME/stats
Async<Result<Reply>> measure_scan(Call call);
// Answers as soon as a box cannot be read, or else after a while.
Async<Result<Reply>> watch_box(Call call);

// A box that is not bulk goes with the light slices, so it must be small in both voxels and extents.
bool is_light(const geometry::Selection& selection);

// An order for a box of about so many voxels of the call's scan, with the call's deadline and stop. A version
// that is yet to come is a conflict, and not an outage that a reader would wait out.
Async<Result<SliceOrder>> box_order(Call call, ops::BoxOrder box, std::size_t voxels);

// Makes a reply of a box's voxels, on an encoder's thread. Without one, they are sent as they are.
using Encode = std::function<Result<Reply>(const Slice&)>;
Reply bare_voxels(const Slice& box);

// Reads the order's box, and makes a reply of it.
Async<Result<Reply>> read_box(Commons& commons, std::shared_ptr<Readers> readers, std::uint64_t connection,
                              SliceOrder order, Encode encode);

}  // namespace microtome::gateway
