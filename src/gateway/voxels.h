// The paths that give the voxels of one version: as a box, as a file, and as OME-Zarr.
#pragma once

#include "formats/flat_file.h"
#include "gateway/api.h"
#include "gateway/slicer.h"

namespace microtome::gateway {

inline constexpr double kMostVoxels = 1 << 26;  // Of a box that is read at once.
// Whether a box is small enough, in voxels and in extents, to go with the light slices.
bool is_light(const geometry::Selection& selection);

// /v1/scans/NAME/voxels
Async<Result<Reply>> read_voxels(Call call);

// Whether the path lies under /v1/scans/NAME/zarr.
bool names_zarr(const std::vector<std::string>& path);
// Readers take a chunk's 404 for zeros, so only a key that no version has is ever `not_found`.
Async<Result<Reply>> read_zarr(Call call);

// A box of any size as a file, which is sent while it is read. The body is the file's header, and each of the
// parts that follow lies within one plane.
Async<Result<Reply>> download(Call call, ScanInfo scan, std::uint32_t level, Box box, formats::FlatFile file,
                              FramePick frames = {});
// /v1/scans/NAME/export
Async<Result<Reply>> export_scan(Call call);

// /v1/scans/NAME/stats
Async<Result<Reply>> measure_scan(Call call);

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
