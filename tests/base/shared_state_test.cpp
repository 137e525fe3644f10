#include "base/shared_state.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <openssl/rand.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <barrier>
#include <latch>
#include <mutex>
#include <thread>
#include <vector>

#include "base/limits.h"
#include "base/pool.h"
#include "base/runtime.h"

namespace microtome {
namespace {

// 0 if `works` returns true in a forked child.
int status_of_child(const auto& works) {
  const pid_t pid = ::fork();
  if (pid == 0) {
    ::alarm(20);
    ::_exit(works() ? 0 : 1);
  }
  int status = -1;
  ::waitpid(pid, &status, 0);
  return status;
}

TEST(SharedState, AForkedChildFindsItsLocksFree) {
  std::mutex mutex;
  const std::jthread busy([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const SharedStateUse use;
      const SharedStateUse nested;
      const std::scoped_lock lock(mutex);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  });
  for (int child = 0; child < 20; ++child) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    const auto lock_is_free = [&] {
      const SharedStateUse use;
      return mutex.try_lock();
    };
    EXPECT_EQ(status_of_child(lock_is_free), 0);
  }
}

// OpenSSL lists the threads that have used it, under one lock. Each takes itself off that list as it ends.
TEST(SharedState, AChildThatIsForkedWhileThreadsEndCanUseOpenSsl) {
  const auto use_openssl = [] {
    const SharedStateUse use;
    std::array<unsigned char, 8> bytes{};
    return ::RAND_bytes(bytes.data(), bytes.size()) == 1 &&
           ::RAND_priv_bytes(bytes.data(), bytes.size()) == 1;
  };
  std::vector<std::jthread> starters(4);
  for (std::jthread& starter : starters) {
    starter = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) std::thread(use_openssl).join();
    });
  }
  const std::jthread not_on_the_list([&] {
    for (int child = 0; child < 150; ++child) ASSERT_EQ(status_of_child(use_openssl), 0) << "child " << child;
  });
}

// A process reads its limits once, so each try needs a new one.
TEST(SharedStateDeathTest, AChildThatIsForkedAtAFirstUseDoesNotWaitForIt) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto fork_at_first_use = [] {
    std::atomic<bool> begun = false;
    std::latch forked(1);
    std::thread first([&] {
      begun = true;
      (void)usable_cores();
      forked.wait();
    });
    while (!begun) continue;
    const int status = status_of_child([] { return usable_cores() > 0; });
    forked.count_down();
    first.join();
    ::_exit(status == 0 ? 0 : 1);
  };
  for (int tries = 0; tries < 20; ++tries) ASSERT_EXIT(fork_at_first_use(), testing::ExitedWithCode(0), "");
}

// As a program that registered a handler, and only then loaded the library.
std::atomic<void (*)()> earlier_handler = nullptr;
[[gnu::constructor(101)]] void register_earlier_handler() {
  const auto prepare = [] {
    if (const auto handler = earlier_handler.load()) handler();
  };
  ::pthread_atfork(prepare, nullptr, nullptr);
}

// The handler waits for a use to end, as it would for a lock that the program holds round its calls.
TEST(KnownIssues, AnEarlierForkHandlerCanWaitForACall) {
  static std::atomic<bool> forking;
  static std::atomic<bool> called;
  static std::atomic<bool> called_in_time;
  forking = called = false;
  const std::jthread caller([] {
    while (!forking) std::this_thread::sleep_for(1ms);
    const SharedStateUse use;
    called = true;
  });
  earlier_handler = [] {
    forking = true;
    for (int waited_ms = 0; !called && waited_ms < 1500; ++waited_ms) std::this_thread::sleep_for(1ms);
    called_in_time = called.load();
  };
  EXPECT_EQ(status_of_child([] { return true; }), 0);
  earlier_handler = nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(called_in_time), "called_in_time");
}

// Closing holds the lock that a fork holds, but for long enough to see.
TEST(SharedStateDeathTest, NoThreadStartsDuringAFork) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto try_to_start = [] {
    std::atomic<int> started = 0;
    std::latch closed(1);
    Pool pool(1);
    Runtime& runtime = Runtime::real();
    const std::jthread by_pool([&] {
      closed.wait();
      pool.submit([&] { ++started; });
    });
    const std::jthread by_runtime([&] {
      closed.wait();
      (void)runtime.spawn([&] { ++started; });
    });
    close_shared_state();
    closed.count_down();
    std::this_thread::sleep_for(200ms);
    ::_exit(started);
  };
  EXPECT_EXIT(try_to_start(), testing::ExitedWithCode(0), "");
}

TEST(SharedStateDeathTest, AThreadThatUsedItCanBeJoinedOnceItIsClosed) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto end_program = [] {
    ::alarm(20);
    std::barrier step(2);
    std::thread worker([&] {
      {
        const SharedStateUse use;
      }
      step.arrive_and_wait();
      step.arrive_and_wait();
    });
    step.arrive_and_wait();
    close_shared_state();
    step.arrive_and_wait();
    worker.join();
    ::_exit(0);
  };
  EXPECT_EXIT(end_program(), testing::ExitedWithCode(0), "");
}

// OpenSSL does this at exit if the host used it before the library was loaded.
TEST(SharedStateDeathTest, OpenSslIsNotTornDownDuringAUse) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto tear_down = [] {
    std::atomic<bool> in_use = false;
    std::latch begun(1);
    const std::jthread user([&] {
      {
        const SharedStateUse use;
        in_use = true;
        begun.count_down();
        std::this_thread::sleep_for(200ms);
        in_use = false;
      }
      ::pause();
    });
    begun.wait();
    ::OPENSSL_cleanup();
    ::_exit(in_use ? 1 : 0);
  };
  EXPECT_EXIT(tear_down(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace microtome
