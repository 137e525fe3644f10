#include "flow/lending.h"

#include <algorithm>
#include <ranges>

#include "flow/trial.h"

namespace microtome::flow {
namespace {

constexpr std::size_t kStripes = 6;
constexpr int kRounds = 4;
constexpr float kLeastCapacity = 0.1F;  // Some extents have only slow holders.
constexpr std::uint64_t kDraws = 256;

}  // namespace

Place lender_of(std::uint32_t lot, const Holders& holders, bool striped) {
  const std::size_t each = striped ? kStripes : 1;
  return ((mix64(lot) % (1 + (each * (holders.size() - 1)))) + each - 1) / each;
}

// Each round divides a holder's odds by the time that it would take. Stripes are nearly even already.
Lending::Lending(Peers& peers, std::span<const Token> tokens, bool striped) : striped_(striped) {
  if (striped || TRIAL(PLAIN, 0) > 0) return;
  boost::unordered_flat_map<std::uint16_t, std::pair<Holders, float>> units;
  for (const Token& token : tokens) {
    if (token.first_part == 0)
      units.try_emplace(token.unit, token.holders, 0).first->second.second += static_cast<float>(token.size);
  }
  for (int round = 0; round < kRounds; ++round) {
    for (const auto& [holders, extents] : units | std::views::values) {
      float all = 0;
      for (const NodeId node : holders) all += lenders_[node].odds;
      for (const NodeId node : holders) lenders_[node].extents += extents * lenders_[node].odds / all;
    }
    for (auto& [node, lender] : lenders_)
      lender.odds *=
          std::max(peers.capacity(peers[node]), kLeastCapacity) / (std::exchange(lender.extents, 0) + 1);
  }
}

Place Lending::lender_of(std::uint32_t lot, const Holders& holders) const {
  std::array<float, Holders::kMaxCopies> sums{};
  float all = 0;
  for (Place place = 0; place < holders.size(); ++place) {
    const auto found = lenders_.find(holders[place]);
    if (found == lenders_.end()) return flow::lender_of(lot, holders, striped_);
    sums.at(place) = all += found->second.odds;
  }
  const float drawn = all * static_cast<float>(mix64(lot) % kDraws) / kDraws;
  return std::ranges::count_if(std::span(sums).first(holders.size() - 1),
                               [&](float sum) { return sum <= drawn; });
}

}  // namespace microtome::flow
