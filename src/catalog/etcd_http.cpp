#include "catalog/etcd_http.h"

#include <arpa/inet.h>
#include <curl/curl.h>
#include <fmt/ranges.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <bit>
#include <charconv>
#include <list>
#include <set>

#include "wire/resolver.h"

namespace microtome::catalog {
namespace {

constexpr std::size_t kMaxIdleLanes = 64;
constexpr std::size_t kFreeLanes = 8;  // Past this many in use, a caller waits for one.
constexpr Duration kLanePatience = 100ms;
constexpr Duration kAfterSilence = 200ms;  // How long a race waits before its next attempt.
constexpr Duration kAfterRefusal = 15ms;   // Times the rounds so far.
constexpr std::chrono::milliseconds kCancelLatency = 100ms;
constexpr long kLongestAttemptS = 10;
constexpr int kGrpcInvalidArgument = 3;
constexpr std::size_t kGrpcPrefixBytes = 5;  // A flag for compression, and the message's length.

struct Received {
  std::string endpoint;
  std::string body;
};

std::string grpc_prefix(std::size_t message_bytes) {
  const auto length = std::bit_cast<std::array<char, 4>>(htonl(static_cast<std::uint32_t>(message_bytes)));
  return '\0' + std::string(length.begin(), length.end());
}

struct Attempt {
  std::string endpoint;
  std::string body;
  bool grpc = false;
  std::size_t body_sent = 0;
  bool shaking_hands = false;  // curl reports no connection until the handshake has ended.
  bool wanted = true;          // False once its caller has gone.
  std::string received;
  std::string grpc_status;
  std::string grpc_message;
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{curl_slist_append(nullptr, "Expect:"),
                                                                      curl_slist_free_all};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> hosts{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle{curl_easy_init(), curl_easy_cleanup};
};

// When a reused connection dies, curl sends the request again if it can, though etcd may have carried it out.
// It cannot go back in a body that comes from here.
std::size_t supply(char* bytes, std::size_t /*one*/, std::size_t count, void* attempt) {
  auto& from = *static_cast<Attempt*>(attempt);
  const std::size_t size = from.body.copy(bytes, count, from.body_sent);
  from.body_sent += size;
  return size;
}

std::size_t receive(char* bytes, std::size_t /*one*/, std::size_t count, void* attempt) {
  static_cast<Attempt*>(attempt)->received.append(bytes, count);
  return count;
}

// Ending a stream of HTTP/2 leaves its connection open, though that may be dead. So a connection is kept
// only once it has brought an answer.
std::size_t receive_header(char* bytes, std::size_t /*one*/, std::size_t count, void* attempt) {
  auto& to = *static_cast<Attempt*>(attempt);
  const std::string_view line(bytes, count);
  const auto take = [&](std::string_view name, std::string& value) {
    if (line.starts_with(name)) value = line.substr(name.size(), line.find('\r') - name.size());
  };
  take("grpc-status: ", to.grpc_status);
  take("grpc-message: ", to.grpc_message);
  if (!to.grpc || !to.grpc_status.empty()) curl_easy_setopt(to.handle.get(), CURLOPT_FORBID_REUSE, 0L);
  return count;
}

void set_pem(CURL* handle, CURLoption option, const std::string& pem) {
  curl_blob blob{const_cast<char*>(pem.data()), pem.size(), CURL_BLOB_COPY};
  curl_easy_setopt(handle, option, &blob);
}

// The authority may have signed a gateway's certificate too. Only a node's is fit for a TLS client too.
CURLcode require_node(CURL* /*handle*/, void* context, void* attempt) {
  static_cast<Attempt*>(attempt)->shaking_hands = true;
  return SSL_CTX_set_purpose(static_cast<SSL_CTX*>(context), X509_PURPOSE_SSL_CLIENT) == 1
             ? CURLE_OK
             : CURLE_SSL_CERTPROBLEM;
}

// curl forgets an answer after a minute, and then waits for the name server, even to abandon the attempt.
// So it is given the answers that this process remembers.
void skip_name_server(Attempt& attempt) {
  std::vector<std::string> hosts;
  for (const wire::Endpoint& each : wire::Resolver::shared().remembered(attempt.endpoint))
    hosts.push_back(each.host());
  if (!hosts.empty())
    attempt.hosts.reset(
        curl_slist_append(nullptr, fmt::format("{}:{}", attempt.endpoint, fmt::join(hosts, ",")).c_str()));
  curl_easy_setopt(attempt.handle.get(), CURLOPT_RESOLVE, attempt.hosts.get());
  curl_easy_setopt(attempt.handle.get(), CURLOPT_QUICK_EXIT, 1L);
}

bool sent(const Attempt& attempt) {
  long bytes = 0;
  curl_easy_getinfo(attempt.handle.get(), CURLINFO_REQUEST_SIZE, &bytes);
  return bytes > 0;
}

Result<Received> interpret(Attempt& attempt, CURLcode outcome) {
  const auto failure = [&](std::string_view reason, bool malformed = false) {
    return fail(malformed ? Code::invalid : Code::unavailable, "{}: {}", attempt.endpoint, reason);
  };
  if (!attempt.grpc_status.empty() && attempt.grpc_status != "0")
    return failure(attempt.grpc_message, attempt.grpc_status == std::to_string(kGrpcInvalidArgument));
  if (outcome != CURLE_OK) return failure(curl_easy_strerror(outcome));
  std::string& body = attempt.received;
  long status = 0;
  curl_easy_getinfo(attempt.handle.get(), CURLINFO_RESPONSE_CODE, &status);
  if (status != 200) {
    const Json error = Json::parse(body, nullptr, false);
    if (!error.is_object()) return failure(fmt::format("HTTP status {}", status));
    return failure(error.value("message", "no reason given"), error.value("code", 0) == kGrpcInvalidArgument);
  }
  if (attempt.grpc) {
    if (attempt.grpc_status.empty() || !body.starts_with(grpc_prefix(body.size() - kGrpcPrefixBytes)))
      return failure("its answer was cut short");
    body.erase(0, kGrpcPrefixBytes);
  }
  return Received{attempt.endpoint, std::move(body)};
}

}  // namespace

struct EtcdHttp::Message {
  static Message of(const etcd::Request& request) {
    using enum etcd::Request::Kind;
    return {.path = request.kind == range ? "/etcdserverpb.KV/Range" : "/etcdserverpb.KV/Txn",
            .body = grpc_prefix(request.message.size()) + request.message,
            .needs_leader = request.needs_leader || request.kind == barrier || request.kind == commit,
            .harmless = request.kind != commit,
            .grpc = true};
  }

  std::string path;
  std::string body;
  bool needs_leader = false;  // These three are as in Request.
  bool harmless = false;
  std::string method = "POST";
  bool grpc = false;
};

// One caller's attempts, and the connections that they leave open for the next caller.
class EtcdHttp::Lane {
 public:
  explicit Lane(const EtcdCredentials& credentials) : credentials_(credentials) {
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, 4L);
    curl_multi_setopt(multi_, CURLMOPT_PIPELINING,
                      CURLPIPE_NOTHING);  // A second attempt must not queue behind the first.
  }
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;
  ~Lane() {
    for (const Attempt& attempt : attempts_) curl_multi_remove_handle(multi_, attempt.handle.get());
    attempts_.clear();
    curl_multi_cleanup(multi_);
  }

  void begin(const std::string& endpoint, const Message& request) {
    Attempt& attempt = attempts_.emplace_back(endpoint, request.body, request.grpc);
    CURL* handle = attempt.handle.get();
    curl_slist_append(attempt.headers.get(),
                      request.grpc ? "Content-Type: application/grpc" : "Content-Type: application/json");
    // With an Accept header, etcd logs a warning at every request.
    curl_slist_append(attempt.headers.get(), "Accept:");
    if (request.needs_leader)
      curl_slist_append(attempt.headers.get(),
                        request.grpc ? "hasleader: true" : "Grpc-Metadata-hasleader: true");
    curl_easy_setopt(handle, CURLOPT_URL, ("https://" + endpoint + request.path).c_str());
    curl_easy_setopt(handle, CURLOPT_PROXY, "");
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_TIMEOUT, kLongestAttemptS);
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION,
                     request.method == "GET" ? CURL_HTTP_VERSION_1_1 : CURL_HTTP_VERSION_2TLS);
    curl_easy_setopt(handle, CURLOPT_FORBID_REUSE, 1L);  // See `receive_header`.
    curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, receive_header);
    curl_easy_setopt(handle, CURLOPT_HEADERDATA, &attempt);
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, attempt.headers.get());
    curl_easy_setopt(handle, CURLOPT_POST, 1L);
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(attempt.body.size()));
    curl_easy_setopt(handle, CURLOPT_READFUNCTION, supply);
    curl_easy_setopt(handle, CURLOPT_READDATA, &attempt);
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, receive);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &attempt);
    curl_easy_setopt(handle, CURLOPT_CAINFO, nullptr);  // Trust the cluster's authority alone.
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    curl_easy_setopt(handle, CURLOPT_SSL_CTX_FUNCTION, require_node);
    curl_easy_setopt(handle, CURLOPT_SSL_CTX_DATA, &attempt);
    set_pem(handle, CURLOPT_CAINFO_BLOB, credentials_.ca_pem);
    set_pem(handle, CURLOPT_SSLCERT_BLOB, credentials_.cert_pem);
    set_pem(handle, CURLOPT_SSLKEY_BLOB, credentials_.key_pem);
    skip_name_server(attempt);
    curl_multi_add_handle(multi_, handle);
  }

  // The outcome of the next attempt to finish, if one does in time.
  std::optional<Result<Received>> next(Time until, const std::atomic<bool>& cancelled) {
    while (!cancelled) {
      int count = 0;
      curl_multi_perform(multi_, &count);
      while (const CURLMsg* done = curl_multi_info_read(multi_, &count)) {
        if (auto outcome = finish(*done)) return outcome;
      }
      const auto left = std::chrono::ceil<std::chrono::milliseconds>(until - Clock::now());
      if (left <= 0ms) return std::nullopt;
      curl_multi_poll(multi_, nullptr, 0, static_cast<int>(std::min(left, kCancelLatency).count()), nullptr);
    }
    return fail(Code::unavailable, "this node is stopping");
  }

  // Whether an attempt on the endpoint has yet to end its handshake. Another would only delay that.
  [[nodiscard]] bool connecting(const std::string& endpoint) const {
    return std::ranges::any_of(
        attempts_, [&](const Attempt& attempt) { return attempt.endpoint == endpoint && !sent(attempt); });
  }

  // Ending an attempt closes its connection, and a busy member that loses every handshake never recovers.
  // So with `harmless` requests, one that has reached each member runs on under the next caller.
  void leave(bool harmless) {
    std::set<std::string> kept;
    std::erase_if(attempts_, [&](Attempt& attempt) {
      const bool may_run_on = !std::exchange(attempt.wanted, false) || harmless;
      if (may_run_on && (attempt.shaking_hands || sent(attempt)) && kept.insert(attempt.endpoint).second)
        return false;
      curl_multi_remove_handle(multi_, attempt.handle.get());
      return true;
    });
  }

 private:
  std::optional<Result<Received>> finish(const CURLMsg& done) {
    const auto attempt =
        std::ranges::find(attempts_, done.easy_handle, [](const Attempt& each) { return each.handle.get(); });
    std::optional<Result<Received>> answer;
    if (attempt->wanted) answer = interpret(*attempt, done.data.result);
    curl_multi_remove_handle(multi_, attempt->handle.get());
    attempts_.erase(attempt);
    return answer;
  }

  const EtcdCredentials& credentials_;
  CURLM* multi_ = curl_multi_init();

  std::list<Attempt> attempts_;
};

EtcdHttp::EtcdHttp(EtcdCredentials credentials) : credentials_(std::move(credentials)) {
  static const CURLcode initialised = curl_global_init(CURL_GLOBAL_DEFAULT);
  MT_CHECK(initialised == CURLE_OK);
}

EtcdHttp::~EtcdHttp() = default;

Result<etcd::Reply> EtcdHttp::call(const std::string& endpoint, const etcd::Request& request,
                                   Duration timeout) {
  return etcd::parse_reply(request.kind, MT_TRY(exchange(endpoint, Message::of(request), timeout)));
}

Result<Json> EtcdHttp::post(const std::string& endpoint, const Request& request, Duration timeout) {
  const Message message{request.path, dump(request.body), request.needs_leader, request.harmless,
                        request.method};
  Json answer = Json::parse(MT_TRY(exchange(endpoint, message, timeout)), nullptr, false);
  if (!answer.is_object()) return fail(Code::unavailable, "{}: its answer is malformed", endpoint);
  return answer;
}

Result<std::string> EtcdHttp::exchange(const std::string& endpoint, const Message& message,
                                       Duration timeout) {
  auto lane = borrow();
  lane->begin(endpoint, message);
  auto outcome = lane->next(Clock::now() + timeout, cancelled_);
  lane->leave(message.harmless);
  give_back(std::move(lane));
  if (!outcome) return fail(Code::unavailable, "{}: no answer", endpoint);
  return MT_TRY(*std::move(outcome)).body;
}

Result<EtcdHttp::Answer> EtcdHttp::race(const std::vector<std::string>& endpoints,
                                        const etcd::Request& request, const Patience& patience) {
  if (endpoints.empty()) return fail(Code::unavailable, "it has not started yet");
  const Message message = Message::of(request);
  auto lane = borrow();
  Result<Received> answer = fail(Code::unavailable, "no member answered");
  const auto undecided = [&] { return !cancelled_ && !answer && answer.error().code == Code::unavailable; };
  Time delayed_at = Clock::now() + kAfterSilence;
  for (std::size_t turn = 0; undecided() && Clock::now() < patience.deadline(); ++turn) {
    const std::string& endpoint = endpoints[turn % endpoints.size()];
    if (!lane->connecting(endpoint)) lane->begin(endpoint, message);
    Time next_turn = std::min(patience.deadline(), Clock::now() + kAfterSilence);
    while (undecided()) {
      auto outcome = lane->next(next_turn, cancelled_);
      if (!outcome) break;
      answer = *std::move(outcome);
      next_turn =
          std::min(next_turn, Clock::now() + kAfterRefusal * static_cast<int>(turn / endpoints.size()));
    }
    if (undecided() && Clock::now() >= delayed_at) {
      delayed_at = Clock::now() + kAfterSilence;
      patience.on_delay();
    }
  }
  lane->leave(true);
  give_back(std::move(lane));
  const Received received = MT_TRY(std::move(answer));
  etcd::Reply reply = MT_TRY(etcd::parse_reply(request.kind, received.body));
  return Answer{received.endpoint, std::move(reply)};
}

// A handshake costs both ends as much as a dozen requests, so a crowd takes turns on a few connections.
// Whoever is first in line opens another if none comes back, as a frozen member may be holding them.
std::unique_ptr<EtcdHttp::Lane> EtcdHttp::borrow() {
  std::unique_lock lock(mutex_);
  std::condition_variable turn;
  line_.push_back(&turn);
  turn.wait(lock, [&] { return line_.front() == &turn; });
  turn.wait_for(lock, kLanePatience, [&] { return !idle_.empty() || lent_ < kFreeLanes || cancelled_; });
  line_.pop_front();
  if (!line_.empty()) line_.front()->notify_one();
  ++lent_;
  if (idle_.empty()) return std::make_unique<Lane>(credentials_);
  auto lane = std::move(idle_.back());
  idle_.pop_back();
  lock.unlock();
  // This frees the connections of attempts that have since ended.
  std::ignore = lane->next(Clock::now(), cancelled_);
  return lane;
}

void EtcdHttp::give_back(std::unique_ptr<Lane> lane) {
  const std::scoped_lock lock(mutex_);
  if (idle_.size() < kMaxIdleLanes) idle_.push_back(std::move(lane));
  --lent_;
  if (!line_.empty()) line_.front()->notify_one();
}

std::uint64_t etcd_number(const Json& object, const char* field) {
  std::uint64_t number = 0;
  if (const auto found = object.find(field); found != object.end() && found->is_string()) {
    const auto& text = found->get_ref<const std::string&>();
    std::from_chars(text.data(), text.data() + text.size(), number);
  }
  return number;
}

}  // namespace microtome::catalog
