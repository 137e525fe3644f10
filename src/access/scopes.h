// Grants as users write them, ROLE or ROLE:PREFIX, and the groups that give them a name.
#pragma once

#include "access/tokens.h"

namespace microtome::access {

// A token that names a group has the group's present scopes. A removed group has none.
struct Group {
  std::string name;
  std::vector<std::string> grants;
  std::int64_t stamp_ms = 0;  // Of two with one name, the later wins.

  bool operator==(const Group&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Group, name, grants, stamp_ms)

// The grant `sign-on` or `sign-on:GROUP` lets a gateway begin sessions. On scans it is the role metrics.
inline constexpr std::string_view kSignOn = "sign-on";
bool names_sign_on(std::string_view grant);

std::string scope_text(std::string_view role, std::string_view prefix);

// Fails as `invalid` if the name or a grant is not fit for a token or a group.
Result<> check_name(std::string_view whose, const std::string& name);
Result<> check_scopes(const std::vector<std::string>& texts);

// Leaves out those with a role that this release does not know.
std::vector<wire::Scope> parse_scopes(const std::vector<std::string>& texts);

// Gives a token exactly these rights, in the plain form if that says the same. Fails as `invalid`.
Result<> set_rights(Grant& token, const std::vector<std::string>& scopes,
                    const std::vector<std::string>& groups);

// What a token of either form allows, apart from its groups.
std::vector<std::string> scopes_of(const Grant& token);

}  // namespace microtome::access
