// Starting threads in a process that may be at its limit of tasks or of memory.
#pragma once

#include <system_error>

#include "base/result.h"
#include "base/shared_state.h"
#include "base/types.h"

namespace microtome {

// Between tries by one who cannot do without a thread. Nothing tells when a task of the system has ended.
inline constexpr Duration kThreadRetry = 10ms;

inline std::unexpected<Error> no_thread() {
  return fail(Code::overloaded, "cannot start a thread: the process is at its limit of tasks or memory");
}

template <class Body>
Result<std::jthread> try_start_thread(Body&& body) {
  try {
    return start_thread(std::forward<Body>(body));
  } catch (const std::system_error&) {
    return no_thread();
  }
}

}  // namespace microtome
