#include "gateway/turns.h"

#include <algorithm>

namespace microtome::gateway {

constexpr Duration kOutageMemory = 2s;  // The longest that a request in an outage takes to end.

bool Turns::begin(Time arrived_at) {
  std::unique_lock lock(mutex_);
  std::condition_variable turn;
  line_.push_back(&turn);
  turn.wait(lock, [&] { return line_.front() == &turn; });
  while (running_ >= places_) {
    const Time now = Clock::now();
    const Time due = (now < outage_until_ ? arrived_at : std::max(arrived_at, moved_at_)) + patience_;
    if (now >= due) break;
    turn.wait_until(lock, due);
  }
  line_.pop_front();
  if (!line_.empty()) line_.front()->notify_one();
  return ++running_ > places_;
}

void Turns::end(bool outage) {
  const std::scoped_lock lock(mutex_);
  --running_;
  moved_at_ = Clock::now();
  if (outage) outage_until_ = moved_at_ + kOutageMemory;
  if (!line_.empty()) line_.front()->notify_one();
}

}  // namespace microtome::gateway
