#include "wire/loop.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace microtome::wire {
namespace {

class LoopTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    near_ = Fd(ends[0]);
    far_ = Fd(ends[1]);
  }

  // Adds to the log of callbacks. A full stop ends it.
  void note(char what) {
    if (!log_.ends_with('.')) log_ += what;
    if (what == '.' && !std::exchange(ended_, true)) end_.set_value();
  }
  char take() {
    char byte = '?';
    ::recv(near_.get(), &byte, 1, 0);
    return byte;
  }
  void give(std::string_view bytes) { ASSERT_GT(::send(far_.get(), bytes.data(), bytes.size(), 0), 0); }
  std::string finish() {
    EXPECT_EQ(end_.get_future().wait_for(30s), std::future_status::ready);
    loop_->stop();
    return log_;
  }

  Fd near_;
  Fd far_;
  std::unique_ptr<Loop> loop_ = Loop::start("test").value();
  std::string log_;
  bool ended_ = false;
  std::promise<void> end_;
};

TEST_F(LoopTest, ASocketIsReportedUntilItIsDrainedWhateverItsOtherEventDoes) {
  Event writable(*loop_, near_.get(), Event::On::writable, [&] { writable.enable(false); });
  Event readable(*loop_, near_.get(), Event::On::readable, [&] {
    note(take());
    writable.enable(!writable.pending());
  });
  give("abcdef.");
  loop_->post([&] { readable.enable(true); });
  EXPECT_EQ(finish(), "abcdef.");
}

TEST_F(LoopTest, ADisabledSocketWaitsAndIsThenReported) {
  Event readable(*loop_, near_.get(), Event::On::readable, [&] { note(take()); });
  Event resume(*loop_, [&] {
    note('r');
    readable.enable(true);
  });
  give("a.");
  loop_->post([&] {
    readable.enable(true);
    readable.enable(false);
    resume.after(5ms);
  });
  EXPECT_EQ(finish(), "ra.");
}

TEST_F(LoopTest, ATimeoutDoesNotOvertakeAnAnswerThatCameWhileTheLoopWasHeldUp) {
  Event readable(*loop_, near_.get(), Event::On::readable, [&] { note(take()); });
  Event timeout(*loop_, [&] { note('.'); });
  loop_->post([&] {
    readable.enable(true);
    timeout.after(1ms);
    give("a");
    std::this_thread::sleep_for(5ms);
  });
  EXPECT_EQ(finish(), "a.");
}

TEST_F(LoopTest, ABusyTimerStarvesNothingAndACancelledOneNeverRuns) {
  Event busy(*loop_, [&] { busy.after(0s); });
  Event cancelled(*loop_, [&] { note('!'); });
  Event later(*loop_, [&] { give("."); });
  Event readable(*loop_, near_.get(), Event::On::readable, [&] { note(take()); });
  loop_->post([&] {
    busy.after(0s);
    readable.enable(true);
    cancelled.after(0s);
    cancelled.enable(false);
    later.after(1h);
    later.after(2ms);
  });
  EXPECT_EQ(finish(), ".");
}

TEST_F(LoopTest, ASocketWaitsForOneLongTurnAndNotForAllThatAreQueued) {
  const auto loop = Loop::start("test").value();
  Event readable(*loop, near_.get(), Event::On::readable, [&] { note(take()); });
  Event first(*loop, [&] {
    note('1');
    give("p");
    for (const Time end = Clock::now() + 2ms; Clock::now() < end;) continue;
  });
  Event second(*loop, [&] { note('2'); });
  Event last(*loop, [&] { note('.'); });
  loop->run([&] {
    readable.enable(true);
    Event dropped(*loop, [&] { note('x'); });
    for (Event* turn : {&first, &dropped, &second, &first, &last}) turn->enqueue();
  });
  EXPECT_EQ(finish(), "1p2.");
  loop->stop();
}

TEST(Loop, BackgroundWorkGoesLastAndIsNeverStarved) {
  const auto loop = Loop::start("test").value();
  int turns = 0;
  bool served = false;
  std::promise<int> turns_before;
  Event background(*loop, [&] {
    served = true;
    turns_before.set_value(turns);
  });
  Event greedy(*loop, [&] {
    ++turns;
    if (!served) greedy.enqueue();
  });
  loop->run([&] {
    background.enqueue(true);
    greedy.enqueue();
  });
  EXPECT_GE(turns_before.get_future().get(), 1);
  loop->stop();
}

}  // namespace
}  // namespace microtome::wire
