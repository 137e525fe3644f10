#include "access/sessions.h"

#include <gtest/gtest.h>

#include "access/token_book.h"

namespace microtome::access {
namespace {

using Texts = std::vector<std::string>;

constexpr const char* kKey = "key";

std::vector<Group> groups() {
  return {{"it", {"admin"}, 1}, {"lab", {"read:lab-"}, 1}, {"lab-2", {"read"}, 1}};
}

Grant gateway_with(const Texts& grants) {
  Grant gateway = new_grant("gateway", "");
  set_rights(gateway, grants, {}).value();
  return gateway;
}

Result<Grant> session_by(const Grant& maker, const std::vector<Grant>& listed = {}) {
  return new_session(maker, {"ann", "7", {"lab", "lab-2", "it", "choir"}, 60}, groups(), listed,
                     unix_seconds());
}

TEST(Sessions, HaveOnlyTheGroupsThatTheirGatewayMayGive) {
  EXPECT_EQ(session_by(gateway_with({"sign-on"}))->groups, Texts({"it", "lab", "lab-2"}));
  EXPECT_EQ(session_by(gateway_with({"sign-on:lab", "sign-on:choir"}))->groups, Texts{"lab"});
  EXPECT_FALSE(session_by(gateway_with({"sign-on:choir"})));
  EXPECT_FALSE(check_signs_on(gateway_with({"admin"})));
  EXPECT_FALSE(session_by(gateway_with({"sign-on"}))->manages());
}

TEST(Sessions, AreLimitedForEachPersonAndInAll) {
  const Grant gateway = gateway_with({"sign-on"});
  Grant listed = session_by(gateway).value();
  EXPECT_TRUE(session_by(gateway, std::vector(99, listed)));
  EXPECT_FALSE(session_by(gateway, std::vector(100, listed)));
  listed.name = "bo";
  EXPECT_TRUE(session_by(gateway, std::vector(4999, listed)));
  EXPECT_FALSE(session_by(gateway, std::vector(5000, listed)));
}

TEST(Sessions, EndWithTheirLinksOnceTheGatewaysTokenIsRevoked) {
  Grant gateway = gateway_with({"sign-on"});
  TokenBook book("", kKey, {gateway});
  book.absorb({}, groups());
  const Grant session = session_by(gateway).value();
  const Grant link{.id = session.id, .name = "ann", .role = "read", .prefix = "lab-1", .linked_version = 1};
  for (const Grant& token : {session, link}) EXPECT_TRUE(book.authenticate(sign_token(token, kKey)));
  EXPECT_FALSE(book.authenticate(sign_token(gateway, kKey))->may_read());
  gateway.revoked = true;
  book.absorb({gateway});
  for (const Grant& token : {session, link}) EXPECT_FALSE(book.authenticate(sign_token(token, kKey)));
}

TEST(Sessions, LeaveTheBookAnHourAfterTheyExpire) {
  Grant session = session_by(gateway_with({"sign-on"})).value();
  session.revoked = true;
  TokenBook book("", kKey, {session});
  for (const std::int64_t after_s : {3000, 3700}) {
    book.set_time(1000 * (session.expires_unix_s + after_s));
    book.absorb({});
    EXPECT_EQ(book.find(session.id).has_value(), after_s == 3000);
  }
}

}  // namespace
}  // namespace microtome::access
