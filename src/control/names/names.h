// The state of a scan's name, kept in step between the catalog and the commit records.
//
// A change is a compare-and-swap that leaves the entry unreplicated. Whoever reads it next syncs its commit
// record on its metadata replicas before going on. So whatever anyone has seen or acted on can be rebuilt
// without the catalog.
#pragma once

#include <span>

#include "control/context.h"

namespace microtome::control {

using ScanRow = Row<ScanEntry>;

// Linearizable, replicated, and no older than its metadata replicas' commit records. Fails as `unavailable`
// if the catalog is found to be behind them, or if nobody can tell. A name never used gives a tombstone of
// version 0. A rename that is under way is finished first.
Result<ScanRow> read_name(const Context& context, const std::string& name);

// The same, for a caller that has just called `read_sound_meta`. A new name then takes one read and not
// three.
Result<ScanRow> read_name_after_meta(const Context& context, const std::string& name);

// The same for rows that have just been read together. They are `vouched` for if the catalog is known to have
// forgotten nothing when they were read.
Result<> confirm_names(const Context& context, std::span<ScanRow> rows, bool vouched = false);

// Syncs the row's commit record on the nodes that should keep it, and records that. False if the row or
// the quorums have changed.
Result<bool> replicate(const Context& context, ScanRow& row);

// Fails as `replicate` would, going by the controller's last word. An entry that cannot be replicated closes
// its name.
Result<> check_replicable(const Context& context, const std::string& name);

// Call after changing a row's commit record, before writing the row.
void stamp_change(const Context& context, ScanEntry& entry);

// The error for a tombstone.
std::unexpected<Error> no_such_scan(const CommitRecord& commit);

// Fails as `unavailable` while the catalog is empty or behind the commit records.
Result<Row<Meta>> read_sound_meta(const Context& context);

// The error for an empty catalog beside nodes that remember no cluster.
std::unexpected<Error> unfounded();

// Records that the catalog is behind, so that the controller rebuilds it. Returns the error to give.
// `guards` are what the finding rests on, such as the term of a controller that compared with its mirror.
std::unexpected<Error> raise_behind(const Context& context, const std::string& name, Change guards = {});

}  // namespace microtome::control
