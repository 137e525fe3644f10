#include "base/result.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>

namespace microtome {
namespace {
constexpr std::array<std::string_view, 9> kCodeNames{"invalid",    "unavailable", "not_found",
                                                     "conflict",   "denied",      "overloaded",
                                                     "superseded", "damaged",     "internal"};
}

std::string_view code_name(Code code) { return kCodeNames.at(static_cast<std::size_t>(code)); }

Code parse_code(std::string_view name) {
  const std::size_t index = std::ranges::find(kCodeNames, name) - kCodeNames.begin();
  return index == kCodeNames.size() ? Code::internal : static_cast<Code>(index);
}

std::unexpected<Error> fail_errno(Code code, std::string_view what) {
  const int number = errno;
  return std::unexpected(
      Error{code, fmt::format("{}: {}", what, std::generic_category().message(number)), number});
}

void broken_invariant(const char* condition, std::source_location where) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), condition);
  std::abort();
}

}  // namespace microtome
