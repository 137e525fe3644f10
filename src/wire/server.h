// A node's listening socket and network threads.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "wire/rpc.h"

namespace microtome::wire {

class Connection;
class Session;

struct ServerOptions {
  NodeId id = 0;
  std::string listen;  // host:port. Port 0 takes a free one.
  Credentials credentials;
  unsigned threads = 1;
  // Fails as `denied`. Must not block. It is asked again every few seconds for each open connection,
  // so that expiry and revocation reach them.
  std::function<Result<Principal>(const std::string& token)> authenticate;
  // Whether handlers may be blocked for good. While it is true, a call that has run for some seconds is
  // answered as `unavailable`, so that its caller turns to another node. Must not block.
  std::function<bool()> stalled = [] { return false; };
};

class Server : public Router {
 public:
  // Makes the handler of a connection's tile stream, on that connection's thread.
  using SessionMaker = std::function<Result<std::unique_ptr<Session>>(Connection&, const Principal&)>;

  // Binds the socket, and accepts nothing until `start`.
  static Result<std::unique_ptr<Server>> bind(ServerOptions options);

  virtual void on_stream(SessionMaker maker) = 0;
  // Gives the mean lag that pongs tell, so that a new client knows of a slow node before it asks. Must not
  // block.
  virtual void on_ping(std::function<std::uint8_t()> mean_lag_percent) = 0;
  // Takes each `vote`. Must not block.
  virtual void on_vote(std::function<void(std::uint16_t)> take) = 0;
  virtual void start() = 0;
  // From now on, each client that asks for tiles is told to prefer other nodes. It is still answered.
  virtual void announce_leaving() = 0;
  // After that, waits until the clients have stopped asking and their last asks have had time to end.
  virtual void await_last_ask(Time deadline) = 0;
  // Closes every connection and waits for running handlers. Call it before destroying what they use.
  virtual void stop() = 0;
  [[nodiscard]] virtual std::uint16_t port() const = 0;
  [[nodiscard]] virtual unsigned threads() const = 0;
};

}  // namespace microtome::wire
