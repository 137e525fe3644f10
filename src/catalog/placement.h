// Which two nodes hold an extent.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/json.h"
#include "base/types.h"

namespace microtome::catalog {

// The nodes that one version is striped over. Adding or dropping a node moves only that node's share,
// and an extent's surviving holder stays a holder.
struct Layout {
  static constexpr std::uint32_t kFormat = 2;  // Format 1 has no sides.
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

  [[nodiscard]] bool has_sides() const { return !members.empty() && members.front().seat; }
  bool operator==(const Layout&) const = default;
};

void to_json(Json& out, const Layout& layout);
void from_json(const Json& in, Layout& layout);

// A layout's table: a hash of the version and the extent picks a row, and a row names two nodes.
class Placement {
 public:
  static constexpr std::uint32_t kRows = 1U << 17;

  // Takes some milliseconds the first time. Tables are shared within the process. Thread-safe.
  static std::shared_ptr<const Placement> of(const Layout& layout);

  [[nodiscard]] Holders holders(VersionId version, ExtentId extent) const {
    const auto [first, second] = row(version, extent);
    return {layout_.members[first].node, layout_.members[second].node};
  }
  // The same for many, with their cache misses overlapped. The holder on side `first`, if any, is put first.
  [[nodiscard]] std::vector<Holders> holders(VersionId version, std::span<const ExtentId> extents,
                                             std::uint32_t first = 0) const;
  // The shares of all extents that have no holder, one and both among `nodes`, which are in rising order.
  [[nodiscard]] std::array<double, 3> shares_among(std::span<const NodeId> nodes) const;
  [[nodiscard]] const Layout& layout() const { return layout_; }

  // `wider` has every member of the layout. The table is the same with it, and only the rows of the members
  // that have left are worked out again.
  explicit Placement(Layout layout, const Placement* wider = nullptr);

 private:
  using Row = std::array<std::uint16_t, 2>;  // Indexes into the layout's members.

  [[nodiscard]] bool includes(const Layout& layout) const;
  void inherit(const Placement& wider);
  void award(std::span<const std::uint32_t> rows, std::uint32_t turn, std::span<const std::uint32_t> domains);
  [[nodiscard]] const Row& row(VersionId version, ExtentId extent) const {
    return rows_[mix64(version + extent) % kRows];
  }

  Layout layout_;
  std::vector<Row> rows_;
};

}  // namespace microtome::catalog
