// What is known of one label's voxels while a scan is being measured.
#pragma once

#include "microtome/statistics.h"
#include "ops/value_sums.h"

namespace microtome::client {

class Region {
 public:
  ops::ValueSums values;

  // Counts the box's voxels as the region's. The caller adds their values.
  void cover(const Box& box);
  void add(const Region& other);
  // The region is not empty. This is the only step that rounds.
  [[nodiscard]] RegionStatistics describe(const Volume& volume) const;

 private:
  Dims low_{UINT32_MAX, UINT32_MAX, UINT32_MAX};
  Dims end_{};
  std::array<__uint128_t, 3> doubled_index_sums_{};
};

}  // namespace microtome::client
