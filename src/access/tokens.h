// Tokens: JSON Web Tokens signed with the cluster's key, which any node checks by itself.
#pragma once

#include <cstdint>
#include <string>

#include "base/json.h"
#include "wire/rpc.h"

namespace microtome::access {

inline constexpr std::size_t kMaxNameBytes = 255;

// What a token allows. It is not secret, and does not contain the token.
struct Grant {
  std::string id;
  std::string name;  // Whom the logs name.
  std::string role;  // metrics, add, read, ingest, admin or node
  std::string prefix;
  std::int64_t expires_unix_s = 0;  // 0 is never.
  bool revoked = false;
  // As in wire::Principal. A link has the id of the token that made it, so it is revoked with that token, and
  // no book lists it.
  std::uint64_t linked_version = 0;
  // See scopes.h. If there are any, they alone count, and `role` and `prefix` repeat the first for listings.
  // Otherwise the token has that role on that prefix, and sees patients' identity there.
  std::vector<std::string> scopes{};
  bool session = false;  // It is from a sign-in. See signon/sessions.h.

  bool operator==(const Grant&) const = default;
  // A session does not count, since it may end at any moment.
  [[nodiscard]] bool manages() const { return role == "admin" && prefix.empty() && !session; }
  [[nodiscard]] bool expired(std::int64_t now_unix_s) const {
    return expires_unix_s != 0 && now_unix_s >= expires_unix_s;
  }
};
void to_json(Json& out, const Grant& grant);
void from_json(const Json& in, Grant& grant);

// With a fresh id, and no prefix or expiry.
Grant new_grant(const std::string& name, const std::string& role);

Result<wire::Role> parse_role(std::string_view name);

std::string sign_token(const Grant& grant, const std::string& key);

// Checks the signature alone. Fails as `denied`.
Result<Grant> read_token(const std::string& token, const std::string& key);

// A notice says that a grant is revoked. It is signed, so anyone may carry it to a node, and is no token.
std::string sign_notice(const Grant& grant, const std::string& key);
Result<Grant> read_notice(const std::string& notice, const std::string& key);

std::int64_t unix_seconds();

}  // namespace microtome::access
