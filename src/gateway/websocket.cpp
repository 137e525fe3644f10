#include "gateway/websocket.h"

#include <netinet/tcp.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket/stream.hpp>

#include <thread>

#include "gateway/api.h"
#include "gateway/focus.h"
#include "gateway/guest_slices.h"
#include "gateway/links.h"
#include "gateway/outbox.h"
#include "gateway/presentations.h"
#include "gateway/repeats.h"
#include "gateway/shared_cuts.h"
#include "geometry/cut_code.h"

namespace microtome::gateway {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

constexpr std::size_t kMaxMessageBytes = 16 * kKiB;
constexpr std::size_t kMaxUnsent = 256;  // A reader who lets more answers pile up is cut off.
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kIdleTimeout = 60s;  // Browsers answer the pings that are sent half way.
constexpr std::size_t kLeastPartBytes = 64 * kKiB;
constexpr std::size_t kTilePartBytes = 256 * kKiB;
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

// One viewer. Everything runs on the socket's thread. Its pending operations keep it alive.
template <class Stream>
class Session : public std::enable_shared_from_this<Session<Stream>> {
 public:
  Session(Stream stream, Commons& commons, Guest guest)
      : socket_(std::move(stream)), commons_(commons), guest_(std::move(guest)) {
    ++sessions().count;
  }
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session() { --sessions().count; }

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

  void spawn(Async<> work) {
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
    if (!readers_) return spawn(greet(Params::from_json(*message)));
    if (const auto obeyed = obey(*message); !obeyed) return hang_up(obeyed.error());
    advance();
    read();
  }

  // Nothing more is read until the cluster has accepted the token. A reader at rest asks the nodes for
  // nothing, and so would never hear that its access has ended, unless the token were checked again and
  // again.
  Async<> greet(Params hello) {
    deadline_.cancel();
    const auto token = hello.text("type") == "hello" ? hello.text("token") : std::nullopt;
    if (!token) co_return hang_up({Code::denied, "the first message must be a hello with a token"});
    part_bytes_ = hello.number<std::size_t>("part_bytes");
    if (part_bytes_) part_bytes_ = std::max(*part_bytes_, kLeastPartBytes);
    const auto user = std::make_shared<User>(commons_.cluster, guest_.caller(*token));
    if (const Result<> checked = co_await user->check(0s, Clock::now()); !checked)
      co_return hang_up(checked.error());
    seat_ = commons_.streams.take(user->account());
    if (!seat_) co_return hang_up({Code::overloaded, "the gateway has too many viewers"});
    guest_.place.reset();  // The seat counts it from now on.
    readers_ = std::make_shared<Readers>(user, false);
    if (is_guest(*token)) guest_slices_.emplace();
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
      scrubber_.grant(slices.value_or(0));
      if (until_bytes) outbox_.allow_until(*until_bytes);
    } else if (type == "cancel" || type == "hurry") {
      const auto id = Params::from_json(message).number<std::uint64_t>("id");
      if (!id) return fail(Code::invalid, "a {} must have an id", type.get<std::string>());
      type == "cancel" ? cancel(*id) : hurry(*id);
    } else if (type == "ping") {
      if (!writing_) send({{"type", "pong"}});  // Any message is an answer.
    } else if (type == "follow" || type == "present") {
      if (!guest_slices_)
        return fail(Code::invalid, "to follow or present, say hello with a presentation's token");
      if (!member_)
        member_.emplace(*commons_.presentations, readers_->user(), executor_,
                        Presentations::Events{from_afar(&Session::write), denier()});
      return member_->obey(message);
    } else if (type != "slice") {
      return fail(Code::invalid,
                  "a message's type must be slice, credit, cancel, hurry, ping, follow or present");
    } else if (auto wanted = Wanted::parse(message, Clock::now())) {
      if (guest_slices_) wanted->likeness = likeness_of(message);
      if (!wanted->queued) {
        wanted->serial = ++newest_.at(wanted->pane);
        cutting_.at(wanted->pane).replaced.request_stop();
      }
      const std::string scan = wanted->scan;
      const std::uint32_t pane = wanted->pane;
      const std::uint64_t min_version = wanted->min_version;
      if (const auto replaced = scrubber_.want(*std::move(wanted))) pass_over(*replaced);
      advance();
      if (scrubber_.waits(pane)) readers_->user()->open_ahead(scan, min_version);
    } else {
      send_error(wanted.error(),
                 {{"id", message.value("id", Json(0))}, {"pane", message.value("pane", Json(0))}});
    }
    return {};
  }  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): as in `advance`.

  void cancel(std::uint64_t id) {
    std::optional<Wanted> removed = scrubber_.cancel(id);
    if (!removed && (removed = outbox_.cancel(id))) scrubber_.unsent(*removed);
    if (removed) return answer_error(*removed, {Code::superseded, "cancelled"});
    for (Cutting& each : cutting_) {
      if (each.id != id) continue;
      each.bulk = false;
      each.again.reset();
      each.stop.request_stop();
    }
  }

  // Busy nodes may keep a bulk slice waiting. So if one is being cut, and is this request or holds it up, it
  // is stopped and put back in the queue.
  void hurry(std::uint64_t id) {
    const std::optional<std::uint32_t> waits_for = scrubber_.hurry(id);
    outbox_.hurry(id);
    for (std::uint32_t pane = 0; pane < kMaxPanes; ++pane) {
      Cutting& each = cutting_.at(pane);
      if (!each.bulk || (each.id != id && pane != waits_for)) continue;
      each.again = each.id == id ? Urgency::foreground : each.again.value_or(Urgency::bulk);
      each.stop.request_stop();
    }
  }

  void pass_over(const Wanted& wanted) {
    if (wanted.tiles || wanted.queued)
      answer_error(wanted, {Code::superseded, "a newer request took its place"});
  }

  // Starts whatever can start now. A wait behind another slice counts towards a request's 2 s. One that ends
  // with the reader's credit, or with its link, says nothing of the nodes, and does not. Nor does one in the
  // queue.
  void advance(bool behind_slice = false) {
    // A socket's heavy and light slices have different readers, and its panes overtake one another.
    while (auto outdated = outbox_.take_outdated()) {
      scrubber_.unsent(*outdated);
      if (outdated->queued || outdated->serial == newest_.at(outdated->pane)) {
        scrubber_.want(*std::move(outdated));
      } else {
        pass_over(*outdated);
      }
    }
    while (auto wanted = closing_ ? std::nullopt : scrubber_.next()) {
      if (repeat_at_once(*wanted)) continue;
      const Time now = Clock::now();
      if (!behind_slice || wanted->queued) wanted->asked_at += now - std::exchange(wanted->arrived_at, now);
      const Cutting& cutting = cutting_.at(wanted->pane) = {.id = wanted->id,
                                                            .stop = std::stop_source(),
                                                            .bulk = wanted->urgency == Urgency::bulk,
                                                            .replaced = std::stop_source()};
      spawn(cut(*std::move(wanted), cutting.stop.get_token()));
    }
    write();
  }  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): it cannot follow a stop source's count of owners.

  [[nodiscard]] std::uint64_t floor_for(const Wanted& wanted) const {
    return std::max(wanted.min_version, outbox_.floor(wanted.scan));
  }

  [[nodiscard]] std::string head_for(const Wanted& wanted, const Parcel& parcel) const {
    const ScanInfo& scan = *parcel.slice.scan;
    return first_head(
        wanted, parcel,
        commons_.cluster.confirmations.holds({scan.name, scan.version, scan.layout_epoch}, Clock::now()));
  }

  // The last answer to the same request, if it is new enough. Its version has yet to be confirmed.
  [[nodiscard]] const Parcel* last_answer(const Wanted& wanted) const {
    const Parcel* last = repeats_.find(wanted);
    return last != nullptr && last->slice.scan->version >= floor_for(wanted) ? last : nullptr;
  }

  // Most repeated requests need no wait, and allocating the coroutines' frames would be much of their cost.
  bool repeat_at_once(const Wanted& wanted) {
    const Parcel* last = last_answer(wanted);
    if (last == nullptr || !readers_->user()->is_confirmed(*last->slice.scan)) return false;
    dropped_[wanted.pane] = false;
    scrubber_.cut(wanted);
    outbox_.add_slice(wanted, *last, head_for(wanted, *last), part_bytes_.value_or(SIZE_MAX));
    return true;
  }

  Async<Result<Parcel>> fetch(const Wanted* wanted, std::stop_token stop) {
    const std::uint64_t floor = floor_for(*wanted);
    if (const Parcel* last = last_answer(*wanted)) {
      if (co_await readers_->user()->confirm(last->slice.scan)) co_return *last;
    }
    SliceOrder order{.scan = wanted->scan,
                     .request = wanted->request,
                     .min_version = floor,
                     .asked_at = wanted->asked_at,
                     .stop = std::move(stop),
                     .pane = static_cast<std::uint8_t>(wanted->pane),
                     .has_waited = dropped_[wanted->pane],
                     .bulk = wanted->urgency == Urgency::bulk,
                     .extra_bytes = inside_bytes(*wanted)};
    if (!guest_slices_) order.when_busy = wanted->when_busy;  // A class shares its cuts, so it has no turns.
    if (!wanted->queued) order.replaced = cutting_.at(wanted->pane).replaced.get_token();
    if (wanted->tiles)
      order.tile_part_bytes = wanted->part_bytes.value_or(part_bytes_.value_or(kTilePartBytes));
    auto cutting = guest_slices_
                       ? guest_slices_->cut(commons_, readers_, guest_.id, std::move(order), wanted->likeness)
                       : cut_slice(commons_, readers_, guest_.id, std::move(order));
    Parcel parcel = MT_CO_TRY(co_await std::move(cutting));
    repeats_.keep(*wanted, parcel);
    if (wanted->focus && parcel.weight == Weight::light) {
      const auto sort = [&]() -> Result<std::shared_ptr<ops::Tiles>> {
        return std::make_shared<ops::Tiles>(
            nearest_first(*parcel.tiles, *parcel.slice.scan, parcel.slice.level, *wanted->focus));
      };
      parcel.tiles = MT_CO_TRY(co_await on_pool(commons_.light_encoders, Time::max(), sort));
    }
    co_return parcel;
  }

  Async<> cut(Wanted wanted, std::stop_token stop) {
    Result<Parcel> parcel = co_await fetch(&wanted, stop);
    Result<std::string> head = std::unexpected(parcel ? Error() : parcel.error());
    if (parcel && wanted.inside) {
      head = co_await on_pool(commons_.encoders(parcel->weight), Time::max(),
                              [&] { return Result<std::string>(head_for(wanted, *parcel)); });
    } else if (parcel) {
      head = head_for(wanted, *parcel);
    }
    dropped_[wanted.pane] = !head && head.error().code == Code::superseded && !stop.stop_requested();
    if (stop.stop_requested()) head = fail(Code::superseded, "cancelled");
    if (head) {
      scrubber_.cut(wanted);
      const std::size_t bytes =
          wanted.tiles ? SIZE_MAX : mapped_bytes(parcel->slice.pixels.size()) + head->capacity();
      if (parcel->lease) parcel->lease->await_reader(bytes, Clock::now(), from_afar(&Session::drop));
      outbox_.add_slice(std::move(wanted), *std::move(parcel), *std::move(head),
                        part_bytes_.value_or(SIZE_MAX));
    } else if (const std::optional<Urgency> again = cutting_.at(wanted.pane).again) {
      scrubber_.failed(wanted);
      wanted.urgency = *again;
      scrubber_.put_back(std::move(wanted));
    } else {
      scrubber_.failed(wanted);
      dropped_[wanted.pane] ? pass_over(wanted) : answer_error(wanted, head.error());
    }
    advance(/*behind_slice=*/true);
  }

  void answer_error(const Wanted& wanted, const Error& error) {
    send_error(error, {{"id", wanted.id}, {"pane", wanted.pane}});
  }

  void send_error(const Error& error, Json fields) {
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
  void write() {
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
    if (writing_->ends) scrubber_.sent(*writing_->ends);
    writing_.reset();
    advance();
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
    for (Cutting& each : cutting_) each.stop.request_stop();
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

  // A pane's latest request to have been started.
  struct Cutting {
    std::uint64_t id = 0;
    std::stop_source stop{std::nostopstate};
    bool bulk = false;
    std::optional<Urgency> again{};  // It has been stopped, and is to be put back with this urgency.
    std::stop_source replaced{std::nostopstate};  // Stopped when a newer request waits for the pane.
  };

  beast::websocket::stream<Stream, /*deflateSupported=*/false> socket_;
  const Executor executor_ = socket_.get_executor();
  asio::steady_timer deadline_{executor_};
  Commons& commons_;
  Guest guest_;
  Turns::Turn seat_;
  std::shared_ptr<Readers> readers_;
  Scrubber scrubber_;
  std::array<std::uint64_t, kMaxPanes> newest_{};  // The serial of each pane's newest request.
  std::array<Cutting, kMaxPanes> cutting_;
  std::bitset<kMaxPanes> dropped_;  // The panes whose last cut was dropped as too late.
  Outbox outbox_;
  Repeats repeats_;
  std::optional<GuestSlices> guest_slices_;      // If the token is a presentation's.
  std::optional<Presentations::Member> member_;  // Once it has said that it follows or presents.
  std::optional<Outbox::Message> writing_;
  beast::flat_buffer incoming_;
  std::optional<std::size_t> part_bytes_;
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
