// The last question of an ingest before its commit. See journal/widening-before-the-commit.md.
#pragma once

#include "catalog/directory.h"

namespace microtome::catalog {

struct WiderLayout {
  std::optional<Layout> layout;  // Absent if the ingest's own will do.
  MT_FIELDS(WiderLayout, layout)
};

// Asks for a layout with the copies and racks that the settings and the running nodes now call for. The
// ingest may then use its nodes. Fails as `unavailable` if too few can store the copies.
struct WidenIngest {
  PendingIngest ingest;  // With the layout that holds the scan.
  MT_REQUEST(WidenIngest, "ingest.widen", WiderLayout, ingest)
};

}  // namespace microtome::catalog
