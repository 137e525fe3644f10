// A scan's marks are a file within its copy, so they are kept and pruned with it.
#pragma once

#include "backup/job.h"

namespace microtome::backup {

// Saves the marks that `scan` has now. It keeps those that its copy or the `earlier` one has and the cluster
// lacks, and warns of them. With `mend`, a damaged file is made anew.
Result<> save_marks(const Job& job, const ScanInfo& scan, const Path& earlier, bool mend);

// Fails as `damaged` if the copy has marks that cannot be read.
Result<> check_marks(const Path& copy);

// Gives the cluster's scan `name` the marks of `copy` that it lacks, if it is the scan that they were saved
// from. `stored` says that the copy has just become that scan. Returns how many it gave.
Result<std::size_t> restore_marks(const Job& job, const ScanInfo& saved, const Path& copy,
                                  const std::string& name, bool stored);

}  // namespace microtome::backup
