#include "signon/id_token.h"

#include <cjose/cjose.h>

#include <algorithm>
#include <memory>

namespace microtome::signon {
namespace {

constexpr std::int64_t kClockSlackS = 60;
// No others, since a published key proves nothing as an HMAC's secret.
constexpr auto kAlgorithms = std::to_array<std::string_view>(
    {"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512"});

std::unexpected<Error> refused(std::string_view why) {
  return fail(Code::denied, "the provider's ID token {}", why);
}

Result<Json> signed_claims(const std::string& token, const Json& keys) {
  const std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)> jws(
      cjose_jws_import(token.data(), token.size(), nullptr), cjose_jws_release);
  if (!jws) return refused("is malformed");
  const char* algorithm = cjose_header_get(cjose_jws_get_protected(jws.get()), "alg", nullptr);
  if (algorithm == nullptr || std::ranges::count(kAlgorithms, algorithm) == 0)
    return refused("has no RSA or ECDSA signature");
  for (const Json& each : keys) {
    const std::string text = dump(each);
    const std::unique_ptr<cjose_jwk_t, decltype(&cjose_jwk_release)> key(
        cjose_jwk_import(text.data(), text.size(), nullptr), cjose_jwk_release);
    std::uint8_t* payload = nullptr;
    std::size_t bytes = 0;
    if (!key || !cjose_jws_verify(jws.get(), key.get(), nullptr) ||
        !cjose_jws_get_plaintext(jws.get(), &payload, &bytes, nullptr))
      continue;
    const auto claims = parse_json({reinterpret_cast<const char*>(payload), bytes});
    return claims && claims->is_object() ? claims : refused("is malformed");
  }
  return refused("has a wrong signature");
}

}  // namespace

Result<Json> verify_id_token(const std::string& token, const Json& keys, const Provider& provider,
                             std::int64_t now_unix_s) {
  Json claims = MT_TRY(signed_claims(token, keys));
  const auto claim = [&](const char* name, const Json& otherwise = {}) {
    return claims.value(name, otherwise);
  };
  if (claim("iss") != provider.issuer) return refused("is from another issuer");
  const Json audience = claim("aud");
  const Json client = provider.client_id;
  if (std::ranges::count(audience, client) == 0 ||
      claim("azp", audience.size() == 1 ? client : Json()) != client)
    return refused("is for another audience");
  if (!claim("exp").is_number() || claim("exp") <= now_unix_s - kClockSlackS) return refused("has expired");
  for (const Json& start : {claim("iat"), claim("nbf", 0)}) {
    if (!start.is_number() || start > now_unix_s + kClockSlackS) return refused("is not valid yet");
  }
  if (!claim("sub").is_string()) return refused("has no subject");
  return claims;
}

}  // namespace microtome::signon
