// What the placement of cubes and its steps share. It is part of the stored format.
#pragma once

#include <algorithm>
#include <bit>
#include <optional>

#include "catalog/layout.h"

namespace microtome::catalog {

inline constexpr std::uint32_t kMostCells = 16;
inline constexpr std::size_t kLeastCell = 12;  // Initial nodes in a cell, unless there is only one.

inline std::uint32_t cell_count(std::size_t nodes) {
  return std::clamp<std::uint32_t>(std::bit_floor(nodes / kLeastCell), 1, kMostCells);
}
inline std::uint32_t cell_count(const Layout& layout) { return cell_count(layout.initial_nodes.size()); }

// Nodes whose ids are consecutive, or a few apart as when racks are numbered in turn, are likely to share a
// rack. The ids of a cell are mostly 17 apart, so it gets some of each rack either way.
inline std::uint32_t cell_of(NodeId node, std::uint32_t cells) {
  return (node - (node / kMostCells)) % cells;
}

inline std::uint64_t lot_of(std::uint64_t key, NodeId node) { return mix64(key + mix64(node + 1ULL)); }

// Of the candidates, the one whose hash with `key` is highest. Adding or removing another changes nothing.
template <class Nodes>
std::optional<NodeId> rendezvous(std::uint64_t key, Nodes&& candidates) {
  std::optional<NodeId> best;
  std::uint64_t best_score = 0;
  for (const NodeId node : candidates) {
    const std::uint64_t score = lot_of(key, node);
    if (!best || score > best_score) best = node;
    best_score = std::max(best_score, score);
  }
  return best;
}

}  // namespace microtome::catalog
