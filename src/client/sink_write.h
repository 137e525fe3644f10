// One write of an export, which must not delay the news of an outage, or a cancellation, if it hangs.
#pragma once

#include <memory>
#include <stop_token>

#include "base/bytes.h"
#include "microtome/stream.h"

namespace microtome::client {

// If the sink is self-contained, this fails as `unavailable` soon after `outage` is requested, even if the
// write has not returned. It does so as `superseded` a few seconds after `cancel`. That write then keeps the
// sink and the voxels.
Result<> write_to_sink(const std::shared_ptr<Sink>& sink, std::uint32_t level, const Box& box, Bytes& voxels,
                       const std::stop_token& outage, const std::stop_token& cancel);

}  // namespace microtome::client
