#include "node/popularity.h"

#include <gtest/gtest.h>

#include <numeric>

namespace microtome::node {
namespace {

std::vector<ExtentId> run_from(ExtentId first) {
  std::vector<ExtentId> extents(100);
  std::iota(extents.begin(), extents.end(), first);
  return extents;
}

TEST(Popularity, IsACrowdsRateAmongManyOtherAsksAndFadesAfterIt) {
  Popularity popularity;
  Time now(1h);
  std::uint32_t rate = 0;
  for (std::uint32_t ask = 0; ask < 1000; ++ask) {
    rate = popularity.count(7, run_from(0), ask % 60, now += 1ms);
    for (std::uint32_t other = 0; other < 5; ++other)
      EXPECT_EQ(popularity.count(mix64(ask + 8), run_from(100 * other), 100 + other, now), 0);
  }
  EXPECT_NEAR(rate, 1000, 50);
  EXPECT_LT(popularity.count(7, run_from(0), 0, now + 1s), 5);
}

TEST(Popularity, OneClientIsNoCrowd) {
  Popularity popularity;
  Time now(1h);
  for (int ask = 0; ask < 1000; ++ask) EXPECT_EQ(popularity.count(7, run_from(0), 1, now += 100us), 0);
}

}  // namespace
}  // namespace microtome::node
