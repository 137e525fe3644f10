#pragma once

#include <map>

#include "microtome/client.h"

namespace microtome {

// `memory_bytes` bounds the table of labels, each of which takes 4 KiB and 64 bytes a bin.
struct StatisticsOptions : TransferOptions {
  std::optional<Box> box{};             // The whole level if absent.
  std::uint32_t level = 0;              // `box` and the labels' places are in its voxels.
  std::optional<std::string> labels{};  // A scan of whole numbers on the same grid.
  std::uint32_t bins = 0;               // Of the histogram. At most 4,096.
  // The real values that the bins divide evenly. By default the least and the greatest.
  std::optional<std::array<double, 2>> range{};
  std::uint64_t expected_version = 0;                               // As in `Client::open`.
  std::optional<std::chrono::steady_clock::time_point> asked_at{};  // As in SliceOptions.
  FrameIndex frame{};  // Labels with one time point apply to every time point, and likewise for channels.
};

// The real values of some voxels.
struct RegionStatistics {
  std::uint64_t voxels = 0;
  std::uint64_t not_finite = 0;      // NaNs and infinities, which the figures of values leave out.
  std::optional<double> volume_mm3;  // Absent if the spacing is unknown.
  std::optional<double> min;         // These four are absent if no value is finite, and for uint64.
  std::optional<double> max;
  std::optional<double> mean;
  std::optional<double> deviation;  // The population's standard deviation.
  std::vector<std::uint64_t> histogram;
  Box box;        // The smallest that holds the voxels.
  Vec3 centre{};  // Their mean index.
};

// The figures of the whole box, and those of each label in it.
struct Statistics : RegionStatistics {
  std::string name;
  std::uint64_t version = 0;
  FrameIndex frame;
  std::string labels_name;  // Empty without labels.
  std::uint64_t labels_version = 0;
  std::optional<std::array<double, 2>> range;  // Of every histogram.
  std::map<LabelId, RegionStatistics> labels;  // By real value, with 0 among them.
  std::optional<std::string> doubt;            // Why the labels may not belong to the scan.
  LabelTable label_table;                      // That of the labels.
};

}  // namespace microtome
