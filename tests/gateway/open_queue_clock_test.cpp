#include "gateway/open_queue_clock.h"

#include <gtest/gtest.h>

namespace microtome::gateway {
namespace {

const Time kStart = Time() + 1h;

TEST(OpenQueueClock, AnswersThatNobodyWaitedBehindPutOffNoError) {
  OpenQueueClock clock;
  clock.note_turn(kStart);
  for (Time other = kStart + 100ms; other < kStart + 3s; other += 100ms) {
    clock.note_turn(other);
    clock.note_answer(other + 5ms);
  }
  EXPECT_EQ(clock.counts_from(kStart), kStart);
}

TEST(OpenQueueClock, StandsStillWhileTheQueueMovesBehindAnswersAndNoLonger) {
  OpenQueueClock clock;
  for (Time now = kStart + 1s; now < kStart + 40s; now += 1s) {
    clock.note_answer(now);
    clock.note_turn(kStart);
    EXPECT_EQ(clock.counts_from(kStart), std::min(now, kStart + OpenQueueClock::kLongestQueue));
  }
}

TEST(OpenQueueClock, RunsWhileTheQueueMovesBehindFailures) {
  OpenQueueClock clock;
  clock.note_answer(kStart - 1s);
  clock.note_turn(kStart);
  EXPECT_EQ(clock.counts_from(kStart), kStart);
}

}  // namespace
}  // namespace microtome::gateway
