// This node's labelled folders among the siblings of its disks. A restored node's own disks may all be blank,
// or have been dropped, and then only the others have the later list of disks.
#pragma once

#include <future>
#include <map>
#include <mutex>

#include "base/pool.h"
#include "store/disk_list.h"

namespace microtome::store {

// Thread-safe. Each folder is read on a thread of its own, so one that hangs hides no other.
class Neighbours {
 public:
  struct Survey {
    std::vector<LabelledDisk> disks;
    std::vector<Error> unread;  // One for each folder that failed or hung, and so may be such a disk.
  };
  // The text of a folder's label. Fails as `not_found` if it has none that this node could have written.
  using LabelReader = std::function<Result<std::string>(const Path& folder)>;

  static Result<std::string> read_label(const Path& folder);

  Neighbours(std::span<const Path> disks, std::string cluster_id, NodeId node,
             LabelReader reader = read_label);

  // Waits up to `patience` for the listings, and as long for the labels. A read that still hangs from an
  // earlier survey is not started again.
  Survey survey(Pool& workers, Duration patience);

 private:
  template <class T>
  using Reads = std::map<Path, std::future<Result<T>>>;

  std::vector<Path> parents_;
  const std::string cluster_id_;
  const NodeId node_;
  const LabelReader reader_;
  std::mutex mutex_;
  Reads<std::vector<std::string>> listings_;
  Reads<std::string> labels_;
};

}  // namespace microtome::store
