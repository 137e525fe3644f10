#include "catalog/roll_call.h"

#include <algorithm>
#include <utility>

namespace microtome::catalog {
namespace {
constexpr Duration kRecent = 500ms;  // Since an older answer, the log may have moved and then stopped.
}  // namespace

void RollCall::call(const std::vector<std::string>& voters) {
  const std::scoped_lock lock(mutex_);
  voters_ = voters;
  std::erase_if(calls_,
                [](const auto& call) { return call.second.wait_for(0s) != std::future_status::timeout; });
  // A voter for which there is no thread is not asked this time.
  for (const std::string& voter : voters) {
    if (!calls_.contains(voter))
      calls_[voter] = std::async(std::launch::async | std::launch::deferred, &RollCall::ask, this, voter);
  }
}

void RollCall::ask(const std::string& voter) {
  const Time asked_at = now_();
  const std::optional<std::uint64_t> applied = applied_by_(voter);
  if (!applied) return;
  const std::scoped_lock lock(mutex_);
  const Time now = now_();
  const bool recent = now - std::exchange(answered_at_[voter], now) < kRecent;
  const bool moved = std::exchange(applied_[voter], *applied) != *applied;
  if ((recent && moved) || now - asked_at >= kSlowAnswer) excused_at_ = now;
  std::vector<Time> times(voters_.size());
  std::ranges::transform(voters_, times.begin(), [&](const std::string& each) { return answered_at_[each]; });
  std::ranges::sort(times, std::greater());
  if (!times.empty())
    quorum_seen_at_ = std::max(quorum_seen_at_, std::min(times[times.size() / 2], excused_at_));
}

Time RollCall::quorum_seen_at() const {
  const std::scoped_lock lock(mutex_);
  return quorum_seen_at_;
}

}  // namespace microtome::catalog
