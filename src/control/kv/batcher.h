// Lets many threads share the trips that each of them would make for one item.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/runtime.h"

namespace microtome::control {

// Each batch takes the items that have come since the last began. While there are several callers, batches
// begin `pace` apart. They may overlap, so a slow one holds up only its own callers. Thread-safe.
template <class Item, class Answer>
class Batcher {
 public:
  // It returns one answer for each item, and runs on a caller's thread.
  using Work = std::function<std::vector<Answer>(std::span<const Item>)>;

  Batcher(Runtime& runtime, Duration pace, Work work)
      : runtime_(runtime), pace_(pace), work_(std::move(work)) {}

  // The answer of a batch that began after this call.
  Answer get(Item item) {
    std::unique_lock lock(mutex_);
    const std::shared_ptr<Batch> batch = next_;
    const std::size_t place = batch->items.size();
    batch->items.push_back(std::move(item));
    if (place == 0) {
      lead(*batch, std::move(lock));
    } else {
      Signal& ended = *batch->waiters.emplace_back(runtime_.signal());
      lock.unlock();
      ended.wait_until(Time::max());
    }
    return std::move(batch->answers.at(place));
  }

 private:
  struct Batch {
    std::vector<Item> items;
    std::vector<Answer> answers;
    std::vector<std::unique_ptr<Signal>> waiters;  // For each item but the first.
  };

  void lead(Batch& batch, std::unique_lock<std::mutex> lock) {
    if (const Duration early = due_ - runtime_.now(); early > 0s) {
      lock.unlock();
      runtime_.sleep(early);
      lock.lock();
    }
    next_ = std::make_shared<Batch>();
    working_for_ += batch.items.size();
    if (working_for_ > 1) due_ = runtime_.now() + pace_;
    lock.unlock();
    batch.answers = work_(batch.items);
    lock.lock();
    working_for_ -= batch.items.size();
    lock.unlock();
    for (const auto& waiter : batch.waiters) waiter->notify();
  }

  Runtime& runtime_;
  const Duration pace_;
  const Work work_;
  std::mutex mutex_;
  std::shared_ptr<Batch> next_ = std::make_shared<Batch>();
  Time due_;
  std::size_t working_for_ = 0;  // Callers.
};

}  // namespace microtome::control
