// Commits an edit. Level by level, for each extent that a box touches:
//
//   fetch its blob ─ lay the new voxels over it ─ send it ─ keep it halved, for the next level
#pragma once

#include "client/drafts/boxes.h"

namespace microtome::client {

// The result has the voxels, levels and checksums that an ingest of the edited volume would have.
Result<ScanInfo> commit_edit(const catalog::ScanRecord& current, const DraftBoxes& boxes,
                             const TransferOptions& options);

}  // namespace microtome::client
