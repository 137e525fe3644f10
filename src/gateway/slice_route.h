// The path that gives one slice, in the format that its caller accepts.
#pragma once

#include "gateway/call.h"

namespace microtome::gateway {

// /v1/scans/NAME/slice
Async<Result<Reply>> slice_scan(Call call);

}  // namespace microtome::gateway
