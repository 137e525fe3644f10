// How many bytes of long orders may be on their way to the nodes. Sent all at once on a slow uplink, they
// would lose packets and hold up the pings behind them, so that healthy nodes fell silent.
#pragma once

#include <vector>

#include "flow/peers.h"

namespace microtome::flow {

class UploadWindow {
 public:
  [[nodiscard]] bool admits(std::size_t bytes) const { return uploads_.empty() || bytes_ + bytes <= most_; }
  // When the oldest bytes that may still be on their way were sent.
  [[nodiscard]] Time busy_since() const { return uploads_.empty() ? Time::max() : uploads_.front().sent_at; }
  // A ping must follow the bytes, since its answer shows that they have arrived.
  void add(const Peer& peer, std::size_t bytes, Time now) {
    uploads_.push_back({&peer, bytes, now});
    bytes_ += bytes;
  }

  // The window doubles in each round trip in which it is full and nothing queues. An upload that is confirmed
  // late or never takes its bytes off, since a link that has become slow may lose all that the window holds.
  void settle(Time now, Duration round_trip, bool full) {
    const Duration prompt = kHarmlessQueue + (kSlowStartTrips * round_trip);
    std::erase_if(uploads_, [&](const Upload& upload) {
      const bool arrived = upload.peer->alive_at + 1ms >= upload.sent_at;  // A ping's stamp is in whole ms.
      const Duration took = now - upload.sent_at;
      if (!arrived && !upload.peer->down && took < Deadline::kProof + prompt) return false;
      bytes_ -= upload.bytes;
      if (!arrived || took > prompt) most_ -= std::min(most_ - kLeast, upload.bytes);
      if (arrived && took <= prompt && full) most_ += upload.bytes;
      return true;
    });
  }

 private:
  static constexpr std::size_t kLeast = 16 * kKiB;
  static constexpr Duration kHarmlessQueue = 100ms;
  static constexpr int kSlowStartTrips = 4;  // TCP may need so many for one order.

  struct Upload {
    const Peer* peer;
    std::size_t bytes;
    Time sent_at;
  };

  std::vector<Upload> uploads_;
  std::size_t bytes_ = 0;
  std::size_t most_ = 4 * kLeast;
};

}  // namespace microtome::flow
