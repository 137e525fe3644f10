#include "flow/group.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/catching.h"
#include "base/threads.h"
#include "base/types.h"

namespace microtome::flow {
namespace {

constexpr int kBulkNiceness = 15;

}  // namespace

Group::Group(const std::stop_token& outer, bool background)
    : background_(background), on_outer_stop_(outer, [this] { abort(cancelled().error()); }) {}

Group::~Group() { stop_.request_stop(); }

void Group::spawn(std::function<Result<>()> task) {
  std::unique_lock lock(mutex_);
  Result<std::jthread> thread = try_start_thread([this, task = std::move(task)] {
    // On Linux each thread has its own niceness. This fails only if the thread is already nicer.
    if (background_) ::setpriority(PRIO_PROCESS, ::gettid(), kBulkNiceness);
    if (Result<> result = catching(task); !result) abort(std::move(result).error());
    const std::scoped_lock ending(mutex_);
    if (--running_ == 0) idle_.notify_all();
  });
  if (!thread) {
    lock.unlock();
    return abort(thread.error());
  }
  threads_.push_back(*std::move(thread));
  ++running_;
}

void Group::abort(Error error) {
  {
    const std::scoped_lock lock(mutex_);
    if (!error_) error_ = std::move(error);
  }
  stop_.request_stop();
}

Result<> Group::wait(std::function<void()> tick) {
  for (bool ended = false; !ended;) {
    {
      std::unique_lock lock(mutex_);
      ended = idle_.wait_for(lock, 100ms, [this] { return running_ == 0; });
      if (ended && error_) return std::unexpected(*error_);
    }
    if (!tick) continue;
    const Result<> ticked = catching([&]() -> Result<> {
      tick();
      return {};
    });
    if (ticked) continue;
    abort(ticked.error());
    tick = nullptr;
    ended = false;  // One more round reports the error.
  }
  return {};
}

}  // namespace microtome::flow
