#include "base/runtime.h"

#include <sys/random.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/result.h"
#include "base/threads.h"

namespace microtome {
namespace {

class RealSignal final : public Signal {
 public:
  void notify() override {
    const std::scoped_lock lock(mutex_);
    notified_ = true;
    wake_.notify_one();
  }

  bool wait_until(Time time) override {
    std::unique_lock lock(mutex_);
    wake_.wait_until(lock, time, [&] { return notified_; });
    return std::exchange(notified_, false);
  }

 private:
  std::mutex mutex_;
  std::condition_variable wake_;
  bool notified_ = false;
};

class RealThread final : public Thread {
 public:
  // Only a node spawns these, and it cannot do without them.
  explicit RealThread(std::function<void()> body) {
    const auto run = [kept = std::make_shared<std::function<void()>>(std::move(body))] { (*kept)(); };
    for (thread_ = try_start_thread(run); !thread_; thread_ = try_start_thread(run))
      std::this_thread::sleep_for(kThreadRetry);
  }

 private:
  Result<std::jthread> thread_;
};

class RealRuntime final : public Runtime {
 public:
  Time now() override { return Clock::now(); }
  std::int64_t unix_ms() override { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

  std::uint64_t random() override {
    std::uint64_t value = 0;
    MT_CHECK(::getentropy(&value, sizeof value) == 0);
    return value;
  }

  std::unique_ptr<Signal> signal() override { return std::make_unique<RealSignal>(); }
  std::unique_ptr<Thread> spawn(std::function<void()> body) override {
    return std::make_unique<RealThread>(std::move(body));
  }
  void lower_priority(Priority priority) override { microtome::lower_priority(priority); }
};

}  // namespace

Runtime& Runtime::real() {
  const SharedStateUse use;
  static auto* const runtime = new RealRuntime;  // Never destroyed: threads may run during exit.
  return *runtime;
}

}  // namespace microtome
