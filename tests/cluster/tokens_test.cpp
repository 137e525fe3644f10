#include <gtest/gtest.h>

#include <jwt/base64.hpp>

#include "access/token_book.h"
#include "cluster/scratch.h"

namespace microtome::cluster {
namespace {

constexpr const char* kKey = "0123456789abcdef0123456789abcdef";

TEST(Tokens, CarryTheirGrant) {
  const access::Grant grant{"id", "Åsa \"x\"", "ingest", "trial-7.", 4'000'000'000};
  EXPECT_EQ(access::read_token(access::sign_token(grant, kKey), kKey), grant);
}

TEST(Tokens, AnyChangeOrCutIsRefused) {
  const std::string token = access::sign_token(access::new_grant("ann", "read"), kKey);
  EXPECT_FALSE(access::read_token(token, "another cluster's key"));
  for (std::size_t at = 0; at < token.size(); ++at) {
    std::string changed = token;
    changed[at] ^= 1;
    EXPECT_EQ(access::read_token(changed, kKey).error().code, Code::denied);
    EXPECT_EQ(access::read_token(token.substr(0, at), kKey).error().code, Code::denied);
  }
}

TEST(Tokens, ANoticeIsNoTokenAndATokenNoNotice) {
  access::Grant grant{"id", "ann", "admin", "trial-", 4'000'000'000};
  const std::string notice = access::sign_notice(grant, kKey);
  EXPECT_FALSE(access::read_token(notice, kKey));
  EXPECT_FALSE(access::read_notice(access::sign_token(grant, kKey), kKey));
  EXPECT_FALSE(access::read_notice(notice, "another cluster's key"));
  grant.revoked = true;
  EXPECT_EQ(access::read_notice(notice, kKey), grant);
}

TEST(TokenBook, RefusesExpiredAndRevokedTokensAfterARestart) {
  const Scratch scratch;
  access::Grant grant = access::new_grant("ann", "ingest");
  const std::string token = access::sign_token(grant, kKey);
  access::TokenBook book(scratch.path / "book", kKey, {grant});
  EXPECT_EQ(book.authenticate(token)->rights, wire::Role::ingest);
  EXPECT_FALSE(
      book.authenticate(access::sign_token({"old", "bo", "read", "", access::unix_seconds() - 1}, kKey)));

  const access::Grant before = grant;
  grant.revoked = true;
  ASSERT_TRUE(book.merge({grant}));
  EXPECT_FALSE(access::TokenBook(scratch.path / "book", kKey, {before}).authenticate(token));
}

TEST(TokenBook, LearnsOfAUsersTokenFromItsUse) {
  const Scratch scratch;
  const access::Grant ann = access::new_grant("ann", "read");
  access::TokenBook book(scratch.path / "book", kKey, {});
  EXPECT_TRUE(book.authenticate(access::sign_token(access::new_grant("node 3", "node"), kKey)));
  EXPECT_TRUE(book.authenticate(access::sign_token(ann, kKey)));
  EXPECT_EQ(book.grants(), std::vector{ann});
  ASSERT_TRUE(book.merge({ann}));
  EXPECT_EQ(access::TokenBook(scratch.path / "book", kKey, {}).grants(), std::vector{ann});
}

TEST(TokenBook, ALinkReadsOneScanAndEndsWithTheTokenThatMadeIt) {
  const Scratch scratch;
  access::Grant ann = access::new_grant("ann", "admin");
  const std::string link = access::sign_token(
      {.id = ann.id, .name = "ann", .role = "read", .prefix = "ct-1", .linked_version = 3}, kKey);
  access::TokenBook book(scratch.path / "book", kKey, {});
  const wire::Principal who = book.authenticate(link).value();
  EXPECT_TRUE(book.grants().empty());  // Or the book would list Ann's token as a reader's.
  EXPECT_EQ(who.linked_version, 3);
  EXPECT_TRUE(who.may_touch("ct-1"));
  EXPECT_FALSE(who.may_touch("ct-10"));
  EXPECT_TRUE(who.may_call("scan.open", wire::Role::read));
  EXPECT_FALSE(who.may_call("scan.list", wire::Role::read));
  EXPECT_FALSE(who.may_call("token.scrape", wire::Role::metrics));
  ann.revoked = true;
  book.absorb({ann});
  EXPECT_FALSE(book.authenticate(link));
}

Json claims_of(const std::string& token) {
  const std::size_t start = token.find('.') + 1;
  const std::string coded = token.substr(start, token.rfind('.') - start);
  return Json::parse(jwt::base64_uri_decode(coded.data(), coded.size()));
}

// A node of 0.7.2 knows only `role` and `prefix`, and its gateway shares work among tokens with one `prefix`.
TEST(Tokens, AnEarlierReleaseFindsNoRightsInANewOne) {
  using Texts = std::vector<std::string>;
  std::set<std::string> prefixes;
  const std::vector<std::pair<Texts, Texts>> forms{
      {{"add"}, {}}, {{"add:a"}, {}}, {{"read:a", "admin:b"}, {}}, {{"read"}, {"g"}}, {{}, {"g"}}};
  for (const auto& [scopes, groups] : forms) {
    access::Grant grant = access::new_grant("ann", "");
    ASSERT_TRUE(access::set_rights(grant, scopes, groups));
    const std::string token = access::sign_token(grant, kKey);
    const Json claims = claims_of(token);
    EXPECT_FALSE(claims.contains("role"));
    EXPECT_TRUE(claims.at("prefix").get<std::string>().starts_with('/'));
    EXPECT_TRUE(prefixes.insert(claims.at("prefix").get<std::string>()).second);
    EXPECT_EQ(access::read_token(token, kKey), grant);
    EXPECT_FALSE(grant.manages());
  }
}

TEST(Tokens, TheLargestThatCanBeMadeIsAccepted) {
  access::Grant grant = access::new_grant(std::string(255, '"'), "");
  grant.expires_unix_s = INT64_MAX;
  std::vector<std::string> scopes{"read:a"};
  while (access::set_rights(grant, scopes, {})) scopes.emplace_back("read:a");
  EXPECT_GT(grant.scopes.size(), 200);
  EXPECT_EQ(access::read_token(access::sign_token(grant, kKey), kKey), grant);
}

TEST(TokenBook, AGroupKeepsItsLatestGrantsInAnyOrderAndAfterARestart) {
  const Scratch scratch;
  const access::Grant ann{.id = "1", .name = "ann", .scopes = {"add:c"}, .groups = {"g", "unknown"}};
  const access::Group wide{"g", {"read"}, 1};
  const access::Group narrow{"g", {"read:a", "later-role:b"}, 2};
  access::TokenBook one(scratch.path / "one", kKey, {ann});
  access::TokenBook other(scratch.path / "other", kKey, {ann});
  ASSERT_TRUE(one.merge({}, {wide}));
  ASSERT_TRUE(other.merge({}, {narrow}));
  EXPECT_NE(one.digest(), other.digest());
  ASSERT_TRUE(one.merge({}, {narrow}));
  ASSERT_TRUE(other.merge({}, {wide}));
  EXPECT_EQ(one.digest(), other.digest());
  const auto who =
      access::TokenBook(scratch.path / "other", kKey, {}).authenticate(access::sign_token(ann, kKey));
  EXPECT_EQ(who->rights.scopes, (std::vector<wire::Scope>{{wire::Role::add, "c"}, {wire::Role::read, "a"}}));
}

TEST(TokenBook, AMetricsTokenOnlyScrapes) {
  const Scratch scratch;
  access::TokenBook book(scratch.path / "book", kKey, {});
  const wire::Principal who =
      book.authenticate(access::sign_token(access::new_grant("scraper", "metrics"), kKey)).value();
  EXPECT_TRUE(who.may_call("token.scrape", wire::Role::metrics));
  EXPECT_FALSE(who.may_call("cluster.hello", wire::Role::read));
  EXPECT_FALSE(who.may_read());
}

TEST(TokenBook, KeepsOneOfTwoAdminsThatRevokeEachOther) {
  const Scratch scratch;
  std::vector admins{access::new_grant("ann", "admin"), access::new_grant("bo", "admin")};
  access::TokenBook book(scratch.path / "book", kKey, admins);
  for (access::Grant& admin : admins) {
    admin.revoked = true;
    EXPECT_TRUE(book.spares_an_admin({admin}));
  }
  EXPECT_TRUE(book.revoke({admins[0]}));
  EXPECT_FALSE(book.revoke({admins[1]}));
  EXPECT_FALSE(book.revoked(admins[1].id));
}

// A clock that is wrong for a while makes a token look long expired, and it is valid again afterwards.
TEST(TokenBook, ForgetsARevocationOnlyWhenItIsFull) {
  const Scratch scratch;
  const auto ended = [](std::size_t number, bool revoked) {
    return access::Grant{
        std::to_string(number), "ann", "read", "", static_cast<std::int64_t>(number), revoked};
  };
  access::TokenBook book(scratch.path / "book", kKey, {ended(1, true), ended(2, false)});
  EXPECT_EQ(book.grants(), std::vector{ended(1, true)});

  std::vector<access::Grant> more;
  for (std::size_t number = 3; number < access::TokenBook::kMaxGrants + 2; ++number)
    more.push_back(ended(number, true));
  ASSERT_TRUE(book.merge(more));
  EXPECT_EQ(book.grants().size(), access::TokenBook::kMaxGrants - 1);
  EXPECT_FALSE(book.revoked("1"));
  EXPECT_TRUE(book.revoked("3"));
}

TEST(TokenBook, MergesInAnyOrder) {
  const Scratch scratch;
  const access::Grant ann = access::new_grant("ann", "read");
  const access::Grant bo = access::new_grant("bo", "read");
  access::Grant revoked = ann;
  revoked.revoked = true;
  access::TokenBook one(scratch.path / "one", kKey, {ann, bo});
  access::TokenBook other(scratch.path / "other", kKey, {bo, revoked});
  EXPECT_NE(one.digest(), other.digest());
  ASSERT_TRUE(other.merge(one.grants()));
  ASSERT_TRUE(one.merge(other.grants()));
  EXPECT_EQ(one.digest(), other.digest());
  EXPECT_FALSE(one.authenticate(access::sign_token(ann, kKey)));
  EXPECT_TRUE(one.authenticate(access::sign_token(bo, kKey)));
}

}  // namespace
}  // namespace microtome::cluster
