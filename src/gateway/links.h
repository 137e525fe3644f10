// A link is a URL with a token in its path, which reads one version of one scan until it expires.
#pragma once

#include "base/json.h"

namespace microtome::gateway {

inline constexpr std::int64_t kLinkLifeS = 86400;  // By default.

// Adds the `path` of the version's OME-Zarr to a node's answer to `token.link`.
Json with_path(Json link);

}  // namespace microtome::gateway
