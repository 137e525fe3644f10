// How a crowd shares the holders of a job's extents. Each holder of an extent gets the work with certain odds,
// which are set so that the holders' loads come out even.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>

#include "flow/token.h"

namespace microtome::flow {

// Clients with nearly the same plane come to nearly the same odds.
class Sharing {
 public:
  explicit Sharing(std::span<const Token> tokens);

  // The holder that the random number picks.
  [[nodiscard]] Place draw(const Holders& holders, std::uint64_t number) const;
  // The mean count of extents that the busiest holder is drawn for.
  [[nodiscard]] float most_extents() const { return most_extents_; }

 private:
  // All the extents that have the same holders.
  struct Pile {
    Holders holders;
    float extents = 0;
    std::array<float, Holders::kMaxCopies> odds{};
  };

  boost::unordered_flat_map<std::uint64_t, Pile> piles_;
  float most_extents_ = 0;
};

}  // namespace microtome::flow
