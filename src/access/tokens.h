// Tokens: JSON Web Tokens signed with the cluster's key, which any node checks by itself.
#pragma once

#include <cstdint>
#include <string>

#include "base/json.h"
#include "wire/rpc.h"

namespace microtome::access {

// What a token allows. It is not secret, and does not contain the token.
struct Grant {
  std::string id;
  std::string name;  // Whom the logs name.
  // The plain form, which is all that release 0.7.2 knows: metrics, read, ingest, admin or node, on a prefix.
  std::string role;
  std::string prefix;
  std::int64_t expires_unix_s = 0;  // 0 is never.
  bool revoked = false;
  // As in wire::Principal. A link has the id of the token that made it, so it is revoked with that token, and
  // no book lists it.
  std::uint64_t linked_version = 0;
  // The other form, in which `role` and `prefix` are empty. See scopes.h.
  std::vector<std::string> scopes{};
  std::vector<std::string> groups{};
  std::string begun_by{};  // Of a session: the id of the gateway's token, with which it is revoked.
  // Of a presentation's link: its maker's `begun_by`, since a restored book may lack the maker. No book holds
  // it.
  std::string gateway{};

  bool operator==(const Grant&) const = default;
  [[nodiscard]] bool plain() const { return scopes.empty() && groups.empty(); }
  [[nodiscard]] bool is_session() const { return !begun_by.empty(); }
  [[nodiscard]] bool manages() const { return role == "admin" && prefix.empty(); }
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
