// Jobs that are large, or long to plan and merge, and nodes that have no room. All of them wait, and none
// fails.
#include <gtest/gtest-spi.h>

#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

TEST(Gather, AHugeReadAheadFitsInItsFrames) {
  const auto cluster = warm_cluster(2);
  cluster->extents_ahead = 400'000;
  const auto record = cluster->start(0, 10).second;
  cluster->run_for(100ms);
  expect_whole(*record);
}

TEST(Gather, AWindowThatIsLargerThanANodesQueueFailsNoJob) {
  const auto cluster = warm_cluster(2, 1024 * kMiB);
  for (int round = 0; round < 2; ++round) {  // The first opens the window.
    cluster->one_way = 50ms;
    cluster->link_bytes_per_s = 1e10;
    const auto record = cluster->start(0, 280'000).second;
    cluster->run_for(5s);
    expect_whole(*record);
  }
}

// Each decline comes by itself and makes an ask, so the other holder is sent more asks than it may queue.
TEST(Gather, ReadsThatASlowDiskDeclinesOneByOneAllArrive) {
  const auto cluster = warm_cluster(2, 24 * kMiB);
  cluster->nodes[0].slow_disk = true;
  cluster->nodes[0].decline_time = 1ms;
  cluster->nodes[1].read_time = 500us;
  std::vector<std::shared_ptr<Record>> records(3);
  for (auto& record : records) record = cluster->start(0, 8000).second;
  cluster->run_for(15s);
  for (const auto& record : records) expect_whole(*record);
}

TEST(Gather, DisksWithFullQueuesAreWaitedFor) {
  const auto cluster = warm_cluster(3);
  for (auto& node : cluster->nodes) node.full_disk = true;
  const auto record = cluster->start(0, 600).second;
  cluster->run_for(3s);
  ASSERT_FALSE(record->outcome);
  for (auto& node : cluster->nodes) {
    EXPECT_LT(node.asked, 600 * 3 * 25) << "the wait is no busy loop";
    node.full_disk = false;
  }
  cluster->run_for(500ms);
  expect_whole(*record);
}

TEST(Gather, DisksWhoseQueuesStayFullAreOverloaded) {
  const auto cluster = warm_cluster(3);
  for (auto& node : cluster->nodes) node.full_disk = true;
  const auto record = cluster->start(0, 60).second;
  cluster->run_for(23s);
  EXPECT_EQ(error_of(*record).code, Code::overloaded);
}

TEST(Gather, AJobThatWaitsForRoomCanBeCancelledAndReturnsItsCredit) {
  const auto cluster = warm_cluster(3, 100 * SimCluster::kTileBytes);
  for (auto& node : cluster->nodes) node.full_disk = true;
  const JobId waiting = cluster->start(0, 600).first;
  cluster->run_for(130ms);
  cluster->gather.cancel(waiting, {Code::superseded, ""});
  for (auto& node : cluster->nodes) node.full_disk = false;
  const auto record = cluster->start(0, 600).second;
  cluster->run_for(200ms);
  expect_whole(*record);
}

TEST(Gather, AJobsOwnLongWorkHoldsUpNeitherOthersNorTheirVerdicts) {
  const auto cluster = warm_cluster(6);
  for (const NodeId id : cluster->holders(0)) cluster->kill(id);
  ExtentId elsewhere = 1;
  while (cluster->nodes[cluster->holders(elsewhere)[0]].dead) ++elsewhere;
  cluster->own_steps = 1000;
  const auto slow = cluster->start(elsewhere, 1).second;
  cluster->own_steps = 0;
  while (slow->steps < 2400) {
    const auto doomed = cluster->start(0, 1).second;
    const auto quick = cluster->start(elsewhere, 1).second;
    cluster->run_for(20ms);
    expect_whole(*quick);
    cluster->run_for(1800ms);
    EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
    ASSERT_TRUE(cluster->gather.working());
  }
  cluster->run_for(3s);
  expect_whole(*slow);
  EXPECT_EQ(slow->steps, 3000);
}

TEST(Gather, AJobCanBeCancelledBetweenItsOwnSteps) {
  for (const int steps : {50, 150, 250}) {
    const auto cluster = warm_cluster(6);
    cluster->own_steps = 100;
    const auto [job, record] = cluster->start(0, 1);
    while (record->steps < steps) cluster->run_for(4ms);
    cluster->gather.cancel(job, {Code::superseded, ""});
    cluster->run_for(4ms);
    EXPECT_EQ(error_of(*record).code, Code::superseded);
    EXPECT_LT(record->steps, steps + 5);
  }
}

TEST(Gather, AJobThatRunsOutOfMemoryFailsAlone) {
  const auto cluster = warm_cluster(3);
  cluster->out_of_memory = true;
  const auto starved = cluster->start(0, 60).second;
  cluster->run_for(100ms);
  EXPECT_EQ(error_of(*starved).code, Code::overloaded);
  cluster->out_of_memory = false;
  const auto next = cluster->start(0, 60).second;
  cluster->run_for(100ms);
  expect_whole(*next);
}

TEST(Gather, LongWorkOfItsOwnBesideAFrozenNodeFailsNoJob) {
  const auto cluster = warm_cluster(3);
  cluster->nodes[0].frozen = true;
  cluster->own_steps = 30s / Gather::kTick;
  const auto record = cluster->start(0, 60).second;
  cluster->run_for(120s);
  expect_whole(*record);
  EXPECT_GT(record->ended - record->started, 40s);
}

TEST(Gather, ALongOrderGoesToEachNodeOnce) {
  constexpr std::size_t kOrderBytes = 50 * kKiB;
  const auto cluster = warm_cluster(4, 16 * SimCluster::kTileBytes);
  cluster->prepare = [](Job& job) { job.order.parameters.resize(kOrderBytes); };
  cluster->sent_bytes = 0;
  const auto record = cluster->start(0, 600).second;
  cluster->run_for(5s);
  expect_whole(*record);
  EXPECT_LT(cluster->sent_bytes, 5 * kOrderBytes);
}

std::unique_ptr<SimCluster> cluster_for_long_orders(std::size_t nodes, double uplink_bytes_per_s) {
  auto cluster = warm_cluster(nodes);
  cluster->uplink_bytes_per_s = uplink_bytes_per_s;
  cluster->prepare = [](Job& job) { job.order.parameters.resize(49 * kKiB); };
  cluster->sent_bytes = 0;
  return cluster;
}

TEST(Gather, NoNodeIsGivenUpWhileLongOrdersCrossASlowUplink) {
  for (const auto& [nodes, bytes_per_s] : {std::pair(16, 2.5e5), {16, 6e4}, {64, 2.5e5}}) {
    const auto cluster = cluster_for_long_orders(nodes, bytes_per_s);
    for (int job = 0; job < 2; ++job) {
      const auto record = cluster->start(0, 600).second;
      cluster->run_for(20s);
      expect_whole(*record);
    }
    EXPECT_LT(cluster->sent_bytes, 2 * nodes * 56 * kKiB);
  }
}

TEST(UploadWindow, ShrinksWhenALinkThatWasFastLosesItsUploads) {
  constexpr std::size_t kOrder = 49 * kKiB;
  UploadWindow window;
  Peer peer;
  Time now(1h);
  const auto fill = [&](bool confirmed) {
    int count = 0;
    for (; window.admits(kOrder); ++count) window.add(peer, kOrder, now);
    now += confirmed ? 1ms : 2s;
    if (confirmed) peer.alive_at = now;
    window.settle(now, {}, true);
    now += 1s;
    return count;
  };
  for (const int count : {1, 2, 4, 8}) EXPECT_EQ(fill(true), count);
  EXPECT_EQ(fill(false), 16);
  EXPECT_EQ(fill(false), 1);
}

TEST(KnownIssues, NoNodeIsGivenUpJustAfterAFastUplinkHasSlowed) {
  const auto cluster = cluster_for_long_orders(16, 1e9);
  const auto serves = [&] {
    const auto record = cluster->start(0, 600).second;
    cluster->run_for(20s);
    return succeeded(*record);
  };
  EXPECT_TRUE(serves());
  EXPECT_TRUE(serves());
  cluster->uplink_bytes_per_s = 1.25e5;
  const bool first = serves();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(first), "first");
  for (int later = 0; later < 3; ++later) EXPECT_TRUE(serves());
}

TEST(Gather, FrozenHoldersAreReportedInTimeThoughLongOrdersWaitForTheUplink) {
  const auto cluster = cluster_for_long_orders(16, 2.5e5);
  for (const NodeId id : cluster->holders(599)) cluster->nodes[id].frozen = true;
  const auto doomed = cluster->start(0, 600).second;
  cluster->run_for(1900ms);
  EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
}

TEST(Gather, LongOrdersSoonGoToAllNodesAtOnceOnAFastUplinkAndPassAFrozenOne) {
  for (NodeId frozen = 0; frozen < 64; frozen += 7) {
    const auto cluster = cluster_for_long_orders(64, 1e9);
    cluster->nodes[frozen].frozen = true;
    for (const Duration limit : {200ms, 100ms}) {
      const auto record = cluster->start(0, 600).second;
      cluster->run_for(limit);
      expect_whole(*record);
    }
  }
}

TEST(Gather, ALongOrderThatANodeHasForgottenIsSentAgain) {
  const auto cluster = warm_cluster(3);
  cluster->prepare = [](Job& job) { job.order.parameters.resize(4 * kKiB); };
  cluster->nodes[0].slow_disk = true;
  std::vector<std::shared_ptr<Record>> records(12);
  for (auto& record : records) record = cluster->start(0, 30).second;
  cluster->run_for(2s);
  for (const auto& record : records) expect_whole(*record);
}

TEST(Gather, BackgroundWorkThatWaitsForDisksHoldsUpNoViewer) {
  const auto cluster = warm_cluster(3);
  for (auto& node : cluster->nodes) node.hung_disk = true;
  cluster->prepare = [](Job& job) { job.order.background = true; };
  for (int job = 0; job < 4; ++job) cluster->start(0, 5000);
  cluster->run_for(200ms);
  for (auto& node : cluster->nodes) node.hung_disk = false;  // Those reads still hang.
  cluster->prepare = nullptr;
  const auto viewed = cluster->start(6000, 60).second;
  cluster->run_for(50ms);
  expect_whole(*viewed);
}

TEST(Gather, BackgroundWorkThatHasYetToBeginHoldsUpNoOtherJobOfItsScan) {
  const auto cluster = warm_cluster(3);
  for (auto& node : cluster->nodes) node.hung_disk = true;
  cluster->prepare = [](Job& job) { job.order.background = true; };
  for (int job = 0; job < 100; ++job) cluster->start(0, 5000);
  cluster->run_for(200ms);
  for (auto& node : cluster->nodes) node.hung_disk = false;  // Those reads still hang.
  cluster->prepare = nullptr;
  const auto urgent = cluster->start(6000, 60).second;
  cluster->run_for(50ms);
  expect_whole(*urgent);
}

}  // namespace
}  // namespace microtome::flow
