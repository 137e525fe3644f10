// A sign of life that needs no handshake, and that a node gives ahead of all its other work.
#pragma once

#include <optional>

#include "wire/dialler.h"

namespace microtome::wire {

// Both a caller's knock and the node's answer. It is a change_cipher_spec record, which TLS 1.3 allows during
// a handshake and ignores (RFC 8446, section 5). Sent alone, it is answered at once. Sent behind a
// ClientHello, it is answered every kKnockInterval for as long as that waits in the node's queue.
inline constexpr std::string_view kKnock{"\x14\x03\x03\x00\x01\x01", 6};
inline constexpr Duration kKnockInterval = 200ms;

// False if the socket did not take it whole.
bool send_knock(const Fd& socket);

// A rush is when handshakes wait longer than kKnockInterval: those of this process's callers, or its own with
// other nodes. Either can delay any call that it serves, so its pongs say so for a while.
void note_rush();
bool in_rush();

// A connection that carries only knocks. Use it on the loop's thread.
class Knocker {
 public:
  // It knocks as soon as it has connected. `on_answer` is told when the answered knock was sent.
  Knocker(Loop& loop, const std::string& address, bool tls, std::function<void(Time)> on_answer);

  // Knocks again. False if the connection has failed, or still owes an answer.
  bool knock();

 private:
  void receive();

  std::function<void(Time)> on_answer_;
  Fd socket_;
  std::optional<Event> readable_;
  std::optional<Time> knocked_at_;
  Dialler dialler_;
};

}  // namespace microtome::wire
