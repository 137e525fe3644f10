#include "gateway/polls.h"

#include <algorithm>

namespace microtome::gateway {
namespace {

constexpr std::size_t kEnoughNames = 256;  // No further poll joins a call that has so many.

}  // namespace

void Polls::add(Poll poll) {
  const std::scoped_lock lock(mutex_);
  waiting_.emplace_back(next_number_++, std::move(poll));
  if (idle_threads_ == 0) return;
  --idle_threads_;
  pool_.submit([this] {
    while (serve_oldest()) {
    }
  });
}

std::optional<catalog::ScanHint> Polls::recall(const std::string& name, Time since) {
  const std::scoped_lock lock(mutex_);
  const auto found = recent_.find(name);
  if (found == recent_.end() || found->second.first < since) return std::nullopt;
  return found->second.second;
}

void Polls::take(Line& taken, std::uint64_t end, const std::function<bool(const Poll&)>& suits) {
  for (auto next = waiting_.begin(); next != waiting_.end() && next->first < end;) {
    if (const auto each = next++; suits(each->second)) taken.splice(taken.end(), waiting_, each);
  }
}

bool Polls::serve_oldest() {
  std::unique_lock lock(mutex_);
  if (waiting_.empty()) {
    ++idle_threads_;
    return false;
  }
  const Poll& oldest = waiting_.front().second;
  const std::uint64_t end = next_number_;
  std::set<std::string> wanted;
  Line served;
  take(served, end, [&](const Poll& poll) {
    const bool alike = poll.token == oldest.token || (poll.prefix && poll.prefix == oldest.prefix);
    if (!alike || wanted.size() >= kEnoughNames) return false;
    wanted.insert(poll.names.begin(), poll.names.end());
    return true;
  });
  lock.unlock();

  const Names names(wanted.begin(), wanted.end());
  const Time began = Clock::now();
  const Hints hints = oldest.call(names);
  lock.lock();
  if (hints.empty()) {  // The token may be at fault, so the others' polls go back in line.
    waiting_.merge(served, [](const auto& a, const auto& b) { return a.first < b.first; });
    take(served, end, [&](const Poll& poll) { return poll.token == oldest.token; });
    lock.unlock();
    for (const auto& [number, poll] : served) poll.done({});
    return true;
  }
  if (began - swept_at_ > 1s) {
    swept_at_ = began;
    std::erase_if(recent_, [&](const auto& entry) { return began - entry.second.first > 1s; });
  }
  for (std::size_t k = 0; k < names.size(); ++k) {
    if (auto& last = recent_[names[k]]; last.first < began) last = {began, hints.at(k)};
  }
  take(served, end, [&](const Poll& poll) {
    return std::ranges::all_of(poll.names, [&](const std::string& name) { return wanted.contains(name); });
  });
  lock.unlock();
  for (const auto& [number, poll] : served) {
    Hints own;
    for (const auto& name : poll.names)
      own.push_back(hints.at(std::ranges::lower_bound(names, name) - names.begin()));
    poll.done(std::move(own));
  }
  return true;
}

}  // namespace microtome::gateway
