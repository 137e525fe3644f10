// How often the same extents are asked for by different clients, which shows a crowd. Thread-safe.
#pragma once

#include <array>
#include <mutex>
#include <span>

#include "base/types.h"

namespace microtome::node {

// An ask counts only for the extents that are least under a few hashes, as in MinHash. Asks that share most
// of their extents nearly always share one of those.
class Popularity {
 public:
  // Counts an ask, and returns how many others like it have lately come in a second. Asks that one client
  // makes in a row count once, so no client is a crowd by itself.
  std::uint32_t count(VersionId version, std::span<const ExtentId> extents, std::uint64_t client, Time now, bool dealt = false);

 private:
  struct Slot {
    std::uint64_t key = 0;
    std::uint64_t client = 0;  // The last to ask.
    float asks = 0;            // It decays exponentially.
    float rush = 0;            // The same, but faster.
    Time at;
  };

  double count(std::uint64_t key, std::uint64_t client, Time now);

  std::mutex mutex_;
  std::array<Slot, 4096> slots_;
};

}  // namespace microtome::node
