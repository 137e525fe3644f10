// The refusals that come from a catalog which answers.
#pragma once

#include "catalog/directory.h"

namespace microtome::catalog {

// The catalog must be rebuilt.
inline std::unexpected<Error> behind_error() {
  return fail(
      Code::unavailable,
      "the catalog is empty or older than the nodes' commit records; it is rebuilt once the nodes are up, "
      "or run `microtome rebuild`");
}

// How the refusal begins when too many nodes are down to keep a name's commit record.
inline constexpr std::string_view kCannotSync = "cannot sync the commit record of ";

// Unlike other excuses, these do not come of slowness. Clients know them by their text.
inline bool is_verdict(const Error& excuse) {
  return excuse.message == behind_error().error().message || excuse.message.starts_with(kCannotSync);
}

}  // namespace microtome::catalog
