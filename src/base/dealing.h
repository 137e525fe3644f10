// How a node deals a version's extents to its disks. A layout can name the extents of a lost disk by this
// rule, so it is part of the stored format.
#pragma once

#include "base/types.h"

namespace microtome {

// The extent goes to the disk whose number is this modulo the count of disks, if that disk can take it.
constexpr std::uint64_t disk_hash(VersionId version, std::uint64_t salt, ExtentId extent) {
  return mix64(mix64(version + salt) ^ extent);
}

}  // namespace microtome
