#include "node/popularity.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/trial.h"

namespace microtome::node {
namespace {

constexpr Duration kMemory = 100ms;  // Counts fall e-fold in this time, which is over one frame of a viewer.
// A large crowd must show before most of its first frame has queued at the holders.
constexpr Duration kRushMemory = 20ms;
constexpr float kChanceRush = 10;  // So many asks of a small crowd may come together.
constexpr std::uint32_t kSamples = 4;

// Cheap enough for every extent, since the compiler vectorises it.
std::uint32_t scramble(ExtentId extent) {
  const std::uint32_t mixed = (extent + 1) * 0x9E3779B1;
  return (mixed ^ (mixed >> 15)) * 0x85EBCA6B;
}

}  // namespace

std::uint32_t Popularity::count(VersionId version, std::span<const ExtentId> extents, std::uint64_t client,
                                Time now, bool dealt) {
  std::array<std::uint32_t, kSamples> least;
  for (std::uint32_t sample = 0; sample < kSamples; ++sample) {
    std::uint32_t hash = UINT32_MAX;
    for (const ExtentId extent : extents)
      hash = std::min(hash, scramble(extent) + (sample * (UINT32_MAX / kSamples)));
    least[sample] = hash;
  }
  std::array<double, kSamples> counts;
  const std::scoped_lock lock(mutex_);
  std::ranges::transform(least, counts.begin(), [&](std::uint32_t hash) { return count(mix64(version + hash), client, now); });
  std::ranges::sort(counts);
  return static_cast<std::uint32_t>(dealt ? counts[TRIAL(RANK, 1)] : counts.back());
}

double Popularity::count(std::uint64_t key, std::uint64_t client, Time now) {
  Slot& slot = slots_[key % slots_.size()];
  if (now > slot.at) {
    const double passed_ms = to_ms(now - std::exchange(slot.at, now));
    slot.asks *= std::exp(static_cast<float>(-passed_ms / to_ms(kMemory)));
    slot.rush *= std::exp(static_cast<float>(-passed_ms / to_ms(kRushMemory)));
  }
  // A popular extent keeps its slot against those that collide with it.
  if (slot.key != key) {
    if (--slot.asks < 1) slot = {key, client, 1, 1, now};
    return 0;
  }
  if (std::exchange(slot.client, client) != client) {
    ++slot.asks;
    ++slot.rush;
  }
  return std::max({0.0F, (slot.asks - 1) * (1s / kMemory), (slot.rush - kChanceRush) * (1s / kRushMemory)});
}

}  // namespace microtome::node
