// The audits that found a node's share of a version complete, kept over a restart. A node that comes back
// with unchanged files then counts as whole without reading any index. Rot is left to the scrub, as it is
// while a node runs.
#pragma once

#include <map>
#include <mutex>

#include "store/store.h"

namespace microtome::control {

// Thread-safe.
class AuditMemo {
 public:
  // Reads what an earlier run saved in the node's folder, which may be empty. `store` must outlive it.
  AuditMemo(const Path& dir, store::Store& store);

  // Stands for the version's files as they are now, and for the share that is expected of them. Take it
  // before the audit. 0 matches nothing.
  std::uint64_t state_of(VersionId id, std::uint64_t share_hash);
  bool was_complete(VersionId id, std::uint64_t state);
  void note_complete(VersionId id, std::uint64_t state);
  // Does nothing unless there is news.
  Result<> save();

 private:
  const Path file_;
  store::Store& store_;
  std::mutex saving_;  // Taken before `mutex_`.
  std::mutex mutex_;
  std::map<VersionId, std::uint64_t> complete_;
  bool unsaved_ = false;
};

}  // namespace microtome::control
