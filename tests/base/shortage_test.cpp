// A process that can start no thread.
#include <gtest/gtest.h>

#include <latch>

#include "base/no_threads.h"
#include "base/parallel.h"

namespace microtome {
namespace {

TEST(Shortage, APoolMakesDoWithTheThreadThatItHas) {
  std::latch released(1);
  std::atomic<bool> ran = false;
  Pool pool(4);
  pool.submit([&] { released.wait(); });
  const NoThreads shortage;
  EXPECT_TRUE(pool.try_submit([&] { ran = true; }));
  released.count_down();
  pool.drain();
  EXPECT_TRUE(ran);
}

TEST(Shortage, APoolWithNoThreadRefusesOrWaits) {
  std::optional<NoThreads> shortage;
  std::latch refused(1);
  const std::jthread relief([&] {
    refused.wait();
    std::this_thread::sleep_for(30ms);
    shortage.reset();
  });
  shortage.emplace();
  Pool pool(4);
  EXPECT_FALSE(pool.try_submit([] {}));
  refused.count_down();
  EXPECT_TRUE(pool.submit([] {}));
}

TEST(Shortage, AParallelLoopRunsOnItsCaller) {
  const NoThreads shortage;
  std::size_t sum = 0;
  parallel_each(5, 4, [&](std::size_t index) { sum += index; });
  EXPECT_EQ(sum, 10U);
}

}  // namespace
}  // namespace microtome
