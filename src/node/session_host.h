// What a client's session on a node needs of its connection and thread.
#pragma once

#include "flow/strain.h"
#include "wire/frames.h"

namespace microtome::node {

struct RayHost;

class SessionHost {
 public:
  virtual ~SessionHost() = default;
  virtual void send(ByteView frames) = 0;
  // Bytes that the socket has not taken. The host calls `take_turn` when they have gone.
  [[nodiscard]] virtual std::size_t backlog() const = 0;
  // Whether what it sends from now on goes after other connections' packets.
  virtual void yield_link(bool /*yields*/) {}
  // Calls `take_turn` once, after the delay and after the sessions that wait now. Replaces the last call.
  virtual void schedule_turn(Duration delay) = 0;
  [[nodiscard]] virtual Time now() const = 0;
  // The busy part of the thread's time.
  [[nodiscard]] virtual double load() const = 0;
  // How long the frame that is being handled had lain in the socket.
  [[nodiscard]] virtual Duration unread_for() const { return {}; }
  // See flow::MeanLag, for the whole node.
  virtual void on_lag(std::uint8_t /*percent*/) {}
  [[nodiscard]] virtual std::uint8_t mean_lag_percent() const { return 0; }
  // See StolenMeter.
  [[nodiscard]] virtual std::uint8_t stolen_percent() const { return 0; }
  // See flow::MeanStrain, for the whole node too.
  [[nodiscard]] virtual flow::Poll poll() const { return {}; }
  // Null if it casts no rays.
  [[nodiscard]] virtual const RayHost* ray_host() const { return nullptr; }
  // See TileService::NameCheck.
  virtual Result<> check_name(std::string_view /*name*/, VersionId /*id*/) { return {}; }
};

}  // namespace microtome::node
