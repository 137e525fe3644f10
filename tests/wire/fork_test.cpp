#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/shared_state.h"
#include "wire/socket.h"

namespace microtome::wire {
namespace {

TEST(LookUp, WorksInAChildThatWasForkedDuringOthers) {
  ASSERT_TRUE(look_up("localhost:1"));
  std::vector<std::jthread> threads(3);
  for (auto& thread : threads) {
    thread = start_thread([](const std::stop_token& stop) {
      while (!stop.stop_requested()) std::ignore = look_up("localhost:1");
    });
  }
  for (int forks = 0; forks < 500; ++forks) {
    const pid_t pid = ::fork();
    if (pid == 0) {
      ::alarm(20);
      ::_exit(look_up("localhost:1") ? 0 : 1);
    }
    int status = -1;
    ::waitpid(pid, &status, 0);
    ASSERT_EQ(status, 0) << forks;
  }
}

}  // namespace
}  // namespace microtome::wire
