#include "signon/provider.h"

#include <openssl/sha.h>

#include <jwt/base64.hpp>

#include "access/certificates.h"
#include "access/sessions.h"
#include "signon/fetch.h"
#include "signon/id_token.h"

namespace microtome::signon {
namespace {

constexpr std::int64_t kUsualIntervalS = 5;  // RFC 8628, 3.2.
constexpr std::int64_t kLongestWaitS = 3600;

std::string sha256_for_url(const std::string& text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return to_base64url({reinterpret_cast<const char*>(digest.data()), digest.size()});
}

std::string nonce_of(const std::string& verifier) { return sha256_for_url("nonce " + verifier); }

Result<Json> body_of(const Answer& answer) {
  if (answer.status == 200) return answer.body;
  const std::string error = text_in(answer.body, "error");
  if (!error.empty() && answer.status < 500 && answer.status != 429)
    return fail(Code::denied, "the provider answered {}", dump(error));
  return fail(answer.status == 401 || answer.status == 403 ? Code::denied : Code::unavailable,
              "the provider answered with status {}", answer.status);
}

std::int64_t seconds_in(const Json& object, const char* name, std::int64_t otherwise) {
  const Json value = object.value(name, Json());
  return value.is_number_integer() ? std::clamp<std::int64_t>(value, 1, kLongestWaitS) : otherwise;
}

// The provider's endpoints, as it now publishes them.
class Endpoints {
 public:
  static Result<Endpoints> of(const Provider& provider) {
    const std::string root = provider.issuer.substr(0, provider.issuer.find_last_not_of('/') + 1);
    Json document =
        MT_TRY(body_of(MT_TRY(fetch({root + "/.well-known/openid-configuration", provider.ca_file}))));
    if (const std::string issuer = text_in(document, "issuer"); issuer != provider.issuer)
      return fail(Code::denied, "the provider says that its issuer is {}, and not {}", dump(issuer),
                  dump(provider.issuer));
    return Endpoints(provider, std::move(document));
  }

  [[nodiscard]] Result<std::string> url(const char* name) const {
    if (!document_.contains(name)) return fail(Code::invalid, "the provider has no {}", name);
    MT_TRY(check_url(fmt::format("the provider's {}", name), text_in(document_, name)));
    return text_in(document_, name);
  }

  [[nodiscard]] Result<Answer> post(const char* name, Form form) const {
    const std::string pair =
        percent_encoded(provider_->client_id) + ':' + percent_encoded(provider_->client_secret);
    const std::string basic = "Basic " + jwt::base64_encode(pair.data(), pair.size());
    form["client_id"] = provider_->client_id;
    return fetch(
        {MT_TRY(url(name)), provider_->ca_file, provider_->client_secret.empty() ? "" : basic, form});
  }

  // Some providers give the name or the groups only in the ID token, and others only as userinfo.
  [[nodiscard]] Result<Person> person_for(const Json& tokens, const std::string& nonce) const {
    const std::string id_token = text_in(tokens, "id_token");
    if (id_token.empty()) return fail(Code::denied, "the provider gave no ID token");
    const Json keys = MT_TRY(get("jwks_uri")).value("keys", Json());
    Json claims = MT_TRY(verify_id_token(
        id_token, keys, {provider_->issuer, provider_->client_id, nonce, access::unix_seconds()}));
    const bool whole = claims.contains(provider_->user_claim) && claims.contains(provider_->groups_claim);
    if (!whole && document_.contains("userinfo_endpoint")) {
      const Json more = MT_TRY(get("userinfo_endpoint", "Bearer " + text_in(tokens, "access_token")));
      if (text_in(more, "sub") != text_in(claims, "sub"))
        return fail(Code::denied, "the provider's userinfo is of another person than its ID token");
      claims.insert(more.begin(), more.end());
    }
    return provider_->person_of(claims);
  }

 private:
  Endpoints(const Provider& provider, Json document) : provider_(&provider), document_(std::move(document)) {}

  [[nodiscard]] Result<Json> get(const char* name, const std::string& authorization = "") const {
    return body_of(MT_TRY(fetch({MT_TRY(url(name)), provider_->ca_file, authorization})));
  }

  const Provider* provider_;
  Json document_;
};

}  // namespace

Result<Provider> Provider::parse(const Json& written) {
  if (!written.is_object()) return fail(Code::invalid, "a provider is described by a JSON object");
  auto provider = MT_TRY(decode<Provider>(written));
  const Json known = provider;
  for (const auto& [name, value] : written.items()) {
    if (!known.contains(name)) return fail(Code::invalid, "a provider has no field {}", dump(name));
  }
  MT_TRY(check_url("issuer", provider.issuer));
  if (provider.client_id.empty()) return fail(Code::invalid, "a provider needs a client_id");
  if (!(' ' + provider.scope + ' ').contains(" openid "))
    return fail(Code::invalid, "scope must include openid");
  MT_TRY(access::check_session_life(provider.session_s));
  return provider;
}

Result<Json> Provider::begin(const std::string& redirect_uri) const {
  const std::string page = MT_TRY(MT_TRY(Endpoints::of(*this)).url("authorization_endpoint"));
  const std::string state = access::random_hex(16);
  const std::string verifier = access::random_hex(32);
  const std::string query = encoded({{"response_type", "code"},
                                     {"client_id", client_id},
                                     {"redirect_uri", redirect_uri},
                                     {"scope", scope},
                                     {"state", state},
                                     {"nonce", nonce_of(verifier)},
                                     {"code_challenge", sha256_for_url(verifier)},
                                     {"code_challenge_method", "S256"}});
  return Json{
      {"url", page + (page.contains('?') ? '&' : '?') + query}, {"state", state}, {"verifier", verifier}};
}

Result<Person> Provider::finish(const std::string& code, const std::string& verifier,
                                const std::string& redirect_uri) const {
  const Endpoints endpoints = MT_TRY(Endpoints::of(*this));
  const Form form{{"grant_type", "authorization_code"},
                  {"code", code},
                  {"code_verifier", verifier},
                  {"redirect_uri", redirect_uri}};
  return endpoints.person_for(MT_TRY(body_of(MT_TRY(endpoints.post("token_endpoint", form)))),
                              nonce_of(verifier));
}

Result<Json> Provider::begin_device() const {
  const Endpoints endpoints = MT_TRY(Endpoints::of(*this));
  const Json given =
      MT_TRY(body_of(MT_TRY(endpoints.post("device_authorization_endpoint", {{"scope", scope}}))));
  std::string page = text_in(given, "verification_uri_complete");
  if (page.empty()) page = text_in(given, "verification_uri");
  if (page.empty() || text_in(given, "device_code").empty())
    return fail(Code::unavailable, "the provider's answer has no verification_uri or device_code");
  return Json{{"url", page},
              {"user_code", text_in(given, "user_code")},
              {"device_code", text_in(given, "device_code")},
              {"interval_s", seconds_in(given, "interval", kUsualIntervalS)},
              {"expires_s", seconds_in(given, "expires_in", kLongestWaitS)}};
}

Result<Provider::Polled> Provider::poll(const std::string& device_code) const {
  const Endpoints endpoints = MT_TRY(Endpoints::of(*this));
  const Answer answer =
      MT_TRY(endpoints.post("token_endpoint", {{"grant_type", "urn:ietf:params:oauth:grant-type:device_code"},
                                               {"device_code", device_code}}));
  const std::string error = text_in(answer.body, "error");
  if (error == "authorization_pending" || error == "slow_down")
    return Polled{.slow_down = error == "slow_down"};
  return Polled{MT_TRY(endpoints.person_for(MT_TRY(body_of(answer)), ""))};
}

Result<Person> Provider::person_of(const Json& claims) const {
  Person person{text_in(claims, user_claim), text_in(claims, "sub")};
  if (person.name.empty()) return fail(Code::denied, "the provider gave no claim {}", dump(user_claim));
  // A provider may leave out a long list, and say where else to get it (OpenID Connect Core 1.0, 5.6.2).
  if (!claims.contains(groups_claim) && claims.value("_claim_names", Json()).contains(groups_claim))
    return fail(Code::denied,
                "{} is in too many groups for the provider to list; have it send only this client's",
                dump(person.name));
  // Some providers give a lone group as a string, over which this loop runs once.
  for (const Json& group : claims.value(groups_claim, Json())) {
    if (group.is_string()) person.groups.push_back(group);
  }
  return person;
}

}  // namespace microtome::signon
