// The path that gives a 3-D view, or the point that one of its pixels shows.
#pragma once

#include "gateway/call.h"

namespace microtome::gateway {

// /v1/scans/NAME/render
Async<Result<Reply>> render_scan(Call call);

}  // namespace microtome::gateway
