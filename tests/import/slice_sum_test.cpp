#include "import/slice_sum.h"

#include <gtest/gtest.h>

#include <random>

namespace microtome::import {
namespace {

TEST(SliceSum, FindsTheEarlierSlicesInEverySupersetAndInNoOtherSet) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const std::size_t count : {2, 9, 60, 300}) {
    std::set<std::string> all{"first"};
    std::set<std::string> earlier = all;
    while (all.size() < count) {
      const std::string mark = *all.insert(std::to_string(random())).first;
      if (random() % 3 != 0) earlier.insert(mark);
    }
    const std::string sum = sum_of_slices(earlier, count);
    EXPECT_EQ(summed_slices(sum, all), earlier);
    all.erase("first");
    EXPECT_EQ(summed_slices(sum, all), std::nullopt);
  }
  EXPECT_EQ(summed_slices("", {"a"}), std::nullopt);
  EXPECT_EQ(sum_of_slices({"a"}, 1'000'000).size(), 1024);
}

}  // namespace
}  // namespace microtome::import
