#include "flow/spread.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "flow/trial.h"

namespace microtome::flow {
namespace {

constexpr std::size_t kManyHolders = 64;

// A crowd that wants less from one holder is left there, unless the client already waits. In credit.
constexpr double kBearableBytesPerS = 128e6;
constexpr Duration kSlowAsk = 40ms;
constexpr Duration kPayback = 500ms;  // An extent stays in a moving plane for about twice as long.
constexpr double kAtOnce = 12;  // A loan that pays so many times in kPayback does so well within a frame.
constexpr double kAtOnceInTeam = 5;  // Each team borrows for itself, so it too needs viewers: about 40.
constexpr double kToldPaybacks = 8;  // In all, if the crowd has said how large it is: about 56 viewers.
// In credit, for each node and jump. A cluster that would need more is so small that its holders are even.
constexpr std::size_t kMostLoansEach = 16 * kMiB;
constexpr double kLeastCrowd = 80;   // Asks a second: about six viewers.
constexpr double kLeastClass = 200;  // The same, of a crowd that is worth reading from every holder's disks.
constexpr double kFrames = 15;       // The asks that one viewer makes in a second.
constexpr double kSharedCredit = 0.25;
constexpr double kHysteresis = 2;
constexpr double kMaxCredit = 5;
constexpr Duration kLongestRest = 5s;

std::size_t divide_up(std::size_t total, std::size_t parts) { return (total + parts - 1) / parts; }

// The popularity at which the answers from an extent outweigh its transfer within kPayback.
double break_even(const Job& job) {
  return static_cast<double>(job.loan_cost) / static_cast<double>(job.answer_cost) * (1s / kPayback);
}

double told_popularity(const Job& job) { return kFrames * job.audience; }

}  // namespace

void Spread::set_members(std::span<const NodeId> nodes) {
  members_.assign(nodes.begin(), nodes.end());
  std::ranges::sort(members_);
}

bool Spread::may_spread(const Job& job) const {
  return job.loan_cost > 0 && !job.order.background && members_.size() > kFewMembers;
}

// Where steering has many holders to use, a jump's loans do more harm than good unless they pay at once.
bool Spread::is_steerable(const Job& job) const {
  return job.nodes().size() > std::min(members_.size() / 2, kManyHolders);
}

// A small job could have many teams, but a caching node borrows only if it sees several viewers.
std::size_t Spread::teams_for(const Job& job) const {
  const std::size_t teams = count_teams(members_.size(), job.stats.extents);
  if (job.audience <= 1) return teams;
  const auto filled = static_cast<std::size_t>(told_popularity(job) / kLeastCrowd);
  return std::clamp(std::bit_floor(filled), count_teams(members_.size()), teams);
}

// It depends on nothing that a client has measured, so a whole class agrees.
bool Spread::is_declared_hot(const Job& job) const {
  const std::size_t teams = teams_for(job);
  const double least = std::max(kLeastCrowd * static_cast<double>(teams), kToldPaybacks * break_even(job));
  return told_popularity(job) >= least &&
         job.stats.extents * teams * job.loan_cost <= kMostLoansEach * members_.size();
}

std::uint32_t Spread::decline_from(const Job& job, const Peer& holder, std::size_t extents, Duration waited,
                                   Time now) const {
  if (!may_spread(job)) return 0;
  // A deal helps only a holder that has far more of the crowd's work than the deal would give it.
  const std::size_t teams = teams_for(job);
  if (2 * extents * teams < 3 * divide_up(job.stats.extents * teams, members_.size())) return 0;
  const double paybacks = is_steerable(job) ? (TRIAL(PAY, 0) > 0 ? std::max(TRIAL(PAY, 0), kHysteresis * teams) : std::max(kAtOnce, kAtOnceInTeam * static_cast<double>(teams)))
                                            : kHysteresis * static_cast<double>(teams);
  const bool strained = holder.weight < 1 || std::max(waited, peers_.usual_wait()) > kSlowAsk;
  const double bearable = strained ? 0 : kBearableBytesPerS / static_cast<double>(extents * job.answer_cost);
  // Loans that pay at once in every team do no harm on any link, and the links may be slow.
  const double cheap = kAtOnce * static_cast<double>(teams) * break_even(job);
  // Once all of a class share the holders, each of those sees only half of it. The rest is for chance.
  const bool halved = is_shared(job, now) && shared_.contains(job.order.nonce) &&
                      shared_.at(job.order.nonce).credit > kMaxCredit - 1;
  const double seen = halved ? TRIAL(SEEN, 0.7) : 1;
  const double least = kLeastCrowd * static_cast<double>(job.audience > 1 ? teams : 1);
  return static_cast<std::uint32_t>(
      std::max({std::min(bearable, cheap), least, seen * paybacks * break_even(job)}));
}

std::uint32_t Spread::borrow_from(const Job& job, bool seen) {
  return static_cast<std::uint32_t>(std::max(break_even(job) / (seen || job.audience > 1 ? 8 : 2), 1.0));
}

Spread::Heat& Spread::heat_of(Heats& heats, const Job& job, Time now) {
  boost::unordered::erase_if(heats,
                             [&](const auto& entry) { return now - entry.second.used_at > kLongestRest; });
  return heats[job.order.nonce];
}

void Spread::on_crowd(const Job& job, Time now) { heat_of(hot_, job, now) = {kMaxCredit, now}; }

// Sharing a striped copy would cost a message for each stripe.
void Spread::on_held_ask(const Job& job, std::size_t extents, std::uint32_t popularity, Time now) {
  const bool crowded = popularity >= kLeastClass / (is_shared(job, now) ? 2 * kHysteresis : 1);
  if (job.striped || !may_spread(job) || (!crowded && !shared_.contains(job.order.nonce))) return;
  Heat& heat = heat_of(shared_, job, now);
  const double part = static_cast<double>(extents) / job.stats.extents;
  heat = {std::clamp(heat.credit + (crowded ? part : -part), 0.0, kMaxCredit), now};
}

bool Spread::is_shared(const Job& job, Time now) const {
  if (may_spread(job) && !job.striped && told_popularity(job) >= kLeastClass) return true;
  const auto found = may_spread(job) ? shared_.find(job.order.nonce) : shared_.end();
  return found != shared_.end() && found->second.credit > kSharedCredit &&
         now - found->second.used_at <= kLongestRest;
}

void Spread::on_cached_ask(const Job& job, std::size_t extents, std::uint32_t popularity, Time now) {
  const auto found = hot_.find(job.order.nonce);
  if (found == hot_.end()) return;
  const auto teams = static_cast<double>(teams_for(job));
  const double paybacks = is_steerable(job) ? (TRIAL(PAY, 0) > 0 ? std::max(1.0, TRIAL(PAY, 0) / teams / kHysteresis) : kAtOnceInTeam / kHysteresis) : 1;
  const bool crowded = popularity >= std::max(paybacks * break_even(job), kLeastCrowd / kHysteresis / teams);
  const double part = static_cast<double>(extents) / job.stats.extents;
  found->second = {std::min(kMaxCredit, found->second.credit + (crowded ? part : -part)), now};
}

bool Spread::is_hot(const Job& job, Time now) {
  if (!may_spread(job) || job.stats.extents == 0) return false;
  if (is_declared_hot(job)) return true;
  const auto found = hot_.find(job.order.nonce);
  if (found == hot_.end()) return false;
  if (found->second.credit > 0 && now - found->second.used_at <= kLongestRest) return true;
  hot_.erase(found);
  return false;
}

std::unique_ptr<Deal> Spread::deal(const Job& job, JobId id, Time now) {
  // A client keeps to one of the largest teams, so that it needs fewer connections, and its small jobs go to
  // the parts of that in turn. A gateway stands for many viewers, so it goes round all teams.
  const std::size_t teams = teams_for(job);
  const std::size_t stride = job.order.caller ? 1 : count_teams(members_.size());
  return std::make_unique<Deal>(peers_, members_, teams, seed_ + (id * stride % teams), job.order.nonce, now);
}

}  // namespace microtome::flow
