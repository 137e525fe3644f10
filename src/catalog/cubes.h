// Placement by cubes, the rule of layouts of formats 3 to 5. It is part of the stored format, and
// docs/catalog-format.md states it.
//
// A cube of neighbouring extents has its first copy on one node, so that a slice asks few nodes. Its second
// copy is on one other node in format 5, and striped over several before. Both stay within one small
// cell of nodes, so that few pairs of disks share any extent. The steps of a layout then amend that.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <span>
#include <vector>

#include "base/held_cube.h"
#include "base/types.h"
#include "catalog/steps.h"
#include "geometry/grid.h"

namespace microtome::catalog {

// Element k is the share of a version's extents that have k holders among some nodes.
using Shares = std::array<double, Holders::kMaxCopies + 1>;

// One version's cubes and their holders. A cube is dealt when it is first asked about, so the cost follows
// what is looked at. Thread-safe.
class Cubes {
 public:
  static constexpr std::uint32_t kStripes = 6;  // Of a cube's second copy, unless that is whole.

  Cubes(const Layout& layout, VersionId version, const geometry::Shape& shape);
  Cubes(const Cubes&) = delete;
  Cubes& operator=(const Cubes&) = delete;
  ~Cubes();

  // About how many nodes a scan of this shape uses in a full stripe group.
  static std::size_t width_of(const geometry::Shape& shape);

  // The number of the extent's cube. An extent that the version lacks counts as its last.
  [[nodiscard]] std::uint32_t cube(ExtentId extent) const;
  [[nodiscard]] Holders holders(std::uint32_t cube, ExtentId extent) const {
    const Block& block = block_of(cube);
    const Outcome found = block.outcome(cube, (mix64(extent) >> 32) * stripes_ >> 32);
    return found.fork == kNone ? found.holders : block.resolve(found, version_, extent);
  }
  // The nodes that may hold something, in rising order.
  [[nodiscard]] std::vector<NodeId> nodes() const;
  // See Placement.
  [[nodiscard]] std::uint32_t side() const;
  [[nodiscard]] CubeExtents extents_around(ExtentId extent) const;
  [[nodiscard]] std::size_t whole_copies(std::uint32_t cube) const;
  [[nodiscard]] Shares shares_among(std::span<const NodeId> nodes) const;
  [[nodiscard]] std::vector<ExtentId> share(std::span<const NodeId> nodes, ExtentId first,
                                            ExtentId end) const;
  [[nodiscard]] std::vector<ExtentId> moved_in(const Cubes& other, ExtentId first, ExtentId end) const;

 private:
  static constexpr std::uint32_t kNone = ~0U;
  // Further hand-overs leave a stripe as it is, which bounds the work that any layout can cause.
  static constexpr int kMostForks = 8;
  static constexpr std::uint32_t kBlockCubes = 16;

  struct Level {
    geometry::Grid grid;
    std::array<std::vector<std::uint32_t>, 3> steps;  // What each coordinate adds to the number of a cube.
  };
  struct CubeHolders {
    NodeId first = 0;
    std::array<NodeId, kStripes> stripes{};
    std::uint32_t amended = kNone;  // Its place in `Block::amended`, if the steps have changed the above.
  };
  // The holders of a stripe, unless they depend on the disk that an extent was dealt to.
  struct Outcome {
    Holders holders;
    std::uint32_t fork = kNone;  // A place in `Block::forks`.
  };
  struct Fork {
    Layout::DiskSet disks;
    std::array<Outcome, 2> sides{};  // For the extents that are not on those disks, and for those that are.
  };

  // Consecutive cubes, which are dealt together.
  struct Block {
    [[nodiscard]] Outcome outcome(std::uint32_t cube, std::uint32_t stripe) const {
      const CubeHolders& dealt = holders[cube % kBlockCubes];
      return dealt.amended == kNone ? Outcome{{dealt.first, dealt.stripes[stripe]}}
                                    : amended[dealt.amended][stripe];
    }
    [[nodiscard]] Holders resolve(Outcome outcome, VersionId version, ExtentId extent) const;
    void amend(CubeHolders& cube, std::uint64_t key, std::uint32_t stripes, const Steps& steps);
    Outcome follow(const Steps& steps, Steps::Stripe stripe, int depth = 0);
    template <class Visit>
    void visit_leaves(const Outcome& outcome, double share, const Visit& visit) const;

    std::array<CubeHolders, kBlockCubes> holders{};
    std::vector<std::array<Outcome, kStripes>> amended;
    std::vector<Fork> forks;
  };
  struct Rules;

  [[nodiscard]] const Block& block_of(std::uint32_t cube) const {
    const Block* block = blocks_[cube / kBlockCubes].load(std::memory_order_acquire);
    return block != nullptr ? *block : deal_block(cube / kBlockCubes);
  }
  [[nodiscard]] const Block& deal_block(std::uint32_t number) const;
  // Calls visit(holders, share of the cube's extents) for each set of holders.
  template <class Visit>
  void visit_holders(std::uint32_t cube, const Visit& visit) const;
  template <class CubeTest, class ExtentTest>
  std::vector<ExtentId> select(ExtentId first, ExtentId end, const CubeTest& cube_wanted,
                               const ExtentTest& wanted) const;

  template <class CubeTest, class Visit>
  void visit_first_frame(ExtentId first, ExtentId end, const CubeTest& cube_wanted, const Visit& visit) const;

  VersionId version_;
  std::uint32_t stripes_;
  std::vector<Level>
      levels_;  // Of the first frame. The extents and cubes of each other follow the one before.
  std::uint32_t frames_ = 1;
  std::uint32_t frame_extents_ = 0;
  std::uint32_t frame_cubes_ = 0;
  std::uint32_t count_ = 0;
  std::unique_ptr<const Rules> rules_;
  mutable std::vector<std::atomic<const Block*>> blocks_;  // Owned. Each is null until it is dealt.
};

}  // namespace microtome::catalog
