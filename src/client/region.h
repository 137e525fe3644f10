// What is known of one label's voxels while a scan is being measured.
#pragma once

#include "microtome/statistics.h"
#include "ops/value_sums.h"

namespace microtome::client {

// How a level's voxels lie on those of the full resolution. The last on each axis may reach past the scan.
struct Level {
  Level(const Volume& full, std::uint32_t level)
      : full_dims(full.dims), factors(level_factors(full, level)) {}

  Dims full_dims;
  Vec3 factors;
};

class Region {
 public:
  ops::ValueSums values;

  // Counts the box's voxels as the region's. The caller adds their values.
  void cover(const Box& box, const Level& level);
  void add(const Region& other);
  // Takes the full resolution. The region is not empty. This is the only step that rounds.
  [[nodiscard]] RegionStatistics describe(const Volume& volume) const;

 private:
  Dims low_{UINT32_MAX, UINT32_MAX, UINT32_MAX};
  Dims end_{};
  std::uint64_t full_voxels_ = 0;
  std::array<__uint128_t, 3> doubled_index_sums_{};
};

}  // namespace microtome::client
