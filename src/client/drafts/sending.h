// Stores extents under a pending ingest, for callers that make them without the ingest graph.
#pragma once

#include "client/parts.h"

namespace microtome::client {

// Thread-safe.
using SendExtent = std::function<Result<>(ExtentId, ByteView blob)>;

// Keeps the ingest pending while `produce` runs. Afterwards all that it sent is synced on its holders in
// `ingest.layout`, which has lost the nodes that failed. Of `shaped`, only the shape and the patch count.
Result<> send_extents(Client::Parts& parts, catalog::PendingIngest& ingest, const catalog::ScanRecord& shaped,
                      const std::stop_token& stop,
                      const std::function<Result<>(const SendExtent&, const std::stop_token&)>& produce);

// Calls `use` on this thread with the blob of each extent, which the decoder may read past.
Result<> fetch_extents(Client::Parts& parts, const catalog::ScanRecord& record, std::vector<ExtentId> extents,
                       const std::stop_token& stop, const SendExtent& use);

}  // namespace microtome::client
