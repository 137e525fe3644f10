// When a job fails as `unavailable`, how soon, and when it must not.
#include <gtest/gtest-spi.h>

#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

TEST(Gather, TwoLostHoldersFailOnlyTheJobsThatNeedThemAndAreNamed) {
  for (const bool by_silence : {false, true}) {
    const auto cluster = warm_cluster(6);
    const auto [first, second] = cluster->holders(0).first_two();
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

// The holders of extent 0 are dead, and other jobs fill a slow link.
std::unique_ptr<SimCluster> crowded_with_dead_holders() {
  auto cluster = warm_cluster(24, 24 * kMiB);
  for (const NodeId id : cluster->holders(0)) cluster->kill(id);
  cluster->link_bytes_per_s = 1.25e5;
  for (ExtentId first = 1; first < 2000; first += 50) cluster->start(first, 50);
  cluster->run_for(2s);
  return cluster;
}

// They accept connections again, and do not answer yet.
void let_holders_listen(SimCluster& cluster) {
  for (const NodeId id : cluster.holders(0)) {
    cluster.nodes[id].dead = false;
    cluster.nodes[id].frozen = true;
  }
}

TEST(Gather, DeadHoldersThatAreRestartingDoNotDelayTheVerdictOnACrowdedLink) {
  const auto cluster = crowded_with_dead_holders();
  const auto doomed = cluster->start(0, 1).second;
  cluster->run_for(200ms);
  let_holders_listen(*cluster);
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

enum class Outage : std::uint8_t { cut_off, restarting, back_for_a_while };

// A viewer asks for 14 slices a second that need two nodes which are out. Its link looks crowded, because it
// is, or because other nodes pause. Returns the slowest failure, from the request or a later start of
// silence.
Duration slowest_failure(std::uint64_t seed, Outage outage, bool others_pause) {
  SimCluster cluster(seed, 24, 24 * kMiB);
  cluster.start(0, 2000);
  cluster.run_for(1s);
  if (!others_pause) cluster.link_bytes_per_s = 1.4e7;
  const Holders pair = cluster.holders(0);
  const int back_at = 300 + static_cast<int>(cluster.random() % 100);
  const int gone_at = back_at + (outage == Outage::restarting ? 0 : static_cast<int>(cluster.random() % 120));
  Time last_answer = cluster.now + 1s;
  std::vector<std::shared_ptr<Record>> records;
  std::map<NodeId, int> paused_until;
  for (int step = 0; step < 2000; ++step, cluster.run_for(10ms)) {
    for (const NodeId id : pair) {
      auto& node = cluster.nodes[id];
      if (step == 100) outage == Outage::cut_off ? void(node.frozen = true) : cluster.kill(id);
      if (step == back_at) node.dead = false;
      if (step == gone_at) node.frozen = true;
    }
    if (step == gone_at && outage == Outage::back_for_a_while) last_answer = cluster.now;
    if (step % 7 == 0 && step < 700) records.push_back(cluster.start(0, 1000).second);
    for (NodeId id = 0; id < 24 && others_pause; ++id) {
      if (std::ranges::count(pair, id) > 0 || step < paused_until[id]) continue;
      cluster.thaw(id);
      cluster.nodes[id].frozen = cluster.random() % 200 == 0;
      if (cluster.nodes[id].frozen) paused_until[id] = step + 10 + static_cast<int>(cluster.random() % 20);
    }
  }
  Duration slowest{};
  for (const auto& record : records) {
    if (succeeded(*record)) continue;
    EXPECT_EQ(error_of(*record).code, Code::unavailable);
    const Time from = record->ended > last_answer ? std::max(record->started, last_answer) : record->started;
    slowest = std::max(slowest, record->ended - from);
  }
  return slowest;
}

TEST(Gather, OtherNodesThatLagDoNotDelayTheVerdictOnSilentHolders) {
  for (const Outage outage : {Outage::cut_off, Outage::restarting, Outage::back_for_a_while}) {
    for (const bool others_pause : {true, false}) {
      Duration slowest{};
      for (std::uint64_t seed = 0; seed < 8; ++seed)
        slowest = std::max(slowest, slowest_failure(seed, outage, others_pause));
      EXPECT_GT(to_ms(slowest), 900);
      EXPECT_LT(to_ms(slowest), 2000) << "outage " << static_cast<int>(outage) << ", " << others_pause;
    }
  }
}

TEST(Gather, KilledHoldersThatListenAgainButDoNotAnswerAreNotWaitedForOnACrowdedLink) {
  const auto cluster = crowded_with_dead_holders();
  let_holders_listen(*cluster);
  cluster->run_for(2s);
  const auto doomed = cluster->start(0, 1).second;
  cluster->run_for(1900ms);
  EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
}

TEST(Gather, ABusyClientKeepsTheDeadline) {
  for (const Duration turn : {40ms, 100ms, 200ms, 330ms, 490ms, 650ms}) {
    for (const bool by_silence : {false, true}) {
      const auto cluster = warm_cluster(24);
      for (const NodeId id : cluster->holders(0))
        by_silence ? void(cluster->nodes[id].frozen = true) : cluster->kill(id);
      const auto doomed = cluster->start(0, 2000).second;
      while (cluster->now + turn <= doomed->started + 2s) cluster->run_blind(turn);
      EXPECT_EQ(error_of(*doomed).code, Code::unavailable) << to_ms(turn) << ", " << by_silence;
    }
  }
}

TEST(Gather, AClientThatWasPausedCondemnsNobody) {
  for (const Duration pause : {900ms, 1750ms, 5000ms}) {
    const auto cluster = warm_cluster(6);
    const auto record = cluster->start(0, 600).second;
    cluster->run_blind(pause);
    cluster->run_for(100ms);
    expect_whole(*record);
    EXPECT_EQ(record->stats.moved_extents, 0);
  }
}

// As an export does while its output is blocked: it has no job, and calls `watch` ten times a second. Every
// third wait is `held_up` longer. Returns when both holders of extent 0 were given up, or 20 s.
Duration watch_holders(SimCluster& cluster, Duration held_up, Duration spent = {}) {
  const Time began = cluster.now;
  const Holders pair = cluster.holders(0);
  for (int look = 1; cluster.now - began < 20s; ++look) {
    if (cluster.gather.watch(pair, {began - spent}, cluster.now).size() == 2) return cluster.now - began;
    cluster.gather.pump(cluster.now);
    const Duration wait = 100ms + (look % 3 == 0 ? held_up : 0s);
    // The engine does not tick while the client is idle.
    wait > 100ms || cluster.gather.idle() ? cluster.run_blind(wait) : cluster.run_for(wait);
  }
  return 20s;
}

TEST(Gather, AWatcherThatIsHeldUpKeepsTheDeadline) {
  for (const Duration held_up : {0ms, 160ms, 200ms, 250ms}) {
    const auto cluster = warm_cluster(2);
    for (auto& node : cluster->nodes) node.frozen = true;
    EXPECT_LT(to_ms(watch_holders(*cluster, held_up)), 2000) << to_ms(held_up);
    cluster->run_for(1s);
    EXPECT_TRUE(cluster->gather.idle());
  }
}

TEST(Gather, AWatcherThatIsLateGivesNodesThatNeverGreetedItOnlyASecond) {
  SimCluster cluster(1, 2);
  for (auto& node : cluster.nodes) node.frozen = true;
  EXPECT_LT(to_ms(watch_holders(cluster, 0s, 3s)), 1300);
}

// The pause begins just after a probe, and the watcher looks before the sockets have been read.
TEST(Gather, AWatcherThatWasPausedCondemnsNobody) {
  for (Duration pause = 300ms; pause < 4s; pause += 50ms) {
    const auto cluster = warm_cluster(2);
    const Deadline deadline{cluster->now - 10s};
    const Holders pair = cluster->holders(0);
    for (int look = 0; look < 20; ++look) {
      EXPECT_TRUE(cluster->gather.watch(pair, deadline, cluster->now).empty()) << to_ms(pause);
      if (look == 5) {
        cluster->gather.pump(cluster->now);
        cluster->gather.pump(cluster->now += pause);
      } else {
        cluster->run_for(100ms);
      }
    }
  }
}

TEST(Gather, RestartedHoldersThatAnswerInFitsAreWaitedFor) {
  const auto cluster = warm_cluster(24);
  const Holders pair = cluster->holders(0);
  for (const NodeId id : pair) cluster->kill(id);
  const auto record = cluster->start(0, 2000).second;
  cluster->run_for(700ms);
  for (const NodeId id : pair) {
    cluster->nodes[id].dead = false;
    cluster->nodes[id].hung_disk = true;
  }
  cluster->run_for(150ms);
  for (int fit = 0; fit < 5; ++fit) {
    for (const NodeId id : pair) cluster->nodes[id].frozen = true;
    cluster->run_for(600ms);
    for (const NodeId id : pair) {
      cluster->nodes[id].hung_disk = fit < 4;
      cluster->thaw(id);
    }
    cluster->run_for(10ms);
  }
  cluster->run_for(100ms);
  expect_whole(*record);
}

TEST(Gather, HoldersThatAnswerAPingAndThenHangUpAreNotWaitedFor) {
  const auto cluster = warm_cluster(2);
  for (auto& node : cluster->nodes) node.hung_disk = true;
  const auto doomed = cluster->start(0, 100).second;
  while (cluster->now + 130ms < doomed->started + 2s) {
    for (const NodeId id : {0, 1}) cluster->kill(id);
    cluster->run_for(20ms);
    for (auto& node : cluster->nodes) node.dead = false;
    cluster->run_for(110ms);
  }
  EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
}

// The first job fills a slow link for 16 s, and may not need the holders at all.
TEST(Gather, ASlowLinkDoesNotDelayTheVerdictOnAJobThatWaitsItsTurn) {
  for (const std::size_t nodes : {6, 24, 240}) {
    for (const double bytes_per_s : {2.5e5, 1.25e6}) {
      SimCluster cluster(1, nodes);
      cluster.link_bytes_per_s = bytes_per_s;
      cluster.start(1, static_cast<std::size_t>(16 * bytes_per_s / SimCluster::kTileBytes));
      cluster.run_for(8s);
      for (const NodeId id : cluster.holders(0)) cluster.nodes[id].frozen = true;
      const auto doomed = cluster.start(0, 1).second;
      cluster.run_for(1900ms);
      EXPECT_EQ(error_of(*doomed).code, Code::unavailable) << nodes << " nodes, " << bytes_per_s << " B/s";
    }
  }
}

// The link slows under a full window, so the holders' machines have many seconds of answers left to send.
TEST(Gather, BytesThatFrozenHoldersHadWrittenDoNotDelayTheVerdict) {
  for (const double bytes_per_s : {2.5e5, 1.25e6, 4e6}) {
    for (const Duration one_way : {0ms, 100ms, 240ms}) {
      SCOPED_TRACE(fmt::format("{} B/s, {} ms", bytes_per_s, to_ms(one_way)));
      const auto cluster = warm_cluster(24);
      cluster->kernels_run = true;
      cluster->link_bytes_per_s = bytes_per_s;
      cluster->one_way = one_way;
      const auto doomed = cluster->start(0, 40'000).second;
      cluster->run_for(2500ms);
      ASSERT_FALSE(doomed->outcome);
      for (const NodeId id : cluster->holders(39'999)) cluster->nodes[id].frozen = true;
      cluster->run_for(1950ms);
      EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
    }
  }
}

// A known fault. The link slows to 10 Mbit/s under a full window, so two healthy holders can show that they
// run only on new connections. For 2 s those lose their first packet twice, which costs TCP 3 s.
TEST(Gather, HealthyHoldersWhoseBytesArriveAreNotGivenUpForLostHandshakes) {
  const auto fetch = [](Duration dial_delay) {
    const auto cluster = warm_cluster(24);
    cluster->link_bytes_per_s = 1.25e6;
    cluster->one_way = 25ms;
    for (const NodeId id : cluster->holders(3999)) cluster->nodes[id].dial_delay = dial_delay;
    auto record = cluster->start(0, 4000).second;
    cluster->run_for(2s);
    for (auto& node : cluster->nodes) node.dial_delay = {};
    cluster->run_for(20s);
    return record;
  };
  expect_whole(*fetch(0s));
  const auto record = fetch(3s);
  ASSERT_TRUE(succeeded(*record) || error_of(*record).code == Code::unavailable);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(succeeded(*record)), "succeeded");
}

// Why that fault stays: until the 2 s are nearly up, the client gets the same from both pairs of holders.
TEST(Gather, LostHandshakesBehindABacklogSoundLikeFrozenHolders) {
  const auto fetch = [](bool frozen) {
    const auto cluster = warm_cluster(24);
    cluster->link_bytes_per_s = 1.25e6;
    cluster->one_way = 25ms;
    cluster->kernels_run = true;
    auto record = cluster->start(0, 4000).second;
    cluster->run_for(100ms);
    for (const NodeId id : cluster->holders(3999)) {
      cluster->nodes[id].frozen = frozen;
      cluster->nodes[id].dial_delay = frozen ? 0s : 3s;
    }
    cluster->run_for(2s);
    return record;
  };
  const auto healthy = fetch(false);
  const auto frozen = fetch(true);
  EXPECT_EQ(error_of(*frozen).code, Code::unavailable);
  EXPECT_GT(to_ms(frozen->ended - frozen->started), 1750);
  EXPECT_EQ(healthy->ended, frozen->ended);
  EXPECT_EQ(healthy->merges, frozen->merges);
}

TEST(Gather, WhatCancelledJobsLeaveOnASlowLinkIsNotTakenForSilence) {
  const auto cluster = warm_cluster(24);
  cluster->link_bytes_per_s = 1.25e5;
  const JobId cancelled = cluster->start(0, 2000).first;
  cluster->run_for(500ms);
  cluster->gather.cancel(cancelled, {Code::superseded, ""});
  const auto record = cluster->start(0, 100).second;
  cluster->run_for(60s);
  expect_whole(*record);
}

TEST(Gather, AViewerThatKeepsCancellingOnAFullLinkDoesNotDelayTheVerdict) {
  SimCluster cluster(1, 240, 24 * kMiB);
  cluster.link_bytes_per_s = 2e6;
  cluster.one_way = 10ms;
  std::shared_ptr<Record> doomed;
  for (int step = 0; step < 128; ++step) {
    if (step == 100) {
      for (const NodeId id : cluster.holders(0)) cluster.nodes[id].frozen = true;
      doomed = cluster.start(0, 1).second;
    }
    const JobId job = cluster.start(1, 150).first;
    cluster.run_for(66ms);
    cluster.gather.cancel(job, {Code::superseded, ""});
  }
  EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
}

TEST(Gather, AnOutageThatEndedWhileTheClientWasIdleFailsNoLaterJob) {
  for (const Duration spent : {0s, 1s, 3s}) {
    const auto cluster = warm_cluster(6);
    cluster->one_way = 30ms;
    for (const NodeId id : cluster->holders(0)) cluster->kill(id);
    for (const auto doomed = cluster->start(0, 1).second; !doomed->outcome;) cluster->run_for(4ms);
    for (auto& node : cluster->nodes) node.dead = false;
    cluster->now += 1h;
    const auto record = cluster->start(0, 1, spent).second;
    cluster->run_for(1s);
    expect_whole(*record);
  }
}

// Starts a job on nodes that get no CPU at all. The first `alive` then make their handshakes, in turn.
// The client has spent `spent` before it starts, and is too busy to look for the first `starved`.
std::shared_ptr<Record> start_in_a_rush(SimCluster& cluster, NodeId alive, Duration spent = {},
                                        Duration starved = {}) {
  for (auto& node : cluster.nodes) node.frozen = true;
  auto record = cluster.start(0, 2000, spent).second;
  cluster.run_for(600ms - starved);
  cluster.run_blind(starved);
  for (NodeId id = 0; id < alive; ++id) {
    cluster.run_for(id < 20 ? 10ms : 100ms);
    cluster.gather.on_handshake(id, cluster.now);
    cluster.thaw(id);
  }
  return record;
}

TEST(Gather, ARushOfSlowHandshakesIsWaitedOutIfItEndsInTime) {
  SimCluster cluster(1, 27);
  const auto record = start_in_a_rush(cluster, 27);
  cluster.run_for(1s);
  expect_whole(*record);
}

// The last node's queue of handshakes ends after 5 s.
TEST(Gather, ARushIsWaitedOutByAClientThatItHasAlreadyDelayed) {
  for (const auto& [spent, starved] : {std::pair(0ms, 0ms), {0ms, 400ms}, {2500ms, 0ms}}) {
    SimCluster cluster(1, 64);
    Time turn = cluster.now + 600ms;
    for (NodeId id = 0; id < 64; ++id) cluster.nodes[id].lobby_busy_until = turn += id < 20 ? 10ms : 100ms;
    const auto record = cluster.start(0, 2000, spent).second;
    cluster.run_for(600ms - starved);
    cluster.run_blind(starved);
    cluster.run_for(turn + 1s - cluster.now);
    expect_whole(*record);
    EXPECT_LE(cluster.dials, 3 * 64) << "the client must not add to the rush";
  }
}

// Its thread gets so little of a core that it has hardly begun its handshakes when the 2 s are over.
TEST(Gather, AStarvedClientDoesNotBlameNodesThatItHasYetToGreet) {
  for (const auto& [spent, turn] : {std::pair(400ms, 700ms), {1500ms, 300ms}, {1700ms, 170ms}}) {
    SimCluster cluster(1, 64);
    for (auto& node : cluster.nodes) node.frozen = true;
    const auto record = cluster.start(0, 2000, spent).second;
    for (int turns = 0; turns < 5; ++turns) cluster.run_blind(turn);
    cluster.run_for(700ms);
    for (NodeId id = 0; id < 64; ++id) cluster.thaw(id);
    cluster.run_for(1s);
    expect_whole(*record);
  }
}

TEST(Gather, ARushEndsInAVerdictEvenForAClientThatItHasDelayed) {
  SimCluster cluster(1, 64);
  const auto record = start_in_a_rush(cluster, 30, 0ms, 400ms);
  cluster.run_for(record->started + 6s - cluster.now);
  EXPECT_EQ(error_of(*record).code, Code::unavailable);
}

// A command's open has taken 0.6 s, and behind a long queue the nodes that run greet it a
// second later.
TEST(Gather, ACommandThatIsHeldUpBehindOthersTrafficFailsInTime) {
  const auto fails_in_time = [](Duration held_up) {
    SimCluster cluster(1, 6);
    for (auto& node : cluster.nodes) node.frozen = true;
    const auto record = cluster.start(0, 600, 600ms).second;
    cluster.run_blind(held_up);
    cluster.run_for(1s - held_up);
    for (NodeId id = 0; id < 4; ++id) cluster.thaw(id);
    cluster.run_for(2s);
    EXPECT_EQ(error_of(*record).code, Code::unavailable);
    return record->ended - record->started <= 1400ms;
  };
  EXPECT_TRUE(fails_in_time(0ms));
  EXPECT_TRUE(fails_in_time(300ms));
}

TEST(Gather, ANewClientsFirstJobShakesHandsOnlyWithItsHolders) {
  SimCluster cluster(1, 24);
  for (auto& node : cluster.nodes) node.read_time = 600ms;
  const auto record = cluster.start(0, 1).second;
  const std::vector<NodeId> others{3, 4, 5, 6, 7, 8};
  cluster.gather.connect(others);
  cluster.run_for(500ms);
  EXPECT_LE(cluster.dials, 2);
  cluster.run_for(500ms);
  expect_whole(*record);
  for (const NodeId id : others) EXPECT_TRUE(cluster.nodes[id].connected());
}

// For 2 s the client hears the same from a cluster in which 32 nodes are frozen as from one in which they
// will answer later. So a client that can keep the 2 s cannot wait for the second.
TEST(Gather, SlowHandshakesDoNotDelayTheVerdict) {
  for (const NodeId alive : {8, 30, 32}) {
    SimCluster cluster(1, 64);
    const auto record = start_in_a_rush(cluster, alive);
    cluster.run_for(record->started + 2s - cluster.now);
    EXPECT_EQ(error_of(*record).code, Code::unavailable) << alive;
  }
}

// The queue is half a second long, and the nodes' first bytes come after two round trips of three.
TEST(Gather, ANewClientBehindOthersTrafficFinishesItsHandshakes) {
  for (const std::size_t count : {3, 24}) {
    SimCluster cluster(1, count);
    for (auto& node : cluster.nodes) node.frozen = true;
    const auto record = cluster.start(0, 600, 250ms).second;
    cluster.run_for(1s);
    for (NodeId id = 0; id < count; ++id) cluster.gather.on_handshake(id, cluster.now);
    cluster.run_for(500ms);
    for (NodeId id = 0; id < count; ++id) cluster.thaw(id);
    cluster.run_for(1s);
    expect_whole(*record);
  }
}

// The open has taken 1.4 s, and the nodes' first bytes come 0.8 s later.
TEST(Gather, AFirstClientHearsOutHoldersThatAreSlowerThanItsOpen) {
  for (const NodeId count : {3, 24}) {
    SimCluster cluster(1, count);
    cluster.gather.set_round_trip(1400ms / 4);
    for (auto& node : cluster.nodes) node.frozen = true;
    const auto record = cluster.start(0, 600, 1400ms).second;
    cluster.run_for(800ms);
    for (NodeId id = 0; id < count; ++id) cluster.gather.on_handshake(id, cluster.now);
    cluster.run_for(400ms);
    for (NodeId id = 0; id < count; ++id) cluster.thaw(id);
    cluster.run_for(1s);
    expect_whole(*record);
  }
}

// As after lost packets, or behind a firewall that has forgotten them.
TEST(Gather, DeadConnectionsToHealthyNodesAreReplacedInTime) {
  for (const NodeId stalled : {2, 24}) {
    const auto cluster = warm_cluster(24);
    for (NodeId id = 0; id < stalled; ++id) cluster->stall_connection(id, 1h);
    const auto record = cluster->start(0, 2000).second;
    cluster->run_for(800ms);
    expect_whole(*record);
  }
}

// The holders answer on each new connection, as healthy ones do on a lossy link.
TEST(Gather, APathThatDropsEvenSmallPacketsIsUnavailableInTime) {
  for (const auto& [nodes, extents] : {std::pair(2, 600), {2, 1}, {44, 200}}) {
    for (const Duration one_way : {0ms, 10ms}) {
      const auto cluster = warm_cluster(nodes);
      cluster->one_way = one_way;
      cluster->handshake_round_trips = one_way > 0ms ? 2 : 0;
      for (auto& node : cluster->nodes) node.drops_large = node.drops_small = true;
      const auto doomed = cluster->start(0, extents).second;
      cluster->run_for(2s);
      EXPECT_EQ(error_of(*doomed).code, Code::unavailable) << nodes << " nodes, " << extents << " extents";
    }
  }
}

TEST(Gather, NodesThatThawAreNoRush) {
  const auto cluster = warm_cluster(3);
  for (const NodeId id : {0, 0, 1, 1, 2, 2}) cluster->gather.on_handshake(id, cluster->now);
  cluster->nodes[0].frozen = true;
  const auto record = cluster->start(0, 600).second;
  cluster->run_for(200ms);
  expect_whole(*record);
}

TEST(Gather, HandshakesThatLeadNowhereAreNotWaitedForTwice) {
  const auto cluster = warm_cluster(6);
  for (const NodeId id : cluster->holders(0)) cluster->nodes[id].frozen = true;
  const auto doomed = cluster->start(0, 600).second;
  for (int probe = 0; probe < 3; ++probe) {
    cluster->run_for(600ms);
    for (const NodeId id : cluster->holders(0)) cluster->gather.on_handshake(id, cluster->now);
  }
  EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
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

TEST(Gather, ASlowOpenCountsEvenIfDeadHoldersAreFirstDialledAfterIt) {
  for (const Duration spent : {800ms, 1400ms}) {
    SimCluster cluster(1, 6);
    for (const NodeId id : cluster.holders(0)) cluster.nodes[id].dead = true;
    const auto doomed = cluster.start(0, 1, spent).second;
    cluster.run_for(2s - spent);
    EXPECT_EQ(error_of(*doomed).code, Code::unavailable) << to_ms(spent);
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
  for (const std::size_t nodes : {2, 6, 24, 80, 240}) {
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

TEST(Gather, AClientOnASlowLinkCostsHealthyNodesFewHandshakes) {
  const auto cluster = warm_cluster(24);
  cluster->link_bytes_per_s = 2.5e5;
  const auto record = cluster->start(0, 4000).second;
  cluster->run_for(30s);
  expect_whole(*record);
  EXPECT_LE(cluster->dials, 3 * 24);
}

// One packet from each of 240 nodes takes 2.9 s at 1 Mbit/s. So behind a full window, healthy nodes are as
// silent as frozen ones.
TEST(Gather, ALinkThatIsTooSlowToHearEveryNodeDropsItsBacklog) {
  for (const auto& [nodes, bytes_per_s] : {std::pair(240, 1.25e5), {120, 3e4}, {600, 2.5e5}}) {
    for (const bool warm : {true, false}) {
      SCOPED_TRACE(fmt::format("{} nodes, {} B/s, warm {}", nodes, bytes_per_s, warm));
      const auto cluster = warm ? warm_cluster(nodes) : std::make_unique<SimCluster>(1, nodes);
      cluster->link_bytes_per_s = bytes_per_s;
      for (const std::size_t extents : {2000, 4000}) {
        const auto record = cluster->start(0, extents).second;
        while (!record->outcome) cluster->run_for(100ms);
        expect_whole(*record);
      }
    }
  }
}

}  // namespace
}  // namespace microtome::flow
