#include "import/signs.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace microtome::import {
namespace {

TEST(Signs, AreFewAndIncludeThatOfEveryRunAtAnEnd) {
  for (const std::uint64_t kinds : {3U, 200U, 1000000U}) {  // With few, most slices repeat.
    std::mt19937_64 random(kinds);
    std::vector<std::uint64_t> slices(300);
    for (std::uint64_t& slice : slices) slice = random() % kinds;
    const std::vector<std::uint64_t> signs = signs_of(slices);
    EXPECT_LT(signs.size(), 50);
    for (std::size_t count = 1; count <= slices.size(); ++count) {
      EXPECT_EQ(std::ranges::count(signs, signs_of(std::span(slices).first(count)).front()), 1);
      EXPECT_EQ(std::ranges::count(signs, signs_of(std::span(slices).last(count)).front()), 1);
    }
  }
}

TEST(Signs, ThatTellOutlastTheLossOfAnyOneSlice) {
  const std::vector<std::uint64_t> slices{1, 8, 1, 9, 7, 1, 5};
  const std::vector<std::uint64_t> signs = telling_signs_of(slices);
  EXPECT_EQ(signs, (std::vector<std::uint64_t>{5, 7}));
  for (std::ptrdiff_t lost = 0; lost < std::ssize(slices); ++lost) {
    std::vector<std::uint64_t> rest = slices;
    rest.erase(rest.begin() + lost);
    EXPECT_NE(std::ranges::find_first_of(signs, telling_signs_of(rest)), signs.end());
  }
}

TEST(Signs, PreferASliceThatDoesNotRepeat) {
  EXPECT_EQ(signs_of(std::vector<std::uint64_t>{1, 1, 9, 7, 1}).front(), 7);
}

}  // namespace
}  // namespace microtome::import
