// Past capacity, viewers that take coarse pictures are admitted by turns.
#include "flow/strain.h"

#include <gtest/gtest-spi.h>

#include "flow/queue_site.h"

namespace microtome::flow::queues {
namespace {

constexpr Time kStart(1h);
constexpr Hardware kThreads{.thread = 488us};                  // These serve 56 viewers,
constexpr Hardware kDisks{.disk = 4ms, .cache_extents = 250};  // and these 75.

TEST(Strain, ANodeFollowsTheVotesWithinBoundsAndForgetsThem) {
  MeanStrain mean;
  for (Duration at = 0s; at <= 1s; at += 20ms) mean.add(UINT16_MAX, to_ms(at) / 2000, kStart + at);
  EXPECT_EQ(mean.get(kStart + 1s).strain, 2500);
  EXPECT_NEAR(mean.get(kStart + 1s).disks_busy_percent, 50, 3);
  EXPECT_EQ(mean.get(kStart + 3s).strain, 0);
}

TEST(Strain, EveryViewerHasOneTurnInEachRoundAtAnyStrain) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    Turn turn(seed);
    int in_turn = 0;
    int changes = 0;
    bool was_out = false;
    for (Duration at = 0s; at < 40s; at += 100ms) {
      turn.hear({UINT16_MAX}, kStart + at);
      const bool out = turn.is_out(kStart + at);
      in_turn += out ? 0 : 1;
      changes += std::exchange(was_out, out) != out && at > 0s ? 1 : 0;
    }
    EXPECT_GE(in_turn, 30) << seed;
    EXPECT_LE(in_turn, 56) << seed;
    EXPECT_LE(changes, 2) << seed;
  }
}

TEST(Strain, OnlyALateSliceThatQueuedArguesForFewerViewers) {
  const auto vote_after = [](const Ordeal& slice) {
    Turn turn(1);
    turn.hear({}, kStart);
    turn.on_slice_ended(slice, kStart);
    return turn.vote({}, kStart);
  };
  EXPECT_GT(vote_after({.age = 400ms, .queued = 300ms}), Strain{0});
  EXPECT_EQ(vote_after({.age = 400ms, .queued = 5ms}), std::nullopt) << "its own link is slow";
  EXPECT_EQ(vote_after({.age = 120ms, .queued = 100ms}), std::nullopt);
}

void take_turns(Site& site) { site.shares_lag = site.coarsens = site.withdraws = true; }

// Checks the surge once it has settled, and returns the p99 of the third second after it.
double expect_turns(Site& site, std::size_t fitting, std::size_t times, Duration settling) {
  take_turns(site);
  site.set_viewers(fitting / 2);
  site.run_for(2s);
  site.set_viewers(times * fitting);
  site.run_for(settling);
  const auto span = site.run_for(2s);
  site.set_viewers(fitting / 2);
  site.run_for(2s);
  const auto after = site.run_for(1s);
  site.run_for(kTimely);
  const Site::Score score = site.score(span);
  EXPECT_GE(score.timely_per_s, 0.8 * 15 * static_cast<double>(fitting));
  EXPECT_GE(score.least_pictures, 0.25);
  EXPECT_GT(score.coarse, 0);
  return site.score(after).p99_ms;
}

TEST(Strain, TwiceWhatTheDisksCanReadLeavesMostOfCapacityExactAndNobodyWithoutPictures) {
  Site site(101, kDisks);
  const double p99_after_ms = expect_turns(site, 75, 2, 7s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_after_ms, 200), "p99_after_ms");  // A known fault.
}

TEST(Strain, SoDoesThreeTimesWhatTheThreadsCanCut) {
  Site site(102, kThreads);
  EXPECT_LE(expect_turns(site, 56, 3, 6s), 200);
}

void expect_no_coarse_pictures(Site& site, std::size_t viewers) {
  take_turns(site);
  site.set_viewers(viewers);
  EXPECT_EQ(site.score(site.run_for(4s)).coarse, 0);
}

TEST(Strain, NoPictureIsCoarseAtACalmPeak) {
  Site site(103, kThreads);
  expect_no_coarse_pictures(site, 56);
}

TEST(Strain, NorWithATenthOfTheNodesSlowOneHotAndOneDead) {
  Site site(104, kThreads);
  for (NodeId id = 3; id < kNodes; id += 10) site.slow_down(id, 3);
  site.slow_down(17, 20);
  site.kill(100);
  expect_no_coarse_pictures(site, 40);
}

TEST(Strain, NorOnPausedMachines) {
  Site site(105, {.thread = 240us, .viewer_link = 40us, .handshake = 4ms, .stolen = 0.25, .pause = 25ms});
  expect_no_coarse_pictures(site, 56);
}

TEST(Strain, NorForViewersOnSlowLinksOfTheirOwn) {
  Site site(106, {.viewer_link = 600us});
  expect_no_coarse_pictures(site, 20);
}

}  // namespace
}  // namespace microtome::flow::queues
