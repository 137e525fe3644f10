#include "base/heap.h"

#include <malloc.h>

#include <algorithm>
#include <climits>
#include <ctime>

#include "base/metrics.h"

namespace microtome {
namespace {

constexpr int kMappedBytes = kMiB;
constexpr int kSlackBytes = 2 * kMiB;  // With half of this, an ingest faults its batches in again and again.
constexpr int kRestPerWork = 500;      // Tidying holds each arena's lock in turn.

Duration thread_cpu() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return (used.tv_sec * 1s) + (used.tv_nsec * 1ns);
}

}  // namespace

void limit_arenas(unsigned busy_threads) {
  ::mallopt(M_ARENA_MAX, static_cast<int>(std::max(2U, busy_threads)));
}

void separate_arenas() { ::mallopt(M_ARENA_MAX, INT_MAX); }

void limit_arena_slack() {
  ::mallopt(M_MMAP_THRESHOLD, kMappedBytes);
  ::mallopt(M_TRIM_THRESHOLD, kSlackBytes);
}

Duration tidy_heap() {
  const Duration before = thread_cpu();
  ::malloc_trim(0);
  const struct mallinfo2 heap = ::mallinfo2();
  metrics::number("heap_bytes", "Memory in use on the heap.") =
      static_cast<std::int64_t>(heap.uordblks + heap.hblkhd);
  return std::clamp<Duration>(kRestPerWork * (thread_cpu() - before), 1s, 10s);
}

}  // namespace microtome
