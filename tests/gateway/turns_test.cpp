#include "gateway/turns.h"

#include <gtest/gtest.h>

#include <list>

namespace microtome::gateway {
namespace {

const Time kStart = Time() + 1h;

std::vector<Turns::Turn> take_all(Turns& turns, const std::string& token) {
  std::vector<Turns::Turn> taken;
  while (Turns::Turn turn = turns.take(token)) taken.push_back(std::move(turn));
  return taken;
}

TEST(Turns, EachTokenLeavesRoomForTheNext) {
  Turns turns(64, 1);
  auto first = take_all(turns, "a");
  const auto second = take_all(turns, "b");
  EXPECT_EQ(first.size(), 32);
  EXPECT_EQ(second.size(), 16);
  first.clear();
  EXPECT_EQ(take_all(turns, "c").size(), 24);
}

class Lines : public testing::Test {
 protected:
  void wait(const std::string& token, int count) {
    for (int k = 0; k < count; ++k) {
      turns.wait(token, 1, kStart,
                 [this, token](Turns::Turn turn) { running.emplace_back(token, std::move(turn)); });
    }
  }
  std::string end_oldest() {
    const auto oldest = std::move(running.front());
    running.pop_front();
    return oldest.first;
  }
  void TearDown() override {
    while (!running.empty()) end_oldest();
  }

  Turns turns{16, 3};
  std::list<std::pair<std::string, Turns::Turn>> running;
};

TEST_F(Lines, BusyTokensGetEqualSharesHoweverLongTheirLines) {
  wait("flood", 5000);
  EXPECT_EQ(running.size(), 12);
  wait("other", 600);
  int others = 0;
  for (int k = 0; k < 1000; ++k) {
    others += end_oldest() == "other" ? 1 : 0;
    ASSERT_LE(running.size(), 16);
  }
  EXPECT_NEAR(others, 500, 20);
}

TEST_F(Lines, AWaiterThatGoesFirstGetsTheNextTurn) {
  wait("a", 40);
  bool started = false;
  turns.wait("a", 1, kStart, [&](const Turns::Turn&) { started = true; }, /*first=*/true);
  EXPECT_FALSE(started);
  end_oldest();
  EXPECT_TRUE(started);
}

TEST_F(Lines, ALineGoesAheadOnlyOnceItHasStoodStill) {
  wait("a", 40);
  turns.note_success("a", kStart + Turns::kPatience);
  turns.unstick("a", kStart + Turns::kPatience + 1ms);
  EXPECT_EQ(running.size(), 12);
  turns.unstick("a", kStart + (2 * Turns::kPatience));
  EXPECT_EQ(running.size(), 40);
  wait("newcomer", 1);
  EXPECT_EQ(running.back().first, "newcomer");
}

TEST_F(Lines, ALineThatGoesAheadLeavesOtherTokensTheirRoom) {
  wait("stuck", 400);
  turns.unstick("stuck", kStart + Turns::kPatience);
  wait("healthy", 10);
  EXPECT_EQ(running.size(), 400 + 3);
}

}  // namespace
}  // namespace microtome::gateway
