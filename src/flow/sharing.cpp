#include "flow/sharing.h"

#include <algorithm>

#include "base/trial.h"

namespace microtome::flow {
namespace {

constexpr int kRounds = 4;

}  // namespace

std::uint64_t key_of(const Holders& holders, std::uint64_t salt) {
  for (const NodeId holder : holders) salt = mix64(salt + holder);
  return salt;
}

Sharing::Sharing(std::span<const Token> tokens, float room, std::uint64_t seed) : seed_(seed) {
  for (const Token& token : tokens) {
    if (token.first_part == 0)
      piles_.try_emplace(key_of(token.holders), token.holders).first->second.extents += token.size;
  }
  std::vector<Pile*> piles;
  for (auto& [key, pile] : piles_) piles.push_back(&pile);
  std::ranges::sort(piles, {}, [](const Pile* pile) { return std::pair(pile->extents, key_of(pile->holders)); });
  keep(piles, even_out(piles), room);
}

// Each pile in turn moves work from its fullest holder to its emptiest.
Sharing::Loads Sharing::even_out(std::span<Pile* const> piles) {
  Loads loads;
  for (Pile* pile : piles) {
    for (Place place = 0; place < pile->holders.size(); ++place) {
      pile->odds[place] = 1 / static_cast<float>(pile->holders.size());
      loads[pile->holders[place]] += pile->extents * pile->odds[place];
    }
  }
  const auto load = [&](NodeId node) { return loads.at(node); };
  for (std::size_t turn = 0; turn < kRounds * piles.size(); ++turn) {
    Pile& pile = *piles[turn % piles.size()];
    const auto [to, from] = std::ranges::minmax(pile.holders, {}, load);
    float& odds = pile.odds[pile.holders.index_of(from)];
    const float moved = std::min(odds, (load(from) - load(to)) / 2 / pile.extents);
    odds -= moved;
    pile.odds[pile.holders.index_of(to)] += moved;
    loads.at(from) -= moved * pile.extents;
    loads.at(to) += moved * pile.extents;
  }
  return loads;
}

// Small piles go first, so that few cubes are broken up. A node that must lend much keeps less.
void Sharing::keep(std::span<Pile* const> piles, const Loads& wanted, float room) {
  for (Pile* pile : piles) {
    const float part = pile->extents / kParts;
    float parts = kParts;
    for (Place place = 0; place < pile->holders.size(); ++place) {
      const NodeId node = pile->holders[place];
      const float lending = static_cast<float>(TRIAL(LEND, 0.2)) * std::max(wanted.at(node) - room, 0.0F);
      if (pile->odds[place] > 0)
        parts = std::min(parts, (room - lending - kept_[node]) / (part * pile->odds[place]));
    }
    pile->kept = static_cast<std::uint32_t>(std::max(parts + 0.5F, 0.0F));
    if (pile->kept < TRIAL(LEASTKEPT, 3)) pile->kept = 0;
    for (Place place = 0; place < pile->holders.size(); ++place)
      kept_[pile->holders[place]] += static_cast<float>(pile->kept) * part * pile->odds[place];
    left_over_ += static_cast<float>(kParts - pile->kept) * part;
  }
}

Place Sharing::holder_of(const Holders& holders) const {
  const auto pile = piles_.find(key_of(holders));
  float draw = static_cast<float>(key_of(holders, seed_) % 1024) / 1024;
  Place place = 0;
  for (; place + 1 < holders.size(); ++place) {
    draw -= pile != piles_.end() ? pile->second.odds[place] : 1 / static_cast<float>(holders.size());
    if (draw < 0) break;
  }
  return place;
}

// A cube that the plane has yet to reach will begin small.
std::uint32_t Sharing::kept_of(const Holders& holders) const {
  const auto pile = piles_.find(key_of(holders));
  return pile != piles_.end() ? pile->second.kept : kParts;
}

bool Sharing::keeps(ExtentId extent, const Holders& holders) const {
  return mix64(extent) % kParts < kept_of(holders);
}

float Sharing::load_of(NodeId node) const {
  const auto found = kept_.find(node);
  return found != kept_.end() ? found->second : 0;
}

}  // namespace microtome::flow
