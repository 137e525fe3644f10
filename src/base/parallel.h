// Loops that use several cores.
#pragma once

#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "base/limits.h"
#include "base/pool.h"
#include "base/result.h"

namespace microtome {

// As many threads as there are cores and room for, and at least one.
inline std::size_t threads_within(std::size_t budget_bytes, std::size_t bytes_each) {
  return std::clamp<std::size_t>(budget_bytes / std::max<std::size_t>(bytes_each, 1), 1, usable_cores());
}

// Calls `work(0)` to `work(count - 1)` on up to `threads` of the pool's. A failure stops further calls,
// and the failure with the lowest index is returned, so messages are repeatable.
template <class Work>
Result<> parallel_for(Pool& pool, std::size_t count, std::size_t threads, const Work& work) {
  std::atomic<std::size_t> next = 0;
  std::mutex mutex;
  std::size_t failed_at = count;
  Result<> outcome;
  const auto run = [&] {
    for (std::size_t index = next++; index < count; index = next++) {
      Result<> result = work(index);
      if (result) continue;
      next = count;
      const std::scoped_lock lock(mutex);
      if (index > failed_at) return;
      failed_at = index;
      outcome = std::move(result);
    }
  };
  std::vector<std::future<void>> runs;
  while (runs.size() < std::min(threads, count)) {
    std::packaged_task<void()> task(run);
    std::future<void> ended = task.get_future();
    if (!pool.try_submit(std::move(task))) break;
    runs.push_back(std::move(ended));
  }
  if (runs.empty()) run();
  for (const auto& each : runs) each.wait();
  for (auto& each : runs) each.get();
  return outcome;
}

// For work that is done once. Starting threads again and again costs more than decoding a small slice.
template <class Work>
Result<> parallel_for(std::size_t count, std::size_t threads, const Work& work) {
  Pool pool(threads);
  return parallel_for(pool, count, threads, work);
}

// The same, for work that cannot fail.
template <class Work>
void parallel_each(std::size_t count, std::size_t threads, const Work& work) {
  std::ignore = parallel_for(count, threads, [&](std::size_t index) -> Result<> {
    work(index);
    return {};
  });
}

}  // namespace microtome
