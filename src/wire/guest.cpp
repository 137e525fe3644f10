#include "wire/guest.h"

#include "base/processors.h"
#include "wire/audit.h"
#include "wire/callers.h"
#include "wire/knock.h"
#include "wire/last_node.h"
#include "wire/socket.h"

namespace microtome::wire {
namespace {

constexpr int kLateHelloTicks = 4;                 // A good token that comes later than this shows a rush.
constexpr Duration kRecheckTime = 3s;              // Between checks of a connection's token.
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

class SocketGuest final : public Guest,
                          public Connection::Owner,
                          public std::enable_shared_from_this<SocketGuest> {
 public:
  SocketGuest(ServerState& shared, Crew crew, Loop& loop, Fd socket, std::unique_ptr<Tls> tls, Time came_at,
              std::function<void()> forget)
      : shared_(shared),
        crew_(crew),
        came_at_(came_at),
        address_(remote_host(socket.get())),
        connection_(loop, std::move(socket), std::move(tls), *this),
        forget_(std::move(forget)),
        ticks_(static_cast<int>((Clock::now() - came_at) / ServerState::kTick)) {
    connection_.limit_frames(kHelloBytes);
    ++shared_.connections;
  }
  SocketGuest(const SocketGuest&) = delete;
  SocketGuest& operator=(const SocketGuest&) = delete;
  ~SocketGuest() override { --shared_.connections; }

  [[nodiscard]] bool stranger() const override { return !principal_; }

  void resume(Bytes undelivered, ByteView unsent) override {
    connection_.resume(std::move(undelivered), unsent);
  }

  void tick() override {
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
    if (kind == Kind::vote) {
      if (principal_) shared_.take_vote(ByteReader(body).get<std::uint16_t>());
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
    return pong(ByteReader(ping).get<std::uint32_t>(), false).frame();
  }
  [[nodiscard]] Pong pong(std::uint32_t number, bool rushed) const {
    return {.number = number, .rushed = rushed, .mean_lag_percent = shared_.mean_lag_percent(), .stolen_percent = stolen_percent(Clock::now())};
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
    send(pong(0, in_rush()).frame(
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
    if (ticks_ > kLateHelloTicks && !callers_)
      shared_.rush_until = Clock::now() + (ServerState::kHelloTicks * ServerState::kTick);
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

  ServerState& shared_;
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

}  // namespace

std::shared_ptr<Guest> Guest::make(ServerState& shared, Crew crew, Loop& loop, Fd socket,
                                   std::unique_ptr<Tls> tls, Time came_at, std::function<void()> forget) {
  return std::make_shared<SocketGuest>(shared, crew, loop, std::move(socket), std::move(tls), came_at,
                                       std::move(forget));
}

}  // namespace microtome::wire
