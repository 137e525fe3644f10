// Measuring the voxels of a region mark. docs/marks.md defines which those are.
#pragma once

#include "client/read_host.h"
#include "microtome/marks.h"

namespace microtome::client {

// The corners have passed `check_points`. It blocks.
Result<MarkStatistics> measure_region(const ReadHost& host, const ops::Version& version,
                                      const std::vector<Vec3>& corners, FrameIndex frame,
                                      const std::stop_token& stop, Time asked_at);

}  // namespace microtome::client
