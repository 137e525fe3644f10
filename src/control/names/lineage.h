// Which versions are one scan, and so share its marks. See ScanRecord::lineage.
//
// Only one name ever has versions of a lineage. So its marks obey that name's grants, and end with its last
// version there.
#pragma once

#include "control/kv/schema.h"

namespace microtome::control {

// For an ingest that replaces `current`. Other voxels of another patient are another scan, even if the
// versions between named nobody. `key` is the nodes' secret.
void inherit_lineage(const catalog::ScanRecord& current, catalog::ScanRecord& next, std::string_view key);

// Gives a lineage of their own to the versions that stay while `leaving` goes to another name.
void leave_behind(CommitRecord& commit, const catalog::ScanRecord& leaving);
// Undoes that as `returning` comes back, unless they have got marks of their own.
void rejoin(CommitRecord& commit, const catalog::ScanRecord& returning);
// For a version that gets a name of its own, while its lineage stays with another.
void part_from_lineage(catalog::ScanRecord& record);

// Sets `has_marks` in every version of the lineage.
void note_marks(CommitRecord& commit, std::uint64_t lineage);
// The same for each lineage that has marks in either history of a name. Returns whether the current version
// gained it.
bool share_marks(CommitRecord& commit, const CommitRecord& other);

}  // namespace microtome::control
