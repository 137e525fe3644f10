// Joins the time points and channels of an input, which readers open one at a time, into one source.
#pragma once

#include "formats/open.h"

namespace microtome::formats {

// As `open_source`, but it takes every time point and channel that the options do not pick one of. They must
// agree in size, type, scaling and geometry.
Result<std::unique_ptr<Source>> open_frames(const Path& path, const OpenOptions& options);

}  // namespace microtome::formats
