#include "store/disk_list.h"

#include <algorithm>
#include <set>
#include <utility>

namespace microtome::store {

DiskList latest_list(const DiskList& given, std::span<const LabelledDisk> disks) {
  // A list that has taken in other paths keeps its stamp.
  const auto rank = [](const DiskList& list) { return std::pair(list.stamp_ms, list.paths.size()); };
  DiskList latest = given;
  for (const LabelledDisk& disk : disks) {
    if (disk.list.stamp_ms > given.stamp_ms && rank(disk.list) > rank(latest)) latest = disk.list;
  }
  return latest;
}

DiskList merge_lists(const DiskList& given, const DiskList& later, std::span<const LabelledDisk> disks) {
  const auto disk_at = [&](const std::string& path) {
    const auto found = std::ranges::find(disks, path, &LabelledDisk::path);
    return found == disks.end() ? nullptr : &*found;
  };
  std::set<std::uint64_t> found_ids;  // Of the disks of `later`.
  for (const std::string& path : later.paths) {
    if (const auto* disk = disk_at(path)) found_ids.insert(disk->id);
  }
  const auto is_vacant = [&](const std::string& path) { return disk_at(path) == nullptr; };
  const bool unordered = later.stamp_ms == kUnknownStampMs;
  DiskList merged = later;
  std::vector<std::string> vacant;  // Of the paths that only `given` has.
  for (const std::string& path : given.paths) {
    if (std::ranges::count(later.paths, path) > 0) continue;
    const auto* disk = disk_at(path);
    if (disk == nullptr) {
      (unordered ? merged.paths : vacant).push_back(path);
    } else if ((unordered || disk->list.stamp_ms == later.stamp_ms) &&
               (disk->id == 0 || found_ids.insert(disk->id).second)) {
      merged.paths.push_back(path);
    }
  }
  if (unordered || merged == later) return merged;
  // One disk is back at a path of `given`, so those that are missing may be too. The vacant paths of `later`
  // are still needed only if more are missing than that.
  const std::size_t missing = later.paths.size() - std::min(found_ids.size(), later.paths.size());
  const auto is_left = [&](const std::string& path) {
    return is_vacant(path) && std::ranges::count(given.paths, path) == 0;
  };
  const auto awaited = static_cast<std::size_t>(std::ranges::count_if(given.paths, is_vacant));
  if (missing <= awaited) std::erase_if(merged.paths, is_left);
  if (missing > 0) std::ranges::copy(vacant, std::back_inserter(merged.paths));
  return merged;
}

}  // namespace microtome::store
