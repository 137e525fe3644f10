#include "signon/id_token.h"

#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/evp.h>
#include <openssl/rsa.h>

#include "signon/provider.h"

namespace microtome::signon {
namespace {

constexpr std::int64_t kNow = 1'800'000'000;

std::string bytes_of_number(const BIGNUM* number, int size) {
  std::string bytes(size == 0 ? BN_num_bytes(number) : size, '\0');
  BN_bn2binpad(number, reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(bytes.size()));
  return bytes;
}

class Key {
 public:
  explicit Key(std::size_t bits) : key_(EVP_PKEY_Q_keygen(nullptr, nullptr, "RSA", bits), EVP_PKEY_free) {}
  explicit Key(const char* curve)
      : key_(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", curve), EVP_PKEY_free),
        curve_(curve),
        size_((EVP_PKEY_get_bits(key_.get()) + 7) / 8) {}

  [[nodiscard]] Json published() const {
    if (curve_ == nullptr)
      return {{"kty", "RSA"}, {"n", part(OSSL_PKEY_PARAM_RSA_N)}, {"e", part(OSSL_PKEY_PARAM_RSA_E)}};
    return {{"kty", "EC"},
            {"crv", curve_},
            {"x", part(OSSL_PKEY_PARAM_EC_PUB_X)},
            {"y", part(OSSL_PKEY_PARAM_EC_PUB_Y)}};
  }

  [[nodiscard]] std::string sign(const Json& claims, const Json& header = {{"alg", "RS256"}}) const {
    const std::string text = to_base64url(dump(header)) + '.' + to_base64url(dump(claims));
    const std::string algorithm = header.at("alg");
    const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    EVP_PKEY_CTX* options = nullptr;
    EVP_DigestSignInit_ex(context.get(), &options, ("SHA" + algorithm.substr(2)).c_str(), nullptr, nullptr,
                          key_.get(), nullptr);
    if (algorithm.starts_with("PS")) {
      EVP_PKEY_CTX_set_rsa_padding(options, RSA_PKCS1_PSS_PADDING);
      EVP_PKEY_CTX_set_rsa_pss_saltlen(options, RSA_PSS_SALTLEN_DIGEST);
    }
    std::array<unsigned char, 512> signature{};
    std::size_t size = signature.size();
    EVP_DigestSign(context.get(), signature.data(), &size,
                   reinterpret_cast<const unsigned char*>(text.data()), text.size());
    if (curve_ == nullptr)
      return text + '.' + to_base64url({reinterpret_cast<const char*>(signature.data()), size});
    const unsigned char* der = signature.data();
    const std::unique_ptr<ECDSA_SIG, decltype(&ECDSA_SIG_free)> pair(
        d2i_ECDSA_SIG(nullptr, &der, static_cast<long>(size)), ECDSA_SIG_free);
    return text + '.' +
           to_base64url(bytes_of_number(ECDSA_SIG_get0_r(pair.get()), size_) +
                        bytes_of_number(ECDSA_SIG_get0_s(pair.get()), size_));
  }

 private:
  [[nodiscard]] std::string part(const char* name) const {
    BIGNUM* number = nullptr;
    EVP_PKEY_get_bn_param(key_.get(), name, &number);
    const std::string bytes = bytes_of_number(number, size_);
    BN_free(number);
    return to_base64url(bytes);
  }

  std::shared_ptr<EVP_PKEY> key_;
  const char* curve_ = nullptr;
  int size_ = 0;  // Of a curve's numbers.
};

const Key& rsa() {
  static const Key key(2048);
  return key;
}

// A null in `changes` removes a claim.
Json claims_with(const Json& changes = Json::object()) {
  Json claims{{"iss", "https://id"}, {"aud", "us"},       {"sub", "7"},
              {"iat", kNow},         {"exp", kNow + 300}, {"nonce", "n"}};
  claims.merge_patch(changes);
  return claims;
}

std::string verdict(const std::string& token, const Json& keys = Json::array({rsa().published()})) {
  const Result<Json> claims = verify_id_token(token, keys, {"https://id", "us", "n", kNow});
  return claims ? "good" : claims.error().message;
}

TEST(IdToken, HasTheRightIssuerAudienceTimesAndNonce) {
  const std::vector<std::pair<Json, const char*>> cases{
      {Json::object(), "good"},
      {{{"iss", "https://id/"}}, "another issuer"},
      {{{"iss", nullptr}}, "another issuer"},
      {{{"aud", Json::array({"us"})}, {"azp", "us"}}, "good"},
      {{{"aud", "them"}}, "another audience"},
      {{{"aud", nullptr}}, "another audience"},
      {{{"aud", Json::array({"us", "them"})}, {"azp", "us"}}, "another audience"},
      {{{"azp", "them"}}, "another audience"},
      {{{"exp", kNow - 59}}, "good"},
      {{{"exp", kNow - 60}}, "expired"},
      {{{"exp", nullptr}}, "expired"},
      {{{"exp", "never"}}, "expired"},
      {{{"iat", kNow + 61}}, "not valid yet"},
      {{{"iat", nullptr}}, "not valid yet"},
      {{{"nbf", kNow + 60}}, "good"},
      {{{"nbf", kNow + 61}}, "not valid yet"},
      {{{"nonce", "m"}}, "another sign-on"},
      {{{"nonce", nullptr}}, "another sign-on"},
      {{{"sub", 7}}, "no subject"}};
  for (const auto& [changes, expected] : cases) {
    const std::string said = verdict(rsa().sign(claims_with(changes)));
    EXPECT_TRUE(said.contains(expected)) << changes << ": " << said;
  }
}

TEST(IdToken, IsSignedByAKeyThatIsPublishedNow) {
  const Key retired("P-256");
  const std::map<std::string, Key> signers{
      {"RS256", rsa()},        {"RS384", rsa()},        {"RS512", rsa()},
      {"PS256", rsa()},        {"PS384", rsa()},        {"PS512", rsa()},
      {"ES256", Key("P-256")}, {"ES384", Key("P-384")}, {"ES512", Key("P-521")}};
  for (const auto& [algorithm, key] : signers) {
    const std::string token = key.sign(claims_with(), {{"alg", algorithm}});
    Json keys = Json::array({7, {{"kty", "RSA"}}, {{"kty", "EC"}, {"x", "!"}}, retired.published()});
    EXPECT_TRUE(verdict(token, keys).contains("wrong signature")) << algorithm;
    keys.push_back(key.published());
    EXPECT_EQ(verdict(token, keys), "good") << algorithm;
    const std::string other = key.sign(claims_with({{"sub", "8"}}), {{"alg", algorithm}});
    const std::string mixed = other.substr(0, other.rfind('.')) + token.substr(token.rfind('.'));
    EXPECT_TRUE(verdict(mixed, keys).contains("wrong signature")) << algorithm;
  }
}

TEST(IdToken, NeedsAStrongKeyThatIsMeantForIt) {
  for (const Json& purpose : {Json{{"use", "enc"}}, Json{{"alg", "PS256"}}}) {
    Json key = rsa().published();
    key.update(purpose);
    EXPECT_TRUE(verdict(rsa().sign(claims_with()), Json::array({key})).contains("wrong signature"));
  }
  const Key weak(1024);
  EXPECT_TRUE(verdict(weak.sign(claims_with()), Json::array({weak.published()})).contains("wrong signature"));
  EXPECT_TRUE(verdict(rsa().sign(claims_with(), {{"alg", "HS256"}})).contains("no RSA or ECDSA"));
  EXPECT_TRUE(
      verdict(rsa().sign(claims_with(), {{"alg", "RS256"}, {"crit", {"b64"}}})).contains("extension"));
  const std::string body = '.' + to_base64url(dump(claims_with())) + '.';
  EXPECT_TRUE(verdict(to_base64url(R"({"alg":"none"})") + body).contains("no RSA or ECDSA"));
  EXPECT_TRUE(verdict(to_base64url(R"({"alg":"RS256"})") + body).contains("wrong signature"));
  for (const char* junk : {"", "..", "a.b.c", "a.b.c.d.e", "=.=.="})
    EXPECT_TRUE(verdict(junk).contains("malformed")) << junk;
}

TEST(Provider, ReadsAPersonFromTheClaimsThatItIsToldOf) {
  const Provider provider{.user_claim = "upn", .groups_claim = "roles"};
  using Groups = std::vector<std::string>;
  EXPECT_EQ(provider.person_of({{"upn", "ann"}, {"roles", {"a", 1, "b"}}})->groups, Groups({"a", "b"}));
  EXPECT_EQ(provider.person_of({{"upn", "ann"}, {"roles", "a"}})->groups, Groups{"a"});
  EXPECT_EQ(provider.person_of({{"upn", "ann"}, {"groups", "a"}})->groups, Groups());
  EXPECT_FALSE(provider.person_of({{"preferred_username", "ann"}}));
  EXPECT_FALSE(provider.person_of({{"upn", "ann"}, {"_claim_names", {{"roles", "elsewhere"}}}}));
}

TEST(Provider, RefusesADescriptionThatIsUnsafeOrMisspelt) {
  const Json good{{"issuer", "https://id"}, {"client_id", "us"}};
  EXPECT_TRUE(Provider::parse(good));
  for (const Json& change : {Json{{"issuer", "http://id"}}, Json{{"client_id", ""}}, Json{{"secret", "s"}},
                             Json{{"scope", "profile"}}, Json{{"session_s", 0}}, Json{{"session_s", "1h"}}}) {
    Json written = good;
    written.update(change);
    EXPECT_FALSE(Provider::parse(written)) << change;
  }
}

}  // namespace
}  // namespace microtome::signon
