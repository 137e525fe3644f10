// An OpenID provider, as a gateway uses it. See docs/sign-on.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/json.h"

namespace microtome::signon {

// Who the provider says has signed on.
struct Person {
  std::string name;
  std::string subject;  // The provider's own id for them.
  std::vector<std::string> groups;
};

// It remembers nothing: each call reads the provider's endpoints and keys anew, and the caller carries what
// the next step needs. So any gateway can end what another began. The calls block, and are thread-safe. They
// fail as `unavailable` if the provider does not answer, and as `denied` if it refuses.
struct Provider {
  std::string issuer;
  std::string client_id;
  std::string client_secret{};  // Empty for a public client.
  std::string scope = "openid profile";
  std::string user_claim = "preferred_username";
  std::string groups_claim = "groups";
  std::string ca_file{};
  std::int64_t session_s = 12LL * 3600;

  // Fails as `invalid`.
  static Result<Provider> parse(const Json& written);

  // The code flow with PKCE, for a page. It gives the `url` to visit, its `state`, and the `verifier`.
  [[nodiscard]] Result<Json> begin(const std::string& redirect_uri) const;
  [[nodiscard]] Result<Person> finish(const std::string& code, const std::string& verifier,
                                      const std::string& redirect_uri) const;

  // The device flow (RFC 8628), for a program. It gives the `url` to visit, the `user_code` to enter there,
  // the `device_code`, `interval_s` and `expires_s`.
  [[nodiscard]] Result<Json> begin_device() const;
  struct Polled {
    std::optional<Person> person;  // Absent until they have answered.
    bool slow_down = false;
  };
  [[nodiscard]] Result<Polled> poll(const std::string& device_code) const;

  // Fails as `denied` if the claims lack a name.
  [[nodiscard]] Result<Person> person_of(const Json& claims) const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Provider, issuer, client_id, client_secret, scope, user_claim,
                                                groups_claim, ca_file, session_s)

}  // namespace microtome::signon
