// Tells a disk that is not mounted from one that was replaced. Both leave an empty folder at the disk's
// path, but only the first leaves it on the file system beneath the mount point.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "base/files.h"

namespace microtome::store {

// In a node's folder.
inline constexpr const char* kMountsFile = "mounts.json";

inline constexpr const char* kFstab = "/etc/fstab";

// Where a folder lies.
struct Mount {
  std::string point;      // The mount point above it.
  std::string inside;     // Its path from the root of its own file system.
  std::string awaited{};  // A mount point above it that fstab lists, and at which nothing is mounted.
  std::string device{};   // Of its file system. Another boot may number them anew, so it is never saved.
  bool operator==(const Mount& other) const {
    return std::tie(point, inside, awaited) == std::tie(other.point, other.inside, other.awaited);
  }
};

// `folder` is canonical, and `table` is the text of /proc/self/mountinfo. A mount that binds a folder onto
// itself, as sandboxes make, is passed over.
Mount find_mount(const Path& folder, std::string_view table, std::string_view fstab = {});

// Fails if fstab says that the folder's disk has yet to be mounted.
Result<> check_mounted(const Mount& mount);

// The mount on which a node last saw each of its disks. Thread-safe. Its methods may block.
class KnownMounts {
 public:
  // With an empty path, nothing outlasts this object.
  explicit KnownMounts(Path file);

  // Remembers the mount, or fails if it is the file system beneath the one that is remembered. `labelled`
  // says whether the folder has this cluster's label, and `disk_id` what its label has or will have.
  Result<> admit(const Path& disk, const Mount& mount, bool labelled = false, std::uint64_t disk_id = 0);

  // Whether this node gave the disk its first label, in this run or an earlier one.
  bool came_blank(const Path& disk, std::uint64_t disk_id);

  // The mount point of the file system on which the disk's folder lay before another was mounted over it.
  std::optional<std::string> covered(const Path& disk);
  // A way to that folder. If this process has not used the folder, that takes the right to mount.
  Result<Fd> open_covered(const Path& disk);
  void forget_covered(const Path& disk);

  struct Known {
    Mount mount;
    std::uint64_t disk_id = 0;  // 0 from `join`, and from releases up to 0.3.
    std::optional<std::string> covered{};
    bool apart = false;  // It lay on another file system than the node's own folder.
    bool came_blank = false;
  };

 private:
  void save();

  const Path file_;
  std::mutex mutex_;
  std::map<std::string, Known> mounts_;
  std::map<std::string, Fd> folders_;  // Those on the node's own file system, which is never unmounted.
};

// Records where a new node's disks are now, in case they are not mounted when it first starts.
void remember_mounts(const Path& file, std::span<const std::string> disks);

}  // namespace microtome::store
