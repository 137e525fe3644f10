// How a crowd shares the holders of whole cubes. Each client asks one holder of each cube, and the odds are
// set so that the holders' loads come out even. What a cube's holders then have no room for is left over.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "flow/token.h"

namespace microtome::flow {

// Clients with nearly the same plane come to nearly the same result, and differ only in their draws. Loads are
// in extents that the whole crowd asks for.
class Sharing {
 public:
  // No node keeps more than `room`. `seed` is the client's own.
  Sharing(std::span<const Token> tokens, float room, std::uint64_t seed);

  // The holder that this client asks first.
  [[nodiscard]] Place holder_of(const Holders& holders) const;
  // Whether the holders cut all that they have in common; or this extent of it.
  [[nodiscard]] bool keeps_all(const Holders& holders) const { return kept_of(holders) == kParts; }
  [[nodiscard]] bool keeps(ExtentId extent, const Holders& holders) const;
  [[nodiscard]] float load_of(NodeId node) const;
  [[nodiscard]] float left_over() const { return left_over_; }

 private:
  static constexpr std::uint32_t kParts = 16;

  // All the extents that have the same holders.
  struct Pile {
    Holders holders;
    float extents = 0;
    std::array<float, Holders::kMaxCopies> odds{};
    std::uint32_t kept = 0;  // Parts.
  };
  using Loads = boost::unordered_flat_map<NodeId, float>;

  static Loads even_out(std::span<Pile* const> piles);
  void keep(std::span<Pile* const> piles, const Loads& wanted, float room);
  [[nodiscard]] std::uint32_t kept_of(const Holders& holders) const;

  std::uint64_t seed_;
  boost::unordered_flat_map<std::uint64_t, Pile> piles_;
  Loads kept_;
  float left_over_ = 0;
};

std::uint64_t key_of(const Holders& holders, std::uint64_t salt = 0);

}  // namespace microtome::flow
