#include "flow/lag.h"

#include <gtest/gtest.h>

#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

constexpr Time kStart(1h);

// Tells a lag so many times a second for that long, and returns when it told the last.
Time tell(MeanLag& mean, std::uint8_t percent, int per_s, Duration length) {
  for (int k = 1; k <= length * per_s / 1s; ++k) mean.add(percent, kStart + (Duration(k * 1s) / per_s));
  return kStart + length;
}

TEST(Lag, IsJudgedBySoundNodesThoughAQuarterAreSlow) {
  std::vector<Duration> delays{90ms, 12ms, 16ms, 10ms, 1s, 14ms, 11ms, 13ms};
  const Duration bar = lag_bar(delays);
  EXPECT_EQ(bar, 20ms);
  EXPECT_EQ(lag_percent(16ms, bar), 0);
  EXPECT_EQ(lag_percent(30ms, bar), 50);
  EXPECT_EQ(lag_percent(1h, bar), 200);
}

TEST(Lag, TheMeanMovesAtOnePaceForAnyNumberOfClientsAndFades) {
  for (const int per_s : {20, 200, 6000}) {
    MeanLag mean;
    const Time end = tell(mean, 80, per_s, 2s);
    EXPECT_NEAR(mean.percent(end), 50, 1) << per_s;
    EXPECT_EQ(weight_for(mean.percent(end + 5s)), 1) << per_s;
  }
}

TEST(Lag, OnePauseThatALoneClientMeetsMovesNothing) {
  MeanLag mean;
  mean.add(UINT8_MAX, kStart);
  EXPECT_GT(mean.percent(kStart), 0);
  EXPECT_EQ(weight_for(mean.percent(kStart)), 1);
}

TEST(Lag, OfTwoSlowHoldersTheLessSlowOneIsPreferred) { EXPECT_GT(weight_for(80), 10 * weight_for(120)); }

TEST(Lag, ANewClientKeepsAwayFromASlowNodeFromItsFirstSlice) {
  const auto cluster = warm_cluster(6);
  const Bytes pong = wire::Pong{.mean_lag_percent = 150}.frame();
  ASSERT_TRUE(
      cluster->gather.on_frame(0, wire::Kind::pong, pong.view().subspan(wire::kHeaderBytes), cluster->now));
  const auto asked_of_it = [&] {
    const auto record = cluster->start(0, 600).second;
    cluster->run_for(66ms);
    expect_whole(*record);
    return std::exchange(cluster->nodes[0].asked, 0);
  };
  EXPECT_EQ(asked_of_it(), 0);
  cluster->kill(1);
  EXPECT_GT(asked_of_it(), 0) << "a slow holder still serves what no other can";
}

void scrub(SimCluster& cluster, int slices) {
  for (int slice = 0; slice < slices; ++slice) {
    cluster.start(0, 600);
    cluster.run_for(66ms);
  }
}

TEST(Lag, WhatOtherClientsHaveFoundComesWithAnAnswerAndIsForgottenOnceTheNodeIsWell) {
  const auto cluster = warm_cluster(6);
  for (Duration ago = 2s; ago > 0s; ago -= 10ms) cluster->nodes[0].mean_lag->add(150, cluster->now - ago);
  const auto asked_of_it = [&](int slices) {
    cluster->nodes[0].asked = 0;
    scrub(*cluster, slices);
    return cluster->nodes[0].asked;
  };
  const std::size_t share = asked_of_it(1);
  EXPECT_GT(share, 50);
  EXPECT_EQ(asked_of_it(5), 0);
  scrub(*cluster, 100);
  EXPECT_EQ(asked_of_it(1), share);
}

TEST(Lag, ANodeThatOneClientFindsSlowIsToldSo) {
  const auto cluster = warm_cluster(12);
  cluster->nodes[3].turn_wait = 15ms;
  scrub(*cluster, 30);
  for (NodeId id = 0; id < 12; ++id)
    EXPECT_EQ(weight_for(cluster->nodes[id].mean_lag->percent(cluster->now)) < 1, id == 3) << id;
}

TEST(Lag, SlowDisksAreNotCountedSinceTheOtherHoldersAreColderStill) {
  const auto cluster = warm_cluster(12);
  cluster->nodes[3].read_time = 400us;
  scrub(*cluster, 30);
  EXPECT_EQ(weight_for(cluster->nodes[3].mean_lag->percent(cluster->now)), 1);
}

TEST(Hedging, SeveralSlowNodesAreAwaitedNoLongerThanOne) {
  const auto cluster = warm_cluster(240, 24 * kMiB);
  // They answer one soon after another, and no two hold the same extent.
  std::set<NodeId> partners;
  Duration wait = 4ms;
  for (NodeId id = 0; wait < 50ms; ++id) {
    if (partners.contains(id)) continue;
    cluster->nodes.at(id).turn_wait = wait += 3ms;
    for (ExtentId extent = 0; extent < 600; ++extent) {
      if (const Holders holders = cluster->holders(extent); holders.contains(id))
        partners.insert(holders.begin(), holders.end());
    }
  }
  const auto record = cluster->start(0, 600).second;
  cluster->run_for(1s);
  expect_whole(*record);
  EXPECT_LT(to_ms(record->ended - record->started), 30);
}

std::size_t second_reads_of_a_quick_job(bool watched) {
  const auto cluster = warm_cluster(24);
  cluster->prepare = [=](Job& job) { job.watched = watched; };
  cluster->nodes[3].turn_wait = 16ms;
  const auto record = cluster->start(0, 600).second;
  cluster->run_for(1s);
  expect_whole(*record);
  return record->stats.moved_extents;
}

TEST(Hedging, ASliceThatAPersonGetsQuicklyAnywayCostsNoSecondReads) {
  EXPECT_EQ(second_reads_of_a_quick_job(true), 0);
}

TEST(Hedging, AJobThatEndsQuicklyAnywayCostsNoSecondReads) {
  EXPECT_EQ(second_reads_of_a_quick_job(false), 0);
}

}  // namespace
}  // namespace microtome::flow
