// Making and passing on errors.
#pragma once

#include <fmt/core.h>

#include <source_location>
#include <utility>

#include "microtome/error.h"

namespace microtome {

template <class... Args>
std::unexpected<Error> fail(Code code, fmt::format_string<Args...> format, Args&&... args) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

inline std::unexpected<Error> because(Cause cause, std::unexpected<Error> failure) {
  failure.error().cause = cause;
  return failure;
}

// "<what>: <the text of errno>".
std::unexpected<Error> fail_errno(Code code, std::string_view what);

// The inverse of code_name. An unknown name is `internal`.
Code parse_code(std::string_view name);

[[noreturn]] void broken_invariant(const char* condition,
                                   std::source_location where = std::source_location::current());

}  // namespace microtome

// The value of a Result, or returns its error from the enclosing function.
#define MT_TRY(...)                                                       \
  __extension__({                                                         \
    auto mt_result = (__VA_ARGS__);                                       \
    if (!mt_result) return std::unexpected(std::move(mt_result).error()); \
    *std::move(mt_result);                                                \
  })

// Stops the process if a bug has broken an invariant. On in release builds too.
#define MT_CHECK(...) ((__VA_ARGS__) ? void() : ::microtome::broken_invariant(#__VA_ARGS__))
