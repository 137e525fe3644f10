// A family is an ingest with all the versions that corrections and edits have made of it. They share extents,
// so one name stores all of them, and every version's ancestors are in the same commit record.
#pragma once

#include "catalog/directory.h"
#include "control/context.h"

namespace microtome::control {

// From the parent back. It ends early if the commit record lacks one.
std::vector<const catalog::ScanRecord*> ancestors_of(const CommitRecord& commit,
                                                     const catalog::ScanRecord& record);

// Of the current version, those that can be brought back, and their ancestors.
std::set<VersionId> ids_in_use(const CommitRecord& commit);

// The record as a client needs it, with its lineage and the passes. Fails as `damaged` without an ancestor.
Result<catalog::ScanRecord> for_reading(const Context& context, const CommitRecord& commit,
                                        catalog::ScanRecord record);

// Fails as `invalid` until every node can read what an edit stores.
Result<> check_editable(const Settings& settings);

// Makes an edit the current version of an entry that has just been unreplicated. Of the description in
// `uploaded`, only the checksums count.
Result<> apply_edit(const Context& context, const Settings& settings, ScanEntry& entry,
                    catalog::ScanRecord uploaded, const catalog::Derivation& edit, Change& change);

// Gives the entry, which has just been unreplicated, a version of one of its families that only `other`
// knows. It becomes a rival, which never expires. Returns whether the entry lacked it.
bool adopt_relative(const Context& context, ScanEntry& entry, const CommitRecord& other,
                    const catalog::ScanRecord& record);

}  // namespace microtome::control
