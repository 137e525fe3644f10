// Packed extents in a fixed arena, with one disk read shared by all who wait for an extent. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/pages.h"
#include "geometry/cut.h"
#include "store/store.h"

namespace microtome::node {

// How a wait for an extent ended.
struct Arrival {
  enum class Kind : std::uint8_t { ready, missing, late, retry };

  std::uint64_t task = 0;
  Kind kind = Kind::ready;
  geometry::ExtentView extent;   // If ready, it is pinned for the receiver.
  Bytes blob;                    // For a fetch, which does not go through the cache.
  std::shared_ptr<void> credit;  // The node's leave to hold the blob.
};

class Waiter {
 public:
  virtual ~Waiter() = default;
  // Called on a store thread.
  virtual void arrive(Arrival arrival) = 0;
};

class ExtentCache {
 public:
  struct Demand {
    VersionId version = 0;
    VoxelType type = VoxelType::uint16;
    bool insist = false;
    std::uint64_t client = 0;
    std::uint64_t task = 0;
    std::shared_ptr<Waiter> waiter;
  };

  static Result<std::shared_ptr<ExtentCache>> make(store::Store& store, std::size_t bytes);

  // Pins the resident extents and appends them to `resident`. Each of the others comes as an Arrival.
  void get(const Demand& demand, std::span<const ExtentId> extents,
           std::vector<geometry::ExtentView>& resident);
  void unpin(std::span<const geometry::ExtentView> extents);
  // Starts low-priority reads, unless there are many already.
  void prefetch(const Demand& demand, std::span<const ExtentId> extents);
  // Forgets everything that is not pinned.
  void clear();

  [[nodiscard]] std::size_t bytes() const { return arena_.get_deleter().bytes; }
  // Has the kernel supply the next huge page of the arena, and returns where that ends.
  [[nodiscard]] std::size_t back_from(std::size_t offset) const;

  ExtentCache(store::Store& store, Pages arena, std::size_t units);

 private:
  struct Key {
    VersionId version = 0;
    ExtentId extent = 0;
    VoxelType type = VoxelType::uint16;

    bool operator==(const Key&) const = default;
  };
  struct Hash {
    std::size_t operator()(const Key& key) const { return mix64(key.version + key.extent); }
  };
  // The arena is counted in units. An extent's first unit describes it, and starts with a line for its key.
  struct Unit {
    std::uint32_t pins : 24 = 0;
    std::uint32_t length : 7 = 0;  // 0 if no extent starts here.
    bool used : 1 = false;         // Since the hand last passed.
  };
  struct Load {
    std::vector<Demand> demands;
    bool prefetch = false;
  };

  void foresee(const Demand& demand, std::span<const ExtentId> extents) const;
  store::Read read_for(const Key& key, const Demand& demand, store::Priority priority);
  void on_read(const Key& key, bool insisted, store::Outcome outcome, ByteView blob);
  std::optional<std::uint32_t> allocate(std::size_t bytes);
  Unit& unit_of(const geometry::ExtentView& extent);
  void evict(std::uint32_t unit);
  [[nodiscard]] std::byte* address(std::uint32_t unit) const;
  [[nodiscard]] Key& key_of(std::uint32_t unit) const;

  store::Store& store_;
  Pages arena_;
  std::weak_ptr<ExtentCache> self_;
  std::mutex mutex_;
  std::vector<Unit> units_;  // Small and apart from the arena, as every hit touches one.
  std::uint32_t hand_ = 0;
  absl::flat_hash_map<Key, std::uint32_t, Hash> resident_;
  absl::flat_hash_map<Key, Load, Hash> loading_;
};

}  // namespace microtome::node
