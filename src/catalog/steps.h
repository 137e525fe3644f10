// What a layout's steps do to the holders of one stripe of a cube: the rule of format 4. It is part of the
// stored format, and docs/catalog-format.md states it.
#pragma once

#include <array>
#include <vector>

#include "catalog/layout.h"

namespace microtome::catalog {

// Immutable.
class Steps {
 public:
  struct Stripe {
    std::uint64_t cube_key = 0;
    std::uint32_t number = 0;
    Holders holders;
    std::uint32_t steps_done = 0;
  };

  explicit Steps(const Layout& layout);

  // Applies steps until the next one treats the stripe's extents differently, and returns its disks. Null
  // once all are done.
  const Layout::DiskSet* advance(Stripe& stripe) const;
  // Applies that step, for the extents that are on those disks or for the others.
  void branch(Stripe& stripe, bool on_disks) const;

 private:
  struct Seat {
    NodeId node = 0;
    std::uint64_t rack = 0;  // A node whose rack is unknown has a number of its own.
    bool avoided = false;
  };
  // One step, or one node of a step that joins several.
  struct Change {
    Layout::Step::Kind kind{};
    std::vector<NodeId> nodes{};
    Layout::DiskSet disks{};
    std::uint32_t cell_count = 0;            // At this step. See the constructor.
    std::uint32_t cell = 0;                  // Of a node that joins.
    std::vector<Seat> seats{};               // The nodes that may take a copy. For a join, those of its cell.
    std::vector<std::vector<Seat>> cells{};  // The same by cell, unless it is a join.
  };

  [[nodiscard]] std::uint64_t rack_of(NodeId node) const;
  void join_cell(const Change& change, Stripe& stripe) const;
  void join(const Change& change, Stripe& stripe) const;
  void replace_holders(const Change& change, Stripe& stripe) const;
  void drop_third(Holders& holders) const;
  [[nodiscard]] NodeId draw(const Change& change, std::uint64_t key, std::uint32_t cell,
                            std::span<const NodeId> staying) const;

  std::uint32_t first_cells_;          // Those of the deal.
  std::vector<Layout::Member> racks_;  // Of every node that is or was a member, by node.
  std::vector<Change> changes_;
};

}  // namespace microtome::catalog
