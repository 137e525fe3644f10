#include "wire/server.h"

#include <atomic>
#include <map>
#include <thread>

#include "base/metrics.h"
#include "base/priority.h"
#include "wire/audit.h"
#include "wire/callers.h"
#include "wire/knock.h"
#include "wire/last_node.h"
#include "wire/lobby.h"
#include "wire/socket.h"

namespace microtome::wire {
namespace {

constexpr Duration kTick = 500ms;
constexpr int kHelloTicks = 20;                    // Time allowed to authenticate.
constexpr int kLateHelloTicks = 4;                 // A good token that comes later than this shows a rush.
constexpr int kRushHelloTicks = 120;               // Time allowed to authenticate during one.
constexpr Duration kRecheckTime = 3s;              // Between checks of a connection's token.
constexpr Duration kQuietTime = 150ms;             // Without an ask, before a node that is leaving may go.
constexpr int kStalledTicks = 6;                   // See ServerOptions::stalled.
constexpr int kUnvouchedTicks = 120;               // A shared connection lasts this long with no good token.
constexpr std::size_t kHelloBytes = 8 * kKiB;      // The longest frame before authentication.
constexpr std::size_t kStrangerBytes = 32 * kKiB;  // All that is read before it.
constexpr std::size_t kReaderFrameBytes = 512 * kKiB;  // The longest frame with a read-only token.
// Past any of these a connection is not read, until its calls or its backlog have gone.
constexpr std::size_t kMaxCalls = 128;
constexpr std::size_t kMaxCallBytes = 16 * kMiB;
constexpr std::size_t kMaxServerCallBytes = 48 * kMiB;
constexpr std::size_t kMaxBacklogBytes = kMiB;

constexpr std::size_t kControlThreads = 64;
constexpr std::size_t kBulkThreads = 24;
constexpr std::size_t kMaxQueuedCalls = 4096;

// Each method has threads of its own, so that calls which block cannot hold up those that would free them,
// nor an operator's.
struct Route {
  Role least_role;
  Lane lane;
  Router::Handler handler;
  metrics::Number* calls;
  std::unique_ptr<Pool> pool =
      std::make_unique<Pool>(lane == Lane::control ? kControlThreads : kBulkThreads, kMaxQueuedCalls);
};

// A connection starts on a serving thread. If its hello says that it makes only calls, it moves to a calling
// thread, which has a lower priority, and so have the handlers' threads that it starts.
enum class Crew : std::uint8_t { serving, calling };

// What all of a server's connections share.
struct Shared {
  ServerOptions options;
  std::map<std::string, Route, std::less<>> routes;
  Server::SessionMaker make_session;
  std::function<std::uint8_t()> mean_lag_percent = [] { return 0; };
  std::function<void(Crew, Connection::Parcel, Time came_at)> hand_to;
  std::atomic<std::size_t> call_bytes = 0;
  std::atomic<bool> stopped = false;  // No pool may start a call while another is waited for.
  std::atomic<Time> rush_until{};
  std::atomic<bool> leaving = false;
  std::atomic<Time> asked_at{};  // Kept only while it is leaving.
  metrics::Number& connections = metrics::number("connections", "Open connections from clients and nodes.");

  [[nodiscard]] int hello_ticks() const {
    return Clock::now() < rush_until.load() ? kRushHelloTicks : kHelloTicks;
  }
};

Bytes answer(std::uint32_t id, Result<Message> reply) {
  Bytes frame;
  const Result<> encoded =
      reply ? Call{id, "", std::move(*reply)}.append_to(frame, Kind::reply) : std::unexpected(reply.error());
  if (!encoded) Failure{id, encoded.error()}.append_to(frame);
  return frame;
}

// How the audit log names a call.
std::string attempt_of(const Call& call) {
  const auto name = call.message.fields.find("name");
  const bool named = name != call.message.fields.end() && name->is_string();
  return dump(call.method) + (named ? " of " + dump(*name) : "");
}

Result<Message> handle(const Route& route, const Principal& principal, Message request) {
  try {
    if (const auto needs = request.fields.find(kNeedsRevision); needs != request.fields.end())
      MT_TRY(check_revision(needs->get<std::uint64_t>()));
    return route.handler(principal, std::move(request));
  } catch (const Json::exception& error) {
    return fail(Code::invalid, "{}", error.what());
  } catch (const std::exception& error) {
    return fail(Code::internal, "{}", error.what());
  }
}

Bytes run(const Route& route, const Principal& principal, Call call) {
  const std::string attempt = attempt_of(call);
  Result<Message> reply = handle(route, principal, std::move(call.message));
  if (!reply) audit_refusal(principal, attempt, reply.error());
  return answer(call.id, std::move(reply));
}

// One accepted connection: its authentication, its calls and its tile stream.
class Guest : public Connection::Owner, public std::enable_shared_from_this<Guest> {
 public:
  Guest(Shared& shared, Crew crew, Loop& loop, Fd socket, std::unique_ptr<Tls> tls, Time came_at,
        std::function<void()> forget)
      : shared_(shared),
        crew_(crew),
        came_at_(came_at),
        address_(remote_host(socket.get())),
        connection_(loop, std::move(socket), std::move(tls), *this),
        forget_(std::move(forget)),
        ticks_(static_cast<int>((Clock::now() - came_at) / kTick)) {
    connection_.limit_frames(kHelloBytes);
    ++shared_.connections;
  }
  Guest(const Guest&) = delete;
  Guest& operator=(const Guest&) = delete;
  ~Guest() override { --shared_.connections; }

  [[nodiscard]] bool stranger() const { return !principal_; }

  void resume(Bytes undelivered, ByteView unsent) { connection_.resume(std::move(undelivered), unsent); }

  void tick() {
    ++ticks_;
    if (!principal_) {
      if (ticks_ > shared_.hello_ticks()) connection_.close({Code::denied, "no hello"});
      return;
    }
    if (callers_) callers_->tick();
    if (callers_ && ticks_ - vouched_tick_ > kUnvouchedTicks && !shared_.options.authenticate(token_))
      connection_.close({Code::unavailable, "no user is left"});
    if (!callers_ && !still_admitted()) return;
    if (!unanswered_.empty() && shared_.options.stalled()) give_up_old_calls();
    // A caller waits for as long as it hears these: while its call runs, or is still arriving.
    if ((std::exchange(mid_frame_, false) || calls_ > 0) && connection_.backlog() == 0)
      send(Pong{.rushed = in_rush()}.frame());
  }

  void on_heard(std::size_t bytes) override {
    mid_frame_ = !session_ && !callers_;
    if (!principal_ && (stranger_bytes_ += bytes) > kStrangerBytes && !callers_) connection_.limit_reads(0);
  }

  Result<> on_frame(Kind kind, ByteView body) override {
    if (kind == Kind::last) {
      if (principal_) count_last(body);
      return {};
    }
    if (callers_) return on_shared_frame(kind, body);
    if (!principal_) {
      if (const Result<> greeted = greet(kind, body); !greeted) refuse(greeted.error());
    } else if (!still_admitted()) {
      return {};
    } else if (kind == Kind::ping) {
      send(pong_for(body));
    } else if (kind == Kind::call) {
      mid_frame_ = false;
      dispatch(*principal_, MT_TRY(Call::parse(body)), body.size());
    } else {
      return stream(*principal_, session_, kind, body);
    }
    return {};
  }

  void on_drained() override {
    if (session_) session_->on_drained();
    if (callers_) callers_->on_drained();
    if (principal_) pace();
  }

  void on_closed(const Error& /*reason*/) override {
    if (!hello_to_pass_on_.empty()) {
      Connection::Parcel parcel = connection_.pack();
      hello_to_pass_on_.append(parcel.undelivered.view());
      parcel.undelivered = std::move(hello_to_pass_on_);
      shared_.hand_to(Crew::calling, std::move(parcel), came_at_);
    }
    std::exchange(forget_, {})();
  }

 private:
  // It repeats the ping's number.
  [[nodiscard]] Bytes pong_for(ByteView ping) const {
    return Pong{.number = ByteReader(ping).get<std::uint32_t>(),
                .mean_lag_percent = shared_.mean_lag_percent()}
        .frame();
  }

  Result<> greet(Kind kind, ByteView body) {
    if (kind != Kind::hello) return fail(Code::invalid, "expected a hello");
    const Hello hello = MT_TRY(Hello::parse(body));
    if (hello.calls_only && crew_ == Crew::serving) {
      hello.append_to(hello_to_pass_on_);
      connection_.close({});
      return {};
    }
    if (hello.node != kAnyNode && hello.node != shared_.options.id)
      return fail(Code::unavailable, "another node has this address");
    if (hello.shared) {
      callers_.emplace([this](const Caller& caller) { return authenticate(caller); });
      if (!hello.token.empty() && shared_.options.authenticate(hello.token)) vouch(hello.token);
    } else {
      admit(MT_TRY(authenticate({hello.token})), hello.token);
    }
    send(Pong{.rushed = in_rush(), .mean_lag_percent = shared_.mean_lag_percent()}.frame(
        hello.tests_path ? Hello::kPathTestBytes : 0));
    return {};
  }

  Result<Principal> authenticate(const Caller& caller) {
    Result<Principal> found = shared_.options.authenticate(caller.token);
    Principal who = found.value_or(Principal());
    who.address = address_;
    who.origin = caller.origin;
    if (!found) audit_refusal(who, "entry", found.error());
    MT_TRY(found);
    if (callers_) vouch(caller.token);
    return who;
  }

  void admit(Principal principal, const std::string& token) {
    // Closing slow handshakes would only have them made again. No stranger can cause this patience.
    if (ticks_ > kLateHelloTicks && !callers_) shared_.rush_until = Clock::now() + (kHelloTicks * kTick);
    principal_ = std::move(principal);
    limit_frames();
    token_ = token;
  }

  void limit_frames() {
    connection_.limit_frames(principal_->stores() ? Connection::kMaxFrameBytes : kReaderFrameBytes);
  }

  // A shared connection has no rights of its own. A good token only gives it a reader's bounds.
  void vouch(const std::string& token) {
    admit({}, token);
    vouched_tick_ = ticks_;
  }

  Result<> on_shared_frame(Kind kind, ByteView body) {
    if (kind == Kind::caller) {
      caller_.clear();
      caller_.append(body);
      return {};
    }
    if (kind == Kind::cancel) return callers_->on_cancel(body);
    if (kind == Kind::ping) {
      send(pong_for(body));
    } else if (const auto caller = callers_->find(std::exchange(caller_, {}).view(), kind); caller) {
      Callers::Entry& entry = **caller;
      if (kind != Kind::call) return stream(entry.principal, entry.session, kind, body);
      dispatch(entry.principal, MT_TRY(Call::parse(body)), body.size());
    } else if (kind != Kind::call && caller.error().code == Code::unavailable) {
      refuse(caller.error());  // The node doubts every token, so the gateway must turn to the other holders.
    } else if (caller.error().code == Code::damaged) {
      return std::unexpected(caller.error());
    } else {
      send(answer(ByteReader(body).get<std::uint32_t>(), std::unexpected(caller.error())));
    }
    if (!principal_ && stranger_bytes_ > kStrangerBytes) return fail(Code::unavailable, "no good token");
    return {};
  }

  Result<> stream(const Principal& principal, std::unique_ptr<Session>& session, Kind kind, ByteView body) {
    if (!shared_.make_session || crew_ != Crew::serving)
      return fail(Code::invalid, "no tiles are served here");
    const Result<> allowed = principal.may_read();
    if (const Result<> trusted = allowed ? check_doubt(principal, "") : allowed; !trusted) {
      refuse(trusted.error());
      return {};
    }
    if (!session) session = MT_TRY(shared_.make_session(connection_, principal));
    if (shared_.leaving) tell_leaving();
    MT_TRY(session->on_frame(kind, body));
    pace();
    return {};
  }

  void tell_leaving() {
    shared_.asked_at = Clock::now();
    if (!std::exchange(told_leaving_, true)) connection_.send(number_frame(Kind::leaving).view());
  }

  // It goes by the clock and not by ticks, since a node that was paused may read frames before its next tick.
  bool still_admitted() {
    const Time now = Clock::now();
    if (now - checked_at_ < kRecheckTime) return true;
    const Result<> checked = recheck();
    if (checked) checked_at_ = now;
    if (!checked) refuse(checked.error());
    return checked.has_value();
  }

  Result<> recheck() {
    Principal now = MT_TRY(authenticate({token_}));
    principal_->only_methods = now.only_methods;
    principal_->rights = std::move(now.rights);
    limit_frames();
    return {};
  }

  Result<> check_doubt(const Principal& principal, std::string_view method) {
    if (principal.doubted() && !callers_) MT_TRY(recheck());
    if (principal.doubted() && std::ranges::count(principal.only_methods, method) == 0)
      return token_in_doubt();
    return {};
  }

  void refuse(const Error& reason) {
    Bytes frame;
    Failure{0, reason}.append_to(frame, Kind::refused);
    connection_.send(frame.view());
    connection_.close(reason);
  }

  void dispatch(const Principal& principal, Call call, std::size_t bytes) {
    const std::uint32_t id = call.id;
    const auto found = shared_.routes.find(call.method);
    if (found == shared_.routes.end())
      return send(answer(id, fail(Code::invalid, "unknown method {}", dump(call.method))));
    const Route& route = found->second;
    ++*route.calls;
    Result<Principal> allowed = principal.may_call(call.method, route.least_role);
    if (!allowed) {
      audit_refusal(principal, attempt_of(call), allowed.error());
      return send(answer(id, std::unexpected(allowed.error())));
    }
    if (const Result<> trusted = check_doubt(principal, call.method); !trusted)
      return send(answer(id, std::unexpected(trusted.error())));
    if (route.lane == Lane::quick) return send(run(route, *allowed, std::move(call)));

    ++calls_;
    const std::uint64_t serial = ++last_serial_;
    unanswered_[serial] = {id, ticks_};
    call_bytes_ += bytes;
    shared_.call_bytes += bytes;
    const bool queued = route.pool->try_submit(
        [&shared = shared_, &loop = connection_.loop(), &route, bytes, serial, self = weak_from_this(),
         principal = *std::move(allowed), call = std::move(call)]() mutable {
          if (shared.stopped) return;
          Bytes frame = run(route, principal, std::move(call));
          shared.call_bytes -= bytes;
          loop.post([self, bytes, serial, frame = std::move(frame)] {
            if (const auto guest = self.lock()) guest->end_call(serial, bytes, frame);
          });
        });
    if (!queued) {
      shared_.call_bytes -= bytes;
      end_call(serial, bytes,
               answer(id, fail(Code::overloaded, "node {} has too many calls waiting for a thread",
                               shared_.options.id)));
    }
    pace();
  }

  void end_call(std::uint64_t serial, std::size_t bytes, const Bytes& frame) {
    --calls_;
    call_bytes_ -= bytes;
    unanswered_.erase(serial) > 0 ? send(frame) : pace();
  }

  void give_up_old_calls() {
    while (!unanswered_.empty() && ticks_ - unanswered_.begin()->second.tick > kStalledTicks) {
      const std::uint32_t id = unanswered_.extract(unanswered_.begin()).mapped().id;
      send(answer(id, fail(Code::unavailable, "node {} waits for its own folder", shared_.options.id)));
    }
  }

  void send(const Bytes& frames) {
    connection_.send(frames.view());
    pace();
  }

  // Small calls, such as a controller's probes, are never held up by other connections' bulk.
  void pace() {
    const bool full = calls_ >= kMaxCalls || call_bytes_ > kMaxCallBytes ||
                      connection_.backlog() > kMaxBacklogBytes ||
                      (call_bytes_ > 256 * kKiB && shared_.call_bytes > kMaxServerCallBytes);
    full ? connection_.limit_reads(0) : connection_.limit_reads();
  }

  struct Running {
    std::uint32_t id = 0;
    int tick = 0;  // When it began.
  };

  Shared& shared_;
  const Crew crew_;
  const Time came_at_;
  const std::string address_;
  Connection connection_;
  std::function<void()> forget_;  // Destroys this guest.
  Bytes hello_to_pass_on_;
  std::optional<Principal> principal_;
  std::string token_;
  std::unique_ptr<Session> session_;
  std::optional<Callers> callers_;  // If the connection is shared.
  Bytes caller_;                    // Whom its next call or ask is for.
  int vouched_tick_ = 0;
  std::size_t calls_ = 0;
  std::uint64_t last_serial_ = 0;
  std::map<std::uint64_t, Running> unanswered_;  // The oldest first.
  std::size_t call_bytes_ = 0;
  std::size_t stranger_bytes_ = 0;
  Time checked_at_ = Clock::now();  // Its token was good then, or has been found so since.
  int ticks_;
  bool mid_frame_ = false;
  bool told_leaving_ = false;
};

// One network thread and its guests.
class Worker {
 public:
  Worker(Shared& shared, Crew crew, std::unique_ptr<Loop> loop)
      : shared_(shared), crew_(crew), loop_(std::move(loop)), ticker_(*loop_, [this] { tick(); }) {
    if (crew == Crew::calling) loop_->post([] { lower_priority(Priority::control); });
  }

  [[nodiscard]] Loop& loop() const { return *loop_; }
  [[nodiscard]] std::size_t load() const { return load_; }

  void adopt(Connection::Parcel parcel, Time came_at) {
    ++load_;
    loop_->post([this, parcel = std::move(parcel), came_at]() mutable {
      const std::uint64_t id = next_id_++;
      guests_[id] = std::make_shared<Guest>(shared_, crew_, *loop_, std::move(parcel.socket),
                                            std::move(parcel.tls), came_at, [this, id] { forget(id); });
      guests_[id]->resume(std::move(parcel.undelivered), parcel.unsent.view());
      const std::uint64_t old =
          id - std::max<std::size_t>(Lobby::kMaxStrangers / shared_.options.threads, 256);
      if (const auto found = guests_.find(old); found != guests_.end() && found->second->stranger())
        forget(old);
      if (!ticker_.pending()) ticker_.after(kTick);
    });
  }

  void stop() {
    loop_->stop();
    guests_.clear();
  }

 private:
  void forget(std::uint64_t id) {
    guests_.erase(id);
    --load_;
  }

  void tick() {
    for (const auto& [id, guest] : guests_) guest->tick();
    if (!guests_.empty()) ticker_.after(kTick);
  }

  Shared& shared_;
  const Crew crew_;
  std::unique_ptr<Loop> loop_;
  Event ticker_;
  std::map<std::uint64_t, std::shared_ptr<Guest>> guests_;
  std::uint64_t next_id_ = 0;
  std::atomic<std::size_t> load_ = 0;
};

class SocketServer : public Server {
 public:
  // The serving threads' loops come first, then the calling threads', and last the lobby's.
  SocketServer(ServerOptions options, TlsContext tls, Fd listener, std::vector<std::unique_ptr<Loop>> loops)
      : shared_{std::move(options)},
        lobby_(std::move(loops.back()), std::move(listener),
               {.tls = std::move(tls),
                .exchanges = (shared_.options.threads + 1) / 2,
                .patience = [this] { return shared_.hello_ticks() * kTick; },
                .admit =
                    [this](Fd socket, std::unique_ptr<Tls> secured, Time came_at) {
                      hand_to(Crew::serving, {std::move(socket), std::move(secured)}, came_at);
                    }}) {
    shared_.hand_to = std::bind_front(&SocketServer::hand_to, this);
    loops.pop_back();
    for (std::size_t k = 0; k < loops.size(); ++k) {
      const Crew crew = k < shared_.options.threads ? Crew::serving : Crew::calling;
      workers_[crew].emplace_back(shared_, crew, std::move(loops[k]));
    }
    // For whoever checks that each method has the rights that it should.
    SocketServer::on("node.methods", Role::admin, Lane::quick, [this](const Principal&, const Message&) {
      Message reply;
      for (const auto& [method, route] : shared_.routes) reply.fields[method] = name_of(route.least_role);
      return reply;
    });
  }
  SocketServer(const SocketServer&) = delete;
  SocketServer& operator=(const SocketServer&) = delete;
  ~SocketServer() override { SocketServer::stop(); }

  void on(const std::string& method, Role least_role, Lane lane, Handler handler) override {
    metrics::Number& calls = metrics::number("calls_total", "Calls that have come.", {{"method", method}});
    MT_CHECK(shared_.routes.emplace(method, Route{least_role, lane, std::move(handler), &calls}).second);
  }
  void on_stream(SessionMaker maker) override { shared_.make_session = std::move(maker); }
  void on_ping(std::function<std::uint8_t()> percent) override {
    shared_.mean_lag_percent = std::move(percent);
  }
  void start() override { lobby_.start(); }
  void announce_leaving() override {
    shared_.asked_at = Clock::now();
    shared_.leaving = true;
  }
  void await_last_ask(Time deadline) override {
    const auto end = [&] { return std::min(deadline, shared_.asked_at.load() + kQuietTime); };
    while (Clock::now() < end()) std::this_thread::sleep_until(end());
  }
  void stop() override {
    lobby_.stop();
    for (auto& [crew, workers] : workers_) std::ranges::for_each(workers, &Worker::stop);
    shared_.stopped = true;
    for (const auto& [method, route] : shared_.routes) route.pool->stop();
  }
  [[nodiscard]] std::uint16_t port() const override { return lobby_.port(); }

 private:
  void hand_to(Crew crew, Connection::Parcel parcel, Time came_at) {
    std::ranges::min_element(workers_.at(crew), {}, &Worker::load)->adopt(std::move(parcel), came_at);
  }

  Shared shared_;
  std::map<Crew, std::deque<Worker>> workers_;
  Lobby lobby_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::bind(ServerOptions options) {
  MT_CHECK(options.threads > 0 && options.authenticate);
  TlsContext tls = MT_TRY(make_tls_context(options.credentials, Side::server));
  Fd listener = MT_TRY(listen_on(options.listen, tls != nullptr));
  std::vector<std::unique_ptr<Loop>> loops;
  while (loops.size() < options.threads) loops.push_back(MT_TRY(Loop::start("mt-serve")));
  for (unsigned k = 0; k < (options.threads + 1) / 2; ++k) loops.push_back(MT_TRY(Loop::start("mt-calls")));
  loops.push_back(MT_TRY(Loop::start("mt-lobby")));
  return std::make_unique<SocketServer>(std::move(options), std::move(tls), std::move(listener),
                                        std::move(loops));
}

}  // namespace microtome::wire
