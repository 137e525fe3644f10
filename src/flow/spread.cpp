#include "flow/spread.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/result.h"

namespace microtome::flow {
namespace {

// In a cluster of so few nodes, the holders of one unit are nearly all of them, and steering is enough.
constexpr std::size_t kFewMembers = 8;
// A larger team costs each job more asks, and more teams cost the holders more loans.
constexpr std::size_t kMaxTeam = 256;
constexpr std::size_t kLeastExtentsEach = 2;  // With fewer, a deal cannot be even.
constexpr double kMaxLoad = 1.25;             // Of a caching node, over the team's mean.
constexpr std::size_t kLeastWidth = 8;
constexpr std::size_t kOverlap = 3;  // A caching node borrows from at least so many holders.
constexpr std::uint32_t kHashedTries = 3;

// A crowd that wants less from one holder is left there, unless the client already waits. In credit.
constexpr double kBearableBytesPerS = 128e6;
constexpr Duration kSlowAsk = 40ms;
constexpr double kPaybackS = 0.5;   // An extent stays in a moving plane for about twice as long.
constexpr double kLeastCrowd = 80;  // Asks a second: about six viewers.
constexpr double kHysteresis = 2;
constexpr double kMaxCredit = 5;
constexpr Duration kLongestRest = 5s;

std::size_t divide_up(std::size_t total, std::size_t parts) { return (total + parts - 1) / parts; }

// The popularity at which the answers from an extent outweigh its transfer within kPaybackS.
double break_even(const Job& job) {
  return static_cast<double>(job.loan_cost) / static_cast<double>(job.answer_cost) / kPaybackS;
}

}  // namespace

Deal::Deal(const Job& job, std::vector<Peer*> team)
    : salt_(job.order.nonce), holders_(job.nodes()), team_(std::move(team)), loads_(team_.size()) {
  MT_CHECK(!team_.empty() && !holders_.empty());
  double shares = 0;
  for (const Peer* peer : team_) shares += peer->down ? 0 : peer->share();
  max_load_ = static_cast<std::uint32_t>(std::ceil(kMaxLoad * job.stats.extents / std::max(shares, 1.0)));
  width_ = std::min(team_.size(), std::max(kLeastWidth, kOverlap * team_.size() / holders_.size()));
}

// A unit's first copy is on one node, and each later copy is striped over about six.
std::size_t Deal::lender_of(ExtentId extent, const Holders& holders) {
  constexpr std::size_t kStripes = 6;
  return divide_up(mix64(~std::uint64_t{extent}) % (1 + (kStripes * (holders.size() - 1))), kStripes);
}

// The team is the version's holders. An extent goes to whichever of its own has least of this job so far.
std::optional<std::size_t> Deal::find(ExtentId /*extent*/, const Holders& holders,
                                      std::uint32_t /*max_load*/) const {
  std::optional<std::size_t> best;
  const auto burden = [&](std::size_t at) { return static_cast<float>(loads_[at] + 1) / team_[at]->share(); };
  for (const NodeId holder : holders) {
    const std::size_t at = std::ranges::lower_bound(holders_, holder) - holders_.begin();
    if (!team_[at]->down && team_[at]->share() > 0 && (!best || burden(at) < burden(*best))) best = at;
  }
  return best;
}

Peer* Deal::take(ExtentId extent, const Holders& holders) {
  const std::optional<std::size_t> at = find(extent, holders, max_load_);
  if (!at) return nullptr;
  ++loads_[*at];
  return team_[*at];
}

Peer* Deal::foresee(ExtentId extent, const Holders& holders) const {
  const std::optional<std::size_t> at = find(extent, holders, UINT32_MAX);
  return at ? team_[*at] : nullptr;
}

void Spread::set_members(std::span<const NodeId> nodes) {
  members_.assign(nodes.begin(), nodes.end());
  std::ranges::sort(members_);
}

bool Spread::may_spread(const Job& job) const {
  return job.loan_cost > 0 && !job.order.background && members_.size() > kFewMembers;
}

std::size_t Spread::teams_for(std::size_t /*extents*/) const { return 1; }

std::uint32_t Spread::decline_from(const Job& job, const Peer& holder, std::size_t extents) const {
  if (!may_spread(job)) return 0;
  // A deal helps only a holder that has far more of the crowd's work than the deal would give it.
  const std::size_t teams = teams_for(job.stats.extents);
  if (2 * extents * teams < 3 * divide_up(job.stats.extents * teams, members_.size())) return 0;
  const bool strained = holder.weight < 1 || peers_.usual_wait() > kSlowAsk;
  const double bearable = strained ? 0 : kBearableBytesPerS / static_cast<double>(extents * job.answer_cost);
  return static_cast<std::uint32_t>(
      std::max({bearable, kLeastCrowd, kHysteresis * static_cast<double>(teams) * break_even(job)}));
}

std::uint32_t Spread::borrow_from(const Job& job) { return static_cast<std::uint32_t>(break_even(job)); }

void Spread::on_crowd(const Job& job, Time now) {
  boost::unordered::erase_if(hot_,
                             [&](const auto& entry) { return now - entry.second.used_at > kLongestRest; });
  hot_[job.order.nonce] = {kMaxCredit, now};
}

void Spread::on_cached_ask(const Job& job, std::size_t extents, std::uint32_t popularity, Time now) {
  const auto found = hot_.find(job.order.nonce);
  if (found == hot_.end()) return;
  const auto teams = static_cast<double>(teams_for(job.stats.extents));
  const bool crowded = popularity >= std::max(break_even(job), kLeastCrowd / kHysteresis / teams);
  const double part = static_cast<double>(extents) / job.stats.extents;
  found->second = {std::min(kMaxCredit, found->second.credit + (crowded ? part : -part)), now};
}

std::unique_ptr<Deal> Spread::deal(const Job& job, JobId /*id*/, Time now) {
  const auto found = may_spread(job) ? hot_.find(job.order.nonce) : hot_.end();
  if (found == hot_.end() || job.stats.extents == 0) return nullptr;
  if (found->second.credit <= 0 || now - found->second.used_at > kLongestRest) {
    hot_.erase(found);
    return nullptr;
  }
  std::vector<Peer*> team;
  for (const NodeId holder : job.nodes()) team.push_back(&peers_[holder]);
  return std::make_unique<Deal>(job, std::move(team));
}

}  // namespace microtome::flow
