#include "gateway/http.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/write.hpp>
#include <boost/beast/websocket/rfc6455.hpp>
#include <boost/url/parse.hpp>

#include "gateway/api.h"
#include "gateway/content_policy.h"
#include "gateway/dicomweb/routes.h"
#include "gateway/meters.h"
#include "gateway/origins.h"
#include "gateway/sign_on.h"
#include "gateway/voxels.h"
#include "gateway/websocket.h"
#include "wire/socket.h"

namespace microtome::gateway {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::awaitable;
using asio::use_awaitable;

constexpr std::uint32_t kMaxHeaderBytes = 16 * kKiB;
constexpr std::size_t kMaxFormBytes = 256 * kKiB;  // A path of 2,048 points fits.
constexpr std::string_view kForm = "application/x-www-form-urlencoded";
constexpr Duration kFirstRequestTimeout = 10s;
constexpr Duration kNextRequestTimeout = 75s;  // Longer than load balancers keep an idle connection.
constexpr Duration kWriteTimeout = 30s;        // With no progress at all.
constexpr Duration kLingerTimeout = 1s;
constexpr Duration kLookInterval = 200ms;  // Between looks at whether a waiting caller is still there.
constexpr std::string_view kEveryAnswersStart = "HTTP/1.1 ";

// A proxy takes a long silence for a frozen gateway, so slow work gives signs of life. An answer that is late
// comes inside the body of another, after line feeds, if the caller has asked for that with this header.
constexpr const char* kPulseHeader = "Microtome-Pulse";
constexpr Duration kPulseInterval = 500ms;
constexpr std::string_view kEnclosingHead =
    "HTTP/1.1 200 OK\r\nContent-Type: message/http\r\nCache-Control: no-store\r\nConnection: close\r\n\r\n";
// A download's signs of life are its own bytes, of which it holds back so many.
constexpr std::size_t kPulseBytes = 256;

// No cache may keep an answer, since the next may be of a newer version. No other site may read an answer,
// unless it is allowed those that `is_shared` names.
constexpr std::array<std::pair<const char*, const char*>, 6> kGuards{{
    {"Cache-Control", "no-store"},
    {"Cross-Origin-Opener-Policy", "same-origin"},
    {"Cross-Origin-Resource-Policy", "same-origin"},
    {"Referrer-Policy", "no-referrer"},
    {"Vary", "Accept, Accept-Encoding"},
    {"X-Content-Type-Options", "nosniff"},
}};

// HTTP lets a request say the same thing in several ways. The lines of one header are one list (RFC 9110,
// section 5.3), and a whole URL as the target takes the place of Host (RFC 9112, section 3.2.2).
void normalise(HttpRequest& request) {
  std::map<std::string, std::string, beast::iless> headers;
  for (const auto& line : request) {
    std::string& list = headers[line.name_string()];
    list.append(list.empty() || line.value().empty() ? "" : ", ").append(line.value());
  }
  for (const auto& [name, list] : headers) {
    if (request[name] != list) request.set(name, list);
  }
  const auto url = boost::urls::parse_absolute_uri(request.target());
  if (!url || !url->has_authority()) return;
  const std::string target(url->encoded_target());
  request.set(http::field::host, std::string(url->encoded_host_and_port()));
  request.target(target.starts_with('/') ? target : '/' + target);
}

// Whether the pages of allowed sites may read it.
bool is_shared(const std::vector<std::string>& path) {
  return names_zarr(path) || dicomweb::is_named_by(path) || names_sign_on(path);
}

// Browsers let any page open a WebSocket, and say whose page it is. Other clients send no Origin.
bool is_from_another_site(const HttpRequest& request) {
  if (request.count(http::field::origin) == 0) return false;
  const std::string site = "://" + std::string(request[http::field::host]);
  const std::string_view origin = request[http::field::origin];
  return !boost::iequals(origin, "https" + site) && !boost::iequals(origin, "http" + site);
}

// A proxy's word on who is behind it is kept beside its own address, since anyone may send that header. The
// last entries are those of the nearest proxies.
std::string origin_of(const std::string& address, const HttpRequest& request) {
  constexpr std::size_t kMaxForwardedBytes = 80;
  std::string_view forwarded = request["X-Forwarded-For"];
  forwarded.remove_prefix(forwarded.size() - std::min(forwarded.size(), kMaxForwardedBytes));
  const std::string origin =
      forwarded.empty() ? address : fmt::format("{} forwarding {}", address, forwarded);
  return origin.substr(0, wire::Caller::kMaxOriginBytes);
}

// A 503 cannot say this, since a proxy would then pass over every gateway for one scan's outage.
Reply ask_to_be_passed_over() {
  Reply reply = error_reply({Code::unavailable, "this gateway reaches no node"});
  reply.status = 502;
  return reply;
}

// The nodes may have moved. A gateway learns their addresses as it checks a token, since it has none itself.
awaitable<void> look_for_nodes(wire::Caller caller, Commons* commons) {
  if (const Turns::Turn place = commons->requests.take(caller.token))
    std::ignore = co_await commons->visitors.admit(std::move(caller), Clock::now());
}

awaitable<Reply> answer_parsed(const HttpRequest* message, Result<Request> request, const Guest* guest,
                               Commons* commons) {
  if (allows_failover(*message) && co_await commons->reach.refuses_request()) {
    if (request && !request->token.empty()) {
      const Executor executor = co_await own_executor();
      asio::co_spawn(executor, look_for_nodes(guest->caller(request->token), commons), asio::detached);
    }
    co_return ask_to_be_passed_over();
  }
  if (message->method() == http::verb::options && request && is_shared(request->path))
    co_return Reply{.content_type = "text/plain"};  // A browser asks whether its page may send a token.
  if (message->method() != http::verb::get && message->method() != http::verb::head &&
      message->method() != http::verb::post) {
    Reply reply = refusal(405, "only GET, HEAD and POST are allowed");
    reply.headers = {{"Allow", "GET, HEAD, POST"}};
    co_return reply;
  }
  if (message->target() == "/v1/stream") {
    if (is_from_another_site(*message)) co_return error_reply({Code::denied, "the Origin is not this Host"});
    co_return refusal(426, "this path is a WebSocket");
  }
  if (!request) co_return error_reply(request.error());
  const bool secure = guest->secure || boost::istarts_with((*message)["X-Forwarded-Proto"], "https");
  request->site = (secure ? "https://" : "http://") + std::string((*message)[http::field::host]);
  request->posted = message->method() == http::verb::post;
  request->accept = (*message)[http::field::accept];
  request->accept_encoding = (*message)[http::field::accept_encoding];
  const std::string_view range = (*message)[http::field::range];
  request->resumes = !range.empty() && !boost::istarts_with(range, "bytes=0-");
  if (request->path == std::vector<std::string>{"metrics"})
    co_return co_await answer_metrics(*std::move(request), *guest, *commons);
  if (names_sign_on(request->path)) co_return co_await answer_sign_on(*std::move(request), *guest, *commons);
  if (auto reply = answer_locally(*request)) co_return *std::move(reply);
  co_return co_await answer_from_cluster(*std::move(request), *guest, *commons);
}

awaitable<Reply> answer(const HttpRequest* message, const Guest* guest, Commons* commons,
                        std::stop_token stop) {
  auto request = Request::parse(message->target(), message->body(), (*message)[http::field::authorization]);
  if (request) request->stop = std::move(stop);
  Origins::Headers shared;
  if (request && is_shared(request->path) && message->count(http::field::origin) > 0)
    shared = commons->origins.headers_for((*message)[http::field::origin], request->by_link);
  Reply reply = co_await answer_parsed(message, std::move(request), guest, commons);
  if (reply.status == 503 && allows_failover(*message) && co_await commons->reach.explains_failure())
    reply = ask_to_be_passed_over();
  reply.headers.emplace_back(kPulseHeader, "1");
  reply.headers.insert(reply.headers.end(), shared.begin(), shared.end());
  co_return reply;
}

using Parser = http::request_parser<HttpRequest::body_type>;

// What to say after a read of a request, if that failed. Throws if nobody is left to hear it.
std::optional<Reply> refusal_for(const beast::error_code& error) {
  if (!error) return std::nullopt;
  const bool malformed = error.category() == make_error_code(http::error::bad_method).category();
  if (!malformed || error == http::error::end_of_stream) throw beast::system_error(error);
  const unsigned status = error == http::error::header_limit ? 431
                          : error == http::error::body_limit ? 413
                                                             : 400;
  return refusal(status, "the request is not accepted: " + error.message());
}

// Checks a token again while its answer is sent, which to a slow reader can take hours. It never waits for
// the cluster, so an outage holds up no answer that is at hand. It lives on the connection's thread.
class Access {
 public:
  Access(Executor executor, std::shared_ptr<User> user)
      : executor_(std::move(executor)), user_(std::move(user)) {}

  // Fails once a check has been denied.
  Result<> holds() {
    if (const Time now = Clock::now(); user_ && now - checked_at_ >= TokenWatch::kInterval) {
      checked_at_ = now;
      if (!verdict_) verdict_ = std::make_shared<Result<>>();
      asio::co_spawn(executor_, user_->check(TokenWatch::kInterval, now),
                     [user = user_, verdict = verdict_](const std::exception_ptr&, const Result<>& checked) {
                       if (!checked && checked.error().code == Code::denied) *verdict = checked;
                     });
    }
    return verdict_ ? *verdict_ : Result<>();
  }

 private:
  const Executor executor_;
  const std::shared_ptr<User> user_;  // Null for an answer that needed no token.
  Time checked_at_ = Clock::now();
  std::shared_ptr<Result<>> verdict_;
};

// A failed read or write throws, which ends the coroutine and so closes the connection.
template <class Stream>
class Connection : public std::enable_shared_from_this<Connection<Stream>> {
 public:
  Connection(Stream stream, Commons& commons, Turns::Turn place)
      : stream_(std::move(stream)),
        commons_(commons),
        guest_{std::move(place), commons.next_connection++, std::is_same_v<Stream, TlsStream>} {}

  static void start(Stream stream, Commons& commons, Turns::Turn place) {
    const auto self = std::make_shared<Connection>(std::move(stream), commons, std::move(place));
    asio::co_spawn(self->stream_.get_executor(), self->run(), [self](const std::exception_ptr&) {});
  }

 private:
  PlainStream& tcp() { return beast::get_lowest_layer(stream_); }

  // Only the kernel sees a slow reader's progress: a write waits until megabytes have gone.
  void limit_stalls(Duration longest) {
    const auto millis = static_cast<unsigned>(longest / 1ms);
    ::setsockopt(tcp().socket().native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &millis, sizeof millis);
  }

  awaitable<void> run() {
    limit_stalls(kWriteTimeout);
    idle_ = commons_.idlers.add("", guest_.place, evictor());
    tcp().expires_after(kFirstRequestTimeout);
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      co_await stream_.handshake();
    }
    while (co_await serve_request()) tcp().expires_after(kNextRequestTimeout);
  }

  // Empty lines may come before a request (RFC 9112, section 2.2).
  awaitable<void> await_request() {
    constexpr std::size_t kReadBytes = 1024;
    for (;;) {
      const std::string_view text(static_cast<const char*>(incoming_.data().data()), incoming_.size());
      incoming_.consume(text.find_first_not_of("\r\n"));
      if (incoming_.size() > 0) co_return;
      const auto [error, bytes] =
          co_await stream_.async_read_some(incoming_.prepare(kReadBytes), asio::as_tuple(use_awaitable));
      if (error == asio::error::eof) co_await linger();  // TLS answers the caller's close with its own.
      if (error) throw boost::system::system_error(error);
      incoming_.commit(bytes);
    }
  }

  // Reads the body that follows a request's headers. Returns a refusal if it will not, after which the
  // connection is of no further use. A large body takes a `place`.
  awaitable<std::optional<Reply>> read_form(Parser& parser, Turns::Turn& place) {
    const HttpRequest& request = parser.get();
    if (request.method() != http::verb::post ||
        !boost::istarts_with(request[http::field::content_type], kForm))
      co_return refusal(400, fmt::format("only a POST may have a body, of the type {}", kForm));
    if (const std::size_t bytes = parser.content_length().value_or(kMaxFormBytes); bytes > kMaxHeaderBytes) {
      place = commons_.forms.take("", bytes);
      if (!place) co_return too_many_requests();
    }
    if (boost::iequals(request[http::field::expect], "100-continue")) {
      constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
      co_await asio::async_write(stream_, asio::buffer(kContinue), use_awaitable);
    }
    const auto [error, bytes] =
        co_await http::async_read(stream_, incoming_, parser, asio::as_tuple(use_awaitable));
    co_return refusal_for(error);
  }

  // Returns whether another request may follow.
  awaitable<bool> serve_request() {
    co_await await_request();
    Parser parser;
    parser.body_limit(kMaxFormBytes);
    parser.header_limit(kMaxHeaderBytes);
    const auto [error, bytes] =
        co_await http::async_read_header(stream_, incoming_, parser, asio::as_tuple(use_awaitable));
    std::optional<Reply> refused = refusal_for(error);
    Turns::Turn form_place;
    if (!refused && !parser.is_done()) refused = co_await read_form(parser, form_place);
    tcp().expires_never();
    idle_ = nullptr;
    if (refused) {
      co_await send(*std::move(refused), /*with_body=*/true, false);
      co_return false;
    }
    HttpRequest& request = parser.get();
    normalise(request);
    guest_.origin = origin_of(address_, request);
    failover_ = allows_failover(request);
    if (request.target() == "/v1/stream" && beast::websocket::is_upgrade(request) &&
        !is_from_another_site(request) && !(failover_ && commons_.reach.cut_off())) {
      limit_stalls(0s);
      start_websocket(std::move(stream_), request, commons_, std::exchange(guest_, {}));
      co_return false;
    }
    Reply reply = co_await answer_while_wanted(&request);
    break_mark_ = request["Microtome-Break-Mark"];
    const std::string account = reply.user ? reply.user->account() : "";
    const bool keep_alive = request.keep_alive() && !enclosed_;
    co_await send(std::move(reply), request.method() != http::verb::head, keep_alive);
    idle_ = commons_.idlers.add(account, guest_.place, evictor());
    co_return keep_alive;
  }

  // A caller who has stopped sending may have left, or may still be reading. The answer's first bytes tell
  // which, since they reset a connection that has been closed.
  awaitable<Reply> answer_while_wanted(const HttpRequest* request) {
    std::stop_source left;
    Future<Reply> answered(stream_.get_executor());
    asio::co_spawn(stream_.get_executor(), answer(request, &guest_, &commons_, left.get_token()),
                   [done = answered.setter()](const std::exception_ptr& error, Reply reply) {
                     done(error ? error_reply({Code::internal, "the request failed"}) : std::move(reply));
                   });
    const bool pulses = request->count(kPulseHeader) > 0 && request->method() != http::verb::head;
    for (const Time began = Clock::now();;) {
      if (auto reply = co_await answered.until(Clock::now() + kLookInterval)) co_return *std::move(reply);
      if (pulses && Clock::now() - began >= kPulseInterval) {
        const std::string_view pulse = std::exchange(enclosed_, true) ? "\n" : kEnclosingHead;
        co_await asio::async_write(stream_, asio::buffer(pulse), asio::as_tuple(use_awaitable));
      }
      pollfd socket{.fd = tcp().socket().native_handle(), .events = POLLRDHUP};
      if (::poll(&socket, 1, 0) != 1) continue;
      if ((socket.revents & (POLLERR | POLLHUP)) != 0) {
        left.request_stop();
      } else if (!pulses && !std::exchange(answer_begun_, true)) {
        co_await asio::async_write(stream_, asio::buffer(kEveryAnswersStart), asio::as_tuple(use_awaitable));
      }
    }
  }

  awaitable<void> send(Reply reply, bool with_body, bool keep_alive) {
    if (reply.lease) reply.lease->await_reader(mapped_bytes(reply.body.size()), Clock::now(), evictor());
    http::response<http::empty_body> head;
    head.result(reply.status);
    head.set(http::field::content_type, reply.content_type);
    head.set(http::field::connection, keep_alive ? "keep-alive" : "close");
    head.content_length(reply.body.size() + reply.more_bytes);
    for (const auto& [name, value] : kGuards) head.set(name, value);
    head.set("Content-Security-Policy", content_policy());
    for (const auto& [name, value] : reply.headers) head.set(name, value);
    http::response_serializer<http::empty_body> serializer(head);
    if (std::exchange(answer_begun_, false)) {
      beast::error_code unused;
      serializer.next(unused, [](auto&, const auto&) {});
      serializer.consume(kEveryAnswersStart.size());
    }
    co_await http::async_write(stream_, serializer, use_awaitable);
    Access access(stream_.get_executor(), reply.user);
    if (with_body) co_await send_body(&reply, access);
    if (!keep_alive) co_await linger();
  }

  awaitable<void> send_body(Reply* reply, Access& access) {
    std::uint64_t left = reply->body.size() + reply->more_bytes;
    std::vector<std::byte> held;
    for (Reply part{
             .lease = std::move(reply->lease), .body = reply->body, .storage = std::move(reply->storage)};
         ;) {
      const bool last = left == held.size() + part.body.size();
      const std::size_t kept = failover_ && !last ? std::min(kPulseBytes, held.size() + part.body.size()) : 0;
      const std::size_t of_part = std::min(kept, part.body.size());
      const std::size_t due = held.size() - (kept - of_part);
      co_await send_part(ByteView(held).first(due), access, left);
      co_await send_part(part.body.first(part.body.size() - of_part), access, left);
      if (last) co_return;
      held.erase(held.begin(), held.begin() + static_cast<std::ptrdiff_t>(due));
      std::ranges::copy(part.body.last(of_part), std::back_inserter(held));
      part.storage = nullptr;
      part.lease = nullptr;
      Result<Reply> next = co_await next_part(reply, held, left);
      if (!next) co_await break_off(next.error(), left);
      part = *std::move(next);
      if (part.lease) part.lease->await_reader(SIZE_MAX, Clock::now(), evictor());
    }
  }

  // Sends a byte of those that are `held` now and then, while it waits.
  awaitable<Result<Reply>> next_part(const Reply* reply, std::vector<std::byte>& held, std::uint64_t& left) {
    if (held.empty()) co_return co_await reply->more();
    Future<Result<Reply>> next(stream_.get_executor());
    asio::co_spawn(
        stream_.get_executor(), reply->more(),
        [done = next.setter(), alive = reply->more](const std::exception_ptr& error, Result<Reply> part) {
          done(error ? fail(Code::internal, "the read failed") : std::move(part));
        });
    for (;;) {
      if (auto part = co_await next.until(Clock::now() + kPulseInterval)) co_return *std::move(part);
      if (held.empty()) continue;
      left -= co_await asio::async_write(stream_, asio::buffer(held.data(), 1), use_awaitable);
      held.erase(held.begin());
    }
  }

  // It is too late for a status, so the reader learns of a failure by the body's being short. The reason is
  // therefore cut to less than the bytes that are `left`. None is given if another gateway may do better.
  // Always throws.
  awaitable<void> break_off(Error error, std::uint64_t left) {
    meters().count_error(error.code);
    spdlog::warn("a download was cut short: {}", dump(error.message));
    const bool own_fault =
        failover_ && error.code == Code::unavailable && co_await commons_.reach.explains_failure();
    if (!break_mark_.empty() && !own_fault) {
      const std::string text = fmt::format("{}{} {}", break_mark_, code_name(error.code), error.message);
      co_await asio::async_write(stream_, asio::buffer(text, left - 1), use_awaitable);
    }
    throw std::runtime_error(error.message);
  }

  // The pixels go from the merge's own buffer to the socket. `left` counts the bytes that the body lacks.
  awaitable<void> send_part(ByteView rest, Access& access, std::uint64_t& left) {
    while (!rest.empty()) {
      if (const Result<> allowed = access.holds(); !allowed) co_await break_off(allowed.error(), left);
      const std::size_t sent =
          co_await stream_.async_write_some(asio::buffer(rest.data(), rest.size()), use_awaitable);
      rest = rest.subspan(sent);
      left -= sent;
    }
  }

  // Closing with input unread would reset the connection, and could destroy the answer on its way.
  awaitable<void> linger() {
    tcp().expires_after(kLingerTimeout);
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      co_await stream_.async_shutdown(asio::as_tuple(use_awaitable));
    }
    tcp().socket().shutdown(asio::socket_base::shutdown_send);
    incoming_.clear();
    for (;;) co_await tcp().async_read_some(incoming_.prepare(kMaxHeaderBytes), use_awaitable);
  }

  std::function<void()> evictor() {
    return [weak = this->weak_from_this(), executor = stream_.get_executor()] {
      asio::post(executor, [weak] {
        if (const auto self = weak.lock(); self && self->guest_.place) self->tcp().close();
      });
    };
  }

  Stream stream_;
  Commons& commons_;
  const std::string address_ = wire::remote_host(tcp().socket().native_handle());
  Guest guest_;                                       // Empty once a WebSocket has taken the stream.
  beast::flat_buffer incoming_{2 * kMaxHeaderBytes};  // The parser does not limit a chunk's header.
  std::shared_ptr<void> idle_;                        // Until a whole request has come.
  bool answer_begun_ = false;                         // kEveryAnswersStart has been sent.
  bool enclosed_ = false;                             // kEnclosingHead has been sent.
  bool failover_ = false;                             // The request allows it.
  std::string break_mark_;  // The caller's own text, to precede the reason if its download breaks off.
};

}  // namespace

void start_http(asio::ip::tcp::socket socket, const wire::TlsContext& tls, Commons& commons,
                Turns::Turn place) {
  if (tls != nullptr) {
    Connection<TlsStream>::start(TlsStream(std::move(socket), tls), commons, std::move(place));
  } else {
    Connection<PlainStream>::start(PlainStream(std::move(socket)), commons, std::move(place));
  }
}

}  // namespace microtome::gateway
