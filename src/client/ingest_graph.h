// One pass of an ingest: turns a run of planes into the blobs of all levels, in bounded memory.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/types.h"
#include "catalog/drafts.h"
#include "client/ingest_passes.h"
#include "geometry/extent.h"

namespace microtome::client {

struct PassOutput {
  // Called once for each extent, from several threads at once. It may block until `stop` is requested.
  std::function<Result<>(ExtentId, ByteView blob, const std::stop_token& stop)> route;
  // Not routed.
  Ranges stored{};
  // If set, it is given the summary of each whole layer of level 0, from several threads at once.
  std::function<void(std::uint32_t layer, catalog::VoxelSummary)> on_layer{};
  // If set, it is told on the caller's thread how many bytes have been summarised, ten times a second.
  std::function<void(std::uint64_t bytes)> on_progress{};
  geometry::BlobFormats formats = geometry::BlobFormats::any;
};

// `source` gives the voxels of the level of `read`, and `info` describes the scan. Uses at most 5/8 of
// `options.memory_bytes`.
Result<> encode_pass(Source& source, const ScanInfo& info, const Planes& read, const PassOutput& output,
                     const IngestOptions& options);

}  // namespace microtome::client
