// The extents that a node has borrowed. Each leaves the cache when its lease ends, used or not. So the copies
// go when their crowd does, and each is one that a holder has lately lent to its row. Not thread-safe.
#pragma once

#include <deque>
#include <functional>

#include "geometry/grid.h"

namespace microtome::node {

class Leases {
 public:
  static constexpr Duration kTerm = 10s;
  static constexpr Duration kLeastTerm = 1s;  // A copy that went sooner would not pay for its transfer.

  struct Copy {
    VersionId version = 0;
    ExtentId extent = 0;
    VoxelType type = VoxelType::uint16;
  };
  using Evict = std::function<bool(const Copy&)>;  // False if the copy is being cut.

  Leases(std::size_t max_bytes, Evict evict) : max_bytes_(max_bytes), evict_(std::move(evict)) {}

  // Ends the oldest leases early to make room. Returns false if there is none even so.
  bool grant(const Copy& copy, Time now) {
    const std::size_t needed = geometry::extent_bytes(copy.type);
    while (bytes_ + needed > max_bytes_) {
      if (!end_oldest(now - kLeastTerm)) return false;
    }
    bytes_ += needed;
    granted_.emplace_back(copy, now);
    return true;
  }
  void expire(Time now) {
    while (end_oldest(now - kTerm)) continue;
    std::erase_if(ended_, [this](const Copy& copy) { return release(copy); });
  }

  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  bool end_oldest(Time granted_by) {
    if (granted_.empty() || granted_.front().second > granted_by) return false;
    if (const Copy& copy = granted_.front().first; !release(copy)) ended_.push_back(copy);
    granted_.pop_front();
    return true;
  }
  bool release(const Copy& copy) {
    if (!evict_(copy)) return false;
    bytes_ -= geometry::extent_bytes(copy.type);
    return true;
  }

  const std::size_t max_bytes_;
  const Evict evict_;
  std::size_t bytes_ = 0;
  std::deque<std::pair<Copy, Time>> granted_;  // Oldest first.
  std::vector<Copy> ended_;                    // But not yet evicted.
};

}  // namespace microtome::node
