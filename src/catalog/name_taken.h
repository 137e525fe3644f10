// The refusal of an ingest that needs its name to be free.
#pragma once

#include "catalog/directory.h"

namespace microtome::catalog {

// Clients know it by its text.
inline std::unexpected<Error> name_taken(const std::string& name) {
  return fail(Code::conflict, "a scan named {} exists; use --replace to give it a new version", dump(name));
}

}  // namespace microtome::catalog
