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
  const std::optional<Answer> answer = answer_of_(voter);
  if (!answer) return;
  const std::scoped_lock lock(mutex_);
  const Time now = now_();
  Voter& known = known_[voter];
  const bool heard = now - std::exchange(known.heard_at, now) < kRecent;
  const bool new_term = std::exchange(known.term, answer->term) < answer->term;
  if (const auto applied = answer->applied) {
    const bool recent = now - std::exchange(known.led_at, now) < kRecent;
    const bool moved = std::exchange(known.applied, *applied) != *applied;
    if ((recent && moved) || now - asked_at >= kSlowAnswer) excused_at_ = now;
  } else if (heard && new_term) {
    known.voted_at = now;
  }
  quorum_seen_at_ = std::max(
      {quorum_seen_at_, std::min(of_majority(&Voter::led_at), excused_at_), of_majority(&Voter::voted_at)});
}

Time RollCall::of_majority(Time Voter::* time) {
  std::vector<Time> times(voters_.size());
  std::ranges::transform(voters_, times.begin(), [&](const std::string& each) { return known_[each].*time; });
  std::ranges::sort(times, std::greater());
  return times.empty() ? Time() : times[times.size() / 2];
}

Time RollCall::quorum_seen_at() const {
  const std::scoped_lock lock(mutex_);
  return quorum_seen_at_;
}

}  // namespace microtome::catalog
