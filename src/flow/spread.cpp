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
double knob(const char* n, double d) { return getenv(n) ? atof(getenv(n)) : d; }
const std::size_t kMaxTeam = knob("TEAM", 64);
constexpr std::size_t kLeastExtentsEach = 2;  // With fewer, a deal cannot be even.
const float kMaxLoad = knob("LOAD", 1.15);             // Of a caching node, over the team's mean.
constexpr std::size_t kHashedTries = 8;

// A crowd that wants less from one holder is left there, unless the client already waits. In credit.
constexpr double kBearableBytesPerS = 128e6;
constexpr Duration kSlowAsk = 40ms;
constexpr double kPaybackS = 0.5;   // An extent stays in a moving plane for about twice as long.
const double kFramesInPayback = knob("FR", 8);
constexpr Duration kLateAsk = 120ms;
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

Deal::Deal(std::uint64_t salt, std::vector<Peer*> team, std::span<const ExtentId> extents, std::span<const Token> tokens)
    : salt_(salt), team_(std::move(team)) {
  MT_CHECK(!team_.empty() && team_.size() < kNoSeat && extents.size() == tokens.size());
  static const bool kWeights = knob("W", 0);
  float shares = 0;
  for (const Peer* peer : team_) shares += room_.emplace_back(peer->down ? 0 : kWeights ? peer->share() : peer->share() > 0);
  for (float& room : room_) room *= kMaxLoad * static_cast<float>(extents.size()) / std::max(shares, 1.0F);

  for (std::size_t index = 0; index < extents.size(); ++index) {
    const Holders& holders = tokens[index].holders;
    const std::uint64_t key = key_of(holders);
    ++piles_.try_emplace(key, key, holders).first->second.lots[lot_of(extents[index], holders)].extents;
  }
  std::vector<Pile*> piles;
  for (auto& [key, pile] : piles_) piles.push_back(&pile);
  std::ranges::sort(piles, {}, &Pile::key);

  for (Pile* pile : piles) {
    for (const NodeId holder : pile->holders) {
      const Seat seat = seat_of(holder);
      if (seat == kNoSeat) continue;
      for (Lot& lot : pile->lots) {
        if (lot.seat == kNoSeat && has_room(seat, lot.extents)) give(lot, seat);
      }
    }
  }
  for (Pile* pile : piles) {
    for (std::size_t number = 0; number < lots_for(pile->holders.size()); ++number) {
      if (Lot& lot = pile->lots[number]; lot.seat == kNoSeat) give(lot, hashed_seat(pile->holders, number, lot.extents));
    }
  }
}

std::size_t Deal::lot_of(ExtentId extent, const Holders& holders) {
  return (mix64(~std::uint64_t{extent}) >> 32) * lots_for(holders.size()) >> 32;
}

std::size_t Deal::lender_of(ExtentId extent, const Holders& holders) {
  return divide_up(lot_of(extent, holders), kStripes);
}

std::uint64_t Deal::key_of(const Holders& holders) const {
  std::uint64_t key = salt_;
  for (const NodeId holder : holders) key = mix64(key + holder);
  return key;
}

bool Deal::has_room(Seat seat, std::uint32_t extents) const { return 2 * room_[seat] > static_cast<float>(std::max(extents, 1U) - 1); }

Deal::Seat Deal::seat_of(NodeId node) const {
  const auto found = std::ranges::lower_bound(team_, node, {}, &Peer::id);
  return found != team_.end() && (*found)->id == node ? static_cast<Seat>(found - team_.begin()) : kNoSeat;
}

// What one node lends of a unit tries the same seats in the same order. So loans are few and large, and nodes
// need few connections to one another.
Deal::Seat Deal::hashed_seat(const Holders& holders, std::size_t lot, std::uint32_t extents) const {
  std::uint64_t hash = mix64(salt_ + holders[0]) + holders[divide_up(lot, kStripes)];
  for (std::size_t tried = 0; tried < kHashedTries + team_.size(); ++tried) {
    hash = tried < kHashedTries ? mix64(hash) : hash + 1;
    if (const auto seat = static_cast<Seat>(hash % team_.size()); has_room(seat, extents)) return seat;
  }
  return kNoSeat;
}

void Deal::give(Lot& lot, Seat seat) {
  lot.seat = seat;
  if (seat != kNoSeat) room_[seat] -= static_cast<float>(lot.extents);
}

Peer* Deal::node_for(ExtentId extent, const Holders& holders) const {
  const auto pile = piles_.find(key_of(holders));
  Seat seat = kNoSeat;
  if (pile != piles_.end()) {
    seat = pile->second.lots[lot_of(extent, holders)].seat;
  } else {
    for (Place place = 0; place < holders.size() && seat == kNoSeat; ++place) seat = seat_of(holders[place]);
    if (seat == kNoSeat) seat = hashed_seat(holders, lot_of(extent, holders), 0);
  }
  return seat == kNoSeat || team_[seat]->down || team_[seat]->share() == 0 ? nullptr : team_[seat];
}

void Spread::set_members(std::span<const NodeId> nodes) {
  members_.assign(nodes.begin(), nodes.end());
  std::ranges::sort(members_);
}

bool Spread::may_spread(const Job& job) const {
  return job.loan_cost > 0 && !job.order.background && members_.size() > kFewMembers;
}

// A power of two, so that jobs of about one size agree on it.
std::size_t Spread::teams_for(std::size_t extents) const {
  const std::size_t largest = std::clamp(extents / kLeastExtentsEach, 1UZ, kMaxTeam);
  return std::min(std::bit_ceil(divide_up(members_.size(), largest)), std::bit_floor(members_.size()));
}

std::uint32_t Spread::decline_from(const Job& job, const Peer& holder, std::size_t extents,
                                   Duration waited, Time now) const {
  if (!may_spread(job)) return 0;
  // A deal helps only a holder that has far more of the crowd's work than the deal would give it.
  const std::size_t teams = teams_for(job.stats.extents);
  if (2 * extents * teams < 3 * divide_up(job.stats.extents * teams, members_.size())) return 0;
  // Loans that take long to pay are for a crowd that is late although steering has spared this holder.
  const bool overwhelmed = holder.weight < 1 && (waited > kLateAsk || job.pacer->congested(now));
  const double paybacks = std::max(overwhelmed ? kHysteresis : kFramesInPayback, static_cast<double>(teams));
  const bool slow = holder.weight < 1 || std::max(waited, peers_.usual_wait()) > kSlowAsk;
  const double bearable = slow ? 0 : kBearableBytesPerS / static_cast<double>(extents * job.answer_cost);
  return static_cast<std::uint32_t>(std::max({bearable, kLeastCrowd, paybacks * break_even(job)}));
}

std::uint32_t Spread::borrow_from(const Job& job) const {
  static const double k = knob("BOR", 1);
  const auto teams = static_cast<double>(teams_for(job.stats.extents));
  return static_cast<std::uint32_t>(k * break_even(job) / std::min(teams, kHysteresis)); }

void Spread::on_crowd(const Job& job, Time now) {
  boost::unordered::erase_if(hot_,
                             [&](const auto& entry) { return now - entry.second.used_at > kLongestRest; });
  hot_[job.order.nonce] = {kMaxCredit, now};
}

void Spread::on_cached_ask(const Job& job, std::size_t extents, std::uint32_t popularity, Time now) {
  const auto found = hot_.find(job.order.nonce);
  if (found == hot_.end()) return;
  const auto teams = static_cast<double>(teams_for(job.stats.extents));
  const bool crowded = popularity >= std::max<double>(borrow_from(job), kLeastCrowd / kHysteresis / teams);
  const double part = static_cast<double>(extents) / job.stats.extents;
  found->second = {std::min(kMaxCredit, found->second.credit + (crowded ? part : -part)), now};
}

std::unique_ptr<Deal> Spread::deal(const Job& job, JobId id, std::span<const ExtentId> extents, std::span<const Token> tokens, Time now) {
  const auto found = may_spread(job) ? hot_.find(job.order.nonce) : hot_.end();
  if (found == hot_.end() || job.stats.extents == 0) return nullptr;
  if (found->second.credit <= 0 || now - found->second.used_at > kLongestRest) {
    hot_.erase(found);
    return nullptr;
  }
  // A client keeps to one of the largest teams, so that it needs fewer connections, and its small jobs go to
  // the parts of that in turn. A gateway stands for many viewers, so it goes round all teams.
  const std::size_t teams = teams_for(job.stats.extents);
  const std::size_t stride = job.order.caller ? 1 : teams_for(kMaxTeam * kLeastExtentsEach);
  std::vector<Peer*> team;
  for (std::size_t at = (seed_ + (id * stride)) % teams; at < members_.size(); at += teams) {
    Peer& peer = *team.emplace_back(&peers_[members_[at]]);
    peer.bystander |= !std::ranges::binary_search(job.nodes(), peer.id);
  }
  return std::make_unique<Deal>(job.order.nonce, std::move(team), extents, tokens);
}

}  // namespace microtome::flow
