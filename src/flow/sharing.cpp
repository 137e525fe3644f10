#include "flow/sharing.h"

#include <algorithm>

#include "base/trial.h"

namespace microtome::flow {
namespace {

constexpr int kRounds = 4;
constexpr std::uint64_t kDraws = 1024;

std::uint64_t key_of(const Holders& holders) {
  std::uint64_t key = 0;
  for (const NodeId holder : holders) key = mix64(key + holder + 1);
  return key;
}

}  // namespace

Sharing::Sharing(std::span<const Token> tokens) {
  for (const Token& token : tokens) {
    if (token.first_part == 0)
      piles_.try_emplace(key_of(token.holders), token.holders).first->second.extents += token.size;
  }
  boost::unordered_flat_map<NodeId, float> loads;
  for (auto& [key, pile] : piles_) {
    pile.odds.fill(1 / static_cast<float>(pile.holders.size()));
    for (const NodeId holder : pile.holders) loads[holder] += pile.extents * pile.odds[0];
  }
  // Each pile in turn moves work from its fullest holder to its emptiest.
  const auto load = [&](NodeId node) { return loads.at(node); };
  for (int round = 0; round < TRIAL(ROUNDS, kRounds); ++round) {
    for (auto& [key, pile] : piles_) {
      const auto [to, from] = std::ranges::minmax(pile.holders, {}, load);
      float& odds = pile.odds[pile.holders.index_of(from)];
      const float moved = std::min(odds, (load(from) - load(to)) / 2 / pile.extents);
      odds -= moved;
      pile.odds[pile.holders.index_of(to)] += moved;
      loads.at(from) -= moved * pile.extents;
      loads.at(to) += moved * pile.extents;
    }
  }
  for (const auto& [node, extents] : loads) most_extents_ = std::max(most_extents_, extents);
}

// Holders that the job does not need have equal odds.
Place Sharing::draw(const Holders& holders, std::uint64_t number) const {
  const std::uint64_t key = key_of(holders);
  const std::uint64_t drawn = mix64(key + number);
  const auto pile = piles_.find(key);
  if (pile == piles_.end()) return drawn % holders.size();
  float left = static_cast<float>(drawn % kDraws) / kDraws;
  for (Place place = 0; place + 1 < holders.size(); ++place) {
    left -= pile->second.odds[place];
    if (left < 0) return place;
  }
  return holders.size() - 1;
}

}  // namespace microtome::flow
