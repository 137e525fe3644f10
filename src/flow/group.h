// The threads of one graph. They stop together, and the first error is the graph's.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>
#include <thread>
#include <vector>

#include "base/result.h"

namespace microtome::flow {

// What a task returns when it gives up because it was told to stop.
inline std::unexpected<Error> cancelled() { return fail(Code::superseded, "cancelled"); }

// `spawn` and `wait` belong to the thread that made the group; the other methods are thread-safe.
// Declare it after everything that its tasks use: destroying it stops and joins them.
class Group {
 public:
  // A request on `outer` fails the group as `superseded`. Threads in the `background` yield the processor to
  // every thread of ordinary priority.
  explicit Group(const std::stop_token& outer, bool background = false);
  ~Group();

  // Runs `task` on a new thread. An exception counts as an `internal` error.
  void spawn(std::function<Result<>()> task);
  // Stops every task. Only the first error is kept.
  void abort(Error error);
  [[nodiscard]] std::stop_token stop() const { return stop_.get_token(); }

  // Returns when every task has. Calls `tick` on this thread ten times a second, and once after success.
  // An exception from it counts as one from a task.
  Result<> wait(std::function<void()> tick = {});

 private:
  const bool background_;
  std::mutex mutex_;
  std::condition_variable idle_;
  std::size_t running_ = 0;
  std::optional<Error> error_;
  std::stop_source stop_;
  std::stop_callback<std::function<void()>> on_outer_stop_;
  std::vector<std::jthread> threads_;
};

}  // namespace microtome::flow
