// Shares a slow reading among its callers, and bounds both their wait and what it costs.
#pragma once

#include <functional>
#include <future>
#include <string>

#include "base/types.h"

namespace microtome {

// A reading is made only when someone asks, on a thread of its own, and one at a time. After each, the
// sampler rests for four times as long as that took. Not thread-safe. Its destructor waits for a reading in
// progress.
class Sampler {
 public:
  static constexpr int kRestFactor = 4;

  // A reading that began longer ago than `lifetime` is not returned.
  Sampler(std::function<std::string()> read, Duration lifetime)
      : read_(std::move(read)), lifetime_(lifetime) {}

  // Starts a reading if one is due.
  void refresh() {
    collect(Time());
    if (next_.valid() || Clock::now() < last_.ended + (kRestFactor * (last_.ended - last_.began))) return;
    // If no thread can start, `collect` makes the reading.
    next_ = std::async(std::launch::async | std::launch::deferred, [this, began = Clock::now()] {
      std::string text = read_();
      return Reading{std::move(text), began, Clock::now()};
    });
  }

  // The reading in progress if it ends by `deadline`, or else the one before. Empty if there is none.
  std::string get(Time deadline) {
    collect(deadline);
    return Clock::now() - last_.began <= lifetime_ ? last_.text : "";
  }

 private:
  struct Reading {
    std::string text;
    Time began;
    Time ended;
  };

  void collect(Time deadline) {
    if (next_.valid() && next_.wait_until(deadline) != std::future_status::timeout) last_ = next_.get();
  }

  const std::function<std::string()> read_;
  const Duration lifetime_;
  Reading last_;
  std::future<Reading> next_;  // Last, so that its thread ends first.
};

}  // namespace microtome
