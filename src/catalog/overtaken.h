// How a change with a ticket is repeated.
#pragma once

#include <stop_token>

#include "base/json.h"

namespace microtome::catalog {

// `attempt` takes a ticket and asks for the change. It fails as `superseded` if another change came first.
Result<Json> until_not_overtaken(const std::string& name, const std::stop_token& stop, const auto& attempt) {
  constexpr int kMostAttempts = 32;
  for (int count = 0; count < kMostAttempts; ++count) {
    Result<Json> reply = attempt();
    if (reply || reply.error().code != Code::superseded || stop.stop_requested()) return reply;
  }
  return fail(Code::overloaded, "{} is changing too fast; try again", dump(name));
}

}  // namespace microtome::catalog
