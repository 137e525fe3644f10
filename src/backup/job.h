// Backing a cluster up to a folder, and restoring it from one.
#pragma once

#include <map>
#include <set>

#include "backup/folder.h"
#include "backup/throttle.h"
#include "catalog/directory.h"

namespace microtome::backup {

// What became of one name.
struct Outcome {
  enum class Kind : std::uint8_t { copied, skipped, failed };

  std::string name;
  Kind kind = Kind::skipped;
  std::uint64_t version = 0;   // In the cluster, or 0 if it has none.
  std::string reason{};        // Empty if it was skipped because both sides agree.
  Code code = Code::internal;  // Of a failure.
};

using Scans = std::map<std::string, ScanInfo>;

struct Job {
  Client& client;
  catalog::Directory& directory;
  Throttle& throttle;
  const Folder& folder;
  TransferOptions transfer;                    // Its progress is of one scan at a time.
  std::function<void(const Outcome&)> report;  // Called by one thread at a time.
  std::function<void(const std::string&)> warn;

  // Every scan that the token may read, by name. It adds the names of those with marks to `marked`.
  [[nodiscard]] Result<Scans> list(std::set<std::string>* marked = nullptr) const;
  // Fails as `superseded` once told to stop.
  [[nodiscard]] Result<> check_stop() const;

  // The work on one name. It is given a job with its share of the memory.
  struct Task {
    std::string name;
    std::uint64_t bytes = 0;  // Of the voxels that it may move.
    std::function<Result<Outcome>(const Job&)> run;
  };
  // Runs the small tasks several at once, since each mostly waits for syncs, and then the large ones in turn.
  // It reports every outcome. A failure ends it early only if it was
  // told to stop, or the cluster is gone.
  [[nodiscard]] Result<> run(std::vector<Task> tasks) const;
};

inline std::uint64_t bytes_in(const ScanInfo& scan) {
  return scan.volume.frames() * Box{{}, scan.volume.dims}.voxels() * voxel_bytes(scan.volume.type);
}

struct BackupOptions {
  bool verify = false;  // Read the existing copies too, and replace those that are damaged.
  bool prune = false;   // Delete the copies of replaced versions and of removed scans.
  bool adopt = false;   // This cluster takes the place of the one that the backup was of.
};

Result<> back_up(const Job& job, const BackupOptions& options);

struct RestoreOptions {
  std::set<std::string> names;        // If there are any: only these, even if they were removed.
  std::set<std::string> damaged;      // The cluster's damaged scans.
  std::set<std::string> unreachable;  // Those that may be.
  bool replace = false;               // Restore the names whatever the cluster holds under them.
};

Result<> restore(const Job& job, const RestoreOptions& options);

}  // namespace microtome::backup
