#include "catalog/sides.h"

#include <algorithm>
#include <map>

namespace microtome::catalog {
namespace {

struct Bounds {
  std::size_t least_nodes;
  double least_balance;  // The smaller side's nodes over the larger's.
};

// In a narrow layout replies are long anyway, and sides would only have shared extents cached twice.
constexpr Bounds kToDivide{64, 0.8};
constexpr Bounds kToStayDivided{48, 0.6};

std::uint32_t side_of(const Layout::Member& racked) {
  return 2 - ((racked.rack != 0 ? racked.rack : racked.node) % 2);
}

Layout divided(const Layout& racked, Bounds bounds) {
  Layout layout = racked;
  for (auto& member : layout.members) member.rack = side_of(member);
  const auto odd = static_cast<double>(std::ranges::count(layout.members, 1, &Layout::Member::rack));
  const double even = static_cast<double>(layout.members.size()) - odd;
  const bool balanced = std::min(odd, even) >= bounds.least_balance * std::max(odd, even);
  return layout.members.size() >= bounds.least_nodes && balanced ? layout : racked;
}

}  // namespace

Layout with_sides(const Layout& racked) { return divided(racked, kToDivide); }

Layout keeping_sides(const Layout& racked) { return divided(racked, kToStayDivided); }

bool shows_side(const Layout::Member& placed, std::uint32_t rack) {
  return placed.rack != rack && placed.rack == side_of({placed.node, rack});
}

std::uint32_t side_to_read(const Layout& layout, std::uint16_t lot) {
  std::map<std::uint32_t, std::size_t> sizes;
  for (const auto& member : layout.members) ++sizes[member.rack];
  if (layout.members.size() < kToStayDivided.least_nodes || sizes.size() != 2 || sizes.contains(0)) return 0;
  const auto [first, nodes] = *sizes.begin();
  return (lot * layout.members.size()) >> 16 < nodes ? first : sizes.rbegin()->first;
}

}  // namespace microtome::catalog
