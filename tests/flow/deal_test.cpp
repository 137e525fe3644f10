#include "flow/deal.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "ops/lattice.h"

namespace microtome::flow {
namespace {

class Dealing : public testing::Test, Port {
 protected:
  // Ids have gaps, as they do once nodes have left.
  void set_members(NodeId count) {
    members_.clear();
    for (NodeId node = 0; node < count; ++node) members_.push_back(5 + (3 * node));
  }
  Deal deal_of(std::uint64_t client) { return {peers_, members_, count_teams(members_.size()), client, 77}; }

  Peers peers_{*this};
  std::vector<NodeId> members_;

 private:
  Bytes& outbox(NodeId /*node*/) override { return unsent_; }
  void redial(NodeId /*node*/, Dial /*purpose*/) override {}

  Bytes unsent_;
};

TEST_F(Dealing, EveryLoanGoesOverAStandingConnection) {
  for (const NodeId count : {9, 60, 65, 131, 240, 1000}) {
    set_members(count);
    for (std::uint64_t draw = 0; draw < 300; ++draw) {
      const Deal deal = deal_of(draw);
      const auto lot = static_cast<std::uint32_t>(mix64(draw));
      const NodeId lender = members_[mix64(~draw) % count];
      const NodeId relay = deal.relay_for(lot, lender);
      EXPECT_EQ(relay, deal_of(draw + 1).relay_for(lot, lender));
      for (const auto& [from, to] : {std::pair{deal.node_for(lot)->id, relay}, {relay, lender}}) {
        const std::vector<NodeId> connected = usual_lenders(members_, from);
        EXPECT_TRUE(from == to || std::ranges::binary_search(connected, to));
        EXPECT_LT(connected.size(), 80);
      }
    }
  }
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
