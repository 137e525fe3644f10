// What viewers get from a cluster at and past its capacity.
#include <gtest/gtest-spi.h>

#include "flow/queue_site.h"

namespace microtome::flow::queues {
namespace {

// Each of these is fully used by 64 viewers.
constexpr Hardware kThreads{.thread = 488us};
constexpr Hardware kNodeLinks{.node_link = 488us};
constexpr Hardware kSharedLink{.shared_link = 2034ns};
constexpr std::size_t kFitting = 56;  // With 60, p99 passes 200 ms.
constexpr double kCapacity = 15.0 * kFitting;

// Scores a surge from `settling` on, and checks what follows it.
Site::Score surge(
    Site& site, std::size_t viewers, Duration settling, const std::function<void()>& fault = [] {}) {
  site.set_viewers(40);
  site.run_for(1500ms);
  site.set_viewers(viewers);
  const Time start = site.run_for(settling).first;
  fault();
  const auto span = site.run_for(2s);
  site.set_viewers(40);
  site.run_for(2s);
  const auto after = site.run_for(500ms);
  site.run_for(kTimely);
  EXPECT_LE(site.score({start, span.second}).slowest_end_ms, 2000);
  EXPECT_LE(site.score(after).p99_ms, 200);
  const Site::Score score = site.score(span);
  testing::Test::RecordProperty("timely_per_s",
                                fmt::format("{} {:.2f}", score.timely_per_s, score.least_share));
  return score;
}

void expect_useful(const Site::Score& score) {
  EXPECT_GE(score.timely_per_s, 0.9 * kCapacity);
  EXPECT_GE(score.least_share, 0.5);
}

TEST(Overload, NothingIsDroppedBelowCapacity) {
  for (const Hardware& hardware : {kThreads, kNodeLinks, kSharedLink}) {
    Site site(2, hardware);
    site.set_viewers(kFitting * 85 / 100);
    const auto span = site.run_for(3s);
    site.run_for(kTimely);
    EXPECT_EQ(site.score(span).dropped, 0);
  }
}

// With no admission at all, the longest pauses drop 1% of these slices.
TEST(Overload, PausedMachinesAreNotTakenForQueues) {
  Site site(13, {.thread = 240us, .viewer_link = 40us, .stolen = 0.25, .pause = 25ms});
  site.set_viewers(kFitting);
  site.run_for(1500ms);
  const auto span = site.run_for(3s);
  site.run_for(500ms);
  const Site::Score score = site.score(span);
  EXPECT_GT(score.median_ms, 85);
  EXPECT_LT(static_cast<double>(score.dropped), 0.03 * 3 * score.asked_per_s);
}

// The share of slices that are late or dropped, at half of what the paused machines could cut.
double untimely_on_busy_hosts(Duration settling) {
  Site site(13, {.thread = 240us, .viewer_link = 40us, .handshake = 4ms, .stolen = 0.25, .pause = 25ms});
  site.set_viewers(kFitting);
  site.run_for(settling);
  const auto span = site.run_for(2s);
  site.run_for(kTimely);
  const Site::Score score = site.score(span);
  return 1 - (score.timely_per_s / score.asked_per_s);
}

TEST(KnownIssues, BusyHostsLeaveUnderOneSliceInAHundredLateOrDropped) {
  for (const Duration settling : {0ms, 1500ms}) {
    const double untimely = untimely_on_busy_hosts(settling);
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(untimely, 0.01), "untimely");
  }
}

TEST(Overload, TwiceWhatTheThreadsCanCutIsSharedOutAndTheNodesHearOfTheDrops) {
  Site site(3, kThreads);
  expect_useful(surge(site, 2 * kFitting, 2s));
  const auto dropped = static_cast<double>(std::ranges::count(site.outcomes, false, &Site::Outcome::whole));
  EXPECT_NEAR(static_cast<double>(site.told_drops), dropped, 0.05 * dropped);
}

TEST(Overload, ThreeTimesThatIsTooWhileANodeDies) {
  Site site(4, kThreads);
  expect_useful(surge(site, 3 * kFitting, 2s, [&] { site.kill(7); }));
}

// The part of the extents that are asked of second holders, once so many viewers have settled in.
double moved_part(Site& site, std::size_t viewers) {
  site.shares_lag = true;
  site.set_viewers(viewers);
  site.run_for(3s);
  site.asked_extents = site.moved_extents = 0;
  site.run_for(1s);
  return static_cast<double>(site.moved_extents) / static_cast<double>(site.asked_extents);
}

TEST(Overload, LittleWorkMovesWhenAllThreadsAreFull) {
  Site site(16, kThreads);
  EXPECT_LT(moved_part(site, 2 * kFitting), 0.08);
}

TEST(Overload, LittleWorkMovesWhenAllDisksAreFull) {
  Site site(17, {.disk = 4ms, .cache_extents = 250});
  EXPECT_LT(moved_part(site, 110), 0.08);
}

TEST(Overload, WorkStillLeavesATenthOfTheNodesThatAreSlow) {
  Site site(18, kThreads);
  for (NodeId id = 3; id < kNodes; id += 10) site.slow_down(id, 3);
  EXPECT_GT(moved_part(site, 40), 0.06);
  const auto span = site.run_for(1s);
  site.run_for(kTimely);
  EXPECT_LE(site.score(span).p99_ms, 200);
}

TEST(Overload, TheNodesLinksAreSharedOut) {
  Site site(5, kNodeLinks);
  expect_useful(surge(site, 3 * kFitting, 3s));
}

TEST(Overload, ALinkThatAllViewersCrossIsSharedOut) {
  Site site(6, kSharedLink);
  expect_useful(surge(site, 3 * kFitting, 2s));
}

TEST(Overload, ARushOfNewConnectionsIsOverInThreeSeconds) {
  Site site(7, {.thread = kThreads.thread, .handshake = 4ms});
  expect_useful(surge(site, 3 * kFitting, 3s));
}

TEST(Overload, AColdStartIsOverInTwoSeconds) {
  Site site(8, {.thread = kThreads.thread, .disk = 600us, .cache_extents = 1000, .handshake = 4ms});
  site.set_viewers(40);
  const auto first = site.run_for(2s);
  const auto then = site.run_for(1s);
  site.run_for(kTimely);
  EXPECT_LE(site.score(first).slowest_end_ms, 1000);
  EXPECT_LE(site.score(then).p99_ms, 200);
}

TEST(Overload, CallersThatWaitGetEverything) {
  Site site(9, kThreads);
  site.supersedes = false;
  site.set_viewers(2 * kFitting);
  const auto span = site.run_for(2s);
  site.set_viewers(0);
  site.run_for(2s);
  EXPECT_EQ(site.score(span).dropped, 0);
}

TEST(Overload, AViewerOnASlowLinkOfItsOwnKeepsItFull) {
  Site site(10, {.viewer_link = 300us});
  site.set_viewers(1);
  site.run_for(1s);
  const auto span = site.run_for(10s);
  site.run_for(1s);
  const Site::Score score = site.score(span);
  EXPECT_GT((10 * score.asked_per_s) - static_cast<double>(score.dropped),
            0.95 * (10.0s / (300us * kColumns)));
  EXPECT_EQ(site.told_drops, 0);
}

TEST(Overload, BackgroundWorkTakesWhatViewersLeaveOfALink) {
  Site site(11, kSharedLink);
  site.set_viewers(kFitting / 2);
  site.run_for(1s);
  site.start_training();
  site.run_for(1s);
  site.boxes_read = 0;
  const auto span = site.run_for(2s);
  site.run_for(kTimely);
  EXPECT_LE(site.score(span).p99_ms, 50);
  EXPECT_GT(site.boxes_read, 2s / (kSharedLink.shared_link * kColumns) / 4);
}

// The delay is the same at any load, but it came after the viewer had timed its round trip. It takes three
// slices to see that it is steady.
TEST(Overload, ASteadyDelayIsNotTakenForAQueue) {
  Site site(14, {.round_trip = 100ms});
  site.set_viewers(1);
  const auto span = site.run_for(4s);
  site.run_for(1s);
  EXPECT_EQ(site.score({site.outcomes.front().asked_at + 750ms, span.second}).dropped, 0);
  EXPECT_EQ(site.told_drops, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(site.score(span).dropped, 0), "dropped");  // A known fault.
}

TEST(Overload, NewcomersBeginOneSliceUntilTheyKnowOfTheSurge) {
  Site site(15, kThreads);
  site.set_viewers(3 * kFitting);
  const auto span = site.run_for(1500ms);
  site.run_for(kTimely);
  EXPECT_GE(site.score(span).timely_per_s, 0.8 * kCapacity);
}

// A known fault. Those who come last in a surge's first second meet its longest queue.
TEST(Overload, ASurgeIsSharedOutFromItsStart) {
  Site site(15, kThreads);
  site.set_viewers(3 * kFitting);
  const auto span = site.run_for(1500ms);
  site.run_for(kTimely);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(site.score(span).least_share, 0.5), "least_share");
}

// The suspected cause of late slices when a rack's repair starts.
TEST(KnownIssues, ColdCachesAtPeakLoadLeaveSlicesTimely) {
  Site site(12, {.disk = 4ms, .cache_extents = 250});
  site.set_viewers(68);
  site.run_for(6s);
  const auto before = site.run_for(1s);
  site.chill_a_third();
  const auto after = site.run_for(1s);
  site.run_for(kTimely);
  const auto timely = [&](auto span) { return site.score(span).timely_per_s / site.score(span).asked_per_s; };
  EXPECT_GT(timely(before), 0.9);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(timely(after), 0.7), "timely");
}

// A known fault. These disks and caches serve 75 viewers.
TEST(Overload, TwiceWhatTheDisksCanReadLeavesMostOfCapacityOnTime) {
  Site site(12, {.disk = 4ms, .cache_extents = 250});
  site.set_viewers(150);
  site.run_for(2s);
  const auto span = site.run_for(1s);
  site.run_for(kTimely);
  const double timely_per_s = site.score(span).timely_per_s;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(timely_per_s, 0.7 * 75 * 15), "timely_per_s");
}

}  // namespace
}  // namespace microtome::flow::queues
