// Nodes that are busy, far away or of an earlier release. None of them is dead.
#include <gtest/gtest-spi.h>

#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

TEST(Gather, QueuedHandshakesAreWaitedOutWithoutMoreOfThem) {
  for (const NodeId count : {3, 64}) {
    for (const auto& [spent, starved] : {std::pair(0ms, 0ms), {1400ms, 0ms}, {0ms, 400ms}, {2500ms, 0ms}}) {
      SimCluster cluster(1, count);
      for (NodeId id = 0; id < count; ++id)
        cluster.nodes[id].lobby_busy_until = cluster.now + 3s + (id * 100ms);
      const auto record = cluster.start(0, 2000, spent).second;
      cluster.run_for(200ms);
      cluster.run_blind(starved);
      cluster.run_for(11s);
      expect_whole(*record);
      EXPECT_EQ(cluster.dials, count);
    }
  }
}

// Its thread stops after a pump has written pings, and before they are sent.
TEST(Gather, AClientThatStallsWithUnsentProbesCondemnsNobody) {
  for (const Duration stall : {1400ms, 1700ms, 1850ms, 2000ms, 3000ms}) {
    for (Duration at = 0ms; at < 500ms; at += 10ms) {
      SimCluster cluster(1, 6);
      cluster.start(0, 60);
      cluster.run_for(1s);
      cluster.one_way = 20ms;
      for (auto& node : cluster.nodes) node.turn_wait = 2500ms;
      const auto record = cluster.start(0, 60).second;
      cluster.run_for(at);
      cluster.gather.pump(cluster.now += Gather::kTick);
      cluster.run_blind(stall);
      cluster.run_for(8s);
      ASSERT_TRUE(record->outcome && *record->outcome) << to_ms(stall) << " ms from " << to_ms(at);
    }
  }
}

TEST(Gather, AHandshakeThatAdvancesJustBeforeTheDeadlineIsHeardOut) {
  SimCluster cluster(1, 6);
  for (auto& node : cluster.nodes) node.frozen = true;
  const auto record = cluster.start(0, 600).second;
  cluster.run_for(1450ms);
  for (NodeId id = 0; id < 6; ++id) cluster.gather.on_handshake(id, cluster.now);
  cluster.run_for(800ms);
  for (NodeId id = 0; id < 6; ++id) cluster.thaw(id);
  cluster.run_for(1s);
  expect_whole(*record);
}

TEST(Gather, ALateRequestDoesNotHurryNodesThatHaveLongQueues) {
  const auto cluster = warm_cluster(6);
  for (auto& node : cluster->nodes) node.turn_wait = 150ms;
  cluster->start(0, 600);
  cluster->run_for(1900ms);
  for (auto& node : cluster->nodes) node.frozen = true;
  const auto record = cluster->start(0, 600, 1700ms).second;
  cluster->run_for(600ms);
  for (NodeId id = 0; id < 6; ++id) cluster->thaw(id);
  cluster->run_for(1s);
  expect_whole(*record);
}

TEST(Gather, HoldersThatFreezeInARushAreToldInTime) {
  for (const Duration healthy_for : {0ms, 3000ms}) {
    SimCluster cluster(1, 24);
    cluster.handshake_round_trips = 2;
    for (auto& node : cluster.nodes) node.lobby_busy_until = cluster.now + 10s;
    const auto doomed = cluster.start(0, 600).second;
    cluster.run_for(healthy_for);
    ASSERT_FALSE(doomed->outcome);
    for (const NodeId id : cluster.holders(0)) cluster.nodes[id].frozen = true;
    cluster.run_for(1900ms);
    EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
  }
}

// Every node waits so long for a core, runs for a moment, and waits again.
std::shared_ptr<Record> slice_from_starved_nodes(SimCluster& cluster, Duration wait) {
  const auto record = cluster.start(0, 600).second;
  for (int turn = 0; turn < 20 && !record->outcome; ++turn) {
    for (auto& node : cluster.nodes) node.frozen = true;
    cluster.run_for(wait);
    for (NodeId id = 0; id < cluster.nodes.size(); ++id) cluster.thaw(id);
    cluster.run_for(20ms);
  }
  return record;
}

TEST(Gather, NodesThatWaitOverASecondForEachTurnOnACoreAreWaitedFor) {
  for (const Duration wait : {200ms, 700ms, 1400ms})
    expect_whole(*slice_from_starved_nodes(*warm_cluster(10), wait));
}

// Until such nodes get their turn, a client hears as little from them as from frozen ones.
TEST(KnownIssues, NodesThatWaitSecondsForACoreAreNotCalledUnavailable) {
  const auto cluster = warm_cluster(10);
  const auto starved = slice_from_starved_nodes(*cluster, 2500ms);
  ASSERT_TRUE(starved->outcome);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(succeeded(*starved)), "starved");
  EXPECT_EQ(error_of(*starved).code, Code::unavailable);

  const auto next = cluster->start(0, 600).second;
  cluster->run_for(100ms);
  expect_whole(*next);
}

TEST(Gather, HardlyAnythingMovesBetweenNodesThatAllHaveQueues) {
  const auto cluster = warm_cluster(24);
  const std::size_t dials = cluster->dials;
  std::size_t moved = 0;
  for (int slice = 0; slice < 60; ++slice) {
    for (auto& node : cluster->nodes) node.turn_wait = cluster->random() % 8 == 0 ? 90ms : 35ms;
    const auto record = cluster->start(0, 1000).second;
    while (!record->outcome) cluster->run_for(4ms);
    expect_whole(*record);
    moved += record->stats.moved_extents;
  }
  EXPECT_LT(moved, 300) << "of 60,000";
  EXPECT_EQ(cluster->dials, dials);
}

// Returns how many of eight new jobs begin at once, after a second of scrubbing.
std::ptrdiff_t jobs_at_once(SimCluster& cluster) {
  std::vector<std::shared_ptr<Record>> records(15);
  for (auto& record : records) {
    record = cluster.start(0, 100).second;
    cluster.run_for(66ms);
  }
  while (!cluster.gather.idle()) cluster.run_for(4ms);
  records.resize(8);
  for (auto& record : records) record = cluster.start(0, 100).second;
  return std::ranges::count_if(records, [](const auto& record) { return record->begun_as > 0; });
}

TEST(Gather, AViewerStartsLessOnlyWhileManyNodesQueueItBehindOthers) {
  const auto cluster = warm_cluster(12);
  cluster->nodes[0].turn_wait = 100ms;
  EXPECT_EQ(jobs_at_once(*cluster), 8) << "one node is busy";
  for (auto& node : cluster->nodes) node.turn_wait = 100ms;
  EXPECT_LE(jobs_at_once(*cluster), 1);
  for (auto& node : cluster->nodes) node.turn_wait = {};
  EXPECT_EQ(jobs_at_once(*cluster), 8) << "the queues have gone";
  for (auto& node : cluster->nodes) node.read_time = 12ms;
  EXPECT_EQ(jobs_at_once(*cluster), 8) << "disks need their queues full";
}

TEST(Gather, ANodeThatIsLeavingHandsOverBitByBitAndIsThenAskedOnlyForWhatNoOtherHas) {
  const auto cluster = warm_cluster(6);
  EXPECT_TRUE(cluster->gather.on_frame(0, wire::Kind::leaving, {}, cluster->now));
  for (int frame = 0; frame < 16; ++frame) {
    for (int job = 0; job < 10; ++job) {
      cluster->start(0, 600);
      cluster->run_for(10ms);
    }
    EXPECT_NEAR(std::exchange(cluster->nodes[0].asked, 0), 1000 - (frame * 1000.0 / 15), 200) << frame;
  }
  for (const bool partner_dead : {false, true}) {
    if (partner_dead) cluster->kill(1);
    const auto record = cluster->start(0, 600).second;
    cluster->run_for(200ms);
    expect_whole(*record);
    EXPECT_EQ(cluster->nodes[0].asked > 0, partner_dead);
  }
}

std::unique_ptr<SimCluster> far_cluster(NodeId count, Duration round_trip) {
  auto cluster = std::make_unique<SimCluster>(1, count);
  cluster->one_way = round_trip / 2;
  cluster->handshake_round_trips = 2;
  cluster->gather.set_round_trip(round_trip);
  return cluster;
}

// An open takes four round trips, and the holders' first bytes two more.
TEST(Gather, AFirstClientBehindOthersTrafficFinishesItsHandshakesAfterASlowOpen) {
  for (const NodeId count : {3, 24, 240}) {
    for (Duration round_trip = 50ms; round_trip <= 450ms; round_trip += 50ms) {
      SCOPED_TRACE(fmt::format("{} nodes, {} ms", count, to_ms(round_trip)));
      const auto cluster = far_cluster(count, round_trip);
      const auto record = cluster->start(0, 600, 4 * round_trip).second;
      cluster->run_for(3s);
      expect_whole(*record);
      EXPECT_LE(cluster->dials, count);
    }
  }
}

// The nodes that a small window leaves idle are pinged, and their pongs come at any moment after an ask.
TEST(Gather, AFarClientsWindowOpensAgainAfterASlowSpell) {
  for (const NodeId count : {3, 50, 240}) {
    for (const Duration round_trip : {200ms, 400ms}) {
      const auto cluster = far_cluster(count, round_trip);
      cluster->link_bytes_per_s = 1e5 * count / 3;
      const auto record = cluster->start(0, 20'000).second;
      cluster->run_for(20s);
      cluster->link_bytes_per_s = 1e9;
      cluster->run_for(15s);
      EXPECT_EQ(record->merges.size(), 20'000) << count << " nodes, " << to_ms(round_trip) << " ms";
    }
  }
}

TEST(Gather, APongThatComesJustAfterAnAskDoesNotMakeAFarLinkSeemNear) {
  for (const NodeId count : {3, 50}) {
    const auto cluster = far_cluster(count, 400ms);
    cluster->start(0, 600);
    cluster->run_for(3s);
    cluster->gather.watch(std::array<NodeId, 1>{0}, {cluster->now - 400ms}, cluster->now);
    cluster->run_for(380ms);
    const auto record = cluster->start(0, 10'000).second;
    cluster->run_for(4s);
    EXPECT_EQ(record->merges.size(), 10'000) << count;
  }
}

// In slow start a whole frame can take three round trips, and a ping waits behind it. An export watches its
// nodes between its jobs, so the last pong may be old already.
TEST(Gather, FarHoldersInSlowStartAreToldFromFrozenOnes) {
  for (const bool frozen : {false, true}) {
    for (Duration watched = 0ms; watched <= 3s; watched += 100ms) {
      SCOPED_TRACE(fmt::format("frozen {}, watched for {} ms", frozen, to_ms(watched)));
      const auto cluster = far_cluster(3, 400ms);
      cluster->slow_start = cluster->kernels_run = true;
      cluster->link_bytes_per_s = 1e8;
      for (const Deadline deadline{cluster->now}; cluster->now < deadline.asked_at + watched;) {
        cluster->gather.watch(std::array<NodeId, 3>{0, 1, 2}, deadline, cluster->now);
        cluster->run_for(50ms);
      }
      const auto record = cluster->start(0, 1000, watched).second;
      for (auto& node : cluster->nodes) node.dial_delay = 300ms;
      cluster->run_for(220ms);
      for (auto& node : cluster->nodes) node.frozen = frozen;
      cluster->run_for(frozen ? 1950ms : 8s);
      ASSERT_TRUE(record->outcome);
      EXPECT_EQ(succeeded(*record), !frozen);
    }
  }
}

TEST(Gather, AFarClientWithAnOpenScanIsToldOfFrozenHoldersInTime) {
  for (const bool connected : {false, true}) {
    const auto cluster = far_cluster(24, 400ms);
    if (connected) cluster->start(0, 600);
    cluster->run_for(3s);
    for (const NodeId id : cluster->holders(0)) cluster->nodes[id].frozen = true;
    const auto doomed = cluster->start(0, 600).second;
    cluster->run_for(1900ms);
    EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
  }
}

// The nodes tell of long queues, and two freeze. A request that is asked just then reaches the runtime late.
TEST(Gather, ARecentQueueTakesNoHeldBackRequestPastTwoSeconds) {
  for (const bool frozen : {true, false}) {
    for (const Duration held_back : {900ms, 1300ms, 1500ms, 1700ms, 1850ms}) {
      const auto cluster = warm_cluster(6);
      for (auto& node : cluster->nodes) node.turn_wait = 400ms;
      for (const auto busy = cluster->start(0, 60).second; !busy->outcome;) cluster->run_for(10ms);
      for (const NodeId id : cluster->holders(0)) cluster->nodes[id].frozen = frozen;
      cluster->run_for(held_back);
      const auto record = cluster->start(0, 60, held_back).second;
      cluster->run_for(frozen ? 1990ms - held_back : 5s);
      if (!frozen) expect_whole(*record);
      if (frozen) {
        EXPECT_EQ(error_of(*record).code, Code::unavailable) << to_ms(held_back);
      }
    }
  }
}

// A known fault. At 400 ms, healthy holders' first bytes would come only after 2.4 s.
TEST(Gather, AFarFirstCommandIsToldOfFrozenHoldersInTime) {
  const auto told_after_ms = [](Duration round_trip) {
    const auto cluster = far_cluster(24, round_trip);
    for (const NodeId id : cluster->holders(0)) cluster->nodes[id].frozen = true;
    const auto doomed = cluster->start(0, 600, 4 * round_trip).second;
    cluster->run_for(2s);
    EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
    return to_ms(doomed->ended - doomed->started + (4 * round_trip));
  };
  for (const Duration round_trip : {50ms, 150ms, 250ms, 290ms}) EXPECT_LT(told_after_ms(round_trip), 2000);
  const double farthest_ms = told_after_ms(400ms);
  EXPECT_LT(farthest_ms, 2700);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(farthest_ms, 2000), "farthest_ms");
}

TEST(Gather, AHolderOfAnEarlierRevisionIsPassedOverUnlessBothAre) {
  SimCluster cluster(1, 6);
  cluster.needs = wire::kRevision;
  cluster.nodes[0].revision = wire::kRevision - 1;
  const auto served = cluster.start(0, 600).second;
  cluster.run_for(100ms);
  expect_whole(*served);

  SimCluster older(1, 6);
  older.needs = wire::kRevision;
  older.nodes[0].revision = older.nodes[1].revision = wire::kRevision - 1;
  const auto refused = older.start(0, 600).second;
  older.run_for(100ms);
  EXPECT_EQ(error_of(*refused).message, "upgrade the nodes");
}

}  // namespace
}  // namespace microtome::flow
