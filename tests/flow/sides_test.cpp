#include "catalog/sides.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <set>

#include "catalog/table.h"

namespace microtome::catalog {
namespace {

// With no racks, every node's is unknown.
Layout racked(NodeId nodes, std::uint32_t racks) {
  Layout layout;
  for (NodeId node = 0; node < nodes; ++node)
    layout.members.push_back({node, racks == 0 ? 0 : 1 + (node * racks / nodes)});
  return layout;
}

// As release 0.2 seated the nodes of a wide layout.
Layout with_sides(Layout layout) {
  for (auto& member : layout.members) member.rack = side_of(member);
  const std::size_t first = std::ranges::count(layout.members, 1U, &Layout::Member::rack);
  const std::size_t benches = std::min(first, layout.members.size() - first) / Layout::kBench;
  std::array<std::size_t, 2> seated{};
  for (auto& member : layout.members) {
    const std::size_t rank = seated.at(member.rack - 1)++;
    const bool dealt = rank < benches * Layout::kBench;
    member.seat = dealt ? (rank % benches * Layout::kBench) + (rank / benches) : rank;
  }
  return layout;
}

std::vector<Holders> route(const Layout& layout, std::uint16_t lot) {
  std::vector<ExtentId> extents(48'000);
  std::iota(extents.begin(), extents.end(), 0);
  return Table::of(layout)->holders(7, extents, side_to_read(layout, lot));
}

std::vector<std::array<NodeId, 2>> pairs_of(const Layout& layout) {
  std::vector<std::array<NodeId, 2>> pairs;
  for (const Holders& holders : route(layout, 0)) pairs.push_back(holders.first_two());
  return pairs;
}

TEST(Sides, AReaderAsksHalfOfTheNodesEvenly) {
  const Layout layout = with_sides(racked(240, 0));
  std::set<NodeId> all;
  for (const std::uint16_t lot : {0, 65535}) {
    std::map<NodeId, int> asked;
    for (const Holders& holders : route(layout, lot)) ++asked[holders[0]];
    EXPECT_EQ(asked.size(), 120);
    for (const auto& [node, extents] : asked) {
      EXPECT_NEAR(extents, 400, 100);
      all.insert(node);
    }
  }
  EXPECT_EQ(all.size(), 240);
}

TEST(Sides, BothReadersKnowTheSameTwoHolders) {
  const Layout layout = with_sides(racked(240, 0));
  std::vector<Holders> swapped = route(layout, 65535);
  for (Holders& holders : swapped) std::swap(holders[0], holders[1]);
  EXPECT_EQ(route(layout, 0), swapped);
}

TEST(Sides, NoRackHoldsBothCopies) {
  for (std::uint32_t racks = 2; racks <= 12; ++racks) {
    const Layout real = racked(240, racks);
    const Layout layout = with_sides(real);
    for (const auto [first, second] : pairs_of(layout))
      ASSERT_NE(real.members[first].rack, real.members[second].rack) << racks;
  }
}

TEST(Sides, ANodeSharesNearlyAllOfItsExtentsWithItsBench) {
  for (const std::uint32_t racks : {0, 12}) {
    const Layout layout = with_sides(racked(240, racks));
    int shared = 0;
    std::set<NodeId> partners_of_a_rack;
    for (const auto [first, second] : pairs_of(layout)) {
      const auto bench = [&](NodeId node) { return layout.members[node].seat.value() / Layout::kBench; };
      if (bench(first) != bench(second)) continue;
      ++shared;
      if (first < 20) partners_of_a_rack.insert(second);
    }
    EXPECT_GT(shared, 48'000 * 0.93);
    EXPECT_EQ(partners_of_a_rack.size(), 112);
  }
}

TEST(Sides, OnlyTheShareOfANodeThatGoesMovesAndItsSeatWaitsForIt) {
  const Layout layout = with_sides(racked(240, 0));
  Layout smaller = layout;
  smaller.members.erase(smaller.members.begin() + 77);
  smaller = keeping_sides(smaller).value();
  const auto before = route(layout, 0);
  const auto after = route(smaller, 0);
  for (std::size_t k = 0; k < before.size(); ++k) {
    ASSERT_EQ(after[k][0] == before[k][0], before[k][0] != 77);
    ASSERT_EQ(after[k][1], before[k][1]);
  }
  EXPECT_EQ(Json(smaller).get<Layout>(), smaller);
  smaller.members.insert(smaller.members.begin() + 77, {77});
  EXPECT_EQ(keeping_sides(smaller), layout);
}

TEST(Sides, NodesOfOneSideShareNothingAndPartnersShareMuch) {
  const Layout layout = with_sides(racked(240, 12));
  const auto placement = Table::of(layout);
  std::vector<NodeId> rack(20);
  std::iota(rack.begin(), rack.end(), 0);
  EXPECT_NEAR(placement->shares_among(rack)[1], 20.0 / 120, 0.01);
  EXPECT_EQ(placement->shares_among(rack)[2], 0);
  ASSERT_EQ(layout.members[0].seat, layout.members[20].seat);
  EXPECT_NEAR(placement->shares_among(std::array<NodeId, 2>{0, 20})[2], 1.0 / 120 / 16, 0.0002);
}

// Stored data was placed by these tables.
TEST(Sides, TheTablesAreFixed) {
  const auto digest = [](const Layout& layout) {
    std::uint64_t hash = 0;
    for (const auto [first, second] : pairs_of(layout)) hash = mix64(mix64(hash + first) + second);
    return hash;
  };
  EXPECT_EQ(digest(racked(240, 12)), 17208649614292427373U);
  EXPECT_EQ(digest(with_sides(racked(240, 12))), 10635115203770199010U);
}

TEST(Sides, ATableIsTheSameWhetherOrNotItStartsFromAWiderOne) {
  std::vector<ExtentId> extents(std::size_t{4} * Table::kRows);
  std::iota(extents.begin(), extents.end(), 0);
  Layout partly_racked = racked(9, 2);
  partly_racked.members[2].rack = partly_racked.members[7].rack = 0;
  std::uint64_t random = 1;
  for (Layout layout :
       {racked(7, 0), racked(8, 1), racked(12, 3), partly_racked, with_sides(racked(70, 0))}) {
    for (Table table(layout); layout.members.size() > 2;) {
      for (std::size_t leaving = 1 + (layout.members.size() / 3); leaving > 0 && layout.members.size() > 2;
           --leaving)
        layout.members.erase(layout.members.begin() +
                             static_cast<int>((random = mix64(random)) % layout.members.size()));
      table = Table(layout, &table);
      ASSERT_EQ(table.holders(7, extents), Table(layout).holders(7, extents));
    }
  }
}

TEST(Sides, MalformedOnesAreRefused) {
  for (const char* sides : {"[[1],[1]]", "[[1],[null]]", "[[1,2]]", "[[1],[\"2\"]]"})
    EXPECT_THROW((void)Json({{"sides", Json::parse(sides)}}).get<Layout>(), Json::exception) << sides;
}

TEST(Sides, NarrowLayoutsAndSingleRacksCannotKeepThem) {
  for (const Layout& real : {racked(47, 0), racked(24, 2), racked(240, 1), racked(240, 3)}) {
    EXPECT_EQ(keeping_sides(with_sides(real)), std::nullopt);
    EXPECT_EQ(side_to_read(real, 0), 0);
  }
}

TEST(Sides, ReadersFollowTheSidesSizesAndFewChangeWhenANodeGoes) {
  const Layout layout = with_sides(racked(220, 11));
  Layout smaller = layout;
  smaller.members.pop_back();
  int first = 0;
  int changed = 0;
  for (int lot = 0; lot < 65536; lot += 64) {
    first += side_to_read(layout, lot) == 1 ? 1 : 0;
    changed += side_to_read(layout, lot) != side_to_read(smaller, lot) ? 1 : 0;
  }
  EXPECT_NEAR(first, 1024 * 6 / 11.0, 1);
  EXPECT_LE(changed, 3);
}

}  // namespace
}  // namespace microtome::catalog
