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

Result<> NameGate::check(const wire::Principal& who, Time connected_at, std::string_view name, VersionId id) {
  const auto own = agent_.name_of(id, connected_at);
  const bool vouched = own && who.may_touch(*own);
  const Claim claim(vouched ? *own : name, id);
  const std::scoped_lock lock(mutex_);
  if (vouched) {
    if (!reviewed_.contains(claim) && unreviewed_.insert(claim).second) ticker_.hurry();
    return {};
  }
  if (verdicts_.size() < kMostClaims || verdicts_.contains(claim)) {
    Verdict& verdict = verdicts_[claim];
    const bool holds = verdict.holds.value_or(false);
    const bool fresh = Clock::now() - verdict.given_at < (holds ? kConsentLife : kRefusalLife);
    if (!fresh && !std::exchange(verdict.wanted, true)) ticker_.hurry();
    if (holds) return {};
    if (fresh && verdict.holds)
      return fail(Code::not_found, "that version of {} was renamed, removed or replaced", dump(name));
  }
  return fail(Code::overloaded, "the node is asking the catalog about {}", dump(name));
}

Duration NameGate::judge() {
  std::unique_lock lock(mutex_);
  std::erase_if(verdicts_, [](const auto& entry) {
    return !entry.second.wanted && Clock::now() - entry.second.given_at > kVerdictMemory;
  });
  std::erase_if(reviewed_, [](const auto& entry) { return Clock::now() > entry.second; });
  std::set<Claim> claims = std::exchange(unreviewed_, {});
  for (const auto& [claim, verdict] : verdicts_) {
    if (verdict.wanted) claims.insert(claim);
  }
  if (claims.empty()) return 1s;
  for (const Claim& claim : claims) reviewed_[claim] = Clock::now() + kVerdictMemory;
  lock.unlock();
  const std::set<std::string> vacant = agent_.review(claims);
  lock.lock();
  for (auto& [claim, verdict] : verdicts_) {  // Only this thread erases any.
    if (!verdict.wanted || !claims.contains(claim)) continue;
    const std::optional<bool> before = verdict.holds;
    lock.unlock();
    const std::optional<bool> holds = decide(claim, before, vacant.contains(claim.first));
    lock.lock();
    verdict = {holds, Clock::now()};
  }
  return 1s;
}

// It gives no verdict where the node's record vouches, since that would outlast the record.
std::optional<bool> NameGate::decide(const Claim& claim, std::optional<bool> before, bool vacant) {
  const auto& [name, id] = claim;
  if (agent_.name_of(id, Clock::now()) == name) return std::nullopt;
  if (Clock::now() >= blind_until_) {
    if (const Result<bool> answer = agent_.has_name(name, id)) return *answer;
    blind_until_ = Clock::now() + kVerdictMemory;
  }
  if (agent_.has_record(id)) return before;
  return vacant ? std::nullopt : std::optional(before.value_or(true));
}

}  // namespace microtome::cluster
