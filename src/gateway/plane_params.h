// A plane as a caller of the gateway describes it.
#pragma once

#include "gateway/params.h"
#include "microtome/plane.h"

namespace microtome::gateway {

// Faults are left in `params`.
PlaneSpec read_plane(Params& params);

// The most memory that a request's pixels can take, whatever the scan's type. An oversized request counts
// as nothing, since the client refuses it, with the reason, before it allocates.
std::size_t most_bytes(const SliceRequest& request);

// The parameters `time` and `channel`.
inline FramePick read_frames(Params& params) {
  return {params.number<std::uint32_t>("time"), params.number<std::uint32_t>("channel")};
}

// The parameters `start` and `size`.
std::optional<Box> read_box(Params& params);

// Fails unless the pick leaves one frame, so that nobody takes the first for the whole scan.
inline Result<FrameIndex> only_frame(const Volume& volume, const FramePick& pick) {
  if (MT_TRY(picked_volume(volume, pick)).frames() == 1) return pick.in_scan();
  return fail(Code::invalid, "the scan has {} time points of {} channels: name one frame by time and channel",
              volume.time_points, volume.channels);
}

}  // namespace microtome::gateway
