// How a node deals a version's extents to its disks. A layout can name the extents of a lost disk by this
// rule, so it is part of the stored format.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace microtome {

struct Dealing {
  // So many consecutive extents share a disk, and consecutive runs take the disks in turn. With 0, as in
  // layouts up to format 4, each extent draws a disk by itself.
  std::uint32_t run = 0;
  std::uint32_t width = 0;  // With runs, the most disks that a version uses. 0 is all.

  // The extent goes to this one of `disks`, if that can take it.
  [[nodiscard]] constexpr std::uint32_t disk(VersionId version, std::uint64_t salt, ExtentId extent,
                                             std::uint32_t disks) const {
    const std::uint64_t key = mix64(version + salt);
    if (run == 0) return mix64(key ^ extent) % disks;
    const std::uint32_t used = width == 0 ? disks : std::min(width, disks);
    const std::uint32_t turn = extent / run;
    // Each round starts somewhere else, or a whole column of extents could fall to one disk.
    return ((key % disks) + ((turn + (mix64(key ^ (turn / used)) % used)) % used)) % disks;
  }
};

}  // namespace microtome
