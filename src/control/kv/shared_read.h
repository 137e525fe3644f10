// Lets a crowd of callers share one read, without giving any of them a stale answer.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/runtime.h"

namespace microtome::control {

// All who arrive while a read is in flight share the next. That begins when no other is in flight, or when
// one of them has waited for `patience`. Thread-safe.
template <class T>
class SharedRead {
 public:
  SharedRead(Runtime& runtime, std::function<T()> read, std::optional<Duration> patience = std::nullopt)
      : runtime_(runtime), read_(std::move(read)), patience_(patience) {}

  // The result of a read that began after this call.
  T get() {
    std::unique_lock lock(mutex_);
    const auto result = next_;
    const Time begin_by = patience_ ? runtime_.now() + *patience_ : Time::max();
    while (!*result) {
      const bool begun = result != next_;
      if (!begun && (in_flight_ == 0 || runtime_.now() >= begin_by)) break;
      const auto ended = waiters_.emplace_back(runtime_.signal());
      lock.unlock();
      ended->wait_until(begun ? Time::max() : begin_by);
      lock.lock();
    }
    if (*result) return **result;
    ++in_flight_;
    next_ = std::make_shared<std::optional<T>>();
    lock.unlock();
    T value = read_();
    lock.lock();
    *result = value;
    --in_flight_;
    for (const auto& waiter : std::exchange(waiters_, {})) waiter->notify();
    return value;
  }

 private:
  Runtime& runtime_;
  const std::function<T()> read_;
  const std::optional<Duration> patience_;
  std::mutex mutex_;
  int in_flight_ = 0;
  std::shared_ptr<std::optional<T>> next_ = std::make_shared<std::optional<T>>();
  std::vector<std::shared_ptr<Signal>> waiters_;
};

// The same for each of many keys. It keeps nothing of a key that nobody is reading.
template <class T>
class SharedReads {
 public:
  SharedReads(Runtime& runtime, std::function<T(const std::string&)> read, Duration patience)
      : runtime_(runtime), read_(std::move(read)), patience_(patience) {}

  T get(const std::string& key) {
    std::unique_lock lock(mutex_);
    const auto entry = reads_.try_emplace(key, runtime_, std::bind_front(read_, key), patience_).first;
    callers_.insert(key);
    lock.unlock();
    T value = entry->second.get();
    lock.lock();
    callers_.erase(callers_.find(key));
    if (!callers_.contains(key)) reads_.erase(entry);
    return value;
  }

 private:
  Runtime& runtime_;
  const std::function<T(const std::string&)> read_;
  const Duration patience_;
  std::mutex mutex_;
  std::map<std::string, SharedRead<T>> reads_;
  std::multiset<std::string> callers_;  // The key of each.
};

}  // namespace microtome::control
