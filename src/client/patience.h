// Lets a step of an ingest outlast an election in the catalog.
#pragma once

#include "base/sleep.h"
#include "catalog/directory.h"
#include "flow/group.h"

namespace microtome::client {

// Repeats `call` while its Result is `unavailable` or `overloaded`, for up to catalog::kIngestPatience.
template <class Call>
std::invoke_result_t<Call> patiently(const std::stop_token& stop, const Call& call) {
  const Time end = Clock::now() + catalog::kIngestPatience;
  for (;;) {
    auto result = call();
    const bool passing =
        !result && (result.error().code == Code::unavailable || result.error().code == Code::overloaded);
    if (!passing || Clock::now() > end) return result;
    if (!sleep_for(100ms, stop)) return flow::cancelled();
  }
}

}  // namespace microtome::client
