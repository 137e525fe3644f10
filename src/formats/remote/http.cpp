#include "formats/remote/http.h"

#include <curl/curl.h>

#include <cstdlib>
#include <memory>

#include "base/shared_state.h"
#include "base/types.h"
#include "formats/text.h"

namespace microtome::formats::remote {
namespace {

constexpr long kSilenceS = 20;
constexpr long kLocalPatienceS = 3;
constexpr long kMostRedirects = 8;
constexpr long kBufferBytes = 128 * kKiB;
constexpr std::size_t kMostBodyBytes = 16 * kMiB;  // Of a listing or an error.

struct Exchange {
  const Receiver& receiver;
  const std::function<bool()>& stopped;
  Reply reply{};
  Result<> received{};
};

std::size_t on_header(char* data, std::size_t /*one*/, std::size_t size, void* context) {
  Reply& reply = static_cast<Exchange*>(context)->reply;
  const std::string_view line(data, size);
  if (const auto words = split(line); line.starts_with("HTTP/") && words.size() > 1) {
    reply = {parse_number<long>(words[1]).value_or(0), {}, {}};  // Each redirect has its own headers.
  } else if (const std::size_t colon = line.find(':'); colon != std::string_view::npos) {
    reply.headers[lower(line.substr(0, colon))] = trim(line.substr(colon + 1));
  }
  return size;
}

std::size_t on_body(char* data, std::size_t /*one*/, std::size_t size, void* context) {
  auto& [receiver, stopped, reply, received] = *static_cast<Exchange*>(context);
  const ByteView bytes = bytes_of({data, size});
  if (reply.ok() && receiver) {
    received = receiver(reply, bytes);
  } else if (reply.body.size() < kMostBodyBytes) {
    reply.body.append(bytes);
  } else {
    received = fail(Code::invalid, "the server's answer is over {} MiB", kMostBodyBytes / kMiB);
  }
  return received ? size : 0;
}

int on_progress(void* context, curl_off_t /*expected*/, curl_off_t /*received*/, curl_off_t /*to_send*/,
                curl_off_t /*sent*/) {
  return static_cast<Exchange*>(context)->stopped() ? 1 : 0;
}

void describe(CURL* handle, const Request& request) {
  const std::string_view method = request.method;
  curl_easy_setopt(handle, CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle, CURLOPT_PATH_AS_IS, 1L);
  curl_easy_setopt(handle, CURLOPT_USERAGENT, "microtome");
  curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  curl_easy_setopt(handle, CURLOPT_REDIR_PROTOCOLS_STR,
                   request.url.starts_with("http:") ? "http,https" : "https");
  curl_easy_setopt(handle, CURLOPT_FOLLOWLOCATION, request.follows_redirects ? 1L : 0L);
  curl_easy_setopt(handle, CURLOPT_MAXREDIRS, kMostRedirects);
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kBufferBytes);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kSilenceS);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kSilenceS);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  if (method == "HEAD") curl_easy_setopt(handle, CURLOPT_NOBODY, 1L);
  if (method == "PUT") curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
  if (!request.range.empty()) curl_easy_setopt(handle, CURLOPT_RANGE, request.range.c_str());
  if (request.is_local) {
    curl_easy_setopt(handle, CURLOPT_PROXY, "");
    curl_easy_setopt(handle, CURLOPT_TIMEOUT, kLocalPatienceS);
  }
  if (request.user.empty()) return;
  curl_easy_setopt(handle, CURLOPT_USERNAME, request.user.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, request.password.c_str());
  if (!request.signing_region.empty())
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", request.signing_region).c_str());
}

Code code_of(CURLcode outcome) {
  switch (outcome) {
    case CURLE_ABORTED_BY_CALLBACK:
      return Code::superseded;
    case CURLE_URL_MALFORMAT:
    case CURLE_UNSUPPORTED_PROTOCOL:
    case CURLE_TOO_MANY_REDIRECTS:
    case CURLE_PEER_FAILED_VERIFICATION:
    case CURLE_SSL_CACERT_BADFILE:
      return Code::invalid;
    default:
      return Code::unavailable;
  }
}

}  // namespace

std::string Reply::header(const std::string& name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? "" : found->second;
}

Http::Http(std::function<bool()> stopped)
    : stopped_(std::move(stopped)),
      authorities_(variable({"AWS_CA_BUNDLE", "CURL_CA_BUNDLE", "SSL_CERT_FILE"})) {
  const SharedStateUse use;
  [[maybe_unused]] static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
}

Http::~Http() {
  for (CURL* handle : idle_) curl_easy_cleanup(handle);
}

Result<Reply> Http::send(const Request& request, const Receiver& receiver) {
  CURL* handle = nullptr;
  if (const std::scoped_lock lock(mutex_); !idle_.empty()) {
    handle = idle_.back();
    idle_.pop_back();
  }
  if (handle == nullptr) handle = curl_easy_init();
  if (handle == nullptr) return fail(Code::internal, "out of memory");
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
  for (const std::string& header : request.headers)
    headers.reset(curl_slist_append(headers.release(), header.c_str()));
  Exchange exchange{receiver, stopped_};
  describe(handle, request);
  if (!authorities_.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, authorities_.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, on_header);
  curl_easy_setopt(handle, CURLOPT_HEADERDATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, on_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_XFERINFOFUNCTION, on_progress);
  curl_easy_setopt(handle, CURLOPT_XFERINFODATA, &exchange);
  curl_easy_setopt(handle, CURLOPT_NOPROGRESS, 0L);
  const CURLcode outcome = stopped_() ? CURLE_ABORTED_BY_CALLBACK : curl_easy_perform(handle);
  curl_easy_reset(handle);
  {
    const std::scoped_lock lock(mutex_);
    idle_.push_back(handle);
  }
  MT_TRY(exchange.received);
  if (outcome == CURLE_ABORTED_BY_CALLBACK) return fail(Code::superseded, "interrupted");
  if (outcome != CURLE_OK) return fail(code_of(outcome), "{}", curl_easy_strerror(outcome));
  return std::move(exchange.reply);
}

std::string escaped(std::string_view text, std::string_view kept) {
  std::string out;
  for (const char c : text) {
    const bool plain = (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') ||
                       std::string_view("-._~").contains(c) || kept.contains(c);
    out += plain ? std::string(1, c) : fmt::format("%{:02X}", static_cast<unsigned char>(c));
  }
  return out;
}

std::string unescaped(std::string_view text) {
  int size = 0;
  const std::unique_ptr<char, decltype(&curl_free)> plain(
      curl_easy_unescape(nullptr, std::string(text).c_str(), 0, &size), curl_free);
  return {plain.get(), static_cast<std::size_t>(size)};
}

std::string variable(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = ::secure_getenv(name); value != nullptr && *value != '\0') return value;
  }
  return "";
}

}  // namespace microtome::formats::remote
