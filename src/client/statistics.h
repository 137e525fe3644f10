// Measuring a scan, block by block. For each block:
//
//   1. The holders of the labels give a mask of each extent.
//   2. The holders of the scan are given those masks, and sum each label's voxels.
//   3. Extents that are too intricate for a mask are fetched from both scans, and sorted by label here.
#pragma once

#include "base/json.h"
#include "microtome/statistics.h"
#include "ops/engine.h"

namespace microtome {

// As `microtome stats --json` prints it.
Json statistics_json(const Statistics& statistics);

namespace client {

// What a measurement needs of the client or gateway that runs it. Several threads call the functions.
struct StatisticsHost {
  ops::Engine& engine;
  std::size_t threads = 1;
  std::function<Result<ops::Version>(const std::string& name)> open;
  // After a read has failed as `unavailable`: the scan as it is now, which may have moved or been replaced.
  std::function<Result<ops::Version>(const std::string& name)> newest;
  std::function<void(flow::Job&)> prepare{};          // On the engine's thread, before each job starts.
  std::function<Result<>(std::size_t bytes)> grow{};  // As the table of labels grows, one call at a time.
};

// Blocks until the end.
Result<Statistics> measure(const StatisticsHost& host, const std::string& name,
                           const StatisticsOptions& options);

}  // namespace client
}  // namespace microtome
