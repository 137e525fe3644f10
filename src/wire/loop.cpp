#include "wire/loop.h"

#include <event2/event.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/floating_point.h"
#include "base/threads.h"

namespace microtome::wire {
namespace {

// libevent ends the process if it cannot open its signal pipe. It takes three descriptors, and the rest are
// for other threads to take meanwhile.
bool has_spare_descriptors(const Fd& any) {
  std::array<Fd, 16> spares;
  return std::ranges::all_of(spares, [&](Fd& spare) {
    spare = Fd(::fcntl(any.get(), F_DUPFD_CLOEXEC, 0));
    return static_cast<bool>(spare);
  });
}

}  // namespace

void Event::call(int /*fd*/, short /*what*/, void* event) {
  const Event& self = *static_cast<Event*>(event);
  self.loop_.run_timed(self.callback_);
}

void Loop::run_timed(const std::function<void()>& callback) {
  constexpr Duration kMemory = 100ms;
  const Time start = Clock::now();
  callback();
  const Time end = Clock::now();
  busy_time_ += end - start;
  const double kept = std::exp(-to_ms(end - start) / to_ms(kMemory));
  load_ =
      (load_ * std::exp(-to_ms(start - std::exchange(idle_since_, end)) / to_ms(kMemory)) * kept) + 1 - kept;
}

Event::Event(Loop& loop, std::function<void()> callback)
    : loop_(loop), callback_(std::move(callback)), event_(event_new(loop.base_.get(), -1, 0, call, this)) {}

Event::Event(Loop& loop, int fd, On on, std::function<void()> callback)
    : loop_(loop),
      callback_(std::move(callback)),
      event_(event_new(loop.base_.get(), fd, EV_PERSIST | (on == On::readable ? EV_READ : EV_WRITE), call,
                       this)) {}

Event::~Event() {
  if (queued_in_ != nullptr) std::erase(*queued_in_, this);
  event_free(event_);
}

void Event::enqueue(bool background) {
  enable(false);
  std::deque<Event*>& queue = background ? loop_.background_ : loop_.queued_;
  if (queued_in_ == &queue) return;
  if (queued_in_ != nullptr) std::erase(*queued_in_, this);
  if (loop_.queued_.empty() && loop_.background_.empty()) loop_.working_.after(0s);
  queued_in_ = &queue;
  queue.push_back(this);
}

// An event that queues itself again waits for the sockets, which may bring others their first turn.
void Loop::run_queued() {
  constexpr int kForegroundPerBackground = 3;
  const auto waiting = [this] { return queued_.size() + background_.size(); };
  Time now = Clock::now();
  const Time until = now + 1ms;
  for (std::size_t left = waiting(); left > 0 && waiting() > 0 && now < until; --left) {
    const bool contended = !queued_.empty() && !background_.empty();
    const bool background = contended ? background_credit_ > 0s : queued_.empty();
    std::deque<Event*>& queue = background ? background_ : queued_;
    Event& next = *queue.front();
    queue.pop_front();
    next.queued_in_ = nullptr;
    next.callback_();
    const Time start = std::exchange(now, Clock::now());
    if (contended) background_credit_ += background ? start - now : (now - start) / kForegroundPerBackground;
  }
  if (waiting() > 0) working_.after(0s);
}

void Event::after(Duration delay) {
  const timeval time{delay / 1s, delay % 1s / 1us};
  event_add(event_, &time);
}

void Event::enable(bool enabled) { enabled ? event_add(event_, nullptr) : event_del(event_); }

bool Event::pending() const { return event_pending(event_, EV_READ | EV_WRITE | EV_TIMEOUT, nullptr) != 0; }

Result<std::unique_ptr<Loop>> Loop::start(const char* thread_name) {
  const SharedStateUse use;
  static std::mutex creating;  // libevent keeps a few globals that it does not guard.
  const std::scoped_lock lock(creating);
  Fd bell(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  event_base* base = bell && has_spare_descriptors(bell) ? event_base_new() : nullptr;
  if (base == nullptr) return fail_errno(Code::internal, "cannot start a network thread");
  std::unique_ptr<Loop> loop(new Loop(base, std::move(bell)));
  loop->rung_.enable(true);
  const auto run = [base, thread_name, self = loop.get()] {
    const DefaultFloatingPoint exact;
    self->thread_id_ = std::this_thread::get_id();
    ::pthread_setname_np(::pthread_self(), thread_name);
    event_base_dispatch(base);
    for (Task& task : self->at_stop_) task();
  };
  try {
    loop->thread_ = std::thread(run);
  } catch (const std::system_error&) {
    return no_thread();
  }
  return loop;
}

Loop::Loop(event_base* base, Fd bell)
    : base_(base, event_base_free),
      bell_(std::move(bell)),
      rung_(*this, bell_.get(), Event::On::readable, [this] { run_posted(); }) {}

Loop::~Loop() { stop(); }

void Loop::post(Task task) {
  std::unique_lock lock(mutex_);
  if (stopped_) return;
  posted_.push_back(std::move(task));
  const bool first = posted_.size() == 1;
  lock.unlock();
  if (first) ::eventfd_write(bell_.get(), 1);
}

void Loop::stop() {
  if (!thread_.joinable()) return;
  {
    const std::scoped_lock lock(mutex_);
    stopped_ = true;
  }
  ::eventfd_write(bell_.get(), 1);
  thread_.join();
}

void Loop::run_posted() {
  eventfd_t count = 0;
  ::eventfd_read(bell_.get(), &count);
  std::vector<Task> tasks;
  {
    const std::scoped_lock lock(mutex_);
    tasks.swap(posted_);
    if (stopped_) event_base_loopbreak(base_.get());
  }
  for (Task& task : tasks) task();
}

}  // namespace microtome::wire
