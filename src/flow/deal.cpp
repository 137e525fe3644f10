#include "flow/deal.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace microtome::flow {
namespace {

float trial(const char* name, float otherwise) {
  return std::getenv(name) != nullptr ? std::atof(std::getenv(name)) : otherwise;
}
const float kMostLoad = trial("SLACK", 1.6F);  // Of a node, over the mean of all members.
const float kOverfill = trial("OVER", 0.25F);  // Of a node's room. A place is not worth opening for less.
const float kWeak = trial("WEAK", 0.5F);  // Below this share a node gives up viewers. Noise alone seldom takes it so low.
constexpr int kTries = 12;

float fraction_of(std::uint64_t hash) { return static_cast<float>(hash >> 48) / 65536; }

}  // namespace

// The largest piles get the holders, since a stand-in borrows all of a pile however few viewers it takes.
Deal::Deal(const Terms& terms, Peers& peers, std::span<const NodeId> members, std::span<const Token> tokens)
    : terms_(terms), peers_(peers), members_(members) {
  boost::unordered_flat_map<std::uint64_t, Pile> by_key;
  for (const Token& token : tokens) {
    const std::uint64_t key = key_of(token.holders);
    const auto extents = static_cast<float>(token.first_part == 0 ? token.size : 0);
    by_key.try_emplace(key, key, token.holders).first->second.extents += extents;
    room_ += kMostLoad * extents / static_cast<float>(members.size());
  }
  std::vector<Pile> piles;
  for (const auto& [key, pile] : by_key) {
    if (pile.extents > 0) piles.push_back(pile);
  }
  std::ranges::sort(piles, std::greater(), [](const Pile& pile) { return std::pair(pile.extents, pile.key); });
  for (Pile& pile : piles) fill_holders(pile);
  // This order stays as the plane moves, so a pile keeps its stand-ins.
  std::ranges::sort(piles, {}, &Pile::key);
  for (Pile& pile : piles) seats_[pile.key] = seat_crowd(pile);
}

Deal::Seat Deal::seat_for(const Holders& holders) const {
  const auto found = seats_.find(key_of(holders));
  return found != seats_.end() ? found->second : Seat();
}

std::uint64_t Deal::key_of(const Holders& holders) const {
  std::uint64_t key = mix64(terms_.salt + holders[0]);
  for (Place place = 1; place < holders.size() && !terms_.striped; ++place) key = mix64(key + holders[place]);
  return key;
}

float Deal::room_at(NodeId node) const {
  const auto load = loads_.find(node);
  return peers_[node].down ? 0 : std::max(room_ - (load != loads_.end() ? load->second : 0), 0.0F);
}

void Deal::fill_holders(Pile& pile) {
  const std::size_t count = terms_.striped ? 1 : pile.holders.size();
  for (Place place = 0; place < count; ++place) pile.parts[place] = room_at(pile.holders[place]);
  const float room = std::reduce(pile.parts.begin(), pile.parts.end());
  for (Place place = 0; place < count; ++place) {
    pile.parts[place] /= std::max(room, pile.extents);
    loads_[pile.holders[place]] += pile.parts[place] * pile.extents;
  }
}

// The next node in the pile's order that has room, or else the roomiest of a few.
NodeId Deal::next_stand_in(const Pile& pile, std::uint64_t& hash, float extents) const {
  std::pair best(-1.0F, kAnyNode);
  for (int tried = 0; tried < kTries && best.first < extents; ++tried) {
    hash = mix64(hash + 1);
    const NodeId node = members_[hash % members_.size()];
    if (!pile.holders.contains(node) && !peers_[node].down) best = std::max(best, {room_at(node), node});
  }
  return best.second;
}

Deal::Seat Deal::seat_crowd(Pile& pile) {
  const float left = std::max(1 - std::reduce(pile.parts.begin(), pile.parts.end()), 0.0F);
  const float wanted = std::ceil((left * pile.extents / room_) - (left < 0.5F ? kOverfill : 0));
  const auto stand_ins = static_cast<int>(std::min(wanted, left / terms_.least_part));
  Seat mine;
  float lot = fraction_of(terms_.lot);
  const auto offer = [&](NodeId node, bool stands_in, float part) {
    if (lot >= 0 && lot < part && node != kAnyNode) mine = {&peers_[node], stands_in, part};
    lot -= part;
  };
  const std::size_t count = terms_.striped ? 1 : pile.holders.size();
  const float kept = stand_ins > 0 ? 0 : left / static_cast<float>(count);
  for (Place place = 0; place < count; ++place) {
    offer(pile.holders[place], false, pile.parts[place] + kept);
    loads_[pile.holders[place]] += kept * pile.extents;
  }
  std::uint64_t hash = pile.key;
  for (int k = 0; k < stand_ins; ++k) {
    const float part = left / static_cast<float>(stand_ins);
    const NodeId node = next_stand_in(pile, hash, (part * pile.extents) - (kOverfill * room_));
    offer(node, true, part);
    loads_[node] += part * pile.extents;
  }
  return unless_weak(pile, mine, mine.part >= terms_.least_part && stand_ins > 0);
}

// Clients differ over which nodes are weak. That moves only those nodes' viewers, and all to the same
// substitutes. A pile that its holders can bear is left to the usual choice between them.
Deal::Seat Deal::unless_weak(const Pile& pile, Seat seat, bool borrowed) const {
  for (int tried = 0; tried < kTries && seat.peer != nullptr; ++tried) {
    std::uint64_t hash = mix64(pile.key + seat.peer->id);
    if (!seat.peer->down && fraction_of(mix64(hash + terms_.lot)) * kWeak < seat.peer->share()) return seat;
    const NodeId next = borrowed ? next_stand_in(pile, hash, (1 - kOverfill) * room_) : kAnyNode;
    seat = {next != kAnyNode ? &peers_[next] : nullptr, true, seat.part};
  }
  return {};
}

}  // namespace microtome::flow
