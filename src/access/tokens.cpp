#include "access/tokens.h"

#include <openssl/crypto.h>

#include <array>
#include <jwt/jwt.hpp>

#include "access/certificates.h"

namespace microtome::access {
namespace {

using Texts = std::vector<std::string>;

constexpr std::size_t kMaxTokenBytes = 4096;

// Checked before the library parses anything, so that a stranger's bytes reach only the hash.
bool is_signed(const std::string& token, const std::string& key) {
  const auto dot = token.rfind('.');
  if (token.size() > kMaxTokenBytes || dot == std::string::npos) return false;
  const auto [digest, error] = jwt::HMACSign<jwt::algo::HS256>::sign(key, token.substr(0, dot));
  std::string expected = jwt::base64_encode(digest.data(), digest.size());
  expected.resize(jwt::base64_uri_encode(expected.data(), expected.size()));
  const std::string given = token.substr(dot + 1);
  return !error && given.size() == expected.size() &&
         CRYPTO_memcmp(given.data(), expected.data(), given.size()) == 0;
}

std::string notice_key(const std::string& key) { return "revoked " + key; }

}  // namespace

void to_json(Json& out, const Grant& grant) {
  out = {{"id", grant.id},
         {"name", grant.name},
         {"role", grant.role},
         {"prefix", grant.prefix},
         {"expires_unix_s", grant.expires_unix_s},
         {"revoked", grant.revoked}};
  if (!grant.plain()) out.update({{"grants", grant.scopes}, {"groups", grant.groups}});
  if (grant.is_session()) out["begun_by"] = grant.begun_by;
}

void from_json(const Json& in, Grant& grant) {
  grant = {.id = in.at("id"),
           .name = in.at("name"),
           .role = in.at("role"),
           .prefix = in.at("prefix"),
           .expires_unix_s = in.at("expires_unix_s"),
           .revoked = in.at("revoked"),
           .scopes = in.value("grants", Texts()),
           .groups = in.value("groups", Texts()),
           .begun_by = in.value("begun_by", "")};
}

Grant new_grant(const std::string& name, const std::string& role) {
  return {.id = random_hex(8), .name = name, .role = role};
}

Result<wire::Role> parse_role(std::string_view name) {
  const auto* found = std::ranges::find(wire::kRoleNames, name);
  if (found == wire::kRoleNames.end()) return fail(Code::invalid, "{:?} is not a role", name);
  return static_cast<wire::Role>(found - wire::kRoleNames.begin());
}

std::string sign_token(const Grant& grant, const std::string& key) {
  jwt::jwt_object token(jwt::params::algorithm("HS256"), jwt::params::secret(key));
  token.add_claim("jti", grant.id).add_claim("sub", grant.name);
  if (grant.plain() || grant.linked_version != 0) {
    token.add_claim("role", grant.role);
    if (!grant.groups.empty()) token.add_claim("groups", grant.groups);
    if (!grant.prefix.empty()) token.add_claim("prefix", grant.prefix);
  } else {
    // A node of release 0.7.2 refuses a token without a role. Gateways take tokens with equal prefixes to
    // read the same scans, and one without a prefix to read all. So this one differs with the rights.
    const std::string rights = dump(Json::array({grant.scopes, grant.groups}));
    token.add_claim("grants", grant.scopes).add_claim("groups", grant.groups);
    token.add_claim("prefix", fmt::format("/{:x}", std::hash<std::string>()(rights)));
  }
  if (grant.expires_unix_s != 0) token.add_claim("exp", grant.expires_unix_s);
  if (grant.linked_version != 0) token.add_claim("link", grant.linked_version);
  if (grant.is_session()) token.add_claim("begun_by", grant.begun_by);
  if (!grant.gateway.empty()) token.add_claim("gateway", grant.gateway);
  return token.signature();
}

Result<Grant> read_token(const std::string& token, const std::string& key) {
  if (token.empty()) return fail(Code::denied, "a token is required");
  if (!is_signed(token, key)) return fail(Code::denied, "the token is not from this cluster");
  std::error_code error;
  const auto decoded = jwt::decode(token, jwt::params::algorithms({"HS256"}), error, jwt::params::secret(key),
                                   jwt::params::verify(false));
  if (error) return fail(Code::denied, "the token is malformed");
  const Json& claims = decoded.payload().create_json_obj();
  return Grant{.id = claims.value("jti", ""),
               .name = claims.value("sub", ""),
               .role = claims.value("role", ""),
               .prefix = claims.contains("role") ? claims.value("prefix", "") : "",
               .expires_unix_s = claims.value("exp", std::int64_t{0}),
               .linked_version = claims.value("link", std::uint64_t{0}),
               .scopes = claims.value("grants", Texts()),
               .groups = claims.value("groups", Texts()),
               .begun_by = claims.value("begun_by", ""),
               .gateway = claims.value("gateway", "")};
}

std::string sign_notice(const Grant& grant, const std::string& key) {
  return sign_token(grant, notice_key(key));
}

Result<Grant> read_notice(const std::string& notice, const std::string& key) {
  auto grant = read_token(notice, notice_key(key));
  if (!grant) return fail(Code::invalid, "the notice is not from this cluster");
  grant->revoked = true;
  return grant;
}

std::int64_t unix_seconds() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now().time_since_epoch())
      .count();
}

}  // namespace microtome::access
