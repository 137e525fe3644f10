#include "base/processors.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <fstream>
#include <mutex>
#include <numeric>
#include <string>
#include <utility>
#include <unistd.h>
#include "flow/trial.h"

namespace microtome {

// The first line sums all processors. Numbers after its eighth repeat parts of the first two.
std::optional<ProcessorTicks> ProcessorTicks::read() {
  std::string label;
  std::array<std::int64_t, 8> ticks{};  // User, nice, system, idle, I/O, interrupts (two), stolen.
  std::ifstream stat("/proc/stat");
  stat >> label;
  for (std::int64_t& count : ticks) stat >> count;
  if (!stat) return std::nullopt;
  return ProcessorTicks{std::reduce(ticks.begin(), ticks.end()), ticks[3] + ticks[4], ticks[7]};
}

std::uint8_t StolenMeter::add(const ProcessorTicks& ticks) {
  if (const auto last = std::exchange(last_, ticks); last && ticks.all > last->all) {
    const double part = std::clamp(
        static_cast<double>(ticks.stolen - last->stolen) / static_cast<double>(ticks.all - last->all), 0.0, 1.0);
    part_ = std::midpoint(part_.value_or(part), part);
  }
  return static_cast<std::uint8_t>(std::lround(100 * part_.value_or(0)));
}

std::uint8_t stolen_percent(Time now) {
  if (TRIAL(FAKE_STOLEN, 0) > 0) return mix64(getpid()) % 6 == 0 ? 25 + (mix64(~getpid()) % 40) : 0;
  static std::atomic<Time> due_at;
  static std::atomic<std::uint8_t> percent;
  static std::mutex mutex;
  static StolenMeter meter;
  if (now < due_at.load()) return percent;
  if (const std::unique_lock lock(mutex, std::try_to_lock); lock && now >= due_at.load()) {
    due_at = now + StolenMeter::kPeriod;
    if (const auto ticks = ProcessorTicks::read()) percent = meter.add(*ticks);
  }
  return percent;
}

}  // namespace microtome
