// Corrections to a scan's description. Pure logic.
#pragma once

#include "catalog/record.h"

namespace microtome::control {

// The record with these changes. Fails as `invalid` if they make no sense for it.
Result<catalog::ScanRecord> corrected(catalog::ScanRecord record, const ScanChanges& changes);

}  // namespace microtome::control
