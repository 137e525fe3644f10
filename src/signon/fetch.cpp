#include "signon/fetch.h"

#include <curl/curl.h>

#include <boost/url/encode.hpp>
#include <boost/url/parse.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>

namespace microtome::signon {
namespace {

constexpr std::size_t kMaxAnswerBytes = kMiB;

std::size_t receive(char* bytes, std::size_t /*one*/, std::size_t count, void* body) {
  return static_cast<std::string*>(body)->append(bytes, count).size() > kMaxAnswerBytes ? 0 : count;
}

}  // namespace

std::string percent_encoded(const std::string& text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

std::string encoded(const Form& form) {
  std::string text;
  for (const auto& [name, value] : form)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", name, percent_encoded(value));
  return text;
}

Result<> check_url(std::string_view what, const std::string& url) {
  if (const auto parts = boost::urls::parse_absolute_uri(url); parts && !parts->has_userinfo()) {
    const std::string host = parts->host();
    const bool loopback = host == "127.0.0.1" || host == "[::1]" || host == "localhost";
    if (parts->scheme() == "https" ? !host.empty() : parts->scheme() == "http" && loopback) return {};
  }
  return fail(Code::invalid, "{} must be an https URL with no #", what);
}

Result<Answer> fetch(const Fetch& request) {
  static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
  MT_CHECK(initialised == CURLE_OK);
  if (!is_plain_text(request.authorization)) return fail(Code::invalid, "a token has control characters");
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(nullptr, ("Authorization: " + request.authorization).c_str()), curl_slist_free_all);
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
  CURL* curl = handle.get();
  std::string body;
  curl_easy_setopt(curl, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, static_cast<long>(request.patience / 1ms));
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, receive);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &body);
  if (request.url.starts_with("http:")) curl_easy_setopt(curl, CURLOPT_PROXY, "");  // It stays on loopback.
  if (!request.authorization.empty()) curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  if (!request.form.empty()) curl_easy_setopt(curl, CURLOPT_COPYPOSTFIELDS, encoded(request.form).c_str());
  if (!request.ca_file.empty()) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, request.ca_file.c_str());
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
  }
  if (const CURLcode outcome = curl_easy_perform(curl); outcome != CURLE_OK)
    return fail(Code::unavailable, "cannot reach {}: {}", request.url, curl_easy_strerror(outcome));
  Answer answer{.body = parse_json(body).value_or(Json())};
  if (!answer.body.is_object()) answer.body = Json::object();
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &answer.status);
  return answer;
}

std::string text_in(const Json& object, const std::string& name) {
  const auto found = object.find(name);
  return found != object.end() && found->is_string() ? found->get<std::string>() : "";
}

}  // namespace microtome::signon
