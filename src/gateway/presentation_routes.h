// Beginning and ending a presentation over HTTP.
#pragma once

#include "gateway/call.h"

namespace microtome::gateway {

Async<Result<Reply>> begin_presentation(Call call);
Async<Result<Reply>> end_presentation(Call call);

}  // namespace microtome::gateway
