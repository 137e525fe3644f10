// A page of a listing, in which a scan that is being renamed appears exactly once.
#pragma once

#include "control/names/search.h"

namespace microtome::control {

struct Listing {
  Found page;                           // Only rows that the selection takes. It is empty only at the end.
  std::vector<Row<ScanEntry>> revised;  // Names of earlier pages that a rename has touched.
  catalog::Revision mark = 0;           // For the next page. See rename_log.h.
};

// `mark` is that of the page before. Without it, nothing is revised.
Result<Listing> list_names(const Context& context, const Prefixes& prefixes, const Search& search,
                           const Selection& selection, std::optional<catalog::Revision> mark);

}  // namespace microtome::control
