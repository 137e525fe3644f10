// Marks end with the last version of their lineage. The commit record that ends it lists the lineage, so the
// order to erase them outlasts the catalog, and is never followed before that record is replicated.
#pragma once

#include "control/names/names.h"

namespace microtome::control {

// Empties the sheets of the row's `ended_lineages`, and then that list. Gives the row as it is afterwards.
Result<ScanRow> erase_ended_marks(const Context& context, ScanRow row);

}  // namespace microtome::control
