// The latest renames, for those who read many names.
//
// No such pass sees one moment, so it can miss a version that goes from a later name to an earlier. A reader
// takes a mark before its pass, and afterwards asks what was renamed since.
#pragma once

#include "control/context.h"

namespace microtome::control {

struct Renamed {
  VersionId id = 0;
  std::string from;
  std::string to;
  catalog::Revision revision = 0;  // A row's last entry is stored with 0, and has the row's.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Renamed, id, from, to, revision)

// Adds the entry to the change in which the new name takes the version.
Result<> log_rename(const Context& context, Renamed renamed, Change& change);

Result<catalog::Revision> rename_mark(const Context& context);

// The oldest first, so the last one's revision is the next mark. Fails as `conflict` if the log has dropped
// any.
Result<std::vector<Renamed>> renamed_since(const Context& context, catalog::Revision mark);

// Those of the versions that were removed or replaced under a name to which the log shows them going. One
// whose last rename the log has dropped is not among them.
Result<std::set<VersionId>> ended_elsewhere(const Context& context, const std::set<VersionId>& versions);

}  // namespace microtome::control
