// How a session gets extents from its node's cache and disks.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "geometry/cut.h"

namespace microtome::ops {
struct Lenders;
}

namespace microtome::node {

// How a wait for an extent ended.
struct Arrival {
  enum class Kind : std::uint8_t { ready, missing, late, retry };

  std::uint64_t task = 0;
  Kind kind = Kind::ready;
  geometry::ExtentView extent;  // Its voxels, if any, are pinned for the receiver.
  bool stored = false;          // It comes from `get_stored`.
  ByteView blob;                // Then its bytes, if it is ready. Valid during the call.
};

class Waiter {
 public:
  virtual ~Waiter() = default;
  // Called on the thread that asked, and never from within a call to Extents.
  virtual void arrive(const Arrival& arrival) = 0;
};

struct Demand {
  VersionId version = 0;
  VoxelType type = VoxelType::uint16;
  bool insist = false;  // A slow disk may not decline it.
  std::uint64_t client = 0;
  std::uint64_t task = 0;
  std::weak_ptr<Waiter> waiter;
  bool bulk = false;  // It is read as bulk work, and leaves viewers' recent extents in the cache.
  // For a caching node. What it neither holds nor has cached is declined, unless it `may_borrow`.
  bool may_borrow = false;
  std::shared_ptr<const ops::Lenders> lenders{};
};

// One thread's access. No method blocks.
class Extents {
 public:
  virtual ~Extents() = default;
  // Pins the cached extents and appends them to `cached`. Each of the others comes as an Arrival.
  virtual void get(const Demand& demand, std::span<const ExtentId> extents,
                   std::vector<geometry::ExtentView>& cached) = 0;
  // Ends the waits that `get` began for the demand's task, and returns how many will bring no Arrival. The
  // reads that nobody else awaits are not made, unless they have begun.
  virtual std::size_t withdraw(const Demand& /*demand*/) { return 0; }
  virtual void unpin(std::span<const geometry::ExtentView> extents) = 0;
  // Starts low-priority reads into the cache, unless there are many already.
  virtual void prefetch(const Demand& demand, std::span<const ExtentId> extents) = 0;
  // As Popularity::count, for the whole node.
  virtual std::uint32_t count_ask(const Demand& /*demand*/, std::span<const ExtentId> /*extents*/,
                                  Time /*now*/) {
    return 0;
  }
  // Reads blobs, past the cache. Each comes as an Arrival.
  virtual void get_stored(const Demand& demand, std::span<const ExtentId> extents) = 0;
};

}  // namespace microtome::node
