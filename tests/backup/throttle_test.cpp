#include "backup/throttle.h"

#include <gtest/gtest.h>

namespace microtome::backup {
namespace {

TEST(Throttle, WorkThatWaitsLongerThanAViewersPauseStillWaits) {
  const Time start = Time() + 1h;
  Turns turns{start + 5s};
  Time last;
  for (int work = 0; work < 8; ++work) last = turns.book(start, 2s);
  EXPECT_EQ(turns.due(last), start + 5s);
  turns.viewed_until = start + 20s;
  EXPECT_EQ(turns.due(last), start + 14s);
  EXPECT_EQ(turns.book(start + 21s, 2s), start + 21s);
  EXPECT_EQ(turns.book(start + 21s, 2s), start + 21s);
}

}  // namespace
}  // namespace microtome::backup
