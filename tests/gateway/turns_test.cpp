#include "gateway/turns.h"

#include <gtest/gtest.h>

#include <future>
#include <optional>

namespace microtome::gateway {
namespace {

using Turn = Turns::Turn;

TEST(Turns, ALineThatHasStoodStillIsLetThrough) {
  Turns turns(1, 1ms);
  const Turn stuck(turns, Clock::now());
  EXPECT_FALSE(stuck.crowded());
  EXPECT_TRUE(Turn(turns, Clock::now()).crowded());
}

TEST(Turns, ALineThatMovesIsKeptUntilARequestMeetsAnOutage) {
  Turns turns(2, 1h);
  EXPECT_FALSE(Turn(turns, Clock::now()).crowded());
  const Turn first(turns, Clock::now());
  std::optional<Turn> second(std::in_place, turns, Clock::now());
  const auto wait_in_line = [&] { return std::make_unique<Turn>(turns, Clock::now() - 2h); };
  auto third = std::async(std::launch::async, wait_in_line);
  EXPECT_EQ(third.wait_for(20ms), std::future_status::timeout);

  second->note_outage();
  second.reset();
  const auto placed = third.get();
  EXPECT_FALSE(placed->crowded());
  EXPECT_TRUE(wait_in_line()->crowded());
}

}  // namespace
}  // namespace microtome::gateway
