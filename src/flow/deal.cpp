#include "flow/deal.h"

#include <algorithm>
#include <bit>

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

float share_of(const Peer& peer) { return peer.down ? 0 : peer.share(); }

// The rest of a weak node's column has the same extents cached. Each client has one of those to turn to, or a
// column's one sound node would get the work of all.
Peer* choose(Peers& peers, std::span<const NodeId> column, std::size_t team, std::uint64_t hash) {
  const float needed = static_cast<float>(hash % kDraws) / kDraws * (TRIAL(WEAK, kWeak) - TRIAL(WEAK0, 0)) + TRIAL(WEAK0, 0);
  Peer* best = &peers[column[team]];
  if (TRIAL(SCATTER, 0) > 0 && !best->down && best->share() > 0 && std::min(best->weight, best->leaving ? best->staying : 1) > needed) return best;
  const std::size_t others = column.size() - 1;
  if (others == 0) return share_of(*best) > needed ? best : nullptr;
  for (std::size_t tried = 0; tried < others && (tried == 0 || share_of(*best) == 0); ++tried) {
    Peer& other = peers[column[(team + 1 + (((hash / kDraws) + tried) % others)) % column.size()]];
    if (share_of(*best) <= needed * share_of(other)) best = &other;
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

std::vector<NodeId> usual_lenders(std::span<const NodeId> members, NodeId node) {
  if (members.size() <= kFewMembers) return {};
  const std::size_t teams = count_teams(members.size());
  const std::size_t own = index_of(members, node);
  std::vector<NodeId> lenders;
  for (std::size_t at = 0; at < members.size(); ++at) {
    if (members[at] != node && (at / teams == own / teams || at % teams == own % teams))
      lenders.push_back(members[at]);
  }
  return lenders;
}

NodeId deputy_of(std::span<const NodeId> members, NodeId relay, ExtentId extent) {
  const std::size_t teams = count_teams(members.size());
  const std::size_t at = index_of(members, relay);
  if (teams == 1) return kAnyNode;
  const std::size_t deputy = (at / teams * teams) + ((at + 1 + (mix64(extent) % (teams - 1))) % teams);
  return deputy < members.size() ? members[deputy] : kAnyNode;
}

Place lender_of(std::uint32_t lot, const Holders& holders, bool striped) {
  const std::size_t each = striped ? kStripes : 1;
  return ((mix64(lot) % (1 + (each * (holders.size() - 1)))) + each - 1) / each;
}

Deal::Deal(Peers& peers, std::span<const NodeId> members, std::size_t teams, std::uint64_t team,
           std::uint64_t salt)
    : members_(members.begin(), members.end()), teams_(teams), salt_(static_cast<std::uint32_t>(salt)) {
  MT_CHECK(teams > 0 && teams <= members.size());
  for (std::size_t first = 0; first + teams <= members.size(); first += teams)
    chosen_.push_back(choose(peers, members.subspan(first, teams), team % teams, mix64(team + mix64(first))));
  for (std::size_t first = 0; first + teams <= members.size(); first += teams)
    kept_.push_back(TRIAL(SCATTER, 0) > 0 ? peers[members[first + (team % teams)]].crowd_weight() : 1);
}

Peer* Deal::node_for(std::uint32_t lot) const {
  std::size_t column = column_of(lot);
  std::uint64_t hash = lot;
  for (int tried = 0; tried < 8 && kept_[column] < 1; ++tried) {
    hash = mix64(hash + salt_);
    if (static_cast<float>(hash % kDraws) < kept_[column] * kDraws) break;
    column = (hash >> 32) * kept_.size() >> 32;
  }
  return chosen_[column];
}

// It is in the lender's own team, so a node needs connections to only one team.
NodeId Deal::relay_for(std::uint32_t lot, NodeId lender) const {
  return members_[(column_of(lot) * teams_) + (index_of(members_, lender) % teams_)];
}

}  // namespace microtome::flow
