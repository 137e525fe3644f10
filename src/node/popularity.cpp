#include "node/popularity.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace microtome::node {
namespace {

constexpr Duration kMemory = 100ms;  // Counts fall e-fold in this time, which is over one frame of a viewer.

// Cheap enough for every extent, since the compiler vectorises it.
std::uint32_t scramble(ExtentId extent) {
  const std::uint32_t mixed = (extent + 1) * 0x9E3779B1;
  return (mixed ^ (mixed >> 15)) * 0x85EBCA6B;
}

}  // namespace

std::uint32_t Popularity::count(VersionId version, std::span<const ExtentId> extents, std::uint64_t client,
                                Time now) {
  static const unsigned K = getenv("K") ? atoi(getenv("K")) : 1;
  std::uint32_t most = 0;
  for (unsigned k = 0; k < K; ++k) {
  std::uint32_t least = UINT32_MAX;
  for (const ExtentId extent : extents) least = std::min(least, scramble(extent) + (k << 30));
  most = std::max(most, count(mix64(version + least), client, now));
  }
  return most;
}

std::uint32_t Popularity::count(std::uint64_t key, std::uint64_t client, Time now) {
  static const double F = getenv("FAST") ? atof(getenv("FAST")) : 0;
  const std::scoped_lock lock(mutex_);
  Slot& slot = slots_[key % slots_.size()];
  if (now > slot.at) slot.fast *= std::exp(to_ms(slot.at - now) / 20);
  if (now > slot.at) slot.asks *= std::exp(to_ms(std::exchange(slot.at, now) - now) / to_ms(kMemory));
  // A popular extent keeps its slot against those that collide with it.
  if (slot.key != key) {
    if (--slot.asks < 1) slot = {key, client, 1, now};
    return 0;
  }
  if (std::exchange(slot.client, client) != client) ++slot.asks, ++slot.fast;
  return static_cast<std::uint32_t>(std::max(slot.asks - 1, slot.fast * F) * (1s / kMemory));
}

}  // namespace microtome::node
