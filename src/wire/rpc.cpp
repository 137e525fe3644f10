#include "wire/rpc.h"

#include <map>
#include <set>

#include "wire/connection.h"
#include "wire/knock.h"
#include "wire/oldest_revision.h"

namespace microtome::wire {
namespace {

constexpr Duration kTick = 500ms;
constexpr int kSilentTicks = 7;  // Ticks, not time, so that a pause of this process condemns no peer.
constexpr std::size_t kLeastTailBytes = 128 * kKiB;
constexpr int kIdleTicks = 120;
constexpr Duration kLongestRoundTrip = 500ms;
constexpr Duration kNextKnock = 2 * kKnockInterval;
constexpr Duration kMostAmends = 1500ms;  // Of a wait in a node's queue, this much is made up for afterwards.

// As in Delays. The channels write it, and any thread reads it.
struct SharedDelays {
  std::atomic<Duration> round_trip{Duration::max()};
  std::atomic<Time> queued_until{};
  std::atomic<Time> awaited_until{};

  void await(Time until) { awaited_until = std::max(awaited_until.load(), until); }
};

// The calls in flight to one peer.
class Channel : public Connection::Owner {
 public:
  Channel(Loop& loop, Peer peer, SharedDelays& delays, std::function<void()> forget)
      : loop_(loop), peer_(std::move(peer)), delays_(delays), forget_(std::move(forget)) {}
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel() override { fail_all({Code::unavailable, "the client is closing"}); }

  void open(const TlsContext& tls, const Hello& hello, Packets packets) {
    connection_ = Connection::open(loop_, peer_, tls, hello, *this, packets);
  }

  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  // Whether the node answered, and fell silent before any large packet had come.
  [[nodiscard]] bool choked() const {
    return silent_ticks_ >= kSilentTicks && heard_bytes_ > 0 && heard_bytes_ < kLargePacketsPass;
  }

  void call(std::uint32_t id, ByteView frame, ByteView tail, Duration timeout, Rpc::Done done) {
    if (calls_.empty()) quiet_ticks_ = 0;
    Pending& pending = calls_[id];
    pending.done = std::move(done);
    pending.timer = std::make_unique<Event>(
        loop_, [this, id] { finish(id, std::unexpected(blame({Code::unavailable, "timed out"}))); });
    pending.timer->after(timeout);
    pending.timeout = timeout;
    connection_->send(frame);
    if (!tail.empty()) connection_->send(tail);
  }

  // Silence adds up over calls that time out, so that a dead connection is never kept.
  void tick() {
    ++quiet_ticks_;
    if (!calls_.empty()) ++silent_ticks_;
    if (silent_ticks_ >= kSilentTicks || quiet_ticks_ >= kIdleTicks)
      connection_->close({Code::unavailable, "no answer"});
  }

  void on_connected() override { prompted_at_ = Clock::now(); }

  void on_queued() override {
    const Time now = Clock::now();
    silent_ticks_ = quiet_ticks_ = 0;
    amends_ = std::clamp(now - prompted_at_, kNextKnock, kMostAmends);
    delays_.queued_until = now + kNextKnock;
    delays_.await(now + amends_);
    std::exchange(queued_, true) ? note_rush() : time_round_trip(now - prompted_at_);
    for (const auto& [id, call] : calls_) call.timer->after(call.timeout + kNextKnock);
  }

  void on_heard(std::size_t bytes) override {
    silent_ticks_ = quiet_ticks_ = 0;
    if (std::exchange(heard_bytes_, heard_bytes_ + bytes) == 0) time_round_trip(Clock::now() - prompted_at_);
    if (!greeted_) delays_.await(Clock::now() + amends_ + (delays_.round_trip.load() * 3 / 2));
  }

  Result<> on_frame(Kind kind, ByteView body) override {
    if (kind == Kind::pong) MT_TRY(check_peer(Pong::parse(body).revision));
    greeted_ = true;
    if (kind == Kind::reply) {
      Call reply = MT_TRY(Call::parse(body));
      if (const auto call = calls_.find(reply.id); call != calls_.end())
        time_round_trip(Clock::now() - call->second.sent_at);
      finish(reply.id, std::move(reply.message));
    } else if (kind == Kind::failure || kind == Kind::refused) {
      const Failure failure = MT_TRY(Failure::parse(body));
      // To a caller, a node of another release is just a node that is down.
      if (kind == Kind::refused && failure.error.message.contains(kOtherProtocol))
        return fail(Code::unavailable, "{}", failure.error.message);
      if (kind == Kind::refused) return std::unexpected(failure.error);
      finish(failure.id, std::unexpected(failure.error));
    } else if (kind == Kind::pong && Pong::parse(body).rushed) {
      delays_.queued_until = Clock::now() + (2 * kTick);
      delays_.await(Clock::now() + kMostAmends);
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
    Duration timeout{};
    Time sent_at = Clock::now();
  };

  void time_round_trip(Duration took) {
    round_trip_ = std::min({round_trip_, took, kLongestRoundTrip});
    delays_.round_trip = std::min(delays_.round_trip.load(), round_trip_);
  }

  [[nodiscard]] Error blame(const Error& error) const {
    if (error.code == Code::denied) return error;
    const std::string node = peer_.id == kAnyNode ? "" : fmt::format("node {} at ", peer_.id);
    return {error.code, fmt::format("{}{}: {}", node, peer_.address, error.message), error.os_error};
  }

  void finish(std::uint32_t id, Result<Message> result) {
    if (auto call = calls_.extract(id)) call.mapped().done(std::move(result));
  }

  void fail_all(const Error& reason) {
    while (!calls_.empty()) finish(calls_.begin()->first, std::unexpected(blame(reason)));
  }

  Loop& loop_;
  Peer peer_;
  SharedDelays& delays_;
  std::function<void()> forget_;  // Destroys this channel.
  std::unique_ptr<Connection> connection_;
  std::map<std::uint32_t, Pending> calls_;
  Time prompted_at_;  // When the node was sent the connection's first bytes.
  Duration round_trip_ = Duration::max();
  Duration amends_{};
  std::size_t heard_bytes_ = 0;
  bool queued_ = false;
  bool greeted_ = false;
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
    // Large data ends the frame from its own buffer, since a copy costs more than a second write.
    Bytes tail;
    if (request.data.size() >= kLeastTailBytes && !request.caller &&
        request.data.size() + dump(request.fields).size() <= kMaxMessageBytes)
      tail = std::move(request.data);
    Result<> encoded = Call{id, method, std::move(request)}.append_to(frame, Kind::call);
    // The length is in the low bits of the frame's header.
    if (!tail.empty())
      frame.patch<std::uint32_t>(0, ByteReader(frame.view()).get<std::uint32_t>() + tail.size());
    loop_->post([=, this, frame = std::move(frame), tail = std::move(tail),
                 promise = Promise(std::move(done))]() mutable {
      if (!encoded) {
        promise.take()(std::unexpected(encoded.error()));
        return;
      }
      channel_to(peer).call(id, frame.view(), tail.view(), timeout, promise.take());
      if (!ticker_.pending()) ticker_.after(kTick);
    });
  }

  Duration catch_up() override {
    const Time start = Clock::now();
    return loop_->run([start] { return Clock::now() - start; });
  }

  [[nodiscard]] Delays delays() const override {
    const Duration round_trip = delays_.round_trip;
    return {round_trip == Duration::max() ? Duration{} : round_trip, delays_.queued_until,
            delays_.awaited_until};
  }

 private:
  using Key = std::pair<NodeId, std::string>;

  // Calls that any node may answer carry little, and have no time to find out that large packets are lost.
  Channel& channel_to(const Peer& peer) {
    const Key key{peer.id, peer.address};
    const auto [entry, added] = channels_.try_emplace(key, *loop_, peer, delays_, [this, key] {
      if (channels_.extract(key).mapped().choked()) choked_.insert(key);
    });
    if (added) {
      const bool narrow = choked_.erase(key) > 0 || peer.id == kAnyNode;
      entry->second.open(tls_, hello_, narrow ? Packets::small : Packets::full);
    }
    return entry->second;
  }

  void tick() {
    Duration quickest = Duration::max();
    for (auto& [key, channel] : channels_) {
      channel.tick();
      quickest = std::min(quickest, channel.round_trip());
    }
    if (quickest != Duration::max()) delays_.round_trip = quickest;
    if (!channels_.empty()) ticker_.after(kTick);
  }

  std::unique_ptr<Loop> loop_;
  TlsContext tls_;
  Hello hello_;
  std::atomic<std::uint32_t> next_id_ = 0;
  Event ticker_;
  SharedDelays delays_;
  std::set<Key> choked_;  // Their next connections ask for small packets.
  std::map<Key, Channel> channels_;
};

}  // namespace

std::unexpected<Error> token_in_doubt() {
  return fail(Code::unavailable, "this node reaches no other, to learn which tokens are revoked");
}

Result<std::unique_ptr<Rpc>> Rpc::start(const Credentials& credentials) {
  TlsContext tls = MT_TRY(make_tls_context(credentials, Side::client));
  auto loop = MT_TRY(Loop::start("mt-rpc"));
  Hello hello = credentials.hello();
  hello.calls_only = true;
  return std::make_unique<SocketRpc>(std::move(loop), std::move(tls), std::move(hello));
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
