#include "flow/spread.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/result.h"
#include "base/trial.h"

namespace microtome::flow {
namespace {

// In a cluster of so few nodes, the holders of one unit are nearly all of them, and steering is enough.
constexpr std::size_t kFewMembers = 8;
// A larger team costs each job more messages, and more teams cost the holders more loans. A slice of a huge
// scan asks about as many holders.
constexpr std::size_t kMaxTeam = 64;
constexpr std::size_t kLeastExtentsEach = 2;  // With fewer, a deal cannot be even.
constexpr float kMaxLoad = 1.15F;             // Of a node, over the team's mean.
constexpr float kWeak = 0.5F;  // Below this share a node gives up lots. Noise alone seldom takes it so low.
// A node that lends more than the first of these times the cluster's mean cuts less, and from the second
// nothing.
constexpr float kFairLending = 1.5F;
constexpr float kFullLending = 3.5F;
constexpr float kMostSpared = 0.1F;  // Of a team's capacity.
constexpr std::size_t kHashedTries = 8;

// A crowd that wants less from one holder is left there, unless the client already waits. In credit.
constexpr double kBearableBytesPerS = 128e6;
constexpr Duration kSlowAsk = 40ms;
constexpr Duration kPayback = 500ms;  // An extent stays in a moving plane for about twice as long.
constexpr double kAtOnce = 12;  // A loan that pays so many times in kPayback does so well within a frame.
constexpr double kAtOnceInTeam = 5;  // Each team borrows for itself, so it too needs viewers: about 40.
constexpr double kLeastCrowd = 80;   // Asks a second: about six viewers.
constexpr double kLeastClass = 200;  // The same, of a crowd that is worth reading from every holder's disks.
constexpr double kSharedCredit = 0.25;
constexpr double kHysteresis = 2;
constexpr double kMaxCredit = 5;
constexpr Duration kLongestRest = 5s;

std::size_t divide_up(std::size_t total, std::size_t parts) { return (total + parts - 1) / parts; }

// The popularity at which the answers from an extent outweigh its transfer within kPayback.
double break_even(const Job& job) {
  return static_cast<double>(job.loan_cost) / static_cast<double>(job.answer_cost) * (1s / kPayback);
}

}  // namespace

Deal::Deal(std::uint64_t salt, std::vector<Peer*> team, std::size_t teams, bool striped,
           std::span<const ExtentId> extents, std::span<const Token> tokens, const Sharing* sharing, float level)
    : salt_(salt), striped_(striped), spills_(sharing != nullptr), team_(std::move(team)) {
  MT_CHECK(!team_.empty() && team_.size() < kNoSeat && extents.size() == tokens.size());
  std::size_t dealt = 0;
  for (std::size_t index = 0; index < extents.size(); ++index) {
    const Holders& holders = tokens[index].holders;
    if (tokens[index].cube || (sharing != nullptr && sharing->keeps(extents[index], holders))) continue;
    ++dealt;
    const std::uint64_t key = key_of(holders);
    ++piles_.try_emplace(key, key, holders).first->second.lots[lot_of(extents[index], holders)].extents;
  }
  std::vector<Pile*> piles;
  for (auto& [key, pile] : piles_) piles.push_back(&pile);
  std::ranges::sort(piles, {}, &Pile::key);
  choose_lenders(piles);
  sharing != nullptr ? leave_room(*sharing, level, dealt, teams) : share_room(dealt, teams);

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
      if (Lot& lot = pile->lots[number]; lot.seat == kNoSeat)
        give(lot, hashed_seat(pile->holders, number, lot.extents));
    }
  }
}

// A node with several of the plane's whole cubes would lend far more than others, so its partners take lots
// from it. Stripes are even enough.
void Deal::choose_lenders(std::span<Pile* const> piles) {
  boost::unordered_flat_map<NodeId, std::uint32_t> lent;
  for (Pile* pile : piles) {
    for (std::size_t number = 0; number < lots_for(pile->holders.size()); ++number) {
      Lot& lot = pile->lots[number];
      lot.lender = lender_of_lot(number);
      if (!striped_) lent[pile->holders[lot.lender]] += lot.extents;
    }
  }
  if (striped_) return;
  const auto lent_by = [&](NodeId node) { return lent.at(node); };
  for (std::size_t turn = 0; turn < 2 * piles.size(); ++turn) {
    Pile* pile = piles[turn % piles.size()];
    for (Lot& lot : std::span(pile->lots).first(lots_for(pile->holders.size()))) {
      const NodeId least = std::ranges::min(pile->holders, {}, lent_by);
      const std::uint32_t extents = lot.extents;
      if (lent_by(least) + extents >= lent_by(pile->holders[lot.lender])) continue;
      lent.at(pile->holders[lot.lender]) -= extents;
      lent.at(least) += extents;
      lot.lender = pile->holders.index_of(least);
    }
  }
}

// After a jump, every slice waits for the links of the nodes that lend most.
void Deal::share_room(std::size_t extents, std::size_t teams) {
  const auto seats = static_cast<float>(team_.size());
  const float mean = static_cast<float>(extents) / seats;
  std::vector<float> lent(team_.size());
  for (const auto& [key, pile] : piles_) {
    for (Place place = 0; place < pile.holders.size(); ++place) {
      std::uint32_t count = 0;
      for (const Lot& lot : pile.lots) count += lot.lender == place ? lot.extents : 0;
      if (const Seat seat = seat_of(pile.holders[place]); seat != kNoSeat)
        lent[seat] += static_cast<float>(count * teams) / mean;
    }
  }
  const auto spared = [](float part) {
    return std::clamp((part - kFairLending) / (kFullLending - kFairLending), 0.0F, 1.0F);
  };
  float wanted = 0;
  for (const float part : lent) wanted += spared(part);
  const float granted = kMostSpared * seats / std::max(wanted, kMostSpared * seats);
  const float full_room = kMaxLoad * mean * seats / (seats - (granted * wanted));
  for (const float part : lent) room_.push_back(full_room * (1 - (granted * spared(part))));
}

void Deal::leave_room(const Sharing& sharing, float level, std::size_t extents, std::size_t teams) {
  std::vector<float> loads;
  for (const Peer* peer : team_) loads.push_back(sharing.load_of(peer->id));
  for (const auto& [key, pile] : piles_) {
    for (const Lot& lot : pile.lots) {
      if (const Seat seat = seat_of(pile.holders[lot.lender]); seat != kNoSeat && lot.extents > 0)
        loads[seat] += static_cast<float>(TRIAL(LENDSEAT, 0.3) * lot.extents);
    }
  }
  for (float total = -1; total < kMaxLoad * static_cast<float>(extents); level *= 1.05F) {
    room_.clear();
    total = 0;
    for (const float load : loads) total += room_.emplace_back(std::max(level - load, 0.0F) * static_cast<float>(teams));
  }
}

std::size_t Deal::lots_for(std::size_t holders) const {
  return striped_ ? 1 + (kStripes * (holders - 1)) : kLotsOfCopy * holders;
}

std::size_t Deal::lot_of(ExtentId extent, const Holders& holders) const {
  return (mix64(~std::uint64_t{extent}) >> 32) * lots_for(holders.size()) >> 32;
}

Place Deal::lender_of_lot(std::size_t lot) const {
  return striped_ ? divide_up(lot, kStripes) : lot / kLotsOfCopy;
}

Place Deal::lender_of(ExtentId extent, const Holders& holders) const {
  const std::size_t lot = lot_of(extent, holders);
  const auto pile = piles_.find(key_of(holders));
  return pile != piles_.end() ? pile->second.lots[lot].lender : lender_of_lot(lot);
}

std::uint64_t Deal::key_of(const Holders& holders) const {
  std::uint64_t key = salt_;
  for (const NodeId holder : holders) key = mix64(key + holder);
  return key;
}

bool Deal::has_room(Seat seat, std::uint32_t extents) const {
  return 2 * room_[seat] > static_cast<float>(std::max(extents, 1U) - 1);
}

Deal::Seat Deal::seat_of(NodeId node) const {
  const auto found = std::ranges::lower_bound(team_, node, {}, &Peer::id);
  return found != team_.end() && (*found)->id == node ? static_cast<Seat>(found - team_.begin()) : kNoSeat;
}

// What one node lends of a unit tries the same seats in the same order. So loans are few and large, and nodes
// need few connections to one another. Half of a cube would overflow many seats, and clients would differ
// over which, so a whole copy is dealt in quarters.
Deal::Seat Deal::hashed_seat(const Holders& holders, std::size_t lot, std::uint32_t extents) const {
  std::uint64_t hash = mix64(salt_ + holders[0]) + holders[lender_of_lot(lot)];
  if (spills_ && TRIAL(GROUP, 1) == 1) hash = key_of(holders);
  else if (spills_ && TRIAL(GROUP, 1) == 2) hash = key_of(holders) + lender_of_lot(lot);
  else if (!striped_) hash = mix64(hash) + (lot % kLotsOfCopy / 2);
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

Deal::Seat Deal::dealt_seat(const Holders& holders, std::size_t lot) const {
  if (const auto pile = piles_.find(key_of(holders)); pile != piles_.end())
    return pile->second.lots[lot].seat;
  for (const NodeId holder : holders) {
    if (const Seat seat = seat_of(holder); seat != kNoSeat) return seat;
  }
  return hashed_seat(holders, lot, 0);
}

// Clients differ over which nodes are weak. That moves only those nodes' lots, and all to the same
// substitutes.
Peer* Deal::node_for(ExtentId extent, const Holders& holders) const {
  const std::size_t lot = lot_of(extent, holders);
  std::size_t seat = dealt_seat(holders, lot);
  std::uint64_t hash = key_of(holders) + lot;
  for (std::size_t tried = 0; tried < kHashedTries; ++tried, seat = (hash >> 8) % team_.size()) {
    hash = mix64(hash);
    if (seat == kNoSeat || team_[seat]->down) continue;
    if (static_cast<float>(hash % 256) / 256 * kWeak < team_[seat]->share()) return team_[seat];
  }
  return nullptr;
}

void Spread::set_members(std::span<const NodeId> nodes) {
  members_.assign(nodes.begin(), nodes.end());
  std::ranges::sort(members_);
}

bool Spread::may_spread(const Job& job) const {
  return job.loan_cost > 0 && !job.order.background && members_.size() > kFewMembers;
}

// Where steering has many holders to use, a jump's loans do more harm than good unless they pay at once.
bool Spread::is_steerable(const Job& job) const {
  return job.nodes().size() > std::min(members_.size() / 2, kMaxTeam);
}

// A power of two, so that jobs of about one size agree on it.
std::size_t Spread::teams_for(std::size_t extents) const {
  const std::size_t largest = std::clamp(extents / kLeastExtentsEach, 1UZ, kMaxTeam);
  return std::min(std::bit_ceil(divide_up(members_.size(), largest)), std::bit_floor(members_.size()));
}

std::size_t Spread::teams_of(const Job& job) const {
  const std::size_t teams = teams_for(job.stats.extents);
  if (job.striped || !is_steerable(job) || TRIAL(SPILL, 1) == 0) return teams;
  return std::max<std::size_t>(teams * TRIAL(TEAMS, 2) / 4, 1);
}

std::optional<float> Spread::room_for(const Job& job, Time now) {
  if (!may_spread(job) || job.stats.extents == 0) return {};
  const double even = TRIAL(CAP, 1.5) * job.stats.extents / static_cast<double>(members_.size());
  if (is_hot(job, now)) return even;
  const double asks = 15.0 * job.audience * TRIAL(BELIEVE, 1);
  if (asks < kLeastCrowd) return is_shared(job, now) ? std::optional(INFINITY) : std::nullopt;
  if (asks >= kAtOnce * static_cast<double>(teams_of(job)) * break_even(job)) return even;
  if (asks < kLeastClass) return {};
  return std::max(even, TRIAL(BEAR, 1.5) * kBearableBytesPerS / asks / static_cast<double>(job.answer_cost));
}

std::uint32_t Spread::decline_from(const Job& job, const Peer& holder, std::size_t extents, Duration waited,
                                   Time now) const {
  if (!may_spread(job)) return 0;
  // A deal helps only a holder that has far more of the crowd's work than the deal would give it.
  const std::size_t teams = teams_for(job.stats.extents);
  if (2 * extents * teams < 3 * divide_up(job.stats.extents * teams, members_.size())) return 0;
  const double paybacks = is_steerable(job) ? std::max(kAtOnce, kAtOnceInTeam * static_cast<double>(teams))
                                            : kHysteresis * static_cast<double>(teams);
  const bool strained = holder.weight < 1 || std::max(waited, peers_.usual_wait()) > kSlowAsk;
  const double bearable = strained ? 0 : kBearableBytesPerS / static_cast<double>(extents * job.answer_cost);
  // Once all of a class share the holders, each of those sees only half of it. The rest is for chance.
  const double seen = is_shared(job, now) && shared_.at(job.order.nonce).credit > kMaxCredit - 1 ? 0.7 : 1;
  return static_cast<std::uint32_t>(std::max({bearable, kLeastCrowd, seen * paybacks * break_even(job)}));
}

std::uint32_t Spread::borrow_from(const Job& job) { return static_cast<std::uint32_t>(break_even(job)); }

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
  const auto found = may_spread(job) ? shared_.find(job.order.nonce) : shared_.end();
  return found != shared_.end() && found->second.credit > kSharedCredit &&
         now - found->second.used_at <= kLongestRest;
}

void Spread::on_cached_ask(const Job& job, std::size_t extents, std::uint32_t popularity, Time now) {
  const auto found = hot_.find(job.order.nonce);
  if (found == hot_.end()) return;
  const auto teams = static_cast<double>(teams_of(job));
  const double paybacks = is_steerable(job) ? kAtOnceInTeam / kHysteresis : 1;
  const bool crowded = popularity >= std::max(paybacks * break_even(job), kLeastCrowd / kHysteresis / teams);
  const double part = static_cast<double>(extents) / job.stats.extents;
  found->second = {std::min(kMaxCredit, found->second.credit + (crowded ? part : -part)), now};
}

bool Spread::is_hot(const Job& job, Time now) {
  const auto found = may_spread(job) ? hot_.find(job.order.nonce) : hot_.end();
  if (found == hot_.end() || job.stats.extents == 0) return false;
  if (found->second.credit > 0 && now - found->second.used_at <= kLongestRest) return true;
  hot_.erase(found);
  return false;
}

std::unique_ptr<Deal> Spread::deal(const Job& job, JobId id, std::span<const ExtentId> extents,
                                   std::span<const Token> tokens, const Sharing* sharing, float room) {
  // A client keeps to one of the largest teams, so that it needs fewer connections, and its small jobs go to
  // the parts of that in turn. A gateway stands for many viewers, so it goes round all teams.
  const std::size_t teams = teams_of(job);
  const std::size_t stride = job.order.caller ? 1 : teams_for(kMaxTeam * kLeastExtentsEach);
  std::vector<Peer*> team;
  for (std::size_t at = (seed_ + (id * stride)) % teams; at < members_.size(); at += teams) {
    Peer& peer = *team.emplace_back(&peers_[members_[at]]);
    peer.bystander |= !std::ranges::binary_search(job.nodes(), peer.id);
  }
  return std::make_unique<Deal>(job.order.nonce, std::move(team), teams, job.striped, extents, tokens, sharing, room * TRIAL(SEAT, 0.85));
}

}  // namespace microtome::flow
