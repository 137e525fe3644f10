// Ranges against a plain set.
#include "base/ranges.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

namespace microtome {
namespace {

using Bits = std::bitset<80>;

Bits bits_of(const Ranges& ranges) {
  Bits bits;
  for (std::uint32_t number = 0; number < bits.size(); ++number) bits[number] = ranges.contains(number);
  EXPECT_EQ(ranges.count(), bits.count());
  EXPECT_EQ(ranges.runs().size(), (bits & ~(bits << 1)).count());
  return bits;
}

TEST(Ranges, BehaveAsSets) {
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp)
  const auto draw = [&] {
    std::pair<Ranges, Bits> set;
    for (std::size_t runs = random() % 10; runs > 0; --runs) {
      const std::uint32_t first = random() % 70;
      const std::uint32_t end = first + (random() % 10);
      set.first.add(first, end);
      for (std::uint32_t number = first; number < end; ++number) set.second.set(number);
    }
    return set;
  };
  for (int round = 0; round < 2000; ++round) {
    const auto [a, a_bits] = draw();
    const auto [b, b_bits] = draw();
    ASSERT_EQ(bits_of(a), a_bits);
    ASSERT_EQ(bits_of(a.without(b)), a_bits & ~b_bits);
    ASSERT_EQ(bits_of(a.within(b)), a_bits & b_bits);
    ASSERT_EQ(Json(a).get<Ranges>(), a);
    ASSERT_TRUE(a.without(a.coarsened(3)).empty());
    ASSERT_LE(a.coarsened(3).runs().size(), 3);
  }
}

TEST(Ranges, CoarseningKeepsTheWidestGaps) {
  const auto ranges = Json::parse("[[0,1],[2,3],[50,51],[53,54],[70,71]]").get<Ranges>();
  EXPECT_EQ(dump(ranges.coarsened(3)), "[[0,3],[50,54],[70,71]]");
}

}  // namespace
}  // namespace microtome
