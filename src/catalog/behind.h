// The refusal of a catalog that must be rebuilt.
#pragma once

#include "catalog/directory.h"

namespace microtome::catalog {

// Clients know it by its text. Unlike other excuses, it shows that the catalog answers, and holds on every
// node.
inline std::unexpected<Error> behind_error() {
  return fail(
      Code::unavailable,
      "the catalog is empty or older than the nodes' commit records; it is rebuilt once the nodes are up, "
      "or run `microtome rebuild`");
}

}  // namespace microtome::catalog
