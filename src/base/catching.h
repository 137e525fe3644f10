#pragma once

#include <cxxabi.h>

#include "base/result.h"

namespace microtome {

// Runs code that calls a library user's code. Any exception counts as an `internal` error.
template <class Task>
auto catching(const Task& task) -> decltype(task()) {
  try {
    return task();
  } catch (const std::exception& error) {
    return fail(Code::internal, "{}", error.what());
  } catch (const abi::__forced_unwind&) {  // The thread is being ended, as Python does at its exit.
    throw;
  } catch (...) {
    return fail(Code::internal, "an exception that is no std::exception was thrown");
  }
}

}  // namespace microtome
