#include "gateway/token_watch.h"

#include "gateway/ticks.h"

namespace microtome::gateway {

TokenWatch::Member::Member(TokenWatch& watch, const std::string& token, Time now, Denied denied)
    : watch_(watch) {
  const std::scoped_lock lock(watch_.mutex_);
  group_ = watch_.groups_.try_emplace(token, Group{tick_after(now, kInterval)}).first;
  own_ = group_->second.members.insert(group_->second.members.end(), std::move(denied));
}

TokenWatch::Member::~Member() {
  const std::scoped_lock lock(watch_.mutex_);
  group_->second.members.erase(own_);
  if (group_->second.members.empty()) watch_.groups_.erase(group_);
}

Time TokenWatch::Member::due() const {
  const std::scoped_lock lock(watch_.mutex_);
  return group_->second.due;
}

bool TokenWatch::Member::claim(Time now) {
  const std::scoped_lock lock(watch_.mutex_);
  if (now < group_->second.due) return false;
  group_->second.due = tick_after(now, kInterval);
  return true;
}

void TokenWatch::Member::deny(const Error& error) const {
  const std::scoped_lock lock(watch_.mutex_);
  for (const Denied& denied : group_->second.members) denied(error);
}

}  // namespace microtome::gateway
