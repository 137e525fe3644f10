// A process that can start no thread.
#include <gtest/gtest.h>
#include <pthread.h>

#include <latch>

#include "base/parallel.h"

namespace microtome {
namespace {

// While it lives, a new thread asks for a stack that cannot be mapped.
class NoThreads {
 public:
  NoThreads() {
    ::pthread_getattr_default_np(&usual_);
    pthread_attr_t huge;
    ::pthread_attr_init(&huge);
    ::pthread_attr_setstacksize(&huge, 1UZ << 60);
    ::pthread_setattr_default_np(&huge);
    ::pthread_attr_destroy(&huge);
  }
  NoThreads(const NoThreads&) = delete;
  NoThreads& operator=(const NoThreads&) = delete;
  ~NoThreads() {
    ::pthread_setattr_default_np(&usual_);
    ::pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_{};
};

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
