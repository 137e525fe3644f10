// A lost rack's work stays in its nodes' cells, so each cell should have its part of every rack.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "catalog/cells.h"

namespace microtome::catalog {
namespace {

// 240 nodes in 12 racks, by id.
std::vector<std::uint32_t> racks_in_order() {
  std::vector<std::uint32_t> racks(240);
  for (std::size_t node = 0; node < racks.size(); ++node) racks[node] = node / 20;
  return racks;
}

int most_of_a_rack_in_a_cell(const std::vector<std::uint32_t>& racks) {
  std::map<std::pair<std::uint32_t, std::uint32_t>, int> counts;
  int most = 0;
  for (NodeId node = 0; node < racks.size(); ++node)
    most = std::max(most, ++counts[{racks[node], cell_of(node, kMostCells)}]);
  return most;
}

TEST(Cells, ShareOutRacksThatJoinedOneAfterAnother) {
  EXPECT_EQ(most_of_a_rack_in_a_cell(racks_in_order()), 2);
}

TEST(KnownIssues, CellsShareOutRacksThatJoinedAtOnce) {
  std::vector<std::uint32_t> racks = racks_in_order();
  std::mt19937_64 random(1);
  std::ranges::shuffle(racks, random);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(most_of_a_rack_in_a_cell(racks), 2), "most_of_a_rack");
}

}  // namespace
}  // namespace microtome::catalog
