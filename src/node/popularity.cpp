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
  std::uint32_t least = UINT32_MAX;
  for (const ExtentId extent : extents) least = std::min(least, scramble(extent));
  const std::uint64_t key = mix64(version + least);
  const std::scoped_lock lock(mutex_);
  Slot& slot = slots_[key % slots_.size()];
  if (now > slot.at) slot.asks *= std::exp(to_ms(std::exchange(slot.at, now) - now) / to_ms(kMemory));
  // A popular extent keeps its slot against those that collide with it.
  if (slot.key != key) {
    if (--slot.asks < 1) slot = {key, client, 1, now};
    return 0;
  }
  if (std::exchange(slot.client, client) != client) ++slot.asks;
  return static_cast<std::uint32_t>(std::max(slot.asks - 1, 0.0) * (1s / kMemory));
}

}  // namespace microtome::node
