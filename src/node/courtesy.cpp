#include "node/courtesy.h"

#include <algorithm>

#include "base/processors.h"
#include "node/tile_service.h"
#include "node/tile_session.h"

namespace microtome::node {
namespace {

constexpr Duration kSamplePeriod = 100ms;
// Shares of the machine's processor time. Past a half, hardware threads slow each other.
constexpr double kRoomy = 0.3;
constexpr double kCrowded = 0.6;
constexpr double kLeastIngestBytesASecond = 8e6;
// For each of the node's threads. With four, a rack of a 45 TB cluster has its copies in a quarter of an
// hour.
constexpr double kLeastRepairBytesASecond = 14e6;
constexpr Duration kLongestWait = 500ms;  // So that many ingests at once do not time out behind each other.

}  // namespace

Courtesy::Load Courtesy::measure() {
  const ProcessorTicks ticks = ProcessorTicks::read().value_or(ProcessorTicks{});
  return {tiles_cut(), ticks.all, ticks.idle, std::max<std::int64_t>(tile_threads(), 1)};
}

// Repair's speed rises only while it is what holds the copying back, or a lull would store up a burst.
void Courtesy::update(Time now) {
  if (now - measured_at_ < kSamplePeriod) return;
  measured_at_ = now;
  const Load before = std::exchange(load_, gauge_());
  pressure_ = 0;
  viewed_ = load_.tiles != before.tiles && load_.ticks != before.ticks;
  if (!viewed_) return;
  const double busy = 1 - (static_cast<double>(load_.idle_ticks - before.idle_ticks) /
                           static_cast<double>(load_.ticks - before.ticks));
  pressure_ = std::clamp((busy - kRoomy) / (kCrowded - kRoomy), 0.0, 1.0);
  if (busy > kCrowded || next_repair_at_ > now)
    repair_speed_ = std::max(repair_speed_ * (1 + kCrowded - busy), 1.0);
}

Time Courtesy::book(Time& next, std::size_t bytes, double bytes_a_second, Time now) {
  const Time start = std::clamp(next, now, now + kLongestWait);
  next = start + std::chrono::duration_cast<Duration>(1.0s * bytes / bytes_a_second);
  return start;
}

Duration Courtesy::before_ingest(std::size_t bytes, Time now) {
  const std::scoped_lock lock(mutex_);
  update(now);
  return pressure_ == 0 ? 0s : book(next_ingest_at_, bytes, kLeastIngestBytesASecond / pressure_, now) - now;
}

Time Courtesy::after_repair(std::size_t bytes, Time now) {
  const std::scoped_lock lock(mutex_);
  update(now);
  const double floor = kLeastRepairBytesASecond * static_cast<double>(load_.threads);
  return viewed_ ? book(next_repair_at_, bytes, floor * repair_speed_, now) : now;
}

}  // namespace microtome::node
