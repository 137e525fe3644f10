// A cube's extents and the nodes that hold all of them, which is all that a stand-in needs to copy it.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/types.h"

namespace microtome {

// Extents are numbered x fastest, so a cube's are rows at two strides.
struct CubeExtents {
  static constexpr std::uint32_t kMaxSide = 12;

  ExtentId first = 0;
  std::array<std::uint32_t, 3> counts{};
  std::uint32_t row = 0;
  std::uint32_t layer = 0;

  [[nodiscard]] std::uint32_t size() const { return counts[0] * counts[1] * counts[2]; }
  // It must hold before anything else is used.
  [[nodiscard]] bool valid() const {
    return std::ranges::all_of(counts, [](std::uint32_t count) { return count >= 1 && count <= kMaxSide; }) &&
           row >= counts[0] && layer >= std::uint64_t{row} * counts[1] &&
           first + (std::uint64_t{layer} * counts[2]) <= UINT32_MAX;
  }
  [[nodiscard]] bool contains(ExtentId extent) const {
    const std::uint32_t offset = extent - first;
    return extent >= first && offset / layer < counts[2] && offset % layer / row < counts[1] &&
           offset % layer % row < counts[0];
  }
  // Its place in `list`.
  [[nodiscard]] std::uint32_t index_of(ExtentId extent) const {
    const std::uint32_t offset = extent - first;
    return (((offset / layer * counts[1]) + (offset % layer / row)) * counts[0]) + (offset % layer % row);
  }
  // In rising order.
  [[nodiscard]] std::vector<ExtentId> list() const {
    std::vector<ExtentId> all(size());
    for (std::uint32_t k = 0; k < all.size(); ++k)
      all[k] = first + (k % counts[0]) + (k / counts[0] % counts[1] * row) + (k / counts[0] / counts[1] * layer);
    return all;
  }
  auto operator<=>(const CubeExtents&) const = default;
};

struct HeldCube {
  CubeExtents extents;
  Holders holders;
};

}  // namespace microtome
