#include "gateway/turns.h"

#include <algorithm>

namespace microtome::gateway {

bool Turns::has_room(const Account& account) const {
  return account.held == 0 || account.held < greed_ * (capacity_ - std::min(used_, capacity_));
}

Turns::Turn Turns::grant(Accounts::iterator account, std::size_t cost) {
  account->second.held += cost;
  used_ += cost;
  return {this, [account, cost](Turns* turns) { turns->end(account, cost); }};
}

void Turns::grant_first(Accounts::iterator account, Starts& starts) {
  Waiter& first = account->second.line.front();
  starts.emplace_back(std::move(first.start), grant(account, first.cost));
  account->second.line.pop_front();
  --waiting_;
}

Turns::Turn Turns::take(const std::string& token, std::size_t cost) {
  const std::scoped_lock lock(mutex_);
  if (used_ >= capacity_) return nullptr;
  const auto account = accounts_.try_emplace(token).first;
  return account->second.line.empty() && has_room(account->second) ? grant(account, cost) : nullptr;
}

void Turns::wait(const std::string& token, std::size_t cost, Time now, std::function<void(Turn)> start,
                 bool first) {
  std::unique_lock lock(mutex_);
  const auto account = accounts_.try_emplace(token).first;
  auto& line = account->second.line;
  if (line.empty() && has_room(account->second)) {
    Turn turn = grant(account, cost);
    lock.unlock();
    return start(std::move(turn));
  }
  if (line.empty()) account->second.moved_at = now;
  line.insert(first ? line.begin() : line.end(), {cost, std::move(start)});
  ++waiting_;
}

void Turns::note_success(const std::string& token, Time now) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = accounts_.find(token); found != accounts_.end()) found->second.moved_at = now;
}

void Turns::unstick(const std::string& token, Time now) {
  std::deque<Waiter> line;
  {
    const std::scoped_lock lock(mutex_);
    const auto account = accounts_.find(token);
    if (account == accounts_.end() || now - account->second.moved_at < kPatience) return;
    line.swap(account->second.line);
    waiting_ -= line.size();
  }
  for (const Waiter& waiter : line) waiter.start({this, [](Turns*) {}});
}

// What has come free goes to the waiting token that holds the least.
void Turns::end(Accounts::iterator account, std::size_t cost) {
  Starts starts;
  {
    const std::scoped_lock lock(mutex_);
    account->second.held -= cost;
    used_ -= cost;
    while (waiting_ > 0) {
      const auto poorest = std::ranges::min_element(accounts_, {}, [](const auto& entry) {
        return entry.second.line.empty() ? SIZE_MAX : entry.second.held;
      });
      if (!has_room(poorest->second)) break;
      grant_first(poorest, starts);
    }
    if (account->second.held == 0) accounts_.erase(account);
  }
  for (auto& [start, turn] : starts) start(std::move(turn));
}

}  // namespace microtome::gateway
