#include "node/load.h"

#include <gtest/gtest.h>

#include <set>

namespace microtome::node {
namespace {

// Viewers' asks come in the same order every time, so the same versions must not always come last.
TEST(Viewed, SmallSamplesSoonShowEveryVersionAndThenForgetIt) {
  std::ignore = take_viewed();
  std::set<VersionId> seen;
  for (int take = 0; take < 60; ++take) {
    for (VersionId version = 1; version <= 32; ++version) note_viewed(mix64(version));
    const std::vector<VersionId> sample = take_viewed();
    EXPECT_LE(sample.size(), 16U);
    seen.insert(sample.begin(), sample.end());
  }
  EXPECT_EQ(seen.size(), 32U);
  EXPECT_TRUE(take_viewed().empty());
}

}  // namespace
}  // namespace microtome::node
