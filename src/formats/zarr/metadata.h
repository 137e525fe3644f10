// What the attributes of a Zarr say of its geometry and values. These may throw Json::exception.
#pragma once

#include "formats/zarr/array.h"

namespace microtome::formats::zarr {

// The axes of an entry of "multiscales", or null. Refuses a version whose metadata may mean something else.
Result<Json> image_axes(const Path& folder, const Json& attributes, const Json& image);

// Sets the spacing and the origin from the image's scales and translations. Returns whether
// the voxels run forwards along each axis.
Result<bool> read_placement(const Opening& opening, const Json& image, const Json& axes, const View& view,
                            Volume& volume);

// Turns those into an affine, if each axis says which way it runs in the body (OME's RFC 4).
void read_orientation(const Opening& opening, const Json& axes, const View& view, bool forwards,
                      Volume& volume);

// Applies what an export of ours adds, where the standard metadata has not been edited since. Call it after
// `read_placement`. Returns the exported volume, unless the array is no longer that one.
std::optional<Volume> read_own_attribute(const Json& attributes, const Json& image, const View& view,
                                         bool forwards, Reader& reader);

// These two set what they can read of the times, and of the channels' names, colours and windows.
void read_times(const Json& image, const Json& axes, std::size_t axis, Volume& volume);
void read_channels(const Json& attributes, Volume& volume);

// The scaling, unit and missing value of the CF conventions, which xarray writes.
Result<> read_values(const Array& array, const Json& attributes, Volume& volume);

}  // namespace microtome::formats::zarr
