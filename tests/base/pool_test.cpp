#include "base/pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <memory>

namespace microtome {
namespace {

TEST(Pool, TheThreadsOfABurstEndAndOthersStartForTheNext) {
  constexpr int kThreads = 8;
  for (Pool pool(kThreads, SIZE_MAX, 1ms); const int burst : {kThreads, 1, kThreads}) {
    const auto together = std::make_shared<std::latch>(burst);
    const auto ended = std::make_shared<std::latch>(burst);
    for (int task = 0; task < burst; ++task) {
      ASSERT_TRUE(pool.submit([together, ended] {
        thread_local const std::shared_ptr<void> at_exit(nullptr, [ended](void*) { ended->count_down(); });
        together->arrive_and_wait();
      }));
    }
    ended->wait();
  }
}

TEST(Pool, NoTaskIsLostToAThreadThatIsEnding) {
  constexpr int kTasks = 2000;
  std::atomic<int> done = 0;
  Pool pool(2, SIZE_MAX, 0s);
  for (int task = 0; task < kTasks; ++task) {
    ASSERT_TRUE(pool.submit([&] { ++done; }));
    while (task % 3 == 0 && done <= task) std::this_thread::yield();
  }
  pool.drain();
  EXPECT_EQ(done, kTasks);
}

}  // namespace
}  // namespace microtome
