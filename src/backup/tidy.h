// Notes which of a backup's scans and versions have ended, and prunes their copies.
#pragma once

#include "backup/history.h"
#include "backup/job.h"

namespace microtome::backup {

using States = std::map<std::string, catalog::NameState>;

// What a run has learned.
struct Evidence {
  States states;
  Scans listed;  // After `states`, so that it has the new name of each scan that those show as renamed.
  std::map<std::string, std::uint64_t> saved;  // Each name's version that has a sound copy, or 0 if it went.
  std::set<Path> checked;                      // The copies that this run has read from the disk.

  [[nodiscard]] bool is_saved(const ScanInfo& scan) const {
    return saved.contains(scan.name) && saved.at(scan.name) == scan.version;
  }
};

// The states of the backup's names, but for those that `present` accounts for, or the token may not see.
Result<States> ask_states(const Job& job, const Scans& present);

// The finished copies that are of none of `scans`.
Result<std::vector<Path>> spare_copies(const Folder& folder, const Scans& scans);

// Nothing else deletes a finished copy. Returns what there is to say about the names that it left as they
// were.
Result<std::vector<Outcome>> tidy(const Folder& folder, const Evidence& evidence, bool prune);

}  // namespace microtome::backup
