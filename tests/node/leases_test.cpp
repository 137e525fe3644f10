#include "node/leases.h"

#include <gtest/gtest.h>

#include <set>

namespace microtome::node {
namespace {

class Leasing : public testing::Test {
 protected:
  bool grant(ExtentId extent, Duration at) { return leases_.grant({7, extent}, Time(1h) + at); }

  std::set<ExtentId> pinned_;
  std::set<ExtentId> evicted_;
  Leases leases_{2 * geometry::extent_bytes(VoxelType::uint16), [this](const Leases::Copy& copy) {
                   return !pinned_.contains(copy.extent) && evicted_.insert(copy.extent).second;
                 }};
};

TEST_F(Leasing, ACopyGoesAtTheEndOfItsTermOrOnceItIsUnpinned) {
  ASSERT_TRUE(grant(1, 0s) && grant(2, 0s));
  pinned_ = {1};
  leases_.expire(Time(1h) + Leases::kTerm - 1ms);
  EXPECT_TRUE(evicted_.empty());
  leases_.expire(Time(1h) + Leases::kTerm);
  EXPECT_EQ(evicted_, std::set<ExtentId>{2});
  pinned_.clear();
  leases_.expire(Time(1h) + Leases::kTerm);
  EXPECT_EQ(evicted_.size(), 2);
  EXPECT_EQ(leases_.bytes(), 0);
}

TEST_F(Leasing, AtTheBoundOnlyACopyThatHasHadItsTimeMakesRoom) {
  ASSERT_TRUE(grant(1, 0s) && grant(2, 500ms));
  EXPECT_FALSE(grant(3, 900ms));
  EXPECT_TRUE(grant(3, 1s));
  EXPECT_FALSE(grant(4, 1s));
  EXPECT_EQ(evicted_, std::set<ExtentId>{1});
}

}  // namespace
}  // namespace microtome::node
