#pragma once

namespace microtome::catalog {

// The attribute in which the nodes note the name of a token with the role `add` that stored the scan. It is
// the name and not the id, since tokens are renewed.
inline constexpr const char* kAddedBy = "added_by";

}  // namespace microtome::catalog
