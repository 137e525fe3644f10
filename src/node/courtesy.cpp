#include "node/courtesy.h"

#include <sched.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <limits>
#include <numeric>

#include "node/load.h"
#include "node/tile_service.h"
#include "node/tile_session.h"

namespace microtome::node {
namespace {

constexpr Duration kSamplePeriod = 100ms;
// Shares of the machine's processor time. Past a half, hardware threads slow each other.
constexpr double kRoomy = 0.3;
constexpr double kCrowded = 0.6;
constexpr double kLeastCopyRate = 2e6;  // For each of the node's threads.
constexpr double kCopyGrowth = 1.15;    // In one sample, and so fourfold in a second.
constexpr double kCopyCut = 0.7;
constexpr Duration kViewerMemory = 2s;
constexpr Duration kLongestWait = 500ms;  // So that many ingests at once do not time out behind each other.

}  // namespace

Courtesy::Load Courtesy::measure() {
  Load load{.tiles = tiles_cut(), .threads = std::max<std::int64_t>(tile_threads(), 1)};
  for (const UserLoad& user : user_loads()) load.dropped += user.dropped_slices;
  cpu_set_t usable{};
  sched_getaffinity(0, sizeof usable, &usable);
  std::ifstream stat("/proc/stat");
  for (std::string label; std::getline(stat, label) >> label && label.starts_with("cpu");) {
    // User, nice, system, idle, waiting for I/O, interrupts (two), stolen.
    std::array<std::int64_t, 8> ticks{};
    for (std::int64_t& count : ticks) stat >> count;
    if (!CPU_ISSET(std::stoul(label.substr(3)), &usable)) continue;
    load.ticks += std::reduce(ticks.begin(), ticks.end());
    load.idle_ticks += ticks[3] + ticks[4];
  }
  return load;
}

// The gauge is read only while there is bulk work, so the first sample of some may cover hours.
void Courtesy::update(Time now) {
  const Duration passed = now - measured_at_;
  if (passed < kSamplePeriod) return;
  measured_at_ = now;
  const Load before = std::exchange(load_, gauge_());
  const double busy = 1 - (static_cast<double>(load_.idle_ticks - before.idle_ticks) /
                           static_cast<double>(std::max<std::int64_t>(load_.ticks - before.ticks, 1)));
  const bool viewed = load_.tiles != before.tiles;
  pressure_ = viewed ? std::clamp((busy - kRoomy) / (kCrowded - kRoomy), 0.0, 1.0) : 0;

  if (viewed && passed < kViewerMemory) viewed_at_ = now;
  const double reached = 1000 * static_cast<double>(std::exchange(copied_bytes_, 0)) / to_ms(passed);
  const bool crowded = busy > kCrowded || load_.dropped != before.dropped;
  // A rate that was not used has not been shown to be harmless.
  copy_rate_ = std::max(std::min(copy_rate_, 2 * reached) * (crowded ? kCopyCut : kCopyGrowth),
                        kLeastCopyRate * static_cast<double>(load_.threads));
  if (!viewed && now - viewed_at_ > kViewerMemory) copy_rate_ = std::numeric_limits<double>::infinity();
}

Duration Courtesy::before_ingest(std::size_t bytes, Time now) {
  const std::scoped_lock lock(mutex_);
  update(now);
  if (pressure_ == 0) return 0s;
  const Time start = std::clamp(next_ingest_at_, now, now + kLongestWait);
  next_ingest_at_ =
      start + std::chrono::duration_cast<Duration>(1.0s * pressure_ * bytes / kLeastIngestBytesASecond);
  return start - now;
}

double Courtesy::copy_rate(Time now) {
  const std::scoped_lock lock(mutex_);
  update(now);
  return copy_rate_;
}

void Courtesy::on_copied(std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  copied_bytes_ += bytes;
}

}  // namespace microtome::node
