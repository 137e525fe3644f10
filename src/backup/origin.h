// What a backup keeps of the cluster itself: which one it is, the key of its patients' pseudonyms, its
// revoked tokens, its groups, and what `import` must not store again.
#pragma once

#include "backup/job.h"

namespace microtome::backup {

// Refuses the backup of another cluster, whose scans would be replaced by their namesakes, unless `adopt`.
Result<> claim_folder(const Job& job, bool adopt);

// False also if the folder cannot tell.
Result<bool> is_of_this_cluster(const Job& job);

// Adds to what the folder has, and takes nothing from it. `scans` are the cluster's.
Result<> save_origin(const Job& job, const Scans& scans);

// The part of that for the key. Fails as `denied` if the folder lacks the key, and the token may not read it.
Result<> save_key(const Job& job);

// Gives the cluster the backup's key, so that a patient's new scans get the pseudonym of the restored ones.
Result<> restore_origin(const Job& job);

// A cluster that was founded again with the same keys would take the tokens that the lost one had revoked.
Result<> restore_revocations(const Job& job);

// Only the keys that sealed them take them, since the same name may mean other people in another cluster.
Result<> restore_groups(const Job& job);

// Makes the removals of imported scans last in a new cluster.
Result<> restore_former_imports(const Job& job);

}  // namespace microtome::backup
