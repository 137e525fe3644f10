// The rule of layouts of format 3.
#include <gtest/gtest.h>

#include <future>
#include <map>
#include <set>

#include "catalog/fill.h"
#include "catalog/layout_changes.h"
#include "geometry/pyramid.h"

namespace microtome::catalog {
namespace {

// With no racks, every node's is unknown.
Layout fresh(NodeId nodes, std::uint32_t racks = 0) {
  std::vector<Layout::Member> members;
  for (NodeId node = 0; node < nodes; ++node)
    members.push_back({node, racks == 0 ? 0 : 1 + (node * racks / nodes)});
  return founded_on(members);
}

geometry::Shape shape(const Dims& dims, std::uint32_t levels) { return {.dims = dims, .levels = levels}; }

constexpr Dims kLarge{2000, 2000, 600};
constexpr Dims kClinical{512, 512, 300};

std::vector<Holders> all_holders(const Layout& layout, const geometry::Shape& of, VersionId id = 7) {
  const Placement placement(layout, id, of);
  std::vector<Holders> all(geometry::extent_count(of));
  for (ExtentId extent = 0; extent < all.size(); ++extent) all[extent] = placement.holders(extent);
  return all;
}

// The copies that `after` puts on a node which did not have them, over one node's share.
double moved(const Layout& before, const Layout& after) {
  std::size_t copies = 0;
  std::size_t total = 0;
  for (VersionId id = 0; id < 40; ++id) {
    const auto old = all_holders(before, shape(kClinical, 1), mix64(id));
    const auto now = all_holders(after, shape(kClinical, 1), mix64(id));
    for (std::size_t k = 0; k < old.size(); ++k) {
      for (const NodeId node : now[k]) copies += std::ranges::count(old[k], node) == 0 ? 1 : 0;
    }
    total += 2 * old.size();
  }
  return static_cast<double>(copies * before.members.size()) / static_cast<double>(total);
}

TEST(Cubes, ThreadsThatLookAtAHugeScanInAnyOrderFindTheSameHolders) {
  const geometry::Shape huge = shape({20'000, 20'000, 20'000}, 9);
  ASSERT_TRUE(geometry::check_shape(huge));
  EXPECT_EQ(geometry::check_shape(shape({25'000, 25'000, 25'000}, 9)).error().code, Code::invalid);
  const auto look = [&](const Placement& placement, std::uint32_t stride) {
    std::map<ExtentId, Holders> seen;
    for (std::uint32_t k = 0; k < 101; ++k) {
      const ExtentId extent = mix64(k * stride % 101) % geometry::extent_count(huge);
      seen[extent] = placement.holders(extent);
    }
    return seen;
  };
  const Placement shared(fresh(240, 12), 7, huge);
  EXPECT_EQ(shared.nodes().size(), 240);
  std::vector<std::future<std::map<ExtentId, Holders>>> looks;
  for (const std::uint32_t stride : {3, 3, 50, 100})
    looks.push_back(std::async(std::launch::async, look, std::cref(shared), stride));
  const auto alone = look(Placement(fresh(240, 12), 7, huge), 1);
  for (auto& seen : looks) EXPECT_EQ(seen.get(), alone);
}

// Stored data was placed by this rule.
TEST(Cubes, TheRuleIsFixed) {
  const auto digest = [](const Layout& layout, const geometry::Shape& of) {
    std::uint64_t hash = 0;
    for (const Holders& pair : all_holders(layout, of)) hash = mix64(mix64(hash + pair[0]) + pair[1]);
    return hash;
  };
  Layout changed = fresh(240, 12);
  changed.members.erase(changed.members.begin() + 30, changed.members.begin() + 50);
  changed.members.push_back({250, 3});
  EXPECT_EQ(digest(fresh(5), shape(kClinical, 4)), 13988136473222694723U);
  EXPECT_EQ(digest(fresh(240, 12), shape(kClinical, 4)), 7655424742300905313U);
  EXPECT_EQ(digest(changed, shape(kLarge, 6)), 829476382345517788U);
}

TEST(Cubes, EveryExtentOfEveryLevelHasTwoMembersInDifferentRacks) {
  std::uint64_t random = 1;
  const auto below = [&](std::uint32_t end) {
    return static_cast<std::uint32_t>((random = mix64(random)) % end);
  };
  for (const NodeId nodes : {2, 3, 11, 24, 64, 240, 1000}) {
    for (const Dims& dims : {Dims{1, 1, 1}, {40, 40, 40}, {5000, 20, 1}, {2048, 2048, 3}, kClinical}) {
      Layout layout = fresh(nodes, below(5));
      const Layout founded = layout;
      for (NodeId leaving = below(nodes - 1); leaving > 0; --leaving)
        layout.members.erase(layout.members.begin() + below(layout.members.size()));
      const geometry::Shape of = shape(dims, geometry::with_levels({.dims = dims}).levels);
      const std::vector<NodeId> used = Placement(layout, 7, of).nodes();
      ASSERT_TRUE(std::ranges::includes(layout.nodes(), used));
      const bool racked = layout.members.front().rack != layout.members.back().rack;
      for (const Holders& holders : all_holders(layout, of)) {
        const auto [first, second] = holders.first_two();
        ASSERT_NE(first, second);
        ASSERT_TRUE(std::ranges::binary_search(used, first) && std::ranges::binary_search(used, second));
        ASSERT_TRUE(!racked || founded.members[first].rack != founded.members[second].rack);
      }
    }
  }
}

TEST(Cubes, ACubeHasOneFirstHolderAndItsSecondCopyIsSpread) {
  const geometry::Shape of = shape(kLarge, 1);
  const Placement placement(fresh(240), 7, of);
  std::vector<ExtentId> extents(geometry::extent_count(of));
  for (ExtentId extent = 0; extent < extents.size(); ++extent) extents[extent] = extent;
  std::map<std::uint32_t, std::array<std::set<NodeId>, 2>> cubes;
  std::size_t next = 0;
  placement.route(extents, 0, [&](Holders holders, std::uint32_t unit) {
    EXPECT_EQ(holders, placement.holders(extents[next++]));
    for (const std::size_t k : {0, 1}) cubes[unit].at(k).insert(holders[k]);
  });
  EXPECT_EQ(cubes.size(), 6 * 6 * 2);
  std::size_t seconds = 0;
  for (const auto& [unit, holders] : cubes) {
    EXPECT_EQ(holders[0].size(), 1);
    seconds += holders[1].size();
  }
  EXPECT_GT(seconds, 4 * cubes.size());
}

TEST(Cubes, ASmallScanKeepsToOneCellAndAThinOneIsStillSpread) {
  EXPECT_EQ(Placement(fresh(240), 7, shape(kClinical, 4)).nodes().size(), 15);
  EXPECT_GT(Placement(fresh(240), 7, shape({8000, 8000, 3}, 1)).nodes().size(), 230);
}

TEST(Cubes, AddingOrLosingANodeMovesAboutItsShare) {
  for (const std::uint32_t racks : {0, 4}) {
    const Layout layout = fresh(20, racks);
    Layout smaller = layout;
    smaller.members.erase(smaller.members.begin() + 7);
    Layout larger = layout;
    larger.members.push_back({20, racks});
    EXPECT_NEAR(moved(layout, smaller), 1.1, 0.3) << racks;
    EXPECT_NEAR(moved(layout, larger), 1.1, 0.3) << racks;
  }
}

TEST(Cubes, NoNodeIsSwampedHoweverIdsFallInRacks) {
  const auto fullest = [](const auto& rack_of) {
    Layout layout = fresh(240);
    for (auto& member : layout.members) member.rack = 1 + rack_of(member.node);
    std::vector<double> shares(240);
    for (VersionId id = 0; id < 50; ++id) {
      const Placement placement(layout, mix64(id), shape({6000, 6000, 1200}, 1));
      for (ExtentId extent = 0; extent < 1'440'000; extent += 720) {
        for (const NodeId node : placement.holders(extent)) shares[node] += 240.0 / (2 * 50 * 2000);
      }
    }
    return std::ranges::max(shares);
  };
  for (const NodeId racks : {3, 5})
    EXPECT_LT(fullest([&](NodeId node) { return node % racks; }), 1.3) << racks;
  // The first cell is all in one rack, but for one node.
  EXPECT_LT(fullest([](NodeId node) { return node % 17 == 0 ? (node == 0 ? 1 : 0) : node / 120; }), 2);
}

TEST(Cubes, SharesAmongNodesMatchTheHolders) {
  const geometry::Shape of = shape(kLarge, 4);
  const std::vector<NodeId> some{1, 2, 5};
  const auto all = all_holders(fresh(12), of);
  std::array<double, 3> counted{};
  for (const Holders& holders : all)
    counted.at(std::ranges::count(some, holders[0]) + std::ranges::count(some, holders[1])) +=
        1.0 / static_cast<double>(all.size());
  const auto shares = Placement(fresh(12), 7, of).shares_among(some);
  for (const std::size_t k : {0, 1, 2}) EXPECT_NEAR(shares.at(k), counted.at(k), 0.02);
  EXPECT_EQ(Placement(fresh(240), 7, of).shares_among(some)[2], 0);  // They are in different cells.
}

TEST(Cubes, AWholeCubeHasOneNodeForEachCopyAndANodeStillHasItsCellForPartners) {
  for (const std::size_t copies : {2, 3}) {
    const Layout layout = founded_on(fresh(60, 6).members, copies, true);
    std::map<NodeId, std::set<NodeId>> partners;
    for (VersionId id = 0; id < 20; ++id) {
      const geometry::Shape of = shape(kLarge, 1);
      const Placement placement(layout, mix64(id), of);
      std::vector<ExtentId> some;
      for (ExtentId extent = 0; extent < geometry::extent_count(of); extent += 7) some.push_back(extent);
      std::map<std::uint32_t, Holders> cubes;
      placement.route(some, 0, [&](const Holders& holders, std::uint32_t cube) {
        ASSERT_EQ(cubes.try_emplace(cube, holders).first->second, holders);
        partners[holders[0]].insert(holders[1]);
      });
    }
    ASSERT_EQ(partners.size(), 60);
    for (const auto& [node, others] : partners) {
      EXPECT_GE(others.size(), 6) << node;
      EXPECT_LE(others.size(), 15) << node;
    }
  }
}

Layout narrow(NodeId nodes, std::uint32_t racks, std::uint32_t width) {
  Layout layout = fresh(nodes, racks);
  layout.whole = true;
  layout.width = width;
  return layout;
}

TEST(Cubes, AWidthFollowsTheScansBytes) {
  for (const auto& [bytes, width] : std::map<std::uint64_t, std::uint32_t>{{0, 0},
                                                                           {1, 1},
                                                                           {8 * kMiB, 1},
                                                                           {(8 * kMiB) + 1, 2},
                                                                           {120 * kMiB, 15},
                                                                           {121 * kMiB, 0},
                                                                           {UINT64_MAX, 0}})
    EXPECT_EQ(width_for(bytes, 8 * kMiB), width) << bytes;
  EXPECT_EQ(width_for(1, 0), 0);
}

TEST(Cubes, ANarrowScanHasSoManyFirstHoldersAndItsCopiesInTwoRacks) {
  for (const NodeId nodes : {6, 24, 240}) {
    for (const std::uint32_t width : {1, 2, 5}) {
      const Layout layout = narrow(nodes, 3, width);
      for (VersionId id = 0; id < 20; ++id) {
        std::set<NodeId> firsts;
        std::set<NodeId> all;
        for (const Holders& holders : all_holders(layout, shape({256, 256, 40}, 3), mix64(id))) {
          ASSERT_NE(layout.members[holders[0]].rack, layout.members[holders[1]].rack);
          firsts.insert(holders[0]);
          all.insert(holders.begin(), holders.end());
        }
        EXPECT_EQ(firsts.size(), width);
        EXPECT_LE(all.size(), 2 * width);
        EXPECT_EQ(Placement(layout, mix64(id), shape({256, 256, 40}, 3)).nodes(),
                  std::vector(all.begin(), all.end()));
      }
    }
  }
}

TEST(Cubes, NarrowScansFillAllNodesEvenly) {
  const Layout layout = narrow(24, 4, 1);
  std::map<NodeId, int> scans;
  for (VersionId id = 0; id < 12'000; ++id) {
    const Placement placement(layout, mix64(id), shape({64, 64, 8}, 1));
    for (const NodeId node : placement.nodes()) ++scans[node];
  }
  ASSERT_EQ(scans.size(), 24);
  for (const auto& [node, count] : scans) EXPECT_NEAR(count, 1000, 150) << node;
}

TEST(Cubes, ANarrowScanStaysNarrowAsItsNodesChange) {
  const geometry::Shape small = shape({256, 256, 40}, 3);
  for (VersionId id = 0; id < 20; ++id) {
    Layout layout = narrow(6, 0, 1);
    const std::vector<NodeId> before = Placement(layout, id, small).nodes();
    remove_nodes(layout, {before.data(), 1}, {});
    const std::vector<NodeId> after = Placement(layout, id, small).nodes();
    EXPECT_EQ(after.size(), 2);
    EXPECT_EQ(std::ranges::count(after, before[1]), 1);
    add_nodes(layout, std::vector<Layout::Member>{{6}, {7}}, false);
    set_copies(layout, 3, {});
    EXPECT_EQ(Placement(layout, id, small).nodes().size(), 3);
    EXPECT_EQ(Placement(refounded(layout, layout.members, 2), id, small).nodes().size(), 2);
  }
}

TEST(Cubes, TheirLayoutsAreStoredAsDocumented) {
  Layout layout = fresh(3);
  EXPECT_EQ(dump(layout), R"({"cubes":{"nodes":[0,1,2]}})");
  layout.members = {{0, 1}, {2, 2}, {5, 1}};
  EXPECT_EQ(dump(layout), R"({"cubes":{"founders":[0,1,2],"nodes":[0,2,5],"racks":[1,2,1]}})");
  EXPECT_EQ(Json(layout).get<Layout>(), layout);
  layout.whole = true;
  EXPECT_EQ(dump(layout), R"({"whole_cubes":{"founders":[0,1,2],"nodes":[0,2,5],"racks":[1,2,1]}})");
  EXPECT_EQ(Json(layout).get<Layout>(), layout);
  layout.width = 2;
  EXPECT_EQ(dump(layout),
            R"({"whole_cubes":{"founders":[0,1,2],"nodes":[0,2,5],"racks":[1,2,1],"width":2}})");
  EXPECT_EQ(Json(layout).get<Layout>(), layout);
  for (const char* cubes :
       {R"({"nodes":[1]})", R"({"nodes":[1,2],"founders":[]})", R"({"nodes":[1,2],"founders":[2,1]})", "[]"})
    EXPECT_THROW((void)Json({{"cubes", Json::parse(cubes)}}).get<Layout>(), Json::exception) << cubes;
}

TEST(ExtentList, SurvivesJsonAndRefusesNonsense) {
  const ExtentList list{{0, 1, 33, 34, 5000, 1U << 28, UINT32_MAX}};
  EXPECT_EQ(Json::parse(dump(list)).get<ExtentList>().ids, list.ids);
  for (const char* text : {"^", " ", "~", "}}}}}}}}0", "}}}}}}O"})
    EXPECT_THROW((void)Json(text).get<ExtentList>(), Json::exception) << text;
}

}  // namespace
}  // namespace microtome::catalog
