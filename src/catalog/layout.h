// The nodes that one version is striped over. Placement says which of them hold each extent.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/dealing.h"
#include "base/json.h"
#include "base/types.h"

namespace microtome::catalog {

// New versions get initial nodes, and are placed by cubes (format 3). Each later change is a step, which
// moves only the copies that it must (format 4). Earlier releases stored layouts with seats (format 2) or
// with neither (format 1), and those take no steps.
struct Layout {
  static constexpr std::size_t kMaxMembers = 4096;
  static constexpr std::uint16_t kBench = 16;  // So many consecutive seats of each side share their extents.

  struct Member {
    NodeId node = 0;
    // 0 is unknown. Two holders of an extent are never in one known rack, given a choice.
    std::uint32_t rack = 0;
    // Every member has one, or none has. With one, `rack` is the node's side, 1 or 2. See sides.h.
    std::optional<std::uint16_t> seat;
    auto operator<=>(const Member&) const = default;
  };

  // The extents that a node's store deals to some of its disks. See base/dealing.h.
  struct DiskSet {
    static constexpr std::uint32_t kMaxDisks = 64;
    // From this salt up, the "disks" are only lots, which each extent draws by itself.
    static constexpr std::uint32_t kLotSalt = 1U << 31;

    std::uint32_t count = 1;  // Of all the node's disks.
    std::uint64_t mask = 0;   // Bit k stands for disk k.
    std::uint32_t salt = 0;

    [[nodiscard]] bool contains(VersionId version, ExtentId extent, const Dealing& dealing) const;
    bool operator==(const DiskSet&) const = default;
  };

  struct Step {
    enum class Kind : std::uint8_t {
      join,       // The nodes take their share from the others.
      leave,      // The nodes hand all of their copies to the others.
      hand_over,  // The one node hands over the extents of `disks`, and keeps the rest.
      add_third,
      drop_third,
    };
    Kind kind = Kind::join;
    std::vector<Member> nodes{};    // In rising order, as is the next.
    std::vector<NodeId> avoided{};  // These get a copy only if no other node in a suitable rack can.
    DiskSet disks{};
    bool operator==(const Step&) const = default;
  };

  std::vector<Member> members;  // After all steps. At least `copies()`, in rising order of node.
  std::vector<NodeId>
      initial_nodes{};  // The nodes that the cubes were dealt to, members or not, in rising order.
  std::vector<Step> steps{};
  // Whether each copy of a cube lies whole on one node (format 5). Otherwise all but the first are striped.
  bool whole = false;
  // With `whole`: so many nodes are dealt the cubes, and each node uses so many disks. 0 is all of them.
  std::uint32_t width = 0;

  [[nodiscard]] bool has_sides() const { return !members.empty() && members.front().seat; }
  [[nodiscard]] bool has_cubes() const { return !initial_nodes.empty(); }
  [[nodiscard]] std::vector<NodeId> nodes() const;
  // The number of holders of each extent, 2 or 3.
  [[nodiscard]] std::size_t copies() const;
  // Whether the cubes lie as they were dealt, and so are spread as evenly as they can be.
  [[nodiscard]] bool fresh() const;
  // Whether most initial nodes have gone, or the members have doubled and no step splits the cells. Those are
  // then far from their size.
  [[nodiscard]] bool outgrown() const;
  // Whether no extent of any version can have all of its holders among these members.
  [[nodiscard]] bool separates(std::span<const NodeId> some) const;
  // The number of racks that each extent is in. A node whose rack is unknown counts as a rack.
  [[nodiscard]] std::size_t racks_spanned() const;
  // The members before the first step. Absent if the steps are no possible history.
  [[nodiscard]] std::optional<std::vector<Member>> first_members() const;
  [[nodiscard]] std::uint64_t hash() const;
  bool operator==(const Layout&) const = default;
};

// A fresh layout of cubes. The members must have racks, and no seats.
Layout founded_on(std::vector<Layout::Member> members, std::size_t copies = 2, bool whole = false);
// The same, for a version that had `earlier`.
Layout refounded(const Layout& earlier, std::vector<Layout::Member> members, std::size_t copies);

// The Layout::width of a new scan with so many bytes of voxels: one for each `step_bytes`, or all if that is
// 0.
std::uint32_t width_for(std::uint64_t bytes, std::uint64_t step_bytes);

// How the nodes deal a version of this layout to their disks.
Dealing dealing_of(const Layout& layout);

// The racks of the members, up to `most`. A node whose rack is unknown counts as a rack.
std::size_t count_racks(std::span<const Layout::Member> members, std::size_t most);

void to_json(Json& out, const Layout& layout);
void from_json(const Json& in, Layout& layout);

}  // namespace microtome::catalog
