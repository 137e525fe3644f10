#include "access/sessions.h"

#include <algorithm>

namespace microtome::access {
namespace {

constexpr std::int64_t kLongestLifeS = 7LL * 24 * 3600;
constexpr std::ptrdiff_t kMostOfPerson = 100;
constexpr std::ptrdiff_t kMostSessions = 5000;  // They leave half of the book to other tokens.

bool gives(const Grant& maker, const std::string& group) {
  return std::ranges::any_of(maker.scopes, [&](const std::string& text) {
    return text == kSignOn || text == scope_text(kSignOn, group);
  });
}

Result<> check_count(const std::string& name, const std::vector<Grant>& listed) {
  const auto own = [&](const Grant& grant) { return grant.is_session() && grant.name == name; };
  if (std::ranges::count_if(listed, own) >= kMostOfPerson)
    return fail(Code::denied, "{} has the limit of {} sessions; wait for one to expire", dump(name),
                kMostOfPerson);
  if (std::ranges::count_if(listed, &Grant::is_session) >= kMostSessions)
    return fail(Code::denied, "the cluster has its limit of {} sessions", kMostSessions);
  return {};
}

}  // namespace

Result<> check_session_life(std::int64_t life_s) {
  if (life_s >= 1 && life_s <= kLongestLifeS) return {};
  return fail(Code::invalid, "a session lasts from a second to 7 days");
}

Result<> check_signs_on(const Grant& maker) {
  if (std::ranges::any_of(maker.scopes, names_sign_on)) return {};
  return fail(Code::denied, "the gateway's token lacks the grant {}", kSignOn);
}

Result<Grant> new_session(const Grant& maker, const SessionOrder& order, const std::vector<Group>& standing,
                          const std::vector<Grant>& listed, std::int64_t now_unix_s) {
  MT_TRY(check_name("person", order.name));
  MT_TRY(check_name("subject", order.subject));
  MT_TRY(check_session_life(order.life_s));
  std::vector<std::string> groups;
  for (const Group& group : standing) {
    if (std::ranges::count(order.groups, group.name) > 0 && gives(maker, group.name))
      groups.push_back(group.name);
  }
  if (groups.empty()) return fail(Code::denied, "{} is in no group that has access here", dump(order.name));
  MT_TRY(check_count(order.name, listed));
  Grant session = new_grant(order.name, "");
  MT_TRY(set_rights(session, {}, groups));
  session.expires_unix_s = now_unix_s + order.life_s;
  session.begun_by = maker.id;
  return session;
}

}  // namespace microtome::access
