// What a backup keeps of the cluster itself: which one it is, and the key of its patients' pseudonyms.
#pragma once

#include "backup/job.h"

namespace microtome::backup {

// Refuses the backup of another cluster, whose scans would be replaced by their namesakes, unless `adopt`.
Result<> save_origin(const Job& job, bool adopt);

// Gives the cluster the backup's key, so that a patient's new scans get the pseudonym of the restored ones.
Result<> restore_origin(const Job& job);

}  // namespace microtome::backup
