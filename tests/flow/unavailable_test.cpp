// When a job fails as `unavailable`, how soon, and when it must not.
#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

TEST(Gather, TwoLostHoldersFailOnlyTheJobsThatNeedThemAndAreNamed) {
  for (const bool by_silence : {false, true}) {
    const auto cluster = warm_cluster(6);
    const auto [first, second] = cluster->holders(0);
    for (const NodeId id : {first, second})
      by_silence ? void(cluster->nodes[id].frozen = true) : cluster->kill(id);
    ExtentId elsewhere = 1;
    while (cluster->holders(elsewhere)[0] == first || cluster->holders(elsewhere)[0] == second) ++elsewhere;
    const auto doomed = cluster->start(0, 1).second;
    const auto spared = cluster->start(elsewhere, 1).second;
    cluster->run_for(1900ms);
    expect_whole(*spared);
    EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
    for (const NodeId id : {first, second})
      EXPECT_NE(error_of(*doomed).message.find(fmt::format("node {} ", id)), std::string::npos);
  }
}

TEST(Gather, ACrowdedLinkDoesNotDelayTheVerdictOnDeadHolders) {
  const auto cluster = warm_cluster(24, 24 * kMiB);
  cluster->nodes[0].frozen = true;
  cluster->start(0, 2000);
  cluster->run_for(500ms);
  cluster->link_bytes_per_s = 1.25e5;
  cluster->start(0, 4000);
  cluster->run_for(1s);
  ExtentId extent = 0;
  while (std::ranges::min(cluster->holders(extent)) == 0) ++extent;
  for (const NodeId id : cluster->holders(extent)) cluster->kill(id);
  const auto doomed = cluster->start(extent, 1).second;
  cluster->run_for(1900ms);
  EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
}

TEST(Gather, DeadHoldersThatAreRestartingDoNotDelayTheVerdictOnACrowdedLink) {
  const auto cluster = warm_cluster(24, 24 * kMiB);
  for (const NodeId id : cluster->holders(0)) cluster->kill(id);
  cluster->link_bytes_per_s = 1.25e5;
  for (ExtentId first = 1; first < 2000; first += 50) cluster->start(first, 50);
  cluster->run_for(2s);
  const auto doomed = cluster->start(0, 1).second;
  cluster->run_for(200ms);
  for (const NodeId id : cluster->holders(0)) {  // They listen again, and do not answer yet.
    cluster->nodes[id].dead = false;
    cluster->nodes[id].frozen = true;
  }
  cluster->run_for(1700ms);
  EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
}

TEST(Gather, ASlowSliceWhoseDeadHoldersAreBackInTimeIsNotFailed) {
  const auto cluster = warm_cluster(24, 24 * kMiB);
  for (const NodeId id : cluster->holders(0)) cluster->kill(id);
  cluster->start(0, 2000);
  cluster->run_for(2s);
  const auto slow = cluster->start(0, 1000).second;
  cluster->run_for(300ms);
  for (const NodeId id : cluster->holders(0)) cluster->nodes[id].dead = false;
  for (auto& node : cluster->nodes) node.read_time = 60ms;
  cluster->run_for(20s);
  expect_whole(*slow);
  EXPECT_GT(slow->ended - slow->started, 2s);
}

// Starts a job on nodes that are all too busy for a handshake. The first `alive` then make theirs, in turn.
std::shared_ptr<Record> start_in_a_rush(SimCluster& cluster, NodeId alive) {
  for (auto& node : cluster.nodes) node.frozen = true;
  auto record = cluster.start(0, 2000).second;
  cluster.run_for(600ms);
  for (NodeId id = 0; id < alive; ++id) {
    cluster.run_for(id < 20 ? 10ms : 100ms);
    cluster.gather.on_handshake(id, cluster.now);
    cluster.thaw(id);
  }
  return record;
}

TEST(Gather, ARushOfSlowHandshakesIsWaitedOut) {
  SimCluster cluster(1, 64);
  const auto record = start_in_a_rush(cluster, 64);
  cluster.run_for(1s);
  expect_whole(*record);
}

TEST(Gather, AFewSlowHandshakesDoNotDelayTheVerdictAndManyOnlyDelayIt) {
  for (const auto& [alive, limit] : {std::pair(8, 2s), std::pair(30, 6s)}) {
    SimCluster cluster(1, 64);
    const auto record = start_in_a_rush(cluster, alive);
    cluster.run_for(record->started + limit - cluster.now);
    EXPECT_EQ(error_of(*record).code, Code::unavailable) << alive;
  }
}

TEST(Gather, QueuedJobsDoNotEachWaitTheirOwnSecond) {
  const auto cluster = warm_cluster(6);
  for (const NodeId id : cluster->holders(0)) cluster->nodes[id].frozen = true;
  std::vector<std::shared_ptr<Record>> records(Gather::kMaxJobs);
  for (auto& record : records) record = cluster->start(0, 3).second;
  cluster->run_for(1900ms);
  for (const auto& record : records) ASSERT_EQ(error_of(*record).code, Code::unavailable);
}

TEST(Gather, TimeSpentOpeningCountsTowardsTheTwoSeconds) {
  for (const Duration spent : {300ms, 800ms, 1400ms, 1800ms}) {
    SimCluster cluster(1, 6);
    for (const NodeId id : cluster.holders(0)) cluster.nodes[id].frozen = true;
    const auto doomed = cluster.start(0, 1, spent).second;
    cluster.run_for(2s - spent);
    EXPECT_EQ(error_of(*doomed).code, Code::unavailable) << to_ms(spent);

    cluster.thaw(cluster.holders(0)[1]);
    const auto spared = cluster.start(0, 600, spent).second;
    cluster.run_for(1s);
    expect_whole(*spared);
  }
}

TEST(Gather, AHolderThatReturnsDoesNotExtendTheWaitForOthers) {
  const auto cluster = warm_cluster(6);
  for (const NodeId id : {0, 1, 2}) cluster->nodes[id].frozen = true;
  const auto record = cluster->start(0, 600).second;
  cluster->run_for(1200ms);
  cluster->thaw(2);
  cluster->run_for(700ms);
  EXPECT_EQ(error_of(*record).code, Code::unavailable);
}

TEST(Gather, OtherNodesThatReturnOneByOneDoNotDelayTheVerdict) {
  SimCluster cluster(1, 240);
  const Holders pair = cluster.holders(0);
  for (NodeId id = 0; id < 240; ++id) {
    cluster.kill(id);
    cluster.gather.on_lost(id, {Code::unavailable, "refused"}, cluster.now);
  }
  const auto doomed = cluster.start(0, 1).second;
  for (NodeId id = 0; id < 76; ++id) {  // The client is busy with each one's handshake for 25 ms.
    cluster.now += 25ms;
    if (std::ranges::count(pair, id) == 0) cluster.gather.on_heard(id, cluster.now);
    cluster.gather.pump(cluster.now);
  }
  EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
}

TEST(Gather, HoldersThatReturnAndThenHesitateDoNotFailAJobLate) {
  const auto cluster = warm_cluster(2);
  for (const NodeId id : {0, 1}) cluster->kill(id);
  const auto record = cluster->start(0, 400).second;
  cluster->run_for(850ms);
  for (auto& node : cluster->nodes) {
    node.dead = false;
    node.read_time = 10ms;
  }
  cluster->run_for(1300ms);
  ASSERT_FALSE(record->outcome);
  for (auto& node : cluster->nodes) node.frozen = true;
  cluster->run_for(900ms);
  for (const NodeId id : {0, 1}) cluster->thaw(id);
  cluster->run_for(10s);
  expect_whole(*record);
}

TEST(Gather, JobsBehindOthersOnBusyDisksNeitherFailNorReadTwice) {
  const auto cluster = warm_cluster(6);
  for (auto& node : cluster->nodes) node.read_time = 50ms;
  std::vector<std::shared_ptr<Record>> records(60);
  for (auto& record : records) {
    record = cluster->start(0, 60).second;
    cluster->run_for(5ms);  // Asks reach a node in order, as over TCP.
  }
  cluster->run_for(120s);
  for (const auto& record : records) {
    expect_whole(*record);
    ASSERT_EQ(record->stats.moved_extents, 0);
  }
}

TEST(Gather, ASliceThatCannotBeWholeFetchesNothingUntilAHolderReturns) {
  const auto cluster = warm_cluster(24);
  for (const NodeId id : cluster->holders(1500)) cluster->nodes[id].frozen = true;
  cluster->start(0, 2000);
  cluster->run_for(500ms);
  const auto record = cluster->start(0, 2000).second;
  cluster->run_for(400ms);
  EXPECT_TRUE(record->merges.empty());
  cluster->thaw(cluster->holders(1500)[0]);
  cluster->run_for(50ms);
  expect_whole(*record);
}

TEST(Gather, ASlowLinkIsNeverUnavailable) {
  for (const std::size_t nodes : {2, 6, 24, 240}) {
    for (const double bytes_per_s : {1.25e5, 1.25e6, 1.25e7}) {
      SCOPED_TRACE(fmt::format("{} nodes, {} B/s", nodes, bytes_per_s));
      const auto cluster = warm_cluster(nodes);
      cluster->link_bytes_per_s = bytes_per_s;
      const auto record = cluster->start(0, 4000).second;
      cluster->run_for(120s);
      expect_whole(*record);
    }
  }
}

}  // namespace
}  // namespace microtome::flow
