// The two ends of a pending ingest.
#pragma once

#include "catalog/directory.h"

namespace microtome::client {

// A stop that comes too late to prevent the commit gives the new version.
Result<catalog::ScanRecord> commit(catalog::Directory& directory, const catalog::PendingIngest& ingest,
                                   const ScanInfo& info, const std::stop_token& stop);

// This cannot undo a commit that did land. If it fails, the ingest lapses by itself.
void abandon(catalog::Directory& directory, const catalog::PendingIngest& ingest);

}  // namespace microtome::client
