#include "flow/deal.h"

#include "base/result.h"
#include "base/trial.h"

namespace microtome::flow {
namespace {

constexpr float kWeak = 0.5F;  // Below this share a node gives up work. Noise alone seldom takes it so low.
constexpr std::uint64_t kDraws = 256;

}  // namespace

// The rest of a weak node's column has the same extents cached, so its clients scatter over those.
Deal::Deal(Peers& peers, std::span<const NodeId> members, std::size_t columns, std::uint64_t row, std::uint64_t salt)
    : members_(members.begin(), members.end()), salt_(static_cast<std::uint32_t>(salt)), chosen_(columns) {
  MT_CHECK(columns > 0 && columns <= members.size());
  for (std::size_t column = 0; column < columns; ++column) {
    const std::span<const NodeId> nodes = nodes_of(column);
    const std::uint64_t hash = mix64(row + mix64(column));
    const float needed = static_cast<float>(hash % kDraws) / kDraws * TRIAL(WEAK, kWeak);
    const auto share = [&](const Peer& peer) { return peer.down ? 0 : peer.share(); };
    Peer* best = &peers[nodes[row % nodes.size()]];
    const std::size_t others = nodes.size() - 1;
    if (others == 0 && share(*best) <= needed * TRIAL(ALONE, 1)) continue;
    for (std::size_t tried = 0; tried < others && (tried == 0 || share(*best) == 0); ++tried) {
      Peer& other = peers[nodes[(row + 1 + (((hash / kDraws) + tried) % others)) % nodes.size()]];
      if (share(*best) <= needed * share(other)) best = &other;
    }
    if (share(*best) > 0) chosen_[column] = best;
  }
}

std::span<const NodeId> Deal::nodes_of(std::size_t column) const {
  const auto start = [&](std::size_t at) { return at * members_.size() / chosen_.size(); };
  return std::span(members_).subspan(start(column), start(column + 1) - start(column));
}

// A holder in the column needs no loan. Otherwise each holder has one relay there, so nodes need few
// connections to one another.
NodeId Deal::relay_for(std::uint32_t lot, const Holders& holders) const {
  const std::span<const NodeId> nodes = nodes_of(column_of(lot));
  if (const auto own = std::ranges::find_first_of(nodes, holders); own != nodes.end()) return *own;
  return nodes[mix64(salt_ + holders[0] + (TRIAL(BYLOT, 0) != 0 ? lot : 0)) % nodes.size()];
}

}  // namespace microtome::flow
