#pragma once

#include "signon/provider.h"

namespace microtome::signon {

// Returns an ID token's claims, if one of the provider's published `keys` signed it for this client and it is
// in date (OpenID Connect Core, section 3.1.3.7). Fails as `denied`. The caller checks the nonce.
Result<Json> verify_id_token(const std::string& token, const Json& keys, const Provider& provider,
                             std::int64_t now_unix_s);

}  // namespace microtome::signon
