// What this machine's processors spend their time on, as the kernel counts it.
#pragma once

#include <cstdint>
#include <optional>

#include "base/types.h"

namespace microtome {

// Running totals over all processors. The idle time, and so `all`, can step back a little.
struct ProcessorTicks {
  std::int64_t all = 0;
  std::int64_t idle = 0;    // Or waiting for I/O.
  std::int64_t stolen = 0;  // A virtual machine had work, and its host ran something else.

  static std::optional<ProcessorTicks> read();
};

// The part of a machine's time that its host has lately stolen. Not thread-safe.
class StolenMeter {
 public:
  static constexpr Duration kPeriod = 1s;  // Between two readings.

  // Takes a reading, and returns the part in percent. Each earlier period counts half as much as the next.
  std::uint8_t add(const ProcessorTicks& ticks);

 private:
  std::optional<ProcessorTicks> last_;
  std::optional<double> part_;
};

// That of this machine. Thread-safe, and it never waits for another thread.
std::uint8_t stolen_percent(Time now);

}  // namespace microtome
