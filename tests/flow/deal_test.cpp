#include "flow/deal.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "flow/lending.h"
#include "node/rounds.h"
#include "ops/lattice.h"
#include "ops/loan.h"

namespace microtome::flow {
namespace {

class Dealing : public testing::Test, Port {
 protected:
  // Ids have gaps, as they do once nodes have left.
  void set_members(NodeId count) {
    members_.clear();
    for (NodeId node = 0; node < count; ++node) members_.push_back(5 + (3 * node));
  }
  Deal deal_of(std::uint64_t client) {
    return {peers_, members_, count_teams(members_.size()), client, 77, now_};
  }
  void steal(NodeId node, std::uint8_t percent) {
    peers_.on_heard(peers_[node], now_);
    peers_.on_stolen(peers_[node], percent);
  }
  std::map<NodeId, int> lots_by_node(std::uint64_t client) {
    const Deal deal = deal_of(client);
    std::map<NodeId, int> lots;
    for (std::uint64_t draw = 0; draw < 60'000; ++draw) ++lots[deal.node_for(mix64(draw))->id];
    return lots;
  }

  Peers peers_{*this};
  std::vector<NodeId> members_;
  Time now_{1h};

 private:
  Bytes& outbox(NodeId /*node*/) override { return unsent_; }
  void redial(NodeId /*node*/, Dial /*purpose*/) override {}

  Bytes unsent_;
};

TEST_F(Dealing, EveryLoanGoesOverAStandingConnection) {
  for (const NodeId count : {9, 60, 65, 131, 240, 1000}) {
    set_members(count);
    const NodeId self = members_[count / 3];
    node::Rounds rounds;
    std::multiset<NodeId> greeted;
    const Duration round = std::max<Duration>(6s, count * 25ms);
    for (Time now = now_; now < now_ + round + 100ms; now += 100us) {
      if (const auto next = rounds.next(members_, self, now)) greeted.insert(*next);
    }
    for (const NodeId node : members_) EXPECT_EQ(greeted.contains(node), node != self) << count;
    EXPECT_LE(greeted.size(), (round + 100ms) / 25ms);
  }
}

TEST_F(Dealing, AllAgreeOnARelayAndItsDeputyAndNoNodesWaitForEachOther) {
  for (const NodeId count : {9, 60, 65, 131, 240, 1000}) {
    set_members(count);
    for (std::uint32_t draw = 0; draw < 300; ++draw) {
      const auto lot = static_cast<std::uint32_t>(mix64(draw));
      const ops::Lenders::Way named{{1, 2}, deal_of(draw).relay_for(lot)};
      EXPECT_EQ(named.relay, deal_of(draw + 1).relay_for(lot));
      const auto way_from = [&](NodeId self) { return named.from(self, members_, draw); };
      EXPECT_EQ(way_from(named.relay).relay, kAnyNode);
      EXPECT_EQ(way_from(named.relay).deputy, kAnyNode);
      const NodeId deputy = deputy_of(members_, named.relay, draw);
      std::set<NodeId> column;
      for (std::size_t team = 0; team < count_teams(count); ++team)
        column.insert(deal_of(team).node_for(lot)->id);
      EXPECT_EQ(column.erase(named.relay), 1);
      EXPECT_TRUE(column.empty() ? deputy == kAnyNode : column.contains(deputy));
      for (const NodeId node : column) {
        EXPECT_EQ(way_from(node).relay, named.relay);
        EXPECT_EQ(way_from(node).deputy, node == deputy ? kAnyNode : deputy);
      }
    }
  }
}

TEST_F(Dealing, ASlowMachinesLotsAreScatteredOverItsTeamUntilItRecovers) {
  set_members(240);
  for (const NodeId node : members_) steal(node, 4);
  const NodeId slow = members_[8];
  const NodeId slowest = members_[12];
  steal(slow, 30);
  steal(slowest, 55);
  std::map<NodeId, int> lots = lots_by_node(0);
  EXPECT_EQ(lots, lots_by_node(4));
  EXPECT_EQ(lots.size(), 59);
  EXPECT_FALSE(lots.contains(slowest));
  for (const auto& [node, count] : lots) EXPECT_NEAR(count, node == slow ? 520 : 1025, 130) << node;

  EXPECT_FALSE(peers_[slowest].probed_at);
  now_ += 1s;
  deal_of(0);
  EXPECT_TRUE(peers_[slowest].probed_at);
  steal(slowest, 6);
  EXPECT_NEAR(lots_by_node(0)[slowest], 1000, 130);
}

TEST_F(Dealing, MachinesThatAreAllSlowKeepTheirLots) {
  set_members(240);
  const std::map<NodeId, int> lots = lots_by_node(0);
  for (const NodeId node : members_) steal(node, 60 + (node % 2));
  EXPECT_EQ(lots_by_node(0), lots);
}

TEST_F(Dealing, HoldersLendByTheirCapacitiesAndNotByWhatTheyHold) {
  for (NodeId node = 0; node < 60; ++node) steal(node, node == 5 ? 55 : 2);
  std::vector<Token> cubes;
  for (const Holders holders : {Holders{0, 1}, Holders{2, 0}, Holders{0, 3}, Holders{5, 4}})
    cubes.emplace_back(Route{holders, static_cast<std::uint32_t>(cubes.size()), 400});
  const Lending lending(peers_, cubes, false);
  std::map<NodeId, int> lent;
  for (const Token& cube : cubes) {
    for (std::uint32_t lot = 0; lot < 4000; ++lot) ++lent[cube.holders[lending.lender_of(lot, cube.holders)]];
  }
  for (NodeId node = 0; node < 4; ++node) EXPECT_NEAR(lent[node], 3000, 300) << node;
  EXPECT_LT(lent[5], 500);
}

TEST_F(Dealing, ALostNodesClientsScatterOverItsColumnAndNowhereElse) {
  set_members(240);
  std::set<NodeId> column;
  for (std::uint64_t team = 0; team < 4; ++team) column.insert(deal_of(team).node_for(0)->id);
  peers_[*column.begin()].down = true;
  std::map<NodeId, int> clients;
  for (std::uint64_t client = 0; client < 1200; ++client) ++clients[deal_of(client).node_for(0)->id];
  EXPECT_EQ(clients.size(), 3);
  for (const NodeId node : column) EXPECT_NEAR(clients[node], peers_[node].down ? 0 : 400, 40);
  for (const NodeId node : column) peers_[node].down = true;
  EXPECT_EQ(deal_of(0).node_for(0), nullptr);
}

TEST_F(Dealing, APlaneAlongAnyAxisIsSpreadEvenly) {
  set_members(240);
  const Deal deal = deal_of(0);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    std::map<NodeId, int> extents;
    for (std::uint32_t at = 0; at < 6000; ++at) {
      Dims cell{at % 80, at / 80, 17};
      std::swap(cell[2], cell.at(axis));
      ++extents[deal.node_for(ops::lattice_lot(cell, 6000))->id];
    }
    ASSERT_EQ(extents.size(), 60);
    for (const auto& [node, count] : extents) EXPECT_LT(count, 135);
  }
}

}  // namespace
}  // namespace microtome::flow
