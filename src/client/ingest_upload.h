// The middle of an ingest, between its begin and its commit. It finds which extents the draft lacks, makes
// them, and saves its progress meanwhile. A first attempt, a resumed one, a share and the recovery from lost
// copies differ only in what is lacking.
#pragma once

#include "catalog/drafts.h"
#include "client/parts.h"

namespace microtome::client {

struct Upload {
  Client::Parts& parts;
  Source& source;
  const IngestOptions& options;
  const ScanInfo& blank;  // All but what the voxels decide.
  catalog::Draft& draft;
  bool resumable = false;  // The source has a fingerprint, so the progress is worth saving.
  // Set if the source's voxels were found to be wrong or to have changed. The draft must then be abandoned.
  bool spoiled = false;

  // Whether the source can be read a second time.
  [[nodiscard]] bool rewinds() const { return resumable || source.access() == Access::any_box; }
  // What to commit, or nothing if other shares have yet to end. With the first, `ingest.layout` names the
  // nodes that hold the scan, each of which has just checked its disks for its copies.
  Result<std::optional<ScanInfo>> run(catalog::PendingIngest& ingest);
};

}  // namespace microtome::client
