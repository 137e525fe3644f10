// Changes that only absent nodes knew of, while the catalog and the other nodes went back to a backup. If the
// name has been stamped anew since, no rebuild brings them back, so the OrphanScan repeats them from the
// records. A lost ingest has extents of its own, and is a matter for rivals.h.
#pragma once

#include <array>
#include <functional>

#include "control/context.h"

namespace microtome::control {

// Whether the last edit of `one` is not among those that `other` remembers.
bool has_edit_beyond(const CommitRecord& one, const CommitRecord& other);

// Repeats the removal, rename, undelete, correction, tags or protection that `record` shows, if the catalog
// lacks them. `has_arrived` tells whether another name stores a version, or has ended it.
Result<> replay_lost_change(const Context& context, Change guards, const CommitRecord& record,
                            const std::function<bool(VersionId)>& has_arrived);

// If both names store the version, takes it from the one that it was renamed from. The tags and the
// protection that it was given there go with it, if the rename is the only edit that was lost.
Result<> part_twins(const Context& context, Change guards, VersionId id,
                    const std::array<std::string, 2>& names);

}  // namespace microtome::control
