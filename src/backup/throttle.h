// Slows a backup or a restore while people are viewing scans.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "catalog/record.h"
#include "wire/rpc.h"

namespace microtome::backup {

// Whose turn comes when. No clock.
struct Turns {
  Time viewed_until;
  Time next{};

  // Books work that takes `share` of the allowed rate, and returns its turn.
  Time book(Time now, Duration share) {
    const Time turn = now < viewed_until ? std::max(now, next) : now;
    next = turn + share;
    return turn;
  }
  // Until when that work waits, unless there is more viewing by then.
  [[nodiscard]] Time due(Time turn) const { return std::min(turn, viewed_until); }
};

// It watches how many tiles the nodes have cut. Thread-safe.
class Throttle {
 public:
  // `rpc` must outlive it.
  Throttle(wire::Rpc& rpc, catalog::Roster nodes);

  // Returns when so many bytes of voxels may be backed up. Fails as `superseded` once told to stop.
  // From then on the calling thread yields the processor to others, such as a node on the same machine.
  Result<> wait(double bytes, const std::stop_token& stop);

 private:
  void watch(wire::Rpc& rpc, const std::stop_token& done);

  const catalog::Roster nodes_;
  std::mutex mutex_;
  Turns turns_;
  std::jthread watcher_;
};

}  // namespace microtome::backup
