// Measuring a scan, block by block. For each block:
//
//   1. The holders of the labels summarise their extents, which shows those that have a single label.
//   2. The holders of the scan summarise the same extents, and the sums go to that label.
//   3. The other extents of both scans are fetched, and their voxels are sorted by label here.
#pragma once

#include "base/json.h"
#include "client/read_watch.h"
#include "microtome/statistics.h"

namespace microtome {

// As `microtome stats --json` prints it.
Json statistics_json(const Statistics& statistics);

namespace client {

// What a measurement needs of the client or gateway that runs it. Several threads call the functions.
struct StatisticsHost {
  ReadHost reads;
  std::size_t threads = 1;
  std::function<Result<ops::Version>(const std::string& name)> open;
  std::function<Result<>(std::size_t bytes)> grow{};  // To the labels' total, one call at a time.
};

// Blocks until the end.
Result<Statistics> measure(const StatisticsHost& host, const std::string& name,
                           const StatisticsOptions& options);

}  // namespace client
}  // namespace microtome
