// Which holder lends each extent of a crowd's job. Every column borrows from every holder, so the holder that
// takes longest keeps the whole crowd waiting. journal/crowds-and-slow-machines.md has the measurements.
#pragma once

#include <span>

#include "flow/peers.h"
#include "flow/token.h"

namespace microtome::flow {

// The index of the holder that lends the extent, if nothing is known of the job. Where copies are `striped`,
// the first holder has six times as much of a cube as any other, so it lends less of it.
Place lender_of(std::uint32_t lot, const Holders& holders, bool striped);

// Gives the holders of one job odds that even out what they lend, by their capacities.
class Lending {
 public:
  Lending(Peers& peers, std::span<const Token> tokens, bool striped);

  // Jobs on nearby planes agree on most lots.
  [[nodiscard]] Place lender_of(std::uint32_t lot, const Holders& holders) const;

 private:
  struct Lender {
    float odds = 1;
    float extents = 0;  // That it would lend at those odds.
  };

  bool striped_;
  boost::unordered_flat_map<NodeId, Lender> lenders_;
};

}  // namespace microtome::flow
