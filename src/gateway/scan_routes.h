// The paths that list and describe scans, and link to them.
#pragma once

#include "gateway/call.h"

namespace microtome::gateway {

// /v1/scans
Async<Result<Reply>> list_scans(Call call);
// /v1/scans/NAME
Async<Result<Reply>> describe_scan(Call call);
// /v1/scans/NAME/levels
Async<Result<Reply>> describe_levels(Call call);
// /v1/scans/NAME/link
Async<Result<Reply>> link_to_scan(Call call);

}  // namespace microtome::gateway
