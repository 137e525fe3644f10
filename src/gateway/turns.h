// The line in which HTTP requests wait to use the cluster.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "base/types.h"

namespace microtome::gateway {

// A few run at a time, in order of arrival, which bounds their memory and their clients. But one that is
// waiting out an outage does no work, and those behind it must hear of the outage within 2 s too. So while
// the line stands still, or requests end as `unavailable`, nobody waits longer than `patience`. Thread-safe.
class Turns {
 public:
  // Lasts from when its constructor returns, which may block, until it is destroyed.
  class Turn {
   public:
    Turn(Turns& turns, Time arrived_at) : turns_(turns), crowded_(turns.begin(arrived_at)) {}
    ~Turn() { turns_.end(outage_); }
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;

    // It went ahead with no place free.
    [[nodiscard]] bool crowded() const { return crowded_; }
    void note_outage() { outage_ = true; }

   private:
    Turns& turns_;
    const bool crowded_;
    bool outage_ = false;
  };

  explicit Turns(int places, Duration patience = 200ms) : places_(places), patience_(patience) {}

 private:
  bool begin(Time arrived_at);
  void end(bool outage);

  const int places_;
  const Duration patience_;
  std::mutex mutex_;
  std::deque<std::condition_variable*> line_;
  int running_ = 0;
  Time moved_at_;  // When a request last ended.
  Time outage_until_;
};

}  // namespace microtome::gateway
