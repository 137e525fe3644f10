// Lets the periodic work of thousands of viewers share its wake-ups and system calls.
#pragma once

#include "base/types.h"

namespace microtome::gateway {

inline constexpr Duration kTick = 20ms;

// A little under `interval` after `now`, so that the wait ends together with others that began at about this
// time. Waking a thread costs more than one viewer's work, so longer waits have fewer ticks.
inline Time tick_after(Time now, Duration interval) {
  return now + interval - ((now + interval).time_since_epoch() % std::max(kTick, interval / 10));
}

inline Duration until_tick(Duration interval) {
  const Time now = Clock::now();
  return tick_after(now, interval) - now;
}

}  // namespace microtome::gateway
