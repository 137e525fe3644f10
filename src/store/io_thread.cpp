#include "store/io_thread.h"

#include <pthread.h>

#include <condition_variable>

namespace microtome::store {
namespace {

// It owns itself until it is answered.
struct Errand final : Operation::Owner {
  void answer(std::span<Operation* const> /*operations*/) override {
    const std::unique_ptr<Errand> self(this);
    done(operation);
  }

  Operation operation;
  std::function<void(const Operation&)> done;
};

class Awaited final : public Operation::Owner {
 public:
  explicit Awaited(std::size_t count) : left_(count) {}

  void answer(std::span<Operation* const> operations) override {
    const std::lock_guard lock(mutex_);
    left_ -= operations.size();
    if (left_ == 0) all_done_.notify_one();
  }
  void wait() {
    std::unique_lock lock(mutex_);
    all_done_.wait(lock, [this] { return left_ == 0; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable all_done_;
  std::size_t left_;
};

}  // namespace

IoThread::IoThread(DiskQueue& queue, Fd timer, const PortOptions& options)
    : queue_(queue), port_(queue, std::move(timer), options), thread_([this] {
        ::pthread_setname_np(::pthread_self(), "disk-io");
        for (; !mailbox().closed(); port_.complete()) mailbox().alarm.wait();
        port_.drain();
      }) {}

void IoThread::submit(Operation operation, std::function<void(const Operation&)> done) {
  auto errand = std::make_unique<Errand>();
  errand->operation = std::move(operation);
  errand->done = std::move(done);
  Operation* const placed = &errand->operation;
  placed->owner = errand.release();
  queue_.post(mailbox(), {&placed, 1});
}

void IoThread::run(std::span<Operation> operations) {
  Awaited awaited(operations.size());
  std::vector<Operation*> batch;
  for (Operation& operation : operations) batch.emplace_back(&operation)->owner = &awaited;
  queue_.post(mailbox(), batch);
  awaited.wait();
}

void IoThread::stop() {
  if (!thread_.joinable()) return;
  queue_.close(mailbox());
  thread_.join();
}

}  // namespace microtome::store
