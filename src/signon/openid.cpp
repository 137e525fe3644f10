#include "signon/openid.h"

#include <curl/curl.h>
#include <openssl/sha.h>

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <jwt/base64.hpp>

#include "access/certificates.h"
#include "access/tokens.h"
#include "signon/id_token.h"

namespace microtome::signon {
namespace {

constexpr long kTimeoutS = 5;
constexpr std::size_t kMaxAnswerBytes = kMiB;

using Form = std::map<std::string, std::string>;

std::string escaped(const std::string& text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

std::string encoded(const Form& form) {
  std::string text;
  for (const auto& [name, value] : form) text += (text.empty() ? "" : "&") + name + '=' + escaped(value);
  return text;
}

std::string sha256_for_url(const std::string& text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  std::string coded = jwt::base64_encode(reinterpret_cast<const char*>(digest.data()), digest.size());
  coded.resize(jwt::base64_uri_encode(coded.data(), coded.size()));
  return coded;
}

std::size_t receive(char* bytes, std::size_t /*one*/, std::size_t count, void* answer) {
  return static_cast<std::string*>(answer)->append(bytes, count).size() > kMaxAnswerBytes ? 0 : count;
}

// A POST if there is a form. It follows no redirect, so a secret goes only where the provider published.
Result<Json> fetch(const Provider& provider, const std::string& url, const std::string& authorization = "",
                   const Form& form = {}) {
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(nullptr, ("Authorization: " + authorization).c_str()), curl_slist_free_all);
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
  CURL* curl = handle.get();
  std::string answer;
  curl_blob authority{const_cast<char*>(provider.ca_pem.data()), provider.ca_pem.size(), CURL_BLOB_COPY};
  curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl, CURLOPT_TIMEOUT, kTimeoutS);
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, receive);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &answer);
  if (!authorization.empty()) curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  if (!form.empty()) curl_easy_setopt(curl, CURLOPT_COPYPOSTFIELDS, encoded(form).c_str());
  if (authority.len > 0) curl_easy_setopt(curl, CURLOPT_CAINFO_BLOB, &authority);
  if (const CURLcode outcome = curl_easy_perform(curl); outcome != CURLE_OK)
    return fail(Code::unavailable, "cannot reach the provider at {}: {}", url, curl_easy_strerror(outcome));
  long status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
  Json body = parse_json(answer).value_or(Json());
  if (status == 200 && body.is_object()) return body;
  return fail(status == 400 || status == 401 || status == 403 ? Code::denied : Code::unavailable,
              "the provider at {} answered with status {}{}", url, status,
              body.contains("error") ? " and " + dump(body.at("error")) : "");
}

Result<Tokens> ask_for_tokens(const Provider& provider, Form form) {
  const std::string pair = escaped(provider.client_id) + ':' + escaped(provider.client_secret);
  const std::string basic = "Basic " + jwt::base64_encode(pair.data(), pair.size());
  form["client_id"] = provider.client_id;
  const auto tokens = decode<Tokens>(MT_TRY(
      fetch(provider, provider.endpoints.token_endpoint, provider.client_secret.empty() ? "" : basic, form)));
  if (tokens && !tokens->access_token.empty()) return tokens;
  return fail(Code::unavailable, "the provider's answer has no access token");
}

}  // namespace

Result<Endpoints> discover(const Provider& provider) {
  const std::string root = provider.issuer.substr(0, provider.issuer.find_last_not_of('/') + 1);
  const auto document = fetch(provider, root + "/.well-known/openid-configuration");
  if (!document) return fail(Code::invalid, "{}", document.error().message);
  if (const Json issuer = document->value("issuer", Json()); issuer != provider.issuer)
    return fail(Code::invalid, "the provider says that its issuer is {}", dump(issuer));
  auto found = MT_TRY(decode<Endpoints>(*document));
  for (const std::string& url : {found.authorization_endpoint, found.token_endpoint, found.jwks_uri})
    MT_TRY(check_url("each of the provider's endpoints", url));
  if (!found.userinfo_endpoint.empty()) MT_TRY(check_url("userinfo_endpoint", found.userinfo_endpoint));
  return found;
}

std::string nonce_of(const std::string& verifier) { return sha256_for_url("nonce " + verifier); }

Attempt begin_attempt(const Provider& provider, const std::string& redirect_uri) {
  Attempt attempt{provider.endpoints.authorization_endpoint, access::random_hex(16), access::random_hex(32)};
  attempt.url += attempt.url.contains('?') ? '&' : '?';
  attempt.url += encoded({{"response_type", "code"},
                          {"client_id", provider.client_id},
                          {"redirect_uri", redirect_uri},
                          {"scope", provider.scope},
                          {"state", attempt.state},
                          {"nonce", nonce_of(attempt.verifier)},
                          {"code_challenge", sha256_for_url(attempt.verifier)},
                          {"code_challenge_method", "S256"}});
  return attempt;
}

Result<Tokens> redeem(const Provider& provider, const std::string& code, const std::string& verifier,
                      const std::string& redirect_uri) {
  return ask_for_tokens(provider, {{"grant_type", "authorization_code"},
                                   {"code", code},
                                   {"code_verifier", verifier},
                                   {"redirect_uri", redirect_uri}});
}

Result<Tokens> refresh(const Provider& provider, const std::string& refresh_token) {
  return ask_for_tokens(provider, {{"grant_type", "refresh_token"}, {"refresh_token", refresh_token}});
}

Result<Json> claims_of(const Provider& provider, const Tokens& tokens) {
  Json claims = Json::object();
  if (!tokens.id_token.empty()) {
    const Json keys = MT_TRY(fetch(provider, provider.endpoints.jwks_uri)).value("keys", Json());
    claims = MT_TRY(verify_id_token(tokens.id_token, keys, provider, access::unix_seconds()));
  }
  if (provider.endpoints.userinfo_endpoint.empty()) return claims;
  const Json more =
      MT_TRY(fetch(provider, provider.endpoints.userinfo_endpoint, "Bearer " + tokens.access_token));
  if (!claims.empty() && more.value("sub", Json()) != claims.at("sub"))
    return fail(Code::denied, "the provider's userinfo is of another person than its ID token");
  claims.insert(more.begin(), more.end());
  return claims;
}

}  // namespace microtome::signon
