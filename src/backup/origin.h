// What a backup keeps of the cluster itself: which one it is, the key of its patients' pseudonyms, and
// what `import` must not store again.
#pragma once

#include "backup/job.h"

namespace microtome::backup {

// Refuses the backup of another cluster, whose scans would be replaced by their namesakes, unless `adopt`.
Result<> save_origin(const Job& job, bool adopt);

// Gives the cluster the backup's key, so that a patient's new scans get the pseudonym of the restored ones.
Result<> restore_origin(const Job& job);

// Makes the removals of imported scans last in a new cluster.
Result<> restore_former_imports(const Job& job);

}  // namespace microtome::backup
