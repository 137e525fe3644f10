#include "catalog/stand_ins.h"

#include <ranges>

#include "catalog/cells.h"

namespace microtome::catalog {

std::vector<NodeId> stand_ins(const Layout& layout, VersionId version, ExtentId first, const Holders& holders,
                              std::size_t count) {
  const std::uint32_t cells = cell_count(layout);
  const std::uint64_t key = mix64(~version + mix64(first));
  std::vector<std::pair<std::uint64_t, NodeId>> lots;
  for (const Layout::Member& member : layout.members) {
    const bool near = cells > 1 && cell_of(member.node, cells) == cell_of(holders[0], cells);
    if (!near && !holders.contains(member.node)) lots.emplace_back(lot_of(key, member.node), member.node);
  }
  std::vector<NodeId> best(std::min(count, lots.size()));
  std::ranges::partial_sort(lots, lots.begin() + std::ssize(best));
  std::ranges::copy_n(std::views::values(lots).begin(), std::ssize(best), best.begin());
  return best;
}

}  // namespace microtome::catalog
