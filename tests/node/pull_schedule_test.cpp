#include "node/pull_schedule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <list>

namespace microtome::node {
namespace {

// Nodes pull from sources whose links are plain queues.
class Pulls : public testing::Test {
 protected:
  static constexpr NodeId kLost = 99;

  struct Link {
    Duration extent_time = 200us;
    Duration round_trip = 300us;
    std::optional<std::pair<Code, Duration>> failure;
    Time free_at;
    std::size_t asks = 0;
    Duration queues{};  // The sum of those that the asks met.
  };
  struct Fill {
    PullSchedule& schedule;
    PullSchedule::Strand strand;
    std::size_t arrived = 0;
    std::size_t unread = 0;
    bool out = false;
  };

  Fill& want(NodeId taker, NodeId source, ExtentId count) {
    Fill& fill = fills.emplace_back(schedules[taker], PullSchedule::Strand{source});
    for (ExtentId extent = 0; extent < count; ++extent)
      fill.strand.left.push_back(
          {extent, extent < count / 2 ? Holders{kLost, source} : Holders{source, kLost}});
    return fill;
  }

  void run_for(Duration span) {
    for (const Time end = now + span; now < end; now += std::max<Duration>(100us, span / 20'000)) {
      while (!ends.empty() && ends.begin()->first <= now) ends.extract(ends.begin()).mapped()();
      for (Fill& fill : fills) {
        if (!fill.out && !fill.strand.left.empty()) ask(fill);
      }
    }
  }

  void ask(Fill& fill) {
    const PullSchedule::Turn turn = fill.schedule.take(fill.strand, now, rate);
    fill.unread += turn.passed_over.size();
    if (turn.batch.empty()) return;
    fill.out = true;
    Link& link = links[fill.strand.source];
    link.free_at = std::max(link.free_at, now);
    ++link.asks;
    link.queues += link.free_at - now;
    link.free_at += link.extent_time * std::ssize(turn.batch);
    const Duration took = link.failure ? link.failure->second : link.free_at + link.round_trip - now;
    ends.emplace(now + took, [this, &fill, took, batch = turn.batch, failure = link.failure] {
      fill.out = false;
      (failure ? fill.unread : fill.arrived) += batch.size();
      failure ? fill.schedule.finish(fill.strand.source, batch, fail(failure->first, "nothing came"), {}, now)
              : fill.schedule.finish(fill.strand.source, {}, {}, took, now);
    });
  }

  Time now{1h};
  double rate = std::numeric_limits<double>::infinity();
  std::map<NodeId, PullSchedule> schedules;
  std::map<NodeId, Link> links;
  std::list<Fill> fills;
  std::multimap<Time, std::function<void()>> ends;
};

TEST_F(Pulls, OfAWholeCellFillASourcesLinkAndKeepItsQueueShort) {
  NodeId source = 20;
  for (const Duration extent_time : {20us, 200us, 2000us}) {
    Link& link = links[++source] = {extent_time};
    for (NodeId taker = 0; taker < 14; ++taker) want(taker, source, 900ms / extent_time / 14);
    run_for(1s);
    EXPECT_TRUE(std::ranges::all_of(fills, [](const Fill& fill) { return fill.strand.left.empty(); }));
    // The other takers' least batches set a floor.
    EXPECT_LT(to_ms(link.queues / link.asks), std::max(15.0, 13 * 4 * to_ms(extent_time)))
        << to_ms(extent_time);
  }
}

TEST_F(Pulls, DoNotTakeDistanceForAQueue) {
  links[1].extent_time = 20us;
  links[1].round_trip = 40ms;
  const Fill& far = want(0, 1, 8000);
  run_for(10s);
  EXPECT_EQ(far.arrived, 8000);
}

TEST_F(Pulls, GoOnThroughDelaysThatAreNotTheirOwn) {
  const Fill& fill = want(0, 1, 100'000);
  run_for(100ms);
  links[1].round_trip = 30ms;
  run_for(2s);
  const std::size_t before = fill.arrived;
  run_for(1s);
  EXPECT_GT(fill.arrived - before, 100);
}

TEST_F(Pulls, TakeTurnsAtASourceThatCrawlsAndHoldUpNoOther) {
  links[1].extent_time = 700ms;
  for (int fill = 0; fill < 16; ++fill) want(0, 1, 1000);
  const Fill& quick = want(0, 2, 4000);
  run_for(1s);
  EXPECT_EQ(quick.arrived, 4000);
  run_for(16 * 4 * 700ms + 1s);  // One least batch each.
  for (const Fill& fill : fills) EXPECT_GT(fill.arrived, 0);
}

TEST_F(Pulls, ThatStallCostOneWaitAndNoExtentOfAnotherHolder) {
  links[1].failure = {Code::overloaded, 20s};
  for (int round = 0; round < 5; ++round) {
    const Fill& bad = want(0, 1, 40);
    const Fill& good = want(0, 2, 40);
    run_for(21s);
    EXPECT_EQ(bad.unread, 40);
    EXPECT_EQ(good.arrived, 40);
  }
  EXPECT_EQ(links[1].asks, 1);
  links[1].failure.reset();
  Fill& of_ingest = want(0, 1, 40);
  of_ingest.strand.skips_stalled = false;
  run_for(PullSchedule::kStallMemory);
  EXPECT_EQ(of_ingest.arrived, 40);
  const Fill& later = want(0, 1, 40);
  run_for(1s);
  EXPECT_EQ(later.arrived, 40);
}

TEST_F(Pulls, HaveNotStalledAfterQuickRefusalsOrOtherFailures) {
  for (const auto& failure : {std::pair<Code, Duration>(Code::overloaded, 1s), {Code::unavailable, 20s}}) {
    links[1].failure = failure;
    const Fill& failed = want(0, 1, 2);
    run_for(21s);
    EXPECT_EQ(failed.unread, 2);
    links[1].failure.reset();
    const Fill& next = want(0, 1, 40);
    run_for(1s);
    EXPECT_EQ(next.arrived, 40);
  }
}

TEST_F(Pulls, ThatLeaveGiveUpTheirPlace) {
  want(0, 1, 100);
  const Fill& leaving = want(0, 1, 100);
  run_for(100us);
  leaving.schedule.leave(leaving.strand);
  fills.pop_back();
  run_for(1s);
  EXPECT_EQ(fills.front().arrived, 100);
}

TEST_F(Pulls, KeepToTheirRateFromTheStartAndMeetTheirSourcesOneByOne) {
  rate = 200;
  for (NodeId source = 1; source <= 14; ++source) want(0, source, 10'000);
  for (std::size_t second = 1; second <= 8; ++second) {
    run_for(1s);
    std::size_t arrived = 0;
    for (const Fill& fill : fills) arrived += fill.arrived;
    EXPECT_NEAR(arrived, 200 * second, 8);
    EXPECT_LE(links.size(), 4 * second);
  }
  for (const Fill& fill : fills) EXPECT_GT(fill.arrived, 50);
  rate = std::numeric_limits<double>::infinity();
  run_for(3s);
  for (const Fill& fill : fills) EXPECT_EQ(fill.arrived, 10'000);
}

}  // namespace
}  // namespace microtome::node
