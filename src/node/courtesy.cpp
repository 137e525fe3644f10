#include "node/courtesy.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>

#include "node/tile_service.h"
#include "node/tile_session.h"

namespace microtome::node {
namespace {

constexpr Duration kSamplePeriod = 100ms;
// Shares of the machine's processor time. Past a half, hardware threads slow each other.
constexpr double kRoomy = 0.3;
constexpr double kCrowded = 0.6;
constexpr double kLeastIngestBytesASecond = 8e6;
constexpr double kLeastRepairBytesASecond = 10e6;  // For each of the node's threads.
constexpr Duration kLongestWait = 500ms;  // So that many ingests at once do not time out behind each other.

}  // namespace

Courtesy::Load Courtesy::measure() {
  std::string label;
  std::array<std::int64_t, 8>
      ticks{};  // User, nice, system, idle, waiting for I/O, interrupts (two), stolen.
  std::ifstream stat("/proc/stat");
  stat >> label;
  for (std::int64_t& count : ticks) stat >> count;
  return {tiles_cut(), std::reduce(ticks.begin(), ticks.end()), ticks[3] + ticks[4],
          std::max<std::int64_t>(tile_threads(), 1)};
}

void Courtesy::update(Time now) {
  if (now - measured_at_ < kSamplePeriod) return;
  measured_at_ = now;
  const Load before = std::exchange(load_, gauge_());
  pressure_ = 0;
  if (load_.tiles == before.tiles || load_.ticks == before.ticks) return;
  const double idle = static_cast<double>(load_.idle_ticks - before.idle_ticks) /
                      static_cast<double>(load_.ticks - before.ticks);
  pressure_ = std::clamp((1 - idle - kRoomy) / (kCrowded - kRoomy), 0.0, 1.0);
}

Time Courtesy::book(Time& next, std::size_t bytes, double least_bytes_a_second, Time now) const {
  if (pressure_ == 0) return now;
  const Time start = std::clamp(next, now, now + kLongestWait);
  next = start + std::chrono::duration_cast<Duration>(1.0s * pressure_ * bytes / least_bytes_a_second);
  return start;
}

Duration Courtesy::before_ingest(std::size_t bytes, Time now) {
  const std::scoped_lock lock(mutex_);
  update(now);
  return book(next_ingest_at_, bytes, kLeastIngestBytesASecond, now) - now;
}

Time Courtesy::after_repair(std::size_t bytes, Time now) {
  const std::scoped_lock lock(mutex_);
  update(now);
  return book(next_repair_at_, bytes, kLeastRepairBytesASecond * static_cast<double>(load_.threads), now);
}

}  // namespace microtome::node
