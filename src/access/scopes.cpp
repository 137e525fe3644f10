#include "access/scopes.h"

#include <algorithm>

namespace microtome::access {
namespace {

constexpr std::size_t kMaxScopesBytes = 2048;  // As JSON. A whole token has at most 4,096, in base 64.

std::string scope_text(std::string_view role, std::string_view prefix) {
  return prefix.empty() ? std::string(role) : fmt::format("{}:{}", role, prefix);
}

Result<wire::Principal> parse_scopes(const std::vector<std::string>& texts) {
  wire::Principal who{.role = wire::Role::metrics, .scopes = {}, .identity_prefixes = {}};
  for (const std::string& text : texts) {
    const std::string word = text.substr(0, text.find(':'));
    const std::string prefix = text.substr(std::min(text.size(), word.size() + 1));
    if (word != kIdentity) {
      who.scopes.push_back({MT_TRY(parse_role(word)), prefix});
      who.role = std::max(who.role, who.scopes.back().role);
    }
    if (word == kIdentity || who.scopes.back().role >= wire::Role::admin)
      who.identity_prefixes.push_back(prefix);
  }
  if (who.scopes.empty()) return fail(Code::invalid, "a token needs a role");
  return who;
}

}  // namespace

Result<> set_scopes(Grant& token, const std::vector<std::string>& scopes) {
  if (dump(scopes).size() > kMaxScopesBytes || !std::ranges::all_of(scopes, is_plain_text))
    return fail(Code::invalid, "a token's grants have at most {} bytes and no control characters",
                kMaxScopesBytes);
  const wire::Principal who = MT_TRY(parse_scopes(scopes));
  if (who.role > wire::Role::admin) return fail(Code::invalid, "only nodes have that role");
  const bool manages = who.has_role(wire::Role::admin, "");
  const wire::Scope first = manages ? wire::Scope{wire::Role::admin, ""} : who.scopes.front();
  const bool single =
      who.scopes.size() == 1 &&
      (who.role == wire::Role::metrics || (who.role != wire::Role::add && who.sees_identity(first.prefix)));
  token.role = name_of(first.role);
  token.prefix = first.prefix;
  token.scopes = manages || single ? std::vector<std::string>() : scopes;
  return {};
}

std::vector<std::string> scopes_of(const Grant& token) {
  if (!token.scopes.empty()) return token.scopes;
  std::vector<std::string> scopes{scope_text(token.role, token.prefix)};
  if (token.linked_version == 0 && (token.role == "read" || token.role == "ingest"))
    scopes.push_back(scope_text(kIdentity, token.prefix));
  return scopes;
}

Result<wire::Principal> principal_of(const Grant& token) {
  wire::Principal who = MT_TRY(parse_scopes(scopes_of(token)));
  who.name = token.name;
  who.token_id = token.id;
  who.expires_unix_s = token.expires_unix_s;
  who.linked_version = token.linked_version;
  return who;
}

}  // namespace microtome::access
