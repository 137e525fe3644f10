// Which node cuts each extent of a hot version. The cluster is divided into columns of a few nodes. An
// extent's lot gives its column, whatever the plane, and each client asks one node of each column. So a crowd
// never disagrees over where an extent is cached.
#pragma once

#include <span>
#include <vector>

#include "flow/peers.h"

namespace microtome::flow {

class Deal {
 public:
  // The members are in rising order. `row` is the client's own choice, and `salt` is the same for all.
  Deal(Peers& peers, std::span<const NodeId> members, std::size_t columns, std::uint64_t row, std::uint64_t salt);

  // The node that cuts the extent for this job. None if its whole column is unwell.
  [[nodiscard]] Peer* node_for(std::uint32_t lot) const { return chosen_[column_of(lot)]; }
  // The node of that column that borrows the extent from a holder, and lends it on to the others.
  [[nodiscard]] NodeId relay_for(std::uint32_t lot, const Holders& holders) const;

 private:
  [[nodiscard]] std::size_t column_of(std::uint32_t lot) const {
    return std::uint64_t{lot + salt_} * chosen_.size() >> 32;
  }
  [[nodiscard]] std::span<const NodeId> nodes_of(std::size_t column) const;

  std::vector<NodeId> members_;
  std::uint32_t salt_;
  std::vector<Peer*> chosen_;  // For each column.
};

}  // namespace microtome::flow
