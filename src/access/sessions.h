// A session is the token of a person who has signed on. A gateway asks for it on a provider's word, and its
// own token says which groups it may give.
#pragma once

#include "access/scopes.h"

namespace microtome::access {

// Fails as `invalid`.
Result<> check_session_life(std::int64_t life_s);

// What the provider has said.
struct SessionOrder {
  std::string name;
  std::string subject;
  std::vector<std::string> groups;
  std::int64_t life_s = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SessionOrder, name, subject, groups, life_s)

// Fails as `denied` unless the token has a grant `sign-on`.
Result<> check_signs_on(const Grant& maker);

// It is in those of the order's groups that are among `standing` and that the maker may give. Fails as
// `denied` if there is none, or if `listed` has too many sessions.
Result<Grant> new_session(const Grant& maker, const SessionOrder& order, const std::vector<Group>& standing,
                          const std::vector<Grant>& listed, std::int64_t now_unix_s);

}  // namespace microtome::access
