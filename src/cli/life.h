// The value of --expires.
#pragma once

#include <charconv>
#include <map>

#include "base/result.h"

namespace microtome::cli {

// 0 is for ever.
inline Result<std::int64_t> parse_life_s(const std::string& text) {
  if (text == "never") return 0;
  static const std::map<std::string, std::int64_t> kUnits{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}};
  std::int32_t count = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), count).ptr;
  const auto unit = kUnits.find(end);
  if (count <= 0 || unit == kUnits.end()) {
    return fail(Code::invalid, "--expires takes a time such as 30s, 15m, 12h or 90d, or never");
  }
  return count * unit->second;
}

}  // namespace microtome::cli
