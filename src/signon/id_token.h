// The checks of an ID token: OpenID Connect Core 1.0, 3.1.3.7.
#pragma once

#include "base/json.h"

namespace microtome::signon {

struct Expected {
  std::string issuer;
  std::string client_id;
  std::string nonce;  // Empty if the request had none.
  std::int64_t now_unix_s = 0;
};

// Gives the token's claims. `keys` is the provider's list of JSON Web Keys. Fails as `denied`.
Result<Json> verify_id_token(const std::string& token, const Json& keys, const Expected& expected);

std::string to_base64url(std::string_view bytes);

}  // namespace microtome::signon
