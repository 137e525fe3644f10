// One thread that waits for sockets and timers.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/files.h"
#include "base/pool.h"
#include "base/types.h"

struct event;
struct event_base;

namespace microtome::wire {

class Loop;

// A callback on a loop. Use and destroy it only on the loop's thread, or after the loop has stopped.
class Event {
 public:
  enum class On : std::uint8_t { readable, writable };

  Event(Loop& loop, std::function<void()> callback);  // A timer.
  Event(Loop& loop, int fd, On on, std::function<void()> callback);
  Event(const Event&) = delete;
  Event& operator=(const Event&) = delete;
  ~Event();

  // Runs the timer once. With no delay it runs after the sockets that are ready now.
  void after(Duration delay);
  // Runs the callback once, as long work: behind the events that were queued before it, with the sockets read
  // after each millisecond of them. So no amount of such work delays the answer to a ping.
  // `background` work waits for all other, but gets a quarter of the time while both kinds wait.
  void enqueue(bool background = false);
  // Runs the callback whenever the socket is ready, or cancels it or the timer.
  void enable(bool enabled);
  [[nodiscard]] bool pending() const;

 private:
  friend class Loop;
  static void call(int fd, short what, void* event);

  Loop& loop_;
  std::function<void()> callback_;
  event* event_;
  std::deque<Event*>* queued_in_ = nullptr;
};

class Loop {
 public:
  static Result<std::unique_ptr<Loop>> start(const char* thread_name);
  ~Loop();

  // Thread-safe. Tasks run in order. Those posted after `stop` are dropped.
  void post(Task task);

  // Runs `task` on the loop and waits for its result. Not for the loop's own thread.
  template <class F>
  auto run(F task) {
    std::packaged_task<decltype(task())()> packaged(std::move(task));
    auto result = packaged.get_future();
    post(std::move(packaged));
    return result.get();
  }

  // The part of the last tenth of a second or so that went into events. For the loop's own thread.
  [[nodiscard]] double load() const { return load_; }
  // All the time that has gone into events. For the loop's own thread.
  [[nodiscard]] Duration busy_time() const { return busy_time_; }
  [[nodiscard]] bool on_own_thread() const { return std::this_thread::get_id() == thread_id_; }

  // The task runs on the loop's thread just before that ends. Call this on that thread too.
  void at_stop(Task task) { at_stop_.push_back(std::move(task)); }

  // Runs what has been posted, and ends the thread.
  void stop();

 private:
  friend class Event;
  Loop(event_base* base, Fd bell);
  void run_posted();
  void run_queued();
  void run_timed(const std::function<void()>& callback);

  std::unique_ptr<event_base, void (*)(event_base*)> base_;
  Fd bell_;
  Event rung_;
  std::deque<Event*> queued_;
  std::deque<Event*> background_;
  Duration background_credit_{};  // The time that background work has earned by waiting.
  Event working_{*this, [this] { run_queued(); }};
  std::mutex mutex_;
  std::vector<Task> posted_;
  std::vector<Task> at_stop_;
  bool stopped_ = false;
  double load_ = 0;
  Duration busy_time_{};
  Time idle_since_;
  std::atomic<std::thread::id> thread_id_;
  std::thread thread_;
};

}  // namespace microtome::wire
