// The rule of layouts of format 4.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <ranges>
#include <set>

#include "catalog/layout_changes.h"
#include "catalog/placement.h"

namespace microtome::catalog {
namespace {

const geometry::Shape kShape{.dims = {400, 400, 200}, .levels = 3};

std::uint32_t rack_of(NodeId node, std::uint32_t racks) { return racks == 0 ? 0 : 1 + (node % racks); }

Layout fresh(NodeId nodes, std::uint32_t racks, std::size_t copies, bool whole = false) {
  std::vector<Layout::Member> members;
  for (NodeId node = 0; node < nodes; ++node) members.push_back({node, rack_of(node, racks)});
  return founded_on(members, copies, whole);
}

using Copies = std::set<std::pair<NodeId, ExtentId>>;

Copies copies_of(const Layout& layout, VersionId id = 7) {
  const Placement placement(layout, id, kShape);
  Copies copies;
  for (ExtentId extent = 0; extent < geometry::extent_count(kShape); ++extent) {
    for (const NodeId node : placement.holders(extent)) copies.emplace(node, extent);
  }
  return copies;
}

// The nodes that have a copy in the first which they lack in the second.
std::set<NodeId> with_more(const Layout& first, const Layout& second) {
  Copies extra;
  std::ranges::set_difference(copies_of(first), copies_of(second), std::inserter(extra, extra.end()));
  std::set<NodeId> nodes;
  for (const auto& [node, extent] : extra) nodes.insert(node);
  return nodes;
}

// Each node's share of many scans, over the mean.
std::map<NodeId, double> loads(const Layout& layout) {
  constexpr VersionId kScans = 100;
  std::map<NodeId, double> loads;
  for (VersionId id = 0; id < kScans; ++id) {
    const Placement placement(layout, mix64(id), {.dims = {400, 400, 200}});
    for (const NodeId node : placement.nodes()) {
      loads[node] += placement.shares_among({&node, 1})[1] * static_cast<double>(layout.members.size()) /
                     static_cast<double>(kScans * layout.copies());
    }
  }
  return loads;
}

// The parameter says whether cubes are whole.
using StepsOfCubes = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(, StepsOfCubes, testing::Bool());

TEST_P(StepsOfCubes, EachMovesOnlyTheCopiesThatItMust) {
  for (const std::uint32_t racks : {0, 1, 2, 3, 5}) {
    for (const std::size_t copies : {2, 3}) {
      SCOPED_TRACE(fmt::format("{} racks, {} copies", racks, copies));
      Layout layout = fresh(15, racks, copies, GetParam());
      for (const NodeId node : {7, 3}) {
        Layout before = layout;
        remove_nodes(layout, std::array{node}, std::array<NodeId, 2>{1, 2});
        EXPECT_EQ(with_more(before, layout), std::set{node});
        EXPECT_FALSE(with_more(layout, before).contains(1) || with_more(layout, before).contains(2));
        before = layout;
        add_nodes(layout, std::array{Layout::Member{node + 20, rack_of(node + 20, racks)}}, true);
        EXPECT_EQ(with_more(layout, before), std::set{node + 20});
      }
      const Layout before = layout;
      set_copies(layout, 5 - copies, {});
      EXPECT_TRUE(copies == 2 ? with_more(before, layout).empty() : with_more(layout, before).empty());
    }
  }
}

TEST_P(StepsOfCubes, KeepTheNodesEvenlyLoaded) {
  for (const std::uint32_t racks : {0, 1, 3, 5}) {
    for (const std::size_t copies : {2, 3}) {
      Layout layout = fresh(15, racks, copies, GetParam());
      for (NodeId node = 15; node < 18; ++node)
        add_nodes(layout, std::array{Layout::Member{node, rack_of(node, racks)}}, true);
      remove_nodes(layout, std::array<NodeId, 3>{0, 1, 2}, {});
      for (const auto& [node, load] : loads(layout))
        EXPECT_NEAR(load, 1, 0.12) << "node " << node << ", " << racks << " racks, " << copies << " copies";
    }
  }
}

// The mean number of nodes with which a node shares extents of many scans.
double partners_of(const Layout& layout) {
  std::set<std::pair<NodeId, NodeId>> pairs;
  for (VersionId id = 0; id < 100; ++id) {
    const Placement placement(layout, mix64(id), kShape);
    for (ExtentId extent = 0; extent < geometry::extent_count(kShape); extent += 3) {
      const Holders holders = placement.holders(extent);
      pairs.insert(std::minmax(holders[0], holders[1]));
    }
  }
  return 2 * static_cast<double>(pairs.size()) / static_cast<double>(layout.members.size());
}

double fullest_of(const Layout& layout) { return std::ranges::max(loads(layout) | std::views::values); }

TEST(Steps, SplitTheCellsOfWholeCubesAsTheNodesGrowAndMoveOnlyEachNewNodesShare) {
  for (const std::uint32_t racks : {0, 1, 2, 3, 5, 12}) {
    for (const std::size_t copies : {2, 3}) {
      SCOPED_TRACE(fmt::format("{} racks, {} copies", racks, copies));
      Layout layout = fresh(12, racks, copies, true);
      for (NodeId node = 12; node < 120; ++node) {
        const Layout before = layout;
        add_nodes(layout, std::array{Layout::Member{node, rack_of(node, racks)}}, true);
        if (node % 24 == 23) EXPECT_TRUE(std::ranges::includes(std::set{node}, with_more(layout, before)));
      }
      EXPECT_FALSE(layout.outgrown());
      remove_nodes(layout, std::array<NodeId, 4>{0, 13, 50, 70}, {});
      EXPECT_LT(partners_of(layout), 35);
      if (racks != 2 || copies != 3) EXPECT_LT(fullest_of(layout), 1.5);
    }
  }
}

TEST(KnownIssues, ThreeCopiesInTwoRacksStayEvenAsTheNodesGrowTenfold) {
  Layout layout = fresh(12, 2, 3, true);
  for (NodeId node = 12; node < 120; ++node)
    add_nodes(layout, std::array{Layout::Member{node, rack_of(node, 2)}}, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(fullest_of(layout), 1.5), "fullest_of");
}

TEST_P(StepsOfCubes, AHandOverMovesTheExtentsOfOneDiskToTheWholeCell) {
  const Layout before = fresh(15, 5, 2, GetParam());
  Layout layout = before;
  const Layout::DiskSet disk{8, 0b100, 4};
  hand_over(layout, 4, disk, {});
  const Copies after = copies_of(layout);
  for (const auto& [node, extent] : copies_of(before))
    ASSERT_EQ(after.contains({node, extent}), node != 4 || !disk.contains(7, extent, dealing_of(before)));
  EXPECT_GT(with_more(layout, before).size(), 7);
  take_back(layout, 4);
  EXPECT_EQ(layout, before);
}

void change_at_random(Layout& layout, std::uint32_t racks, std::uint64_t& random) {
  const auto below = [&](std::size_t end) {
    return static_cast<std::uint32_t>((random = mix64(random + 1)) % end);
  };
  std::vector<NodeId> some = layout.nodes();
  std::erase_if(some, [&](NodeId) { return below(4) > 0; });
  const NodeId member = layout.members[below(layout.members.size())].node;
  const NodeId other = below(layout.initial_nodes.size() + 6);
  const std::uint32_t kind = below(7);
  if (kind == 0 && layout.members.size() > layout.copies()) remove_nodes(layout, {&member, 1}, some);
  if (kind == 1 && layout.members.size() >= layout.copies() + some.size()) remove_nodes(layout, some, {});
  if (kind == 2 && layout.members.size() > 2) set_copies(layout, 2 + below(2), some);
  if (kind == 3) hand_over(layout, member, {2, 1 + below(3), member}, some);
  if (kind == 4) take_back(layout, member);
  if (kind > 4 && std::ranges::count(layout.nodes(), other) == 0)
    add_nodes(layout, std::array{Layout::Member{other, rack_of(other, racks)}}, below(2) == 0);
  settle_steps(layout);
}

// Stored data was placed by this rule, so the digest must never change.
TEST_P(StepsOfCubes, RandomHistoriesKeepCopiesApartAndTheRuleIsFixed) {
  const geometry::Shape shape{.dims = {250, 250, 130}, .levels = 2};
  std::uint64_t digest = 0;
  for (std::uint64_t seed = 0, random = 1; seed < 120; ++seed) {
    const auto racks = static_cast<std::uint32_t>(seed % 5);
    Layout layout = fresh(std::array<NodeId, 4>{2, 4, 9, 50}.at(seed % 4), racks, 2, GetParam());
    for (int change = 0; change < 30; ++change) {
      const Placement before(layout, seed, shape);
      change_at_random(layout, racks, random);
      SCOPED_TRACE(dump(layout));
      ASSERT_EQ(Json::parse(dump(layout)).get<Layout>(), layout);
      const Placement placement(layout, seed, shape);
      ASSERT_TRUE(std::ranges::includes(layout.nodes(), placement.nodes()));
      const NodeId last = placement.nodes().back();
      std::vector<ExtentId> share;
      std::vector<ExtentId> moved;
      for (ExtentId extent = 0; extent < geometry::extent_count(shape); ++extent) {
        const Holders holders = placement.holders(extent);
        std::vector<Layout::Member> members;
        for (const NodeId node : std::set(holders.begin(), holders.end())) {
          ASSERT_TRUE(std::ranges::binary_search(placement.nodes(), node));
          members.push_back({node, rack_of(node, racks)});
        }
        ASSERT_EQ(members.size(), layout.copies());
        ASSERT_EQ(count_racks(members, 3), layout.racks_spanned());
        if (holders.contains(last) && extent >= 17 && extent < 420) share.push_back(extent);
        if (!std::ranges::is_permutation(holders, before.holders(extent))) moved.push_back(extent);
        for (const NodeId node : holders) digest = mix64(digest + node);
      }
      ASSERT_EQ(placement.share({&last, 1}, 17, 420), share);
      ASSERT_EQ(before.moved_in(placement), moved);
    }
  }
  EXPECT_EQ(digest, GetParam() ? 577197485416659985U : 11738772457605618386U);
}

TEST(Steps, AreStoredAsDocumented) {
  Layout layout = fresh(30, 0, 2);
  for (auto& member : layout.members) member.rack = 1 + (member.node / 15);
  remove_nodes(layout, std::array<NodeId, 1>{7}, {});
  EXPECT_EQ(dump(layout), R"({"cubes":{"founders":"0-29","nodes":"0-6,8-29","racks":"1*14,2*15",)"
                          R"("steps":[{"do":"leave","nodes":[7],"racks":[1]}]}})");
  EXPECT_LT(dump(fresh(240, 12, 3)).size(), 200);
  for (const char* cubes :
       {R"({"nodes":"0-4294967295"})", R"({"nodes":"5-1"})", R"({"nodes":"1*3"})", R"({"nodes":"1,2,"})",
        R"({"nodes":"1,2x"})", R"({"nodes":[1,2],"steps":[{"do":"add_third"}]})",
        R"({"nodes":[1,2,3],"steps":[{"do":"drop_third"}]})", R"({"nodes":[1,2],"steps":[{"do":"split"}]})",
        R"({"nodes":[1,2],"steps":[{"do":"leave","nodes":[2]}]})",
        R"({"nodes":[1,2],"steps":[{"do":"join","nodes":[2]}]})",
        R"({"nodes":[1,2],"steps":[{"do":"join"}]})",
        R"({"nodes":[1,2,3],"steps":[{"do":"hand_over","nodes":[2],"disks":[0,1,0]}]})"})
    EXPECT_THROW((void)Json({{"cubes", Json::parse(cubes)}}).get<Layout>(), Json::exception) << cubes;
}

}  // namespace
}  // namespace microtome::catalog
