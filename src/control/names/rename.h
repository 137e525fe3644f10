// Moves a version from one name to another.
//
// Two names have two commit records, and no write reaches both at once. So a rename is four changes of one
// name each, and each is replicated before the next:
//
//   1. The old name notes the new one.       3. The old name lets go of the version.
//   2. The new name takes the version,       4. The new name drops its note.
//      and notes the old one.
//
// Whoever reads a name with such a note finishes the rename first. So wherever the catalog is lost, a name
// holds the version, and nothing else changes it while two do.
#pragma once

#include "control/names/names.h"

namespace microtome::control {

// Fails unless `to` could take the current version of `from` just now.
Result<> check_rename(const Context& context, const Settings& settings, const ScanEntry& from, ScanEntry to);

// The name at the other end of the commit record's rename.
const std::string& rename_partner(const CommitRecord& commit);

// Takes the next step for `row`, unless it or its partner has changed. Both must be replicated.
Result<> advance_rename(const Context& context, ScanRow row, ScanRow partner);

}  // namespace microtome::control
