// What a server's threads and its connections know of each other. Only the server's own files include this.
#pragma once

#include <atomic>
#include <map>

#include "base/metrics.h"
#include "base/pool.h"
#include "wire/connection.h"
#include "wire/server.h"

namespace microtome::wire {

// Each method has threads of its own, so that calls which block cannot hold up those that would free them,
// nor an operator's.
struct Route {
  Role least_role;
  Lane lane;
  Router::Handler handler;
  metrics::Number* calls;
  std::unique_ptr<Pool> pool;
};

// A connection starts on a serving thread. If its hello says that it makes only calls, it moves to a calling
// thread, which has a lower priority, and so have the handlers' threads that it starts.
enum class Crew : std::uint8_t { serving, calling };

// What all of a server's connections share.
struct ServerState {
  static constexpr Duration kTick = 500ms;
  static constexpr int kHelloTicks = 20;       // Time allowed to authenticate.
  static constexpr int kRushHelloTicks = 120;  // The same, during a rush.

  ServerOptions options;
  std::map<std::string, Route, std::less<>> routes;
  Server::SessionMaker make_session;
  std::function<std::uint8_t()> mean_lag_percent = [] { return 0; };
  std::function<void(std::uint16_t)> take_vote = [](std::uint16_t) {};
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

// One accepted connection: its authentication, its calls and its tile stream. It stays on its loop's thread.
class Guest {
 public:
  // It calls `forget` once it has closed, and that must destroy it.
  static std::shared_ptr<Guest> make(ServerState& shared, Crew crew, Loop& loop, Fd socket,
                                     std::unique_ptr<Tls> tls, Time came_at, std::function<void()> forget);
  virtual ~Guest() = default;

  // Goes on from where the thread that had the connection left off.
  virtual void resume(Bytes undelivered, ByteView unsent) = 0;
  // Call it every ServerState::kTick.
  virtual void tick() = 0;
  // Whether it has yet to show a good token.
  [[nodiscard]] virtual bool stranger() const = 0;
};

}  // namespace microtome::wire
