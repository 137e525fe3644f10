#include "flow/deal.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/result.h"

namespace microtome::flow {
namespace {

// A larger team costs each job more messages, and more teams cost more loans. A slice of a huge scan asks
// about as many holders.
constexpr std::size_t kMaxTeam = 64;
constexpr std::size_t kLeastExtentsEach = 2;  // With fewer, a deal is not even.
constexpr float kWeak = 0.5F;  // Below this share a node gives up work. Noise alone seldom takes it so low.
constexpr std::uint64_t kDraws = 256;
constexpr std::size_t kStripes = 6;
constexpr int kEveningRounds = 4;
constexpr float kLeastOdds = 0.1F;
constexpr int kMostRedraws = 8;
constexpr Duration kStale = 1s;  // What a node said so long ago may have changed.
constexpr Duration kRound = 6s;  // A slow machine mostly stays so for longer.
constexpr Duration kBetweenGreetings = 25ms;

float share_of(const Peer& peer) { return peer.down ? 0 : peer.share(); }

// The rest of a weak node's column has the same extents cached. Each client has one of those to turn to, or a
// column's one sound node would get the work of all.
Peer* choose(Peers& peers, std::span<const NodeId> column, std::size_t team, std::uint64_t hash) {
  const float needed = static_cast<float>(hash % kDraws) / kDraws * kWeak;
  Peer* best = &peers[column[team]];
  const std::size_t others = column.size() - 1;
  if (others == 0) return share_of(*best) > needed ? best : nullptr;
  for (std::size_t tried = 0; tried < others && (tried == 0 || share_of(*best) == 0); ++tried) {
    Peer& other = peers[column[(team + 1 + (((hash / kDraws) + tried) % others)) % column.size()]];
    const float capacity = TRIAL(SCATTER, 1) > 0 ? peers.capacity(other) : 1;
    if (share_of(*best) <= needed * share_of(other) * capacity) best = &other;
  }
  return share_of(*best) > 0 ? best : nullptr;
}

std::size_t index_of(std::span<const NodeId> members, NodeId node) {
  return std::ranges::lower_bound(members, node) - members.begin();
}

}  // namespace

std::size_t count_teams(std::size_t members, std::size_t extents) {
  const std::size_t largest = std::clamp(extents / kLeastExtentsEach, 1UZ, static_cast<std::size_t>(TRIAL(TEAM, kMaxTeam)));
  return std::min(std::bit_ceil((members + largest - 1) / largest), std::bit_floor(members));
}

NodeId deputy_of(std::span<const NodeId> members, NodeId relay, ExtentId extent) {
  const std::size_t teams = count_teams(members.size());
  if (teams == 1) return kAnyNode;
  const std::size_t at = index_of(members, relay);
  const std::size_t deputy = (at / teams * teams) + ((at + 1 + (mix64(extent) % (teams - 1))) % teams);
  return deputy < members.size() ? members[deputy] : kAnyNode;
}

std::optional<NodeId> Rounds::next(std::span<const NodeId> members, NodeId self, Time now) {
  if (now < due_at_) return std::nullopt;
  due_at_ = now + std::max(kRound / std::max<int>(members.size(), kFewMembers), kBetweenGreetings);
  if (members.size() <= kFewMembers) return std::nullopt;
  const NodeId node = members[(index_of(members, self) + ++greeted_) % members.size()];
  return node == self ? std::nullopt : std::optional(node);
}

Place lender_of(std::uint32_t lot, const Holders& holders, bool striped) {
  const std::size_t each = striped ? kStripes : 1;
  return ((mix64(lot) % (1 + (each * (holders.size() - 1)))) + each - 1) / each;
}

Lending::Lending(Peers& peers, std::span<const Token> tokens, bool striped) : striped_(striped) {
  if (striped || TRIAL(EVEN, 1) == 0) return;
  boost::unordered_flat_map<std::uint16_t, std::pair<Holders, float>> units;
  for (const Token& token : tokens) {
    if (token.first_part == 0) units.try_emplace(token.unit, token.holders, 0).first->second.second += token.size;
  }
  for (int round = 0; round < kEveningRounds; ++round) {
    for (const auto& [holders, extents] : units | std::views::values) {
      float all = 0;
      for (const NodeId node : holders) all += lenders_[node].odds;
      for (const NodeId node : holders) lenders_[node].extents += extents * lenders_[node].odds / all;
    }
    for (auto& [node, lender] : lenders_)
      lender.odds *= std::max(peers.capacity(peers[node]), kLeastOdds) / (std::exchange(lender.extents, 0) + 1);
  }
}

Place Lending::lender_of(std::uint32_t lot, const Holders& holders) const {
  std::array<float, Holders::kMaxCopies> sums{};
  float all = 0;
  for (Place place = 0; place < holders.size(); ++place) {
    const auto found = lenders_.find(holders[place]);
    if (found == lenders_.end()) return flow::lender_of(lot, holders, striped_);
    sums[place] = all += found->second.odds;
  }
  const float drawn = all * static_cast<float>(mix64(lot) % kDraws) / kDraws;
  return std::ranges::count_if(std::span(sums).first(holders.size() - 1), [&](float sum) { return sum <= drawn; });
}

Deal::Deal(Peers& peers, std::span<const NodeId> members, std::size_t teams, std::uint64_t team,
           std::uint64_t salt, Time now)
    : members_(members.begin(), members.end()), teams_(teams), salt_(static_cast<std::uint32_t>(salt)) {
  MT_CHECK(teams > 0 && teams <= members.size());
  for (std::size_t first = 0; first + teams <= members.size(); first += teams) {
    chosen_.push_back(choose(peers, members.subspan(first, teams), team % teams, mix64(team + mix64(first))));
    Peer& own = peers[members[first + (team % teams)]];
    kept_.push_back(TRIAL(SCATTER, 1) > 0 ? peers.capacity(own) : 1);
    if (kept_.back() < 1 && now - own.heard_at >= kStale) peers.probe(own, now);
  }
}

// What a slow node does not keep is scattered over its team, which the job asks anyway. The draws depend only
// on the lot, so a small change of capacity moves few lots.
Peer* Deal::node_for(std::uint32_t lot) const {
  std::size_t column = column_of(lot);
  std::uint64_t hash = lot;
  for (int redraws = 0; redraws < kMostRedraws && kept_[column] < 1; ++redraws) {
    hash = mix64(hash + salt_);
    if (static_cast<float>(hash % kDraws) < kept_[column] * kDraws) break;
    column = (hash >> 32) * kept_.size() >> 32;
  }
  return chosen_[column];
}

// It is in the lender's own team, so a lender's loans go to a few nodes, in large messages.
NodeId Deal::relay_for(std::uint32_t lot, NodeId lender) const {
  if (TRIAL(EVEN, 1) > 0) return members_[(column_of(lot) * teams_) + (mix64(~lot) % teams_)];
  return members_[(column_of(lot) * teams_) + (index_of(members_, lender) % teams_)];
}

}  // namespace microtome::flow
