// Where a server's new connections wait until their key exchange is done.
//
// The lobby's own thread only accepts connections and answers knocks, so a node shows that it runs however
// busy it is. Key exchanges run on a few other threads, in order of arrival, so a rush of them holds up no
// connection that exists.
#pragma once

#include <deque>
#include <map>

#include "wire/loop.h"
#include "wire/tls.h"

namespace microtome::wire {

class Lobby {
 public:
  // Connections that have shown no token, here and on the network threads. Past this, the oldest is closed.
  static constexpr std::size_t kMaxStrangers = 1024;

  // The functions run on the lobby's thread.
  struct Options {
    TlsContext tls;
    std::size_t exchanges = 1;           // That run at once.
    std::function<Duration()> patience;  // With a caller that has yet to send its ClientHello.
    // Takes a connection over. Without TLS, nothing but knocks has been read from it.
    std::function<void(Fd, std::unique_ptr<Tls>, Time came_at)> admit;
  };

  Lobby(std::unique_ptr<Loop> loop, Fd listener, Options options);
  Lobby(const Lobby&) = delete;
  Lobby& operator=(const Lobby&) = delete;
  ~Lobby() { stop(); }

  void start();
  // Closes the listener and every connection that is still here.
  void stop();
  [[nodiscard]] std::uint16_t port() const;

 private:
  using Id = std::uint64_t;

  struct Visitor {
    Fd socket;
    std::unique_ptr<Event> readable;
    std::unique_ptr<Tls> tls;  // Only between two steps of its handshake.
    Bytes unread;              // By TLS.
    Time came_at;
    Time queued_at;
    Time answer_at;       // When its knock is next answered.
    bool queued = false;  // It waits for the node, and not the node for it.
    bool knocked = false;
  };

  void accept();
  void receive(Id id);
  void start_exchanges();
  void end_exchange(Id id, std::unique_ptr<Tls> tls, const Bytes& reply);
  void admit(Id id, std::unique_ptr<Tls> tls);
  void tick();

  const Options options_;
  std::unique_ptr<Loop> loop_;
  Fd listener_;
  Event waiting_;
  Event resume_;
  Event ticker_;
  std::map<Id, Visitor> visitors_;
  Id next_id_ = 0;
  std::deque<Id> queue_;  // Some may have hung up since, and those cost no key exchange.
  std::size_t exchanging_ = 0;
  Pool exchanges_;
};

}  // namespace microtome::wire
