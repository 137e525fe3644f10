#include "signon/id_token.h"

#include <cjose/cjose.h>
#include <gtest/gtest.h>

namespace microtome::signon {
namespace {

constexpr std::int64_t kNow = 1'800'000'000;

struct Signer {
  [[nodiscard]] Json published(bool whole = false) const {
    const std::unique_ptr<char, decltype(&std::free)> text(cjose_jwk_to_json(key.get(), whole, nullptr),
                                                           std::free);
    return Json::parse(text.get());
  }

  [[nodiscard]] std::string sign(const Json& changes = Json::object()) const {
    Json claims{{"iss", "https://id"}, {"aud", "ours"}, {"sub", "7"}, {"iat", kNow}, {"exp", kNow + 300}};
    claims.merge_patch(changes);
    const std::string text = dump(claims);
    cjose_header_t* header = cjose_header_new(nullptr);
    cjose_header_set(header, "alg", algorithm, nullptr);
    cjose_jws_t* jws = cjose_jws_sign(key.get(), header, reinterpret_cast<const std::uint8_t*>(text.data()),
                                      text.size(), nullptr);
    const char* compact = "";
    EXPECT_TRUE(cjose_jws_export(jws, &compact, nullptr));
    std::string token = compact;
    cjose_jws_release(jws);
    cjose_header_release(header);
    return token;
  }

  Signer(const char* name, cjose_jwk_t* made) : algorithm(name), key(made, cjose_jwk_release) {}
  const char* algorithm;
  std::shared_ptr<cjose_jwk_t> key;
};

class IdToken : public testing::Test {
 protected:
  [[nodiscard]] std::string verdict(const std::string& token) const {
    const auto claims = verify_id_token(token, keys, {.issuer = "https://id", .client_id = "ours"}, kNow);
    return claims ? "good" : claims.error().message.substr(std::string("the provider's ID token ").size());
  }

  const Signer rsa{"RS256", cjose_jwk_create_RSA_random(2048, nullptr, 0, nullptr)};
  const Signer curve{"ES256", cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr)};
  Json keys = Json::array({{{"kty", "unknown"}}, rsa.published(), curve.published()});
};

TEST_F(IdToken, NeedsTheRightIssuerAudienceAndDate) {
  const std::vector<std::pair<Json, std::string>> cases{
      {{{"aud", {"ours"}}, {"iat", kNow + 30}}, "good"},
      {{{"aud", {"theirs", "ours"}}, {"azp", "ours"}}, "good"},
      {{{"iss", "https://id/"}}, "is from another issuer"},
      {{{"aud", "theirs"}, {"azp", "ours"}}, "is for another audience"},
      {{{"aud", {"theirs", "ours"}}}, "is for another audience"},
      {{{"azp", "theirs"}}, "is for another audience"},
      {{{"aud", nullptr}}, "is for another audience"},
      {{{"exp", kNow - 60}}, "has expired"},
      {{{"exp", nullptr}}, "has expired"},
      {{{"exp", "never"}}, "has expired"},
      {{{"iat", kNow + 61}}, "is not valid yet"},
      {{{"nbf", kNow + 61}}, "is not valid yet"},
      {{{"sub", nullptr}}, "has no subject"}};
  for (const auto& [changes, expected] : cases) EXPECT_EQ(verdict(rsa.sign(changes)), expected) << changes;
}

TEST_F(IdToken, NeedsTheSignatureOfAPublishedPublicKey) {
  EXPECT_EQ(verdict(curve.sign()), "good");
  const Signer stranger{"ES256", cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr)};
  EXPECT_EQ(verdict(stranger.sign()), "has a wrong signature");
  const std::string good = rsa.sign();
  const std::string other = rsa.sign({{"sub", "8"}});
  EXPECT_EQ(verdict(other.substr(0, other.rfind('.')) + good.substr(good.rfind('.'))),
            "has a wrong signature");
  const Signer shared{"HS256", cjose_jwk_create_oct_random(256, nullptr)};
  keys.push_back(shared.published(true));
  EXPECT_EQ(verdict(shared.sign()), "has no RSA or ECDSA signature");
  const std::string claims = good.substr(good.find('.'), good.rfind('.') - good.find('.') + 1);
  for (const std::string& bad :
       {"eyJhbGciOiJub25lIn0" + claims, std::string(), std::string("..")})  // No `alg`.
    EXPECT_NE(verdict(bad), "good");
}

}  // namespace
}  // namespace microtome::signon
