// OpenID Connect's code flow with PKCE, as the relying party. Calls block for a few seconds at most. They
// fail as `denied` if the provider refuses, and as `unavailable` if it gives no verdict.
#pragma once

#include "signon/provider.h"

namespace microtome::signon {

// Whoever signs in keeps it, so no node or gateway remembers a sign-in that has only begun.
struct Attempt {
  std::string url;    // The provider's page.
  std::string state;  // The provider's answer repeats it. An answer that does not is someone else's.
  std::string verifier;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Attempt, url, state, verifier)

struct Tokens {
  std::string access_token;
  std::string id_token;  // These two may be absent after a refresh.
  std::string refresh_token;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Tokens, access_token, id_token, refresh_token)

Result<Endpoints> discover(const Provider& provider);

// Does not call the provider.
Attempt begin_attempt(const Provider& provider, const std::string& redirect_uri);
// What the ID token of that attempt must carry.
std::string nonce_of(const std::string& verifier);

Result<Tokens> redeem(const Provider& provider, const std::string& code, const std::string& verifier,
                      const std::string& redirect_uri);
Result<Tokens> refresh(const Provider& provider, const std::string& refresh_token);

// The claims of the verified ID token and of the userinfo endpoint together, since providers differ in which
// of them has the groups.
Result<Json> claims_of(const Provider& provider, const Tokens& tokens);

}  // namespace microtome::signon
