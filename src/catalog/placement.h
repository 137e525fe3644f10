// Which nodes hold each extent of one version.
#pragma once

#include <memory>
#include <optional>

#include "catalog/cubes.h"
#include "catalog/table.h"

namespace microtome::catalog {

// Immutable.
class Placement {
 public:
  // The most recent are shared within the process. Thread-safe.
  static std::shared_ptr<const Placement> of(const Layout& layout, VersionId version,
                                             const geometry::Shape& shape);
  Placement(const Layout& layout, VersionId version, const geometry::Shape& shape);

  [[nodiscard]] Holders holders(ExtentId extent) const {
    return cubes_ ? cubes_->holders(cubes_->cube(extent), extent) : table_->holders(version_, extent);
  }
  // Calls visit(holders, unit) for each extent in turn. The extents of one unit have the same first holder.
  // In a layout with sides, the holder on `side` is put first.
  template <class Visit>
  void route(std::span<const ExtentId> extents, std::uint32_t side, Visit visit) const {
    if (cubes_) {
      for (const ExtentId extent : extents) {
        const std::uint32_t cube = cubes_->cube(extent);
        visit(cubes_->holders(cube, extent), cube);
      }
      return;
    }
    const std::vector<Holders> all = table_->holders(version_, extents, side);
    for (std::size_t k = 0; k < extents.size(); ++k) visit(all[k], extents[k]);
  }
  // In extents, as geometry::Division takes it. 0 if the layout has no cubes.
  [[nodiscard]] std::uint32_t cube_side() const { return cubes_ ? cubes_->side() : 0; }
  // Those of its cube. The layout must have cubes.
  [[nodiscard]] CubeExtents extents_around(ExtentId extent) const { return cubes_.value().extents_around(extent); }
  // How many of the extent's holders, from the first on, hold all of its cube.
  [[nodiscard]] std::size_t whole_copies(ExtentId extent) const {
    return cubes_ ? cubes_->whole_copies(cubes_->cube(extent)) : 0;
  }
  // The members that may hold something, in rising order.
  [[nodiscard]] const std::vector<NodeId>& nodes() const { return nodes_; }
  // An estimate, but a share of 0 is exact. `some` are in rising order, here and below.
  [[nodiscard]] Shares shares_among(std::span<const NodeId> some) const;
  // The extents from `first` to before `end` that one of the nodes holds, in rising order. With cubes, only
  // the nodes' own cubes are visited.
  [[nodiscard]] std::vector<ExtentId> share(std::span<const NodeId> some, ExtentId first = 0,
                                            ExtentId end = ~ExtentId{0}) const;
  // Likewise, those that another placement of the same version gives to other nodes.
  [[nodiscard]] std::vector<ExtentId> moved_in(const Placement& other, ExtentId first = 0,
                                               ExtentId end = ~ExtentId{0}) const;

 private:
  Layout layout_;
  VersionId version_;
  geometry::Shape shape_;
  std::optional<Cubes> cubes_;
  std::shared_ptr<const Table> table_;  // Without cubes.
  std::vector<NodeId> nodes_;
};

}  // namespace microtome::catalog
