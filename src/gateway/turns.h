// Shares places, and the engines' time, among tokens. It knows no sockets, threads or clocks.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/types.h"

namespace microtome::gateway {

// A token gets a turn while it holds less than `greed` times what is free. So one token can use most of an
// idle gateway, busy tokens end up with equal shares, and a newcomer always finds room. Thread-safe.
class Turns {
 public:
  using Turn = std::shared_ptr<void>;  // Ends when the last copy is destroyed.

  // A turn that waits out an outage does no work, and those behind it must hear of the outage within 2 s too.
  // So a line whose token has had no success for this long goes ahead, and uses up no other token's room.
  static constexpr Duration kPatience = 200ms;

  Turns(std::size_t capacity, std::size_t greed) : capacity_(capacity), greed_(greed) {}

  // Null if the token must wait.
  Turn take(const std::string& token, std::size_t cost = 1);

  // A token's waiters are served in order, but for one that goes `first`. `start` runs on any thread, under
  // no lock.
  void wait(const std::string& token, std::size_t cost, Time now, std::function<void(Turn)> start,
            bool first = false);
  void note_success(const std::string& token, Time now);
  // Starts the waiters of a line that has stood still. A waiter calls it after each kPatience.
  void unstick(const std::string& token, Time now);

 private:
  struct Waiter {
    std::size_t cost = 0;
    std::function<void(Turn)> start;
  };
  struct Account {
    std::size_t held = 0;
    std::deque<Waiter> line;
    Time moved_at;
  };
  using Accounts = std::map<std::string, Account>;
  using Starts = std::vector<std::pair<std::function<void(Turn)>, Turn>>;

  [[nodiscard]] bool has_room(const Account& account) const;
  Turn grant(Accounts::iterator account, std::size_t cost);
  void grant_first(Accounts::iterator account, Starts& starts);
  void end(Accounts::iterator account, std::size_t cost);

  const std::size_t capacity_;
  const std::size_t greed_;
  std::mutex mutex_;
  std::size_t used_ = 0;
  std::size_t waiting_ = 0;
  Accounts accounts_;  // Those that hold something.
};

}  // namespace microtome::gateway
