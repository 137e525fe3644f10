// Which extents a cache holds, where each lies in its arena, and which ones a new extent replaces. It holds
// no voxels, and has no lock or clock.
//
// A moving viewer uses its extents once a frame, in a cycle. If the planes in view are larger than the cache,
// evicting the least recently used would miss on every one. So extents that have left view go first, oldest
// first. If there are none, the most recently used goes, because its next use is the furthest away.
// journal/cache-replacement.md has the measurements.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "microtome/scan.h"

namespace microtome::node {

class CacheDirectory {
 public:
  struct Key {
    VersionId version = 0;
    ExtentId extent = 0;
    VoxelType type = VoxelType::uint16;

    bool operator==(const Key&) const = default;
  };
  struct Use {
    Time now;
    bool bulk = false;  // As in Demand.
  };

  static constexpr std::size_t kAbsent = SIZE_MAX;
  // The arena is divided into slots of this size. No extent is smaller, so at most one starts in each.
  static constexpr std::size_t kSlotBytes = 32 * kKiB;
  // An insertion chooses among this many slots. Bulk reads take no more than that from recent viewers.
  static constexpr std::size_t kWindowSlots = 128;

  explicit CacheDirectory(std::size_t arena_bytes);

  // Gives the offset of each extent of `first`'s version and type, or kAbsent. Those found count as used, and
  // gain `pins`.
  void find(Key first, std::span<const ExtentId> extents, Use use, std::uint32_t pins,
            std::span<std::size_t> offsets);
  // Evicts extents to make room, and pins it once. Fails if too many are pinned.
  std::optional<std::size_t> reserve(std::size_t bytes, Use use);
  // Lets `find` see reserved room, and sets its pins.
  void publish(std::size_t offset, const Key& key, std::uint32_t pins);
  void unpin(std::size_t offset);
  // False if the extent is pinned, and so stays.
  bool forget(const Key& key);
  // Hides a published extent from `find`, and evicts it as soon as it has no pins.
  void withdraw(std::size_t offset);
  // Withdraws the version's extents from a bounded run of slots. Returns the next run's first, if any.
  std::optional<std::size_t> withdraw_some(VersionId version, std::size_t first_slot);
  // Evicts everything that is not pinned.
  void clear();
  // Whether an extent that is read now would probably evict one that is in view.
  [[nodiscard]] bool full(Time now);

 private:
  using Millis = std::uint32_t;  // It wraps, which makes an extent look young once in 49 days.
  static constexpr std::uint32_t kNone = UINT32_MAX;
  static constexpr std::uint32_t kUnlisted = kNone - 1;  // As Slot::next: the slot is in no bucket.

  struct alignas(32) Slot {
    Key key;
    std::uint32_t next = kUnlisted;  // In its bucket.
    Millis used_at = 0;
    std::uint32_t pins = 0;
    std::uint16_t first_line = 0;  // Within the slot.
    std::uint16_t lines = 0;       // 0 if no extent starts here.
  };
  struct Sample {
    std::uint32_t tag = 0;
    Millis used_at = 0;
  };
  // A place for a new extent.
  struct Choice {
    std::size_t offset = kAbsent;
    float worth = 0;  // Of what it would evict.
    float cost = 0;   // The same, raised for the gap that it would leave.
  };

  [[nodiscard]] std::uint32_t& bucket_of(const Key& key);
  [[nodiscard]] std::size_t search_chain(std::size_t slot, const Key& key) const;
  [[nodiscard]] std::size_t start_of(std::size_t slot) const;
  [[nodiscard]] std::size_t end_of(std::size_t slot) const;
  [[nodiscard]] std::size_t free_from(std::size_t slot) const;
  [[nodiscard]] float view_ms() const;
  [[nodiscard]] float worth(Millis age) const;
  [[nodiscard]] Choice choose(std::size_t first_slot, std::size_t bytes, Millis now) const;
  [[nodiscard]] std::size_t next_window(std::size_t first_slot) const;
  Choice sweep(std::size_t bytes, Millis now);
  void time_reuse(const Key& key, Millis now);
  void unlist(std::size_t slot);
  void evict(std::size_t slot);

  std::vector<Slot> slots_;
  std::vector<std::uint32_t> buckets_;
  std::size_t hand_ = 0;  // The first slot of the next insertion's window.
  // A sample of extents, cached or not, gives the median time between two uses of one.
  std::vector<Sample> samples_;
  float frame_ms_ = 0;
};

}  // namespace microtome::node
