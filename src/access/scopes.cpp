#include "access/scopes.h"

#include <algorithm>

namespace microtome::access {
namespace {

constexpr std::size_t kMaxTextBytes = 255;
constexpr std::size_t kMaxRightsBytes = 2048;  // As JSON. A whole token has at most 4,096, in base 64.

Result<wire::Scope> parse_scope(const std::string& text) {
  const std::size_t colon = text.find(':');
  return wire::Scope{names_sign_on(text) ? wire::Role::metrics : MT_TRY(parse_role(text.substr(0, colon))),
                     colon == std::string::npos ? "" : text.substr(colon + 1)};
}

Result<> check_text(std::string_view what, const std::string& text) {
  if (text.size() <= kMaxTextBytes && is_plain_text(text)) return {};
  return fail(Code::invalid, "{} has at most {} bytes and no control characters", what, kMaxTextBytes);
}

Result<> check_size(const Json& rights) {
  if (dump(rights).size() <= kMaxRightsBytes) return {};
  return fail(Code::invalid,
              "the grants of a token or a group take at most {} bytes; put some in a further group",
              kMaxRightsBytes);
}

}  // namespace

bool names_sign_on(std::string_view grant) { return grant.substr(0, grant.find(':')) == kSignOn; }

std::string scope_text(std::string_view role, std::string_view prefix) {
  return prefix.empty() ? std::string(role) : fmt::format("{}:{}", role, prefix);
}

Result<> check_name(std::string_view whose, const std::string& name) {
  if (name.empty()) return fail(Code::invalid, "a {} needs a name", whose);
  return check_text(fmt::format("a {}'s name", whose), name);
}

Result<> check_scopes(const std::vector<std::string>& texts) {
  for (const std::string& text : texts) {
    const wire::Scope scope = MT_TRY(parse_scope(text));
    if (scope.role > wire::Role::admin) return fail(Code::invalid, "only nodes have that role");
    // A script's unset variable must not open every scan.
    if (scope.prefix.empty() && text.contains(':'))
      return fail(Code::invalid, "the grant {:?} has an empty prefix", text);
    MT_TRY(check_text("a token's prefix", scope.prefix));
  }
  return check_size(texts);
}

std::vector<wire::Scope> parse_scopes(const std::vector<std::string>& texts) {
  std::vector<wire::Scope> scopes;
  for (const std::string& text : texts) {
    if (auto scope = parse_scope(text)) scopes.push_back(*std::move(scope));
  }
  return scopes;
}

Result<> set_rights(Grant& token, const std::vector<std::string>& scopes,
                    const std::vector<std::string>& groups) {
  if (scopes.empty() && groups.empty()) return fail(Code::invalid, "a token needs a role or a group");
  MT_TRY(check_scopes(scopes));
  MT_TRY(check_size(Json::array({scopes, groups})));
  std::vector<wire::Scope> own = parse_scopes(scopes);
  const wire::Scope everything{wire::Role::admin, ""};
  const bool manages = std::ranges::count(own, everything) > 0;
  if (manages) own = {everything};
  const bool plain = manages || (groups.empty() && own.size() == 1 && own[0].role != wire::Role::add &&
                                 own[0].role != wire::Role::mark && !names_sign_on(scopes[0]));
  token.role = plain ? name_of(own[0].role) : "";
  token.prefix = plain ? own[0].prefix : "";
  token.scopes = plain ? std::vector<std::string>() : scopes;
  token.groups = plain ? std::vector<std::string>() : groups;
  return {};
}

std::vector<std::string> scopes_of(const Grant& token) {
  return token.plain() ? std::vector{scope_text(token.role, token.prefix)} : token.scopes;
}

}  // namespace microtome::access
