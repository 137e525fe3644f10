// Grants as users write them: ROLE or ROLE:PREFIX, where ROLE may also be `identity`.
#pragma once

#include "access/tokens.h"

namespace microtome::access {

inline constexpr std::string_view kIdentity = "identity";

// Gives a token exactly these rights. Where the form of release 0.6.0 says the same, it takes that form, and
// `scopes` is left empty. Fails as `invalid` if a grant is malformed, or if they do not fit a token.
Result<> set_scopes(Grant& token, const std::vector<std::string>& scopes);

// All that a token of either form allows.
std::vector<std::string> scopes_of(const Grant& token);

// Fails if the token has a role that this release does not know.
Result<wire::Principal> principal_of(const Grant& token);

}  // namespace microtome::access
