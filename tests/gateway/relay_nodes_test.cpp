#include "gateway/relay_nodes.h"

#include <gtest/gtest.h>

#include <set>

namespace microtome::gateway {
namespace {

constexpr Time kStart = Time() + 1h;

std::shared_ptr<const catalog::Roster> roster_of(const std::vector<NodeId>& ids) {
  auto roster = std::make_shared<catalog::Roster>();
  for (const NodeId id : ids) roster->push_back({id, ""});
  return roster;
}

// The nodes that are called in one round, in which the `dead` fail.
std::set<NodeId> round(RelayNodes& nodes, const std::shared_ptr<const catalog::Roster>& roster, Time now,
                       const std::set<NodeId>& dead = {}, std::uint64_t serial = 0, Duration period = 0s) {
  std::set<NodeId> called;
  for (const auto& node : nodes.due(roster, serial, period, now)) {
    called.insert(node.id);
    nodes.ended(node.id, !dead.contains(node.id));
  }
  return called;
}

TEST(RelayNodes, GatewaysMeetOnTwoNodesAndPresentationsSpread) {
  std::set<NodeId> used;
  for (int id = 0; id < 30; ++id) {
    RelayNodes one(std::to_string(id));
    RelayNodes other(std::to_string(id));
    const auto chosen = round(one, roster_of({1, 2, 3, 4, 5, 6}), kStart);
    EXPECT_EQ(chosen.size(), 2);
    EXPECT_EQ(chosen, round(other, roster_of({6, 5, 4, 3, 2, 1}), kStart));
    used.insert(chosen.begin(), chosen.end());
  }
  EXPECT_EQ(used.size(), 6);
}

TEST(RelayNodes, FailedNodesAreReplacedAndTriedAgainBesideTheirStandIns) {
  RelayNodes nodes("p");
  const auto roster = roster_of({1, 2, 3, 4, 5, 6});
  const auto first = round(nodes, roster, kStart);
  round(nodes, roster, kStart, first);
  auto next = round(nodes, roster, kStart + 20ms, first);
  EXPECT_EQ(next.size(), 2);
  next.insert(first.begin(), first.end());
  EXPECT_EQ(next.size(), 4);
  EXPECT_EQ(round(nodes, roster, kStart + RelayNodes::kRetryAfter), next);
  EXPECT_EQ(round(nodes, roster, kStart + 2s), first);
}

TEST(RelayNodes, ANewViewGoesAtOnceButNeverBesideAnUnansweredCall) {
  RelayNodes nodes("p");
  const auto roster = roster_of({1, 2, 3});
  EXPECT_EQ(round(nodes, roster, kStart, {}, 1, 1s).size(), 2);
  EXPECT_TRUE(round(nodes, roster, kStart + 1ms, {}, 1, 1s).empty());
  EXPECT_EQ(nodes.due(roster, 2, 1s, kStart + 2ms).size(), 2);
  EXPECT_TRUE(nodes.due(roster, 3, 1s, kStart + 5s).empty());
}

}  // namespace
}  // namespace microtome::gateway
