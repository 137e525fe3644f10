// A quick reader for the JSON that nodes and etcd usually write. journal/loading-a-million.md has its gain.
#pragma once

#include "base/json.h"

namespace microtome {

inline constexpr int kMaxJsonDepth = 64;

// What the library's parser would give, or nothing. It declines all that is not valid JSON, and also any text
// with white space between tokens, an escape, a byte outside ASCII, or nesting past `kMaxJsonDepth`.
std::optional<Json> parse_plain_json(std::string_view text);

}  // namespace microtome
