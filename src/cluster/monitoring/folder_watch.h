// Notices that the file system under a node's own folder hangs.
//
// Any call may then block on the log or on a file, while the node still answers probes, so its callers would
// wait for it.
#pragma once

#include <atomic>

#include "base/files.h"
#include "cluster/ticker.h"

namespace microtome::cluster {

// Thread-safe.
class FolderWatch {
 public:
  // `file` is in the folder, may be written, and must outlive this.
  explicit FolderWatch(const Fd& file);

  [[nodiscard]] bool hung() const;

 private:
  std::atomic<Time> hung_at_ = Time::max();  // Unless the write in progress ends first.
  Ticker ticker_;
};

}  // namespace microtome::cluster
