// What the tests of Gather share.
#pragma once

#include "flow/sim_cluster.h"

namespace microtome::flow {

inline bool succeeded(const Record& record) { return record.outcome && record.outcome->has_value(); }

inline Error error_of(const Record& record) {
  const Result<> outcome = record.outcome.value_or(Result<>());
  return outcome ? Error{} : outcome.error();
}

inline void expect_whole(const Record& record) {
  ASSERT_TRUE(succeeded(record)) << error_of(record).message;
  EXPECT_EQ(record.merges.size(), record.extents.size());
  for (const auto& [extent, count] : record.merges) ASSERT_EQ(count, 1) << extent;
}

// A cluster whose connections are all made.
inline std::unique_ptr<SimCluster> warm_cluster(std::size_t nodes, std::size_t window_bytes = 4 * kMiB) {
  auto cluster = std::make_unique<SimCluster>(1, nodes, window_bytes);
  cluster->start(0, 2000);
  cluster->run_for(1s);
  for (auto& node : cluster->nodes) node.asked = 0;
  return cluster;
}

}  // namespace microtome::flow
