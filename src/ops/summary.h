// The summary graph, under statistics:
//
//   split   the caller's list of extents
//   leaf    on a holder: read the blob at bulk priority, and sum the selected voxels that the extent owns
//   merge   the caller's callback, which gets encoded ValueSums
#pragma once

#include "geometry/selection.h"
#include "ops/fetch.h"
#include "ops/value_sums.h"

namespace microtome::ops {

class SummaryJob : public FetchJob {
 public:
  static constexpr const char* kName = "summary";
  static Result<Leaf> leaf(ByteView parameters);

  SummaryJob(const geometry::Crop& crop, const Binning& binning, const Version& version,
             std::vector<ExtentId> extents, OnBlob on_sums, OnEnd on_end);
};

}  // namespace microtome::ops
