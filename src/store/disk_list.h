// A node's disks. Each one's label repeats the list, so that a node whose folder is put back from a backup
// does not overlook the disks that it has gained since.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/files.h"
#include "base/json.h"
#include "base/types.h"

namespace microtome::store {

// Stands in a label for the stamp 0, which is that of every `join` of releases up to 0.3.
inline constexpr std::int64_t kUnknownStampMs = 1;

struct DiskList {
  std::int64_t stamp_ms = 0;  // Of two lists the higher wins.
  std::vector<std::string> paths;
  bool operator==(const DiskList&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskList, stamp_ms, paths)

// A folder with this node's label.
struct LabelledDisk {
  std::string path;
  std::uint64_t id = 0;
  DiskList list;
};

// The latest of `given` and the lists in the labels.
DiskList latest_list(const DiskList& given, std::span<const LabelledDisk> disks);

// `later`, and those paths of `given` that it is not known to have dropped: where its disks may have moved to
// them, or nothing tells which list is the older. `disks` are those at the paths of either list.
DiskList merge_lists(const DiskList& given, const DiskList& later, std::span<const LabelledDisk> disks);

}  // namespace microtome::store
