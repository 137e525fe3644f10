#pragma once

#include "catalog/directory.h"

namespace microtome::signon {

// Makes a call that needs no token, on one of the `nodes`. It has connections of its own, since a node soon
// closes a guest's.
inline Result<Json> ask_as_guest(catalog::Directory& nodes, const std::string& ca_pem,
                                 const std::string& method, const Json& fields) {
  const auto rpc = MT_TRY(wire::Rpc::start({wire::kGuestToken, ca_pem}));
  return nodes.through(*rpc)->call(method, fields);
}

}  // namespace microtome::signon
