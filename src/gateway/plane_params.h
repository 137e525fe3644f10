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

}  // namespace microtome::gateway
