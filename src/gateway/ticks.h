// Lets the periodic work of thousands of viewers share its wake-ups and system calls.
#pragma once

#include "base/types.h"

namespace microtome::gateway {

inline constexpr Duration kTick = 20ms;

inline Time tick_before(Time time) { return time - (time.time_since_epoch() % kTick); }

// A little under `interval`, so that the wait ends together with others that began at about this time.
inline Duration until_tick(Duration interval) {
  return interval - ((Clock::now() + interval).time_since_epoch() % kTick);
}

}  // namespace microtome::gateway
