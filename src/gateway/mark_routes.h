// The paths under /v1/scans/NAME/marks.
#pragma once

#include "gateway/call.h"

namespace microtome::gateway {

Async<Result<Reply>> list_marks(Call call);
Async<Result<Reply>> change_marks(Call call);
// The statistics that a region would have. It stores nothing.
Async<Result<Reply>> measure_region(Call call);

}  // namespace microtome::gateway
