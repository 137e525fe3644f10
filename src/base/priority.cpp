#include "base/priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace microtome {
namespace {

// The first form of the kernel's `sched_attr`, which glibc declares only from 2.41.
struct Attributes {
  std::uint32_t size = sizeof(Attributes);
  std::uint32_t policy = SCHED_BATCH;
  std::uint64_t flags = 0;
  std::int32_t niceness = 0;
  std::uint32_t real_time_priority = 0;
  // From Linux 6.12, a thread that wakes takes the core from one whose time slice is longer than its own.
  std::uint64_t time_slice_ns = 4'000'000;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

}  // namespace

void lower_priority(Priority priority) {
  // On Linux each thread has a niceness of its own, and the process's id names its first thread.
  const int serving = ::getpriority(PRIO_PROCESS, ::getpid());
  const Attributes attributes{.niceness = std::min(serving + std::to_underlying(priority), PRIO_MAX - 1)};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace microtome
