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

TEST(Lag, ANodeThatOneClientFindsSlowIsToldSo) {
  const auto cluster = warm_cluster(12);
  cluster->nodes[3].turn_wait = 15ms;
  for (int slice = 0; slice < 30; ++slice) {
    cluster->start(0, 600);
    cluster->run_for(66ms);
  }
  for (NodeId id = 0; id < 12; ++id)
    EXPECT_EQ(weight_for(cluster->nodes[id].mean_lag->percent(cluster->now)) < 1, id == 3) << id;
}

TEST(Lag, SlowDisksAreNotCountedSinceTheOtherHoldersAreColderStill) {
  const auto cluster = warm_cluster(12);
  cluster->nodes[3].read_time = 400us;
  for (int slice = 0; slice < 30; ++slice) {
    cluster->start(0, 600);
    cluster->run_for(66ms);
  }
  EXPECT_EQ(weight_for(cluster->nodes[3].mean_lag->percent(cluster->now)), 1);
}

TEST(Hedging, SeveralSlowNodesAreAwaitedNoLongerThanOne) {
  const auto cluster = warm_cluster(96, 24 * kMiB);
  for (NodeId id = 0; id < 6; ++id) cluster->nodes[id].turn_wait = (id + 1) * 9ms;
  cluster->copies = 3;
  const auto record = cluster->start(0, 2000).second;
  cluster->run_for(1s);
  expect_whole(*record);
  EXPECT_LT(record->ended - record->started, 30ms);
}

}  // namespace
}  // namespace microtome::flow
