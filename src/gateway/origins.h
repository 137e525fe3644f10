// The other sites whose pages may read a gateway's OME-Zarr, as CORS defines it.
#pragma once

#include <string>
#include <vector>

#include "gateway/api.h"

namespace microtome::gateway {

// As browsers write it: scheme://host or scheme://host:port, in lower case. Fails as `invalid`.
Result<std::string> parse_origin(std::string text);

// Lets the page read the reply, if its origin is allowed. An error needs that too, since a page that cannot
// read it may take the chunk for absent.
void share_with(const std::vector<std::string>& allowed, std::string_view origin, Reply& reply);

}  // namespace microtome::gateway
