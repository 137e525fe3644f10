// The nodes that one version is striped over. Placement says which two of them hold each extent.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/json.h"
#include "base/types.h"

namespace microtome::catalog {

// Adding or dropping a node moves about that node's share. New versions get initial nodes, and are placed by
// cubes (format 3). Earlier releases stored layouts with seats (format 2) or with neither (format 1).
struct Layout {
  static constexpr std::size_t kMaxMembers = 4096;
  static constexpr std::uint16_t kBench = 16;  // So many consecutive seats of each side share their extents.

  struct Member {
    NodeId node = 0;
    // 0 is unknown. An extent's two holders are never in one known rack, given a choice.
    std::uint32_t rack = 0;
    // Every member has one, or none has. With one, `rack` is the node's side, 1 or 2. See sides.h.
    std::optional<std::uint16_t> seat;
    auto operator<=>(const Member&) const = default;
  };
  std::vector<Member> members;  // At least two, in rising order of node.
  std::vector<NodeId>
      initial_nodes{};  // The nodes that the cubes were dealt to, members or not, in rising order.

  [[nodiscard]] bool has_sides() const { return !members.empty() && members.front().seat; }
  [[nodiscard]] bool has_cubes() const { return !initial_nodes.empty(); }
  [[nodiscard]] std::vector<NodeId> nodes() const;
  // Whether the members are just the initial nodes, so that the cubes are spread as evenly as they can be.
  [[nodiscard]] bool fresh() const { return initial_nodes == nodes(); }
  // Whether the members have doubled, or most initial nodes have gone. The cells are then far from their
  // size.
  [[nodiscard]] bool outgrown() const;
  // Whether no extent of any version can have both of its holders among these members.
  [[nodiscard]] bool separates(std::span<const NodeId> some) const;
  bool operator==(const Layout&) const = default;
};

// A fresh layout of cubes. The members must have racks, and no seats.
Layout founded_on(std::vector<Layout::Member> members);

void to_json(Json& out, const Layout& layout);
void from_json(const Json& in, Layout& layout);

}  // namespace microtome::catalog
