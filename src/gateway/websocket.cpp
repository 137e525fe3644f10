#include "gateway/websocket.h"

#include <netinet/tcp.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>

#include <thread>

#include "gateway/api.h"
#include "gateway/links.h"
#include "gateway/panes.h"
#include "gateway/presentations.h"
#include "geometry/cut_code.h"

namespace microtome::gateway {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

constexpr std::size_t kMaxMessageBytes = 16 * kKiB;
constexpr std::size_t kMaxUnsent = 256;  // A reader who lets more answers pile up is cut off.
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kIdleTimeout = 60s;  // Browsers answer the pings that are sent half way.
// What the kernel has taken cannot be cancelled, or overtaken by another pane.
constexpr int kKernelUnsentBytes = 128 * kKiB;
// A pong or a Close frame can only go between two frames. With its header, a frame fills Asio's writes.
constexpr std::size_t kFrameBytes = (256 * kKiB) - 10;

// What `close_websockets` needs of the process's sessions.
struct Sessions {
  std::stop_source leaving;
  std::atomic<std::size_t> count = 0;
};

Sessions& sessions() {
  static Sessions all;
  return all;
}

// One viewer's connection. Everything runs on the socket's thread. Its pending operations keep it alive.
template <class Stream>
class Session final : public Panes::Socket, public std::enable_shared_from_this<Session<Stream>> {
 public:
  Session(Stream stream, Commons& commons, Guest guest)
      : socket_(std::move(stream)), commons_(commons), guest_(std::move(guest)) {
    ++sessions().count;
  }
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() override { --sessions().count; }

  void start(const HttpRequest& upgrade) {
    allows_failover_ = allows_failover(upgrade);
    beast::get_lowest_layer(socket_).expires_never();
    ::setsockopt(beast::get_lowest_layer(socket_).socket().native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT,
                 &kKernelUnsentBytes, sizeof kKernelUnsentBytes);
    socket_.set_option(beast::websocket::stream_base::timeout{kHandshakeTimeout,
                                                              beast::websocket::stream_base::none(), false});
    socket_.control_callback([this](auto /*kind*/, auto /*payload*/) { alive_at_ = Clock::now(); });
    socket_.set_option(
        beast::websocket::stream_base::decorator([](beast::websocket::response_type& response) {
          response.set(beast::http::field::server, "microtome");
        }));
    socket_.read_message_max(kMaxMessageBytes);
    socket_.auto_fragment(true);
    socket_.write_buffer_bytes(kFrameBytes);  // A server copies nothing, so Beast allocates no such buffer.
    socket_.async_accept(upgrade, then(&Session::on_accepted));
    deadline_.expires_after(kHandshakeTimeout);
    deadline_.async_wait([self = this->shared_from_this()](beast::error_code cancelled) {
      if (!cancelled) self->hang_up({Code::unavailable, "no hello arrived in time"});
    });
  }

 private:
  // A completion handler that goes on to `step`, or drops the connection after an error.
  auto then(void (Session::*step)()) {
    return [self = this->shared_from_this(), step](beast::error_code error, std::size_t /*bytes*/ = 0) {
      (self.get()->*(error ? &Session::drop : step))();
    };
  }

  void spawn(Async<> work) override {
    asio::co_spawn(executor_, std::move(work),
                   [self = this->shared_from_this()](const std::exception_ptr& error) {
                     if (error) self->drop();
                   });
  }

  // A function that any thread may call, to take `step` if the session still exists.
  std::function<void()> from_afar(void (Session::*step)()) {
    return [weak = this->weak_from_this(), executor = executor_, step] {
      asio::post(executor, [weak, step] {
        if (const auto self = weak.lock()) (self.get()->*step)();
      });
    };
  }

  std::function<void()> dropper() override { return from_afar(&Session::drop); }

  void on_accepted() {
    on_leaving_.emplace(sessions().leaving.get_token(), from_afar(&Session::go_away));
    read();
  }

  void read() { socket_.async_read(incoming_, then(&Session::on_message)); }

  void on_message() {
    const auto message = parse_json(beast::buffers_to_string(incoming_.data()));
    incoming_.clear();
    alive_at_ = Clock::now();
    leave_if_cut_off();
    if (closing_) return;
    if (!message || !message->is_object()) return hang_up({Code::invalid, "a message must be a JSON object"});
    if (!panes_) return spawn(greet(Params::from_json(*message)));
    if (const auto obeyed = obey(*message); !obeyed) return hang_up(obeyed.error());
    panes_->advance();
    read();
  }

  // Nothing more is read until the cluster has accepted the token. A reader at rest asks the nodes for
  // nothing, and so would never hear that its access has ended, unless the token were checked again and
  // again.
  Async<> greet(Params hello) {
    deadline_.cancel();
    const auto token = hello.text("type") == "hello" ? hello.text("token") : std::nullopt;
    if (!token) co_return hang_up({Code::denied, "the first message must be a hello with a token"});
    const auto user = user_ = std::make_shared<User>(commons_.cluster, guest_.caller(*token));
    if (const Result<> checked = co_await user->check(0s, Clock::now()); !checked)
      co_return hang_up(checked.error());
    seat_ = commons_.streams.take(user->account());
    if (!seat_) co_return hang_up({Code::overloaded, "the gateway has too many viewers"});
    guest_.place.reset();  // The seat counts it from now on.
    panes_ = std::make_unique<Panes>(*this, outbox_, commons_, user, guest_.id,
                                     hello.number<std::size_t>("part_bytes"));
    Json ready({{"type", "ready"}});
    if (hello.text("tiles")) ready["tiles"] = geometry::kTileFormat;
    send(ready);
    read();
    TokenWatch::Member watch(commons_.tokens, user->caller()->token, Clock::now(), denier());
    while (!closing_) {
      deadline_.expires_at(watch.due());
      co_await deadline_.async_wait(asio::as_tuple(asio::use_awaitable));
      leave_if_cut_off();
      if (!closing_) keep_alive();
      if (closing_ || !watch.claim(Clock::now())) continue;
      const Result<> checked = co_await user->check(0s, Clock::now());
      if (!checked && checked.error().code == Code::denied) watch.deny(checked.error());
    }
  }

  // A proxy chooses a gateway only for a new connection, and a reader stays while its pings are answered.
  void leave_if_cut_off() {
    if (allows_failover_ && commons_.reach.cut_off())
      hang_up({Code::unavailable, "this gateway reaches no node"});
  }

  TokenWatch::Denied denier() {
    return [weak = this->weak_from_this(), executor = executor_](const Error& error) {
      asio::post(executor, [weak, error] {
        if (const auto self = weak.lock()) self->hang_up(error);
      });
    };
  }

  // A ping waits behind what has been sent, so a reader who takes a message counts as alive. The kernel
  // knows.
  void keep_alive() {
    const Time now = Clock::now();
    tcp_info link{};
    socklen_t size = sizeof link;
    const int socket = beast::get_lowest_layer(socket_).socket().native_handle();
    if (writing_ && ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &link, &size) == 0)
      alive_at_ = std::max(alive_at_, now - (link.tcpi_last_data_sent * 1ms));
    if (now - alive_at_ >= kIdleTimeout) return drop();
    if (now - alive_at_ < kIdleTimeout / 2 || pinged_at_ > alive_at_) return;
    pinged_at_ = Time::max();  // Only one may be pending.
    socket_.async_ping(
        {}, [self = this->shared_from_this(), now](beast::error_code /*error*/) { self->pinged_at_ = now; });
  }

  Result<> obey(const Json& message) {
    const Json type = message.value("type", Json());
    if (type == "credit") {
      Params params = Params::from_json(message);
      const auto slices = params.number<std::uint16_t>("slices");
      const auto until_bytes = params.number<std::uint64_t>("until_bytes");
      if (!slices && (!until_bytes || message.contains("slices")))
        return fail(Code::invalid, "a credit must have slices, from 0 to 65535, or until_bytes");
      panes_->grant(slices.value_or(0));
      if (until_bytes) outbox_.allow_until(*until_bytes);
    } else if (type == "cancel" || type == "hurry") {
      const auto id = Params::from_json(message).number<std::uint64_t>("id");
      if (!id) return fail(Code::invalid, "a {} must have an id", type.get<std::string>());
      type == "cancel" ? panes_->cancel(*id) : panes_->hurry(*id);
    } else if (type == "ping") {
      if (!writing_) send({{"type", "pong"}});  // Any message is an answer.
    } else if (type == "follow" || type == "present") {
      if (!is_guest(user_->caller()->token))
        return fail(Code::invalid, "to follow or present, say hello with a presentation's token");
      if (!member_)
        member_.emplace(*commons_.presentations, user_, executor_,
                        Presentations::Events{from_afar(&Session::write), denier()});
      return member_->obey(message);
    } else if (type != "slice") {
      return fail(Code::invalid,
                  "a message's type must be slice, credit, cancel, hurry, ping, follow or present");
    } else {
      panes_->want(message);
    }
    return {};
  }  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): it cannot follow a stop source's count of owners.

  void send_error(const Error& error, Json fields) override {
    fields.update(error_json(error));
    fields["type"] = "error";
    send(fields);
  }

  void send(const Json& message) {
    if (closing_) return;
    if (outbox_.texts() == kMaxUnsent) return drop();
    outbox_.add_text(dump(message));
    write();
  }

  // The payload goes from the lane's own buffer to the socket.
  void write() override {
    if (member_ && !writing_ && outbox_.texts() == 0) {
      if (auto news = member_->take_news()) outbox_.add_text(*std::move(news));
    }
    if (writing_ || said_goodbye_ || !(writing_ = outbox_.next())) return;
    if constexpr (std::is_same_v<Stream, TlsStream>)
      socket_.next_layer().expect(writing_->head.size() + writing_->payload.size());
    socket_.binary(writing_->parcel != nullptr);
    socket_.async_write(std::array{asio::const_buffer(writing_->head.data(), writing_->head.size()),
                                   asio::const_buffer(writing_->payload.data(), writing_->payload.size())},
                        then(&Session::on_written));
  }

  void on_written() {
    if (writing_->ends) panes_->sent(*writing_->ends);
    writing_.reset();
    panes_ ? panes_->advance() : write();
    if (closing_ && !writing_) say_goodbye(beast::websocket::close_code::policy_error);
  }

  // The Close frame follows the frame that is being written, even within a message.
  void say_goodbye(beast::websocket::close_code code) {
    if (std::exchange(said_goodbye_, true)) return;
    if constexpr (std::is_same_v<Stream, TlsStream>) socket_.next_layer().expect(0);
    socket_.async_close(code, then(&Session::drop));
  }

  void go_away() {
    stop_work();
    say_goodbye(beast::websocket::close_code::going_away);
  }

  void stop_work() {
    closing_ = true;
    member_.reset();
    outbox_.cancel_all();
    if (panes_) panes_->stop();
  }

  // Says why, then closes. A reader who does not take that in time is dropped.
  void hang_up(const Error& error) {
    if (closing_) return;
    send_error(error, Json::object());
    if (closing_) return;
    stop_work();
    deadline_.expires_after(kHandshakeTimeout);
    deadline_.async_wait([self = this->shared_from_this()](beast::error_code cancelled) {
      if (!cancelled) self->drop();
    });
  }

  void drop() {
    stop_work();
    deadline_.cancel();
    beast::get_lowest_layer(socket_).close();
  }

  beast::websocket::stream<Stream, /*deflateSupported=*/false> socket_;
  const Executor executor_ = socket_.get_executor();
  asio::steady_timer deadline_{executor_};
  Commons& commons_;
  Guest guest_;
  Turns::Turn seat_;
  std::shared_ptr<User> user_;
  Outbox outbox_;
  std::unique_ptr<Panes> panes_;                 // Once the cluster has accepted the token.
  std::optional<Presentations::Member> member_;  // Once it has said that it follows or presents.
  std::optional<Outbox::Message> writing_;
  beast::flat_buffer incoming_;
  Time alive_at_ = Clock::now();
  Time pinged_at_;
  bool allows_failover_ = false;
  bool closing_ = false;
  bool said_goodbye_ = false;
  std::optional<std::stop_callback<std::function<void()>>> on_leaving_;
};

}  // namespace

template <class Stream>
void start_websocket(Stream stream, const HttpRequest& upgrade, Commons& commons, Guest guest) {
  std::make_shared<Session<Stream>>(std::move(stream), commons, std::move(guest))->start(upgrade);
}

void close_websockets(Duration patience) {
  sessions().leaving.request_stop();
  for (const Time end = Clock::now() + patience; sessions().count > 0 && Clock::now() < end;)
    std::this_thread::sleep_for(5ms);
}

template void start_websocket(PlainStream, const HttpRequest&, Commons&, Guest);
template void start_websocket(TlsStream, const HttpRequest&, Commons&, Guest);

}  // namespace microtome::gateway
