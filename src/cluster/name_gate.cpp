#include "cluster/name_gate.h"

#include "control/agent.h"

namespace microtome::cluster {

constexpr Duration kConsentLife = 2s;     // It then serves while it is renewed, until `kVerdictMemory`.
constexpr Duration kRefusalLife = 250ms;  // An `undelete` or a rename may bring the version back.
constexpr Duration kVerdictMemory = 5s;
constexpr std::size_t kMostClaims = 16384;

NameGate::NameGate(control::Agent& agent) : agent_(agent) {
  ticker_.start([this] { return judge(); });
}

Result<> NameGate::check(std::string_view name, VersionId id) {
  const Claim claim(name, id);
  if (agent_.vouches(claim.first, id)) return {};
  const std::scoped_lock lock(mutex_);
  if (verdicts_.size() < kMostClaims || verdicts_.contains(claim)) {
    Verdict& verdict = verdicts_[claim];
    const bool holds = verdict.holds.value_or(false);
    const bool fresh =
        verdict.holds && Clock::now() - verdict.given_at < (holds ? kConsentLife : kRefusalLife);
    if (!fresh && !std::exchange(verdict.wanted, true)) ticker_.hurry();
    if (holds) return {};
    if (fresh)
      return fail(Code::not_found, "that version of {} was renamed, removed or replaced", dump(name));
  }
  return fail(Code::overloaded, "the node is asking the catalog about {}", dump(name));
}

Duration NameGate::judge() {
  std::unique_lock lock(mutex_);
  std::erase_if(verdicts_, [](const auto& entry) {
    return !entry.second.wanted && Clock::now() - entry.second.given_at > kVerdictMemory;
  });
  for (auto& [claim, verdict] : verdicts_) {  // Only this thread erases any.
    if (!verdict.wanted) continue;
    bool holds = verdict.holds.value_or(true);
    if (Clock::now() >= blind_until_) {
      lock.unlock();
      const Result<bool> answer = agent_.has_name(claim.first, claim.second);
      lock.lock();
      holds = answer.value_or(holds);
      if (!answer) blind_until_ = Clock::now() + kVerdictMemory;
    }
    verdict = {holds, Clock::now()};
  }
  return 1s;
}

}  // namespace microtome::cluster
