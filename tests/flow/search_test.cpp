// Copies that are not on their holders.
#include <gtest/gtest-spi.h>

#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

NodeId last_other(const SimCluster& cluster, const Holders& holders) {
  auto node = static_cast<NodeId>(cluster.nodes.size() - 1);
  while (std::ranges::count(holders, node) > 0) --node;
  return node;
}

// Both holders of extent 0 are empty, and one other node has what they shared. Returns that node.
NodeId displace(SimCluster& cluster) {
  const Holders holders = cluster.holders(0);
  for (const NodeId id : holders) cluster.nodes[id].empty = true;
  const NodeId other = last_other(cluster, holders);
  cluster.nodes[other].has_spare = [](ExtentId) { return true; };
  return other;
}

TEST(Search, FindsWhatBothHoldersLack) {
  for (const std::size_t nodes : {3, 6, 240}) {
    SimCluster cluster(1, nodes);
    displace(cluster);
    const auto record = cluster.start(0, 3000).second;
    cluster.run_for(200ms);
    expect_whole(*record);
  }
}

TEST(Search, FindsWhatOneHolderLacksWhileTheOtherIsOutOfReach) {
  for (const bool frozen : {false, true}) {
    const auto cluster = warm_cluster(6);
    displace(*cluster);
    const NodeId gone = cluster->holders(0)[0];
    frozen ? void(cluster->nodes[gone].frozen = true) : cluster->kill(gone);
    const auto record = cluster->start(0, 3000).second;
    cluster->run_for(600ms);
    expect_whole(*record);
  }
}

TEST(Search, GoesPastNodesThatAreFrozenDeadOrHung) {
  SimCluster cluster(1, 60);
  const NodeId spare = displace(cluster);
  for (NodeId id = 0; id < 40; ++id) {
    if (id == spare || cluster.nodes[id].empty) continue;
    (id % 8 == 0   ? cluster.nodes[id].hung_disk
     : id % 2 == 0 ? cluster.nodes[id].dead
                   : cluster.nodes[id].frozen) = true;
  }
  const auto record = cluster.start(0, 1).second;
  cluster.run_for(1s);
  expect_whole(*record);
}

TEST(Search, AsksAgainWhenTheNodeWithTheCopyReturns) {
  const auto cluster = warm_cluster(6);
  const NodeId spare = displace(*cluster);
  cluster->kill(spare);
  const auto record = cluster->start(0, 1).second;
  cluster->run_for(500ms);
  cluster->nodes[spare].dead = false;
  cluster->run_for(500ms);
  expect_whole(*record);
}

// The node answers the jobs in turn, so the last hears nothing of its own for seconds.
TEST(Search, WaitsForANodeThatIsSendingOtherJobsTheirCopies) {
  const auto cluster = warm_cluster(3);
  const NodeId spare = displace(*cluster);
  cluster->link_bytes_per_s = 2e4;
  std::vector<std::shared_ptr<Record>> records;
  for (ExtentId extent = 0; records.size() < 60; ++extent) {
    if (std::ranges::count(cluster->holders(extent), spare) == 0)
      records.push_back(cluster->start(extent, 1).second);
  }
  cluster->run_for(30s);
  for (const auto& record : records) expect_whole(*record);
}

// The link slows under a full window, and the search queues behind the node's own share.
TEST(Search, WaitsBehindABacklogOfOrdinaryAnswers) {
  const auto all_served = [](std::size_t window_bytes) {
    const auto cluster = warm_cluster(3, window_bytes);
    displace(*cluster);
    cluster->link_bytes_per_s = 2e5;
    std::vector<std::shared_ptr<Record>> records;
    for (ExtentId job = 0; job < 12; ++job) records.push_back(cluster->start(job * 200, 200).second);
    cluster->run_for(60s);
    return std::ranges::all_of(records, [](const auto& record) { return succeeded(*record); });
  };
  EXPECT_TRUE(all_served(32 * kKiB));
  EXPECT_TRUE(all_served(4 * kMiB));
}

TEST(Search, FailsInTimeBehindABacklog) {
  for (const bool others_have_copies : {false, true}) {
    const auto cluster = warm_cluster(3);
    cluster->nodes[displace(*cluster)].has_spare = [=](ExtentId extent) {
      return others_have_copies && extent != 0;
    };
    cluster->link_bytes_per_s = 2e5;
    for (ExtentId job = 0; job < 12; ++job) cluster->start(1 + (job * 200), 200);
    cluster->run_for(1s);
    const auto doomed = cluster->start(0, 1).second;
    cluster->run_for(2s);
    EXPECT_EQ(error_of(*doomed).code, Code::unavailable) << others_have_copies;
  }
}

// A known fault. The node's word that it lacks the extent comes behind three seconds of other jobs' copies.
TEST(Search, FailsInTimeBehindOtherJobsCopies) {
  const auto cluster = warm_cluster(3);
  const NodeId spare = displace(*cluster);
  cluster->nodes[spare].has_spare = [](ExtentId extent) { return extent != 0; };
  cluster->link_bytes_per_s = 2e4;
  for (ExtentId extent = 1; extent < 180; ++extent) {
    if (std::ranges::count(cluster->holders(extent), spare) == 0) cluster->start(extent, 1);
  }
  cluster->run_for(300ms);
  const auto doomed = cluster->start(0, 1).second;
  cluster->run_for(10s);
  EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
  const double told_ms = to_ms(doomed->ended - doomed->started);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(told_ms, 2000), "told_ms");
}

TEST(Search, FailsInTimeBesideJobsThatFindTheirCopies) {
  const auto cluster = warm_cluster(3);
  cluster->nodes[displace(*cluster)].has_spare = [](ExtentId extent) { return extent != 0; };
  const auto doomed = cluster->start(0, 1).second;
  std::vector<std::shared_ptr<Record>> records(19);
  for (auto& record : records) {
    record = cluster->start(1, 200).second;
    cluster->run_for(100ms);
  }
  EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
  for (const auto& record : records) expect_whole(*record);
}

TEST(Search, AsksEachNodeOnceAndFailsInTimeIfThereIsNoCopy) {
  SimCluster cluster(1, 240);
  cluster.nodes[displace(cluster)].has_spare = nullptr;
  const auto record = cluster.start(0, 1).second;
  cluster.run_for(2s);
  EXPECT_EQ(error_of(*record).code, Code::unavailable);
  for (const auto& node : cluster.nodes) EXPECT_TRUE(node.empty || node.asked == 1);
}

TEST(Search, BeginsWhereTheLastCopyWasFound) {
  SimCluster cluster(1, 240);
  displace(cluster);
  cluster.start(0, 1);
  cluster.run_for(1s);
  for (auto& node : cluster.nodes) node.asked = 0;
  const auto record = cluster.start(0, 1).second;
  cluster.run_for(1s);
  expect_whole(*record);
  EXPECT_LE(std::ranges::count_if(cluster.nodes, &SimCluster::Node::asked), 40);
}

TEST(Search, IsNotMadeInAnOutage) {
  SimCluster cluster(1, 20);
  for (const NodeId id : cluster.holders(0)) cluster.kill(id);
  const auto record = cluster.start(0, 1).second;
  cluster.run_for(2s);
  EXPECT_EQ(error_of(*record).code, Code::unavailable);
  for (const auto& node : cluster.nodes) EXPECT_TRUE(node.dead || node.asked == 0);
}

TEST(Search, ANodeOutsideTheLayoutThatRefusesTheTokenEndsNoJob) {
  SimCluster cluster(1, 3);
  const NodeId spare = displace(cluster);
  cluster.nodes[spare].read_time = 100ms;
  const NodeId stranger = 3;
  cluster.nodes.emplace_back().frozen = true;
  cluster.gather.set_members(std::array<NodeId, 4>{0, 1, 2, stranger});
  const auto record = cluster.start(0, 1).second;
  cluster.run_for(50ms);
  ASSERT_EQ(cluster.nodes[stranger].asked, 1);
  cluster.gather.on_lost(stranger, {Code::denied, "the token is not from this cluster"}, cluster.now);
  cluster.run_for(500ms);
  expect_whole(*record);
}

}  // namespace
}  // namespace microtome::flow
