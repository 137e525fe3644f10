// What Gather knows of one extent of one job, or of one cube.
#pragma once

#include <algorithm>
#include <bit>

#include "flow/job.h"

namespace microtome::flow {

// A node's position in an extent's route: the holders in order, and then one stand-in. A stand-in
// stores no copy, so it never counts when a job decides whether an extent is available.
using Place = std::size_t;
inline constexpr Place kCachingPlace = Holders::kMaxCopies;

// A node to ask for an extent.
struct Source {
  NodeId node = 0;
  Place place = 0;
  bool dealt = false;  // It is asked as a stand-in, though it may happen to hold a stripe too.
  float crowd_part = 0;  // As in Deal::Seat, if a deal chose it.
};

// The first answer for an extent counts, and any other is dropped.
struct Token {
  explicit Token(const Route& route)
      : holders(route.holders),
        unit(static_cast<std::uint16_t>(route.unit)),
        size(std::max<std::uint16_t>(route.cube_extents, 1)),
        cube(route.cube_extents > 0),
        striped(route.striped) {}

  Holders holders;
  std::uint16_t unit;  // Units that share these low bits move together, which is harmless.
  // Each of these has a bit for each Place.
  std::uint16_t out : kCachingPlace + 1 = 0;    // It has been asked, and has not answered.
  std::uint16_t lacks : kCachingPlace + 1 = 0;  // It said so.
  std::uint16_t late : kCachingPlace + 1 = 0;   // It declined last.
  bool done : 1 = false;
  bool lacked : 1 = false;  // Some holder has lacked it, though `lacks` may have been cleared to try again.
  bool dealt : 1 = false;   // To a stand-in, which happens at most once.
  std::uint16_t size : 11;  // In extents.
  // The rest is for cubes.
  bool cube : 1;
  bool striped : 1;
  bool asked : 1 = false;
  bool counted : 1 = false;  // A node has told how many extents it needs.
  bool ragged : 1 = false;   // Some node gave only part of it, or could not take it as a cube.
  // Once it is broken up, it is done, and these are the tokens of its extents.
  std::uint16_t parts = 0;
  std::uint32_t first_part = 0;

  [[nodiscard]] static unsigned bit(Place place) { return 1U << place; }
  [[nodiscard]] Place place_of(NodeId node) const {
    const Place place = holders.index_of(node);
    return place < holders.size() ? place : kCachingPlace;
  }
  [[nodiscard]] bool is_out_at(Place place) const { return (out & bit(place)) != 0; }
  [[nodiscard]] bool is_lacked_at(Place place) const { return (lacks & bit(place)) != 0; }
  [[nodiscard]] bool is_late_at(Place place) const { return (late & bit(place)) != 0; }
  [[nodiscard]] bool is_hedged() const { return std::popcount(unsigned{out}) > 1; }
  // For an extent of a cube that is broken up.
  void inherit(const Token& whole) {
    out |= whole.out & bit(kCachingPlace);
    dealt = whole.dealt;
    for (Place place = 0; place < whole.holders.size(); ++place) {
      if (whole.is_out_at(place)) out |= bit(place_of(whole.holders[place]));
      if (whole.is_late_at(place)) late = bit(place_of(whole.holders[place]));
    }
  }
};

static_assert(sizeof(Token) == 24, "A slab has thousands of tokens, and each answer visits one.");

}  // namespace microtome::flow
