// What a cluster knows of its OpenID provider, and which grants the provider's groups have.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/json.h"

namespace microtome::signon {

// From the provider's discovery document.
struct Endpoints {
  std::string authorization_endpoint;
  std::string token_endpoint;
  std::string jwks_uri;
  std::string userinfo_endpoint;  // May be empty.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Endpoints, authorization_endpoint, token_endpoint, jwks_uri,
                                                userinfo_endpoint)

// docs/sign-on.md describes the fields.
struct Provider {
  std::string issuer;
  std::string client_id;
  std::string client_secret;
  std::string ca_pem;
  std::string scope = "openid profile";
  std::string user_claim = "preferred_username";
  std::string groups_claim = "groups";
  std::map<std::string, std::vector<std::string>> groups;
  std::int64_t session_s = 12LL * 3600;
  std::int64_t check_s = 180;
  std::int64_t outage_s = 1800;
  Endpoints endpoints;

  // Reads what an admin wrote. Fails as `invalid` for an unknown field or a bad value.
  static Result<Provider> parse(const Json& written);

  // The grants of all the groups that the claims name, sorted.
  [[nodiscard]] std::vector<std::string> grants_for(const Json& claims) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Provider, issuer, client_id, client_secret, ca_pem, scope,
                                                user_claim, groups_claim, groups, session_s, check_s,
                                                outage_s, endpoints)

// Fails as `invalid` unless it is an https URL, or an http URL of loopback.
Result<> check_url(std::string_view what, const std::string& text);

}  // namespace microtome::signon
