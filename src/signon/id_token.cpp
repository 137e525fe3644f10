#include "signon/id_token.h"

#include <openssl/core_names.h>
#include <openssl/ec.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/param_build.h>
#include <openssl/rsa.h>

#include <algorithm>
#include <jwt/base64.hpp>

#include "signon/fetch.h"

namespace microtome::signon {
namespace {

constexpr std::int64_t kClockSlackS = 60;
constexpr int kLeastRsaBits = 2048;  // RFC 7518, 3.3.

struct Algorithm {
  std::string_view name;
  const char* digest;
  const char* curve = nullptr;  // Null for RSA.
};

// No others, since a published key proves nothing as an HMAC's secret.
constexpr auto kAlgorithms = std::to_array<Algorithm>({{"RS256", "SHA256"},
                                                       {"RS384", "SHA384"},
                                                       {"RS512", "SHA512"},
                                                       {"PS256", "SHA256"},
                                                       {"PS384", "SHA384"},
                                                       {"PS512", "SHA512"},
                                                       {"ES256", "SHA256", "P-256"},
                                                       {"ES384", "SHA384", "P-384"},
                                                       {"ES512", "SHA512", "P-521"}});

template <class T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

std::unexpected<Error> refused(std::string_view why) {
  return fail(Code::denied, "the provider's ID token {}", why);
}

// Empty if it is malformed.
std::string from_base64url(std::string text) {
  std::ranges::replace(text, '-', '+');
  std::ranges::replace(text, '_', '/');
  text.erase(text.find_last_not_of('=') + 1);
  const std::size_t size = text.size() * 3 / 4;
  text.resize((text.size() + 3) / 4 * 4, '=');
  std::string bytes(text.size(), '\0');
  const int decoded =
      EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  return bytes.substr(0, decoded < 0 ? 0 : size);
}

const unsigned char* start_of(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

BIGNUM* number_of(std::string_view bytes) {
  return BN_bin2bn(start_of(bytes), static_cast<int>(bytes.size()), nullptr);
}

// Null unless the JSON Web Key is for signatures by that algorithm.
Owned<EVP_PKEY> key_for(const Algorithm& algorithm, const Json& key) {
  const auto allows = [&](const char* name, std::string_view value) {
    return !key.contains(name) || text_in(key, name) == value;
  };
  const auto part = [&](const char* name) { return from_base64url(text_in(key, name)); };
  const char* type = algorithm.curve == nullptr ? "RSA" : "EC";
  if (text_in(key, "kty") != type || !allows("use", "sig") || !allows("alg", algorithm.name))
    return {nullptr, EVP_PKEY_free};
  const Owned<OSSL_PARAM_BLD> builder(OSSL_PARAM_BLD_new(), OSSL_PARAM_BLD_free);
  const Owned<BIGNUM> modulus(number_of(part("n")), BN_free);
  const Owned<BIGNUM> exponent(number_of(part("e")), BN_free);
  const std::string point = '\x04' + part("x") + part("y");
  if (algorithm.curve == nullptr) {
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_N, modulus.get());
    OSSL_PARAM_BLD_push_BN(builder.get(), OSSL_PKEY_PARAM_RSA_E, exponent.get());
  } else {
    OSSL_PARAM_BLD_push_utf8_string(builder.get(), OSSL_PKEY_PARAM_GROUP_NAME, algorithm.curve, 0);
    OSSL_PARAM_BLD_push_octet_string(builder.get(), OSSL_PKEY_PARAM_PUB_KEY, point.data(), point.size());
  }
  const Owned<OSSL_PARAM> params(OSSL_PARAM_BLD_to_param(builder.get()), OSSL_PARAM_free);
  const Owned<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new_from_name(nullptr, type, nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* made = nullptr;
  const bool strong = algorithm.curve != nullptr || BN_num_bits(modulus.get()) >= kLeastRsaBits;
  if (strong && EVP_PKEY_fromdata_init(context.get()) == 1)
    EVP_PKEY_fromdata(context.get(), &made, EVP_PKEY_PUBLIC_KEY, params.get());
  return {made, EVP_PKEY_free};
}

// A token has ECDSA's two numbers side by side, and OpenSSL wants them in DER.
std::string der_of(std::string_view pair) {
  const Owned<ECDSA_SIG> signature(ECDSA_SIG_new(), ECDSA_SIG_free);
  ECDSA_SIG_set0(signature.get(), number_of(pair.substr(0, pair.size() / 2)),
                 number_of(pair.substr(pair.size() / 2)));
  std::string der(i2d_ECDSA_SIG(signature.get(), nullptr), '\0');
  auto* end = reinterpret_cast<unsigned char*>(der.data());
  i2d_ECDSA_SIG(signature.get(), &end);
  return der;
}

bool has_signed(const Algorithm& algorithm, const Json& web_key, std::string_view text,
                std::string signature) {
  const Owned<EVP_PKEY> key = key_for(algorithm, web_key);
  const Owned<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  EVP_PKEY_CTX* options = nullptr;
  if (algorithm.curve != nullptr) signature = der_of(signature);
  const bool good = key &&
                    EVP_DigestVerifyInit_ex(context.get(), &options, algorithm.digest, nullptr, nullptr,
                                            key.get(), nullptr) == 1 &&
                    (!algorithm.name.starts_with("PS") ||
                     EVP_PKEY_CTX_set_rsa_padding(options, RSA_PKCS1_PSS_PADDING) == 1) &&
                    EVP_DigestVerify(context.get(), start_of(signature), signature.size(), start_of(text),
                                     text.size()) == 1;
  ERR_clear_error();
  return good;
}

// Every published key is tried, so the header's `kid` does not matter.
Result<Json> signed_claims(const std::string& token, const Json& keys) {
  if (std::ranges::count(token, '.') != 2) return refused("is malformed or encrypted");
  const std::size_t first = token.find('.');
  const std::size_t last = token.rfind('.');
  const Json header = parse_json(from_base64url(token.substr(0, first))).value_or(Json());
  Json claims = parse_json(from_base64url(token.substr(first + 1, last - first - 1))).value_or(Json());
  if (!header.is_object() || !claims.is_object()) return refused("is malformed");
  if (header.contains("crit")) return refused("needs an extension");
  const auto* algorithm = std::ranges::find(kAlgorithms, text_in(header, "alg"), &Algorithm::name);
  if (algorithm == kAlgorithms.end()) return refused("has no RSA or ECDSA signature");
  for (const Json& key : keys) {
    if (has_signed(*algorithm, key, token.substr(0, last), from_base64url(token.substr(last + 1))))
      return claims;
  }
  return refused("has a wrong signature");
}

}  // namespace

Result<Json> verify_id_token(const std::string& token, const Json& keys, const Expected& expected) {
  Json claims = MT_TRY(signed_claims(token, keys));
  const auto claim = [&](const char* name, const Json& otherwise = {}) {
    return claims.value(name, otherwise);
  };
  if (claim("iss") != expected.issuer) return refused("is from another issuer");
  const Json client = expected.client_id;
  // No other audience is trusted.
  if ((claim("aud") != client && claim("aud") != Json::array({client})) || claim("azp", client) != client)
    return refused("is for another audience");
  if (!claim("exp").is_number() || claim("exp") <= expected.now_unix_s - kClockSlackS)
    return refused("has expired; check the gateway's clock");
  for (const Json& start : {claim("iat"), claim("nbf", 0)}) {
    if (!start.is_number() || start > expected.now_unix_s + kClockSlackS)
      return refused("is not valid yet; check the gateway's clock");
  }
  if (!expected.nonce.empty() && claim("nonce") != expected.nonce) return refused("is of another sign-on");
  if (text_in(claims, "sub").empty()) return refused("has no subject");
  return claims;
}

std::string to_base64url(std::string_view bytes) {
  std::string text = jwt::base64_encode(bytes.data(), bytes.size());
  text.resize(jwt::base64_uri_encode(text.data(), text.size()));
  return text;
}

}  // namespace microtome::signon
