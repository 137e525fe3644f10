// Threads for work that blocks.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/threads.h"
#include "base/types.h"

namespace microtome {

using Task = std::move_only_function<void()>;

// Starts a thread only when all that it has are busy. One that has served its term ends as soon as it is
// idle, and with it go its stack, its buffers and its cache of freed memory. So a burst leaves nothing.
// Thread-safe.
class Pool {
 public:
  // Without `max_queued`, the callers must bound the number of tasks.
  explicit Pool(std::size_t max_threads, std::size_t max_queued = SIZE_MAX, Duration term = 10s)
      : max_threads_(max_threads), max_queued_(max_queued), term_(term) {}
  ~Pool() { stop(); }

  // False, and the task is dropped, if the queue is full or the pool has stopped, or if it has no thread and
  // none can start.
  [[nodiscard]] bool try_submit(Task task) { return offer(task) == Offer::taken; }

  // The same, for a server's task that nothing can refuse: the caller waits until a first thread can start.
  bool submit(Task task) {
    for (;; std::this_thread::sleep_for(kThreadRetry)) {
      if (const Offer outcome = offer(task); outcome != Offer::no_thread) return outcome == Offer::taken;
    }
  }

  // Waits for the running tasks. Queued ones never run.
  void stop() { end(false); }
  // The same, but the queued tasks run first.
  void drain() { end(true); }

 private:
  enum class Offer : std::uint8_t { taken, refused, no_thread };

  Offer offer(Task& task) {
    const std::scoped_lock lock(mutex_);
    if (stopped_ || queue_.size() >= max_queued_) return Offer::refused;
    if (queue_.size() >= idle_ && threads_.size() < max_threads_) {
      if (auto thread = try_start_thread([this] { work(); })) threads_.push_back(*std::move(thread));
      if (threads_.empty()) return Offer::no_thread;
    }
    queue_.push_back(std::move(task));
    wake_.notify_one();
    return Offer::taken;
  }

  void end(bool run_queued) {
    {
      const std::scoped_lock lock(mutex_);
      stopped_ = true;
      draining_ = run_queued;
    }
    wake_.notify_all();
    threads_.clear();
    retired_ = {};
  }

  void work() {
    const Time term_ends = Clock::now() + term_;
    std::unique_lock lock(mutex_);
    while (true) {
      ++idle_;
      const bool wanted = wake_.wait_until(lock, term_ends, [this] { return stopped_ || !queue_.empty(); });
      --idle_;
      if (!wanted) return retire(lock);
      if (stopped_ && (!draining_ || queue_.empty())) return;
      Task task = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      std::exchange(task, nullptr)();
      lock.lock();
    }
  }

  // A thread cannot join itself, so each joins the one that retired before it.
  void retire(std::unique_lock<std::mutex>& lock) {
    const auto self = std::ranges::find(threads_, std::this_thread::get_id(), &std::jthread::get_id);
    const std::jthread previous = std::exchange(retired_, std::move(*self));
    threads_.erase(self);
    lock.unlock();
  }

  const std::size_t max_threads_;
  const std::size_t max_queued_;
  const Duration term_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<Task> queue_;
  std::size_t idle_ = 0;
  bool stopped_ = false;
  bool draining_ = false;
  std::vector<std::jthread> threads_;
  std::jthread retired_;
};

}  // namespace microtome
