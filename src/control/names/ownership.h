// Which scans belong to a token with the role `add`. Rights that depend only on a name are in
// wire::Principal.
//
// Each function assumes that the caller may touch the name.
#pragma once

#include "control/kv/schema.h"
#include "wire/rights.h"

namespace microtome::control {

// Fails as `denied` unless the caller reads the name, or added this version.
Result<> check_describable(const wire::Principal& who, const ScanInfo& scan);

// Fails as `denied` if the caller only adds, and the name holds a version that it did not add. Deleted ones
// count, since a new version can end their undo.
Result<> check_may_change(const wire::Principal& who, const CommitRecord& commit);

// Notes in a name's next version who added it. Anyone else who replaces a scan takes it from its adder.
Result<> note_adder(const wire::Principal& who, bool replaces, ScanInfo& next);

}  // namespace microtome::control
