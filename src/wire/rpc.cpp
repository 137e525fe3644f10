#include "wire/rpc.h"

#include <map>

#include "wire/connection.h"

namespace microtome::wire {
namespace {

constexpr Duration kTick = 500ms;
constexpr int kSilentTicks = 7;  // Ticks, not time, so that a pause of this process condemns no peer.
constexpr int kIdleTicks = 120;

// The calls in flight to one peer.
class Channel : public Connection::Owner {
 public:
  Channel(Loop& loop, Peer peer, std::function<void()> forget)
      : loop_(loop), peer_(std::move(peer)), forget_(std::move(forget)) {}
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel() override { fail_all({Code::unavailable, "the client is closing"}); }

  void call(const TlsContext& tls, const Hello& hello, std::uint32_t id, ByteView frame, Duration timeout,
            Rpc::Done done) {
    if (calls_.empty()) quiet_ticks_ = 0;
    Pending& pending = calls_[id];
    pending.done = std::move(done);
    pending.timer = std::make_unique<Event>(
        loop_, [this, id] { finish(id, std::unexpected(blame({Code::unavailable, "timed out"}))); });
    pending.timer->after(timeout);
    if (!connection_) connection_ = Connection::open(loop_, peer_, tls, hello, *this);
    connection_->send(frame);
  }

  // Silence adds up over calls that time out, so that a dead connection is never kept.
  void tick() {
    ++quiet_ticks_;
    if (!calls_.empty()) ++silent_ticks_;
    if (silent_ticks_ >= kSilentTicks || quiet_ticks_ >= kIdleTicks)
      connection_->close({Code::unavailable, "no answer"});
  }

  void on_heard(std::size_t /*bytes*/) override { silent_ticks_ = quiet_ticks_ = 0; }

  Result<> on_frame(Kind kind, ByteView body) override {
    if (kind == Kind::reply) {
      Call reply = MT_TRY(Call::parse(body));
      finish(reply.id, std::move(reply.message));
    } else if (kind == Kind::failure || kind == Kind::refused) {
      const Failure failure = MT_TRY(Failure::parse(body));
      // To a caller, a node of another release is just a node that is down.
      if (kind == Kind::refused && failure.error.message.contains(kOtherProtocol))
        return fail(Code::unavailable, "{}", failure.error.message);
      if (kind == Kind::refused) return std::unexpected(failure.error);
      finish(failure.id, std::unexpected(failure.error));
    }
    return {};
  }

  void on_closed(const Error& reason) override {
    fail_all(reason.code == Code::damaged ? Error{Code::unavailable, reason.message} : reason);
    std::exchange(forget_, {})();
  }

 private:
  struct Pending {
    Rpc::Done done;
    std::unique_ptr<Event> timer;
  };

  [[nodiscard]] Error blame(const Error& error) const {
    if (error.code == Code::denied) return error;
    const std::string node = peer_.id == kAnyNode ? "" : fmt::format("node {} at ", peer_.id);
    return {error.code, fmt::format("{}{}: {}", node, peer_.address, error.message)};
  }

  void finish(std::uint32_t id, Result<Message> result) {
    if (auto call = calls_.extract(id)) call.mapped().done(std::move(result));
  }

  void fail_all(const Error& reason) {
    while (!calls_.empty()) finish(calls_.begin()->first, std::unexpected(blame(reason)));
  }

  Loop& loop_;
  Peer peer_;
  std::function<void()> forget_;  // Destroys this channel.
  std::unique_ptr<Connection> connection_;
  std::map<std::uint32_t, Pending> calls_;
  int silent_ticks_ = 0;
  int quiet_ticks_ = 0;
};

// Fails its call if it is dropped unanswered, as happens while the Rpc is being destroyed.
class Promise {
 public:
  explicit Promise(Rpc::Done done) : done_(std::move(done)) {}
  Promise(Promise&& other) noexcept : done_(other.take()) {}
  ~Promise() {
    if (done_) done_(std::unexpected(Error{Code::unavailable, "the client is closing"}));
  }
  Rpc::Done take() { return std::exchange(done_, nullptr); }

 private:
  Rpc::Done done_;
};

class SocketRpc : public Rpc {
 public:
  SocketRpc(std::unique_ptr<Loop> loop, TlsContext tls, Hello hello)
      : loop_(std::move(loop)),
        tls_(std::move(tls)),
        hello_(std::move(hello)),
        ticker_(*loop_, [this] { tick(); }) {}
  SocketRpc(const SocketRpc&) = delete;
  SocketRpc& operator=(const SocketRpc&) = delete;
  ~SocketRpc() override { loop_->stop(); }

  void call_async(const Peer& peer, const std::string& method, Message request, Duration timeout,
                  Done done) override {
    const std::uint32_t id = next_id_++;
    Bytes frame;
    Result<> encoded = Call{id, method, std::move(request)}.append_to(frame, Kind::call);
    loop_->post([=, this, frame = std::move(frame), promise = Promise(std::move(done))]() mutable {
      if (!encoded) {
        promise.take()(std::unexpected(encoded.error()));
        return;
      }
      const Key key{peer.id, peer.address};
      auto& channel =
          channels_.try_emplace(key, *loop_, peer, [this, key] { channels_.erase(key); }).first->second;
      channel.call(tls_, hello_, id, frame.view(), timeout, promise.take());
      if (!ticker_.pending()) ticker_.after(kTick);
    });
  }

  Duration catch_up() override {
    const Time start = Clock::now();
    return loop_->run([start] { return Clock::now() - start; });
  }

 private:
  using Key = std::pair<NodeId, std::string>;

  void tick() {
    for (auto& [key, channel] : channels_) channel.tick();
    if (!channels_.empty()) ticker_.after(kTick);
  }

  std::unique_ptr<Loop> loop_;
  TlsContext tls_;
  Hello hello_;
  std::atomic<std::uint32_t> next_id_ = 0;
  Event ticker_;
  std::map<Key, Channel> channels_;
};

}  // namespace

Result<> Principal::may_read() const {
  if (role >= Role::read) return {};
  return fail(Code::denied, "the token has the role metrics, and reads only /metrics (name {}, id {})",
              dump(name), token_id);
}

Result<> Principal::may_touch(std::string_view scan) const {
  if (linked_version != 0 && scan != prefix)
    return fail(Code::denied, "this link reads only {}", dump(prefix));
  if (scan.starts_with(prefix)) return {};
  return fail(Code::denied, "this token is limited to scans whose names start with {}", dump(prefix));
}

Result<> Principal::may_call(std::string_view method, Role least_role) const {
  constexpr std::array<std::string_view, 5> kOfLinks{"cluster.hello", "cluster.roster", "scan.open",
                                                     "scan.hints", "token.link"};
  if (linked_version != 0 && std::ranges::count(kOfLinks, method) == 0)
    return fail(Code::denied, "this link reads only {}", dump(prefix));
  if (role < least_role) {
    MT_TRY(may_read());
    return fail(Code::denied, "this needs a token with the role {}, and this token has the role {}",
                name_of(least_role), name_of(role));
  }
  if (least_role >= Role::admin && !prefix.empty() && !method.starts_with("scan."))
    return fail(Code::denied, "a token limited to a prefix cannot manage the cluster");
  return {};
}

std::unexpected<Error> token_in_doubt() {
  return fail(Code::unavailable, "this node reaches no other, to learn which tokens are revoked");
}

Result<std::unique_ptr<Rpc>> Rpc::start(const Credentials& credentials) {
  TlsContext tls = MT_TRY(make_tls_context(credentials, Side::client));
  auto loop = MT_TRY(Loop::start("mt-rpc"));
  return std::make_unique<SocketRpc>(std::move(loop), std::move(tls), credentials.hello());
}

Result<Message> Rpc::call(const Peer& peer, const std::string& method, Message request, Duration timeout) {
  std::promise<Result<Message>> promise;
  auto reply = promise.get_future();
  call_async(peer, method, std::move(request), timeout,
             [promise = std::move(promise)](Result<Message> result) mutable {
               promise.set_value(std::move(result));
             });
  return reply.get();
}

}  // namespace microtome::wire
