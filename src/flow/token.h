// What Gather knows of one extent of one job.
#pragma once

#include <bit>

#include "flow/job.h"

namespace microtome::flow {

// A node's position in an extent's route: the holders in order, and then one caching node. A caching node
// stores no copy, so it never counts when a job decides whether an extent is available.
using Place = std::size_t;
inline constexpr Place kCachingPlace = Holders::kMaxCopies;

// A node to ask for an extent.
struct Source {
  NodeId node = 0;
  Place place = 0;
  bool dealt = false;  // It is asked as a caching node, though it may happen to be a holder too.
};

// The first answer for an extent counts, and any other is dropped.
struct Token {
  explicit Token(const Route& route) : holders(route.holders), unit(static_cast<std::uint16_t>(route.unit)) {}

  Holders holders;
  std::uint16_t unit;  // Units that share these low bits move together, which is harmless.
  // Each of these has a bit for each Place.
  std::uint16_t out : kCachingPlace + 1 = 0;    // It has been asked, and has not answered.
  std::uint16_t lacks : kCachingPlace + 1 = 0;  // It said so.
  std::uint16_t late : kCachingPlace + 1 = 0;   // It declined last.
  bool done : 1 = false;
  bool lacked : 1 = false;  // Some holder has lacked it, though `lacks` may have been cleared to try again.
  bool dealt : 1 = false;   // To a caching node, which happens at most once.

  [[nodiscard]] static unsigned bit(Place place) { return 1U << place; }
  [[nodiscard]] Place place_of(NodeId node) const {
    const Place place = holders.index_of(node);
    return place < holders.size() ? place : kCachingPlace;
  }
  [[nodiscard]] bool is_out_at(Place place) const { return (out & bit(place)) != 0; }
  [[nodiscard]] bool is_lacked_at(Place place) const { return (lacks & bit(place)) != 0; }
  [[nodiscard]] bool is_late_at(Place place) const { return (late & bit(place)) != 0; }
  [[nodiscard]] bool is_hedged() const { return std::popcount(unsigned{out}) > 1; }
};

static_assert(sizeof(Token) == 16, "A slice has thousands of tokens, and each answer visits one.");

}  // namespace microtome::flow
