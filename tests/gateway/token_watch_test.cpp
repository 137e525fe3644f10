#include "gateway/token_watch.h"

#include <gtest/gtest.h>

#include <optional>

namespace microtome::gateway {
namespace {

using Member = TokenWatch::Member;

constexpr Time kStart = Time() + 1h + 7ms;

void ignore(const Error& /*error*/) {}

TEST(TokenWatch, EachTokenIsCheckedOnceASecondWhoeverLeaves) {
  TokenWatch watch;
  std::optional<Member> first(std::in_place, watch, "a", kStart, ignore);
  Member second(watch, "a", kStart + 900ms, ignore);
  Member other(watch, "b", kStart, ignore);
  const Time due = second.due();
  EXPECT_LE(due, kStart + 1s);
  EXPECT_FALSE(first->claim(due - 1ms));
  EXPECT_TRUE(first->claim(due));
  EXPECT_FALSE(second.claim(due));
  EXPECT_TRUE(other.claim(due));
  first.reset();
  EXPECT_EQ(second.due(), due + 1s);
  EXPECT_TRUE(second.claim(due + 1s));
}

TEST(TokenWatch, ADenialReachesThePresentMembersOfItsToken) {
  TokenWatch watch;
  std::string told;
  const auto note = [&](char name) { return [&told, name](const Error&) { told += name; }; };
  const Member first(watch, "a", kStart, note('1'));
  const Member second(watch, "a", kStart, note('2'));
  const Member other(watch, "b", kStart, note('3'));
  std::optional<Member> gone(std::in_place, watch, "a", kStart, note('4'));
  gone.reset();
  second.deny({Code::denied, "revoked"});
  EXPECT_EQ(told, "12");
}

}  // namespace
}  // namespace microtome::gateway
