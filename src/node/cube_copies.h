// The copies of cubes for which a node stands in. They are blobs in memory, and never reach its store, so no
// audit, repair or export can take one for a replica. It has no sockets and no clock. Thread-safe.
//
// A cube is fetched once the asks that were declined for it have cost its holders a part of what the copy
// will. A copy is used only while it has a lease, which a holder renews by giving one of its extents again.
// So it goes soon after its version does, though nobody tells this node.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "flow/job.h"
#include "microtome/scan.h"

namespace microtome::node {

class CubeCopies {
 public:
  static constexpr Duration kLease = 10s;
  static constexpr Duration kUpkeepInterval = 100ms;
  static constexpr std::size_t kWindowBytes = kMiB;  // For its jobs. Their holders are slow, and have viewers.

  // One ask of a stand-in.
  struct Wish {
    const wire::Order& order;
    const HeldCube& cube;
    VersionId version = 0;
    VoxelType type = VoxelType::uint16;
    std::size_t voxels = 0;  // That its answers have, or that a holder must read for them.
  };
  // Drops an extent that was decoded from a copy. False if it is being cut.
  using Evict = std::function<bool(VersionId, VoxelType, ExtentId)>;

  CubeCopies(std::size_t max_bytes, Evict evict) : max_bytes_(max_bytes), evict_(std::move(evict)) {}

  // Whether the cube is here. If not, the wish counts towards fetching it.
  bool has(const Wish& wish, Time now);
  // Null if the copy has gone. At least 64 readable bytes follow the blob.
  std::shared_ptr<const Bytes> blob(VersionId version, const CubeExtents& cube, ExtentId extent);
  void forget(VersionId version);
  // Call it every kUpkeepInterval until `idle`, and run the jobs, which must end before this object does.
  std::vector<std::unique_ptr<flow::Job>> upkeep(Time now);

  [[nodiscard]] bool idle() const;
  // A copy that is being fetched counts at its greatest size.
  [[nodiscard]] std::size_t bytes() const;

 private:
  class Fetch;
  struct Key {
    VersionId version = 0;
    CubeExtents extents;
    auto operator<=>(const Key&) const = default;
  };
  struct Copy {
    Key key;
    std::string scan;
    std::uint64_t nonce = 0;
    VoxelType type = VoxelType::uint16;
    Holders holders;
    std::size_t wished_voxels = 0;
    Time wished_at;
    std::vector<std::shared_ptr<const Bytes>> blobs;  // Empty until it is fetched.
    std::size_t bytes = 0;
    std::optional<Time> leased_at;  // Once it is whole.
    bool fetching = false;
    bool dropped = false;
  };
  using Copies = std::map<Key, std::shared_ptr<Copy>>;

  // These need the mutex.
  Copies::iterator drop(Copies::iterator copy);
  bool make_room(std::size_t bytes, Time now);
  std::shared_ptr<Copy> worth_fetching() const;

  const std::size_t max_bytes_;
  const Evict evict_;
  mutable std::mutex mutex_;
  Copies copies_;
  std::size_t bytes_ = 0;
  bool filling_ = false;  // Cubes are fetched one at a time.
  // Dropped copies whose extents may be cached. One may be decoded just after the drop, so it waits a turn.
  std::vector<std::pair<Key, VoxelType>> just_dropped_;
  std::vector<std::pair<Key, VoxelType>> to_evict_;
};

}  // namespace microtome::node
