// The quorum rule, checked against every set of nodes in small clusters.
#include "control/members/quorums.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace microtome::control {
namespace {

constexpr NodeId kMostNodes = 10;

using Racks = std::map<NodeId, std::uint32_t>;

Racks in_racks(const std::vector<NodeId>& sizes) {
  Racks racks;
  for (std::uint32_t rack = 1; const NodeId size : sizes) {
    for (NodeId k = 0; k < size; ++k) racks.emplace(racks.size(), rack);
    ++rack;
  }
  return racks;
}

Racks draw_racks(std::mt19937& random) {
  Racks racks;
  const std::uint32_t count = 1 + (random() % 5);
  for (NodeId node = 4 + (random() % (kMostNodes - 3)); node > 0; --node) racks[node - 1] = random() % count;
  return racks;
}

std::vector<NodeSet> subsets(std::size_t nodes) {
  std::vector<NodeSet> all(std::size_t{1} << nodes);
  for (std::size_t bits = 0; bits < all.size(); ++bits) {
    for (NodeId node = 0; node < nodes; ++node) {
      if (((bits >> node) & 1) != 0) all[bits].insert(node);
    }
  }
  return all;
}

NodeSet without(NodeSet nodes, const NodeSet& others) {
  for (const NodeId node : others) nodes.erase(node);
  return nodes;
}

TEST(Quorums, SixNodesTolerateAnyTwoAndThreeRacksAnyOne) {
  EXPECT_EQ(tolerance_of(in_racks({2, 2, 1})), Tolerance());
  EXPECT_EQ(tolerance_of(in_racks({2, 2, 2})), Tolerance{2});
  EXPECT_EQ(tolerance_of(in_racks({120, 120})), Tolerance{2});
  EXPECT_EQ(tolerance_of(in_racks({3, 2, 2})), (Tolerance{2, {{0, 1, 2}}}));
  EXPECT_EQ(tolerance_of(in_racks({80, 80, 80})).racks.size(), 3);
  EXPECT_FALSE(tolerance_of(in_racks({3, 3, 3})).tolerates({0, 1, 3}));
}

TEST(Quorums, TheRestCanWriteAndEveryReaderMeetsTwoCopies) {
  for (unsigned seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    const Racks racks = draw_racks(random);
    const Tolerance tolerance = tolerance_of(racks);
    const std::vector<NodeSet> all = subsets(racks.size());
    for (const NodeSet& silent : all) {
      if (!tolerance.tolerates(silent)) continue;
      ASSERT_TRUE(tolerance.outlasted_by(without(all.back(), silent))) << seed;
      for (const NodeSet& copies : all)
        ASSERT_TRUE(!tolerance.outlasted_by(copies) || without(copies, silent).size() >= 2) << seed;
    }
  }
}

// Records are written under each rule on the way, and are all written again only before a complete uptake.
TEST(Quorums, NoChangeLetsAReaderMissARecordAndEachEnds) {
  const std::vector<NodeSet> all = subsets(kMostNodes);
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    Quorums rule;
    Tolerance wanted;
    std::vector<NodeSet> records;
    for (int step = 0; step < 40; ++step) {
      if (random() % 3 == 0) wanted = tolerance_of(draw_racks(random));
      const auto uptake = static_cast<Uptake>(random() % 3);
      if (uptake == Uptake::complete) records.clear();
      for (int k = 0; k < 20; ++k) {
        if (const NodeSet& copies = all[random() % all.size()]; rule.write.outlasted_by(copies))
          records.push_back(copies);
      }
      const Quorums before = std::exchange(rule, step_towards(rule, wanted, uptake));
      for (const NodeSet& copies : records) ASSERT_TRUE(rule.read.outlasted_by(copies)) << seed;
      if (uptake == Uptake::announced) ASSERT_EQ(rule.write | before.write, rule.write) << seed;
    }
    for (int step = 0; step < 3; ++step) rule = step_towards(rule, wanted, Uptake::complete);
    EXPECT_TRUE(rule.settled_at(wanted)) << seed;
  }
}

}  // namespace
}  // namespace microtome::control
