// The names whose earlier commit records may hold a purged scan's attributes.
//
// A purge reaches the nodes that keep the name's commit record just then. Others may have an earlier one: a
// node that was away, or that once kept it. Each node reads this log, and replaces such records itself.
#pragma once

#include "control/names/commit_store.h"

namespace microtome::control {

// The latest purge.
struct Purge {
  std::uint64_t id = 0;  // Random, since a new catalog repeats revisions. It is 0 before the first purge.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Purge, id)

// Adds to the change that the name's commit records before `commit` describe a version that it has lost.
void log_departure(const CommitRecord& commit, Change& change);

// Adds to the change that all that the catalog has dropped so far is to be erased.
void log_purge(const Context& context, Change& change);

Result<Row<Purge>> last_purge(const Context& context);

// Brings this node's commit records and records of the logged names up to date.
Result<> replace_outdated(const Context& context, CommitStore& commits, VersionRecords& records);

}  // namespace microtome::control
