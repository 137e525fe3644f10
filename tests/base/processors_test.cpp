#include "base/processors.h"

#include <gtest/gtest.h>

namespace microtome {
namespace {

TEST(StolenMeter, FollowsTheLatestPeriodsAndNotTheMachinesPast) {
  StolenMeter meter;
  EXPECT_EQ(meter.add({.all = 10'000, .stolen = 9000}), 0);
  EXPECT_EQ(meter.add({.all = 10'400, .stolen = 9240}), 60);
  EXPECT_EQ(meter.add({.all = 10'800, .stolen = 9240}), 30);
  EXPECT_EQ(meter.add({.all = 11'200, .stolen = 9240}), 15);
}

TEST(StolenMeter, BearsCountersThatStepBack) {
  StolenMeter meter;
  meter.add({.all = 1000, .stolen = 500});
  EXPECT_EQ(meter.add({.all = 1000, .stolen = 600}), 0);
  EXPECT_EQ(meter.add({.all = 1400, .stolen = 100}), 0);
  EXPECT_EQ(meter.add({.all = 1401, .stolen = 900}), 50);
}

}  // namespace
}  // namespace microtome
