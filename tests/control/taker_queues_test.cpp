#include "control/repair/taker_queues.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "control/repair/slow_links.h"
#include "sim/stage.h"

namespace microtome::control {
namespace {

using Urgency = TakerQueues::Urgency;

// Nodes that answer only when they are told to. A call's method is the name of its round.
class TakerQueuesTest : public testing::Test, wire::Rpc {
 protected:
  TakerQueues::Round& start(const std::string& name, const ExtentCounts& extents,
                            Urgency urgency = Urgency::last_copies, NodeId source = kAnyNode,
                            bool viewed = false) {
    TakerQueues::Round& round = rounds.try_emplace(name, queues_, urgency, extents, viewed).first->second;
    for (const auto& [node, count] : extents) {
      round.expect(node, source);
      round.call_async({node}, name, {}, 1s, [](const auto&) {});
    }
    return round;
  }
  void start_many(std::size_t count, const ExtentCounts& extents) {
    for (std::size_t k = 0; k < count; ++k) start(std::to_string(rounds.size()), extents);
  }
  void answer_oldest(NodeId node) {
    auto call = std::move(calls[node].front());
    calls[node].pop_front();
    call.second(wire::Message{});
  }

  std::map<NodeId, std::deque<std::pair<std::string, Done>>> calls;

 private:
  void call_async(const wire::Peer& peer, const std::string& method, wire::Message /*request*/,
                  Duration /*timeout*/, Done done) override {
    calls[peer.id].emplace_back(method, std::move(done));
  }

  TakerQueues queues_{*this, Runtime::real()};

 protected:
  std::map<std::string, TakerQueues::Round> rounds;
};

TEST_F(TakerQueuesTest, AFillWaitsOnlyForItsOwnNode) {
  start_many(20, {{0, 1000}, {1, 10}});
  EXPECT_EQ(calls[0].size(), 8U);
  EXPECT_EQ(calls[1].size(), 16U);
  const auto& last = start("last", {{0, 1000}, {2, 1000}});
  EXPECT_TRUE(last.waits_for(0));
  EXPECT_EQ(last.time_on(0), 0s);
  EXPECT_EQ(calls[2].size(), 1U);
  answer_oldest(0);
  EXPECT_EQ(calls[0].back().first, "8");
}

TEST_F(TakerQueuesTest, LastCopiesGoFirstAndLeaveOnePlace) {
  start_many(8, {{0, 1000}});
  start("drain", {{0, 1000}}, Urgency::others);
  start("growth", {{0, 1000}}, Urgency::others);
  EXPECT_EQ(start("repair", {{0, 1000}}).others_wait(), Waiting::for_another_turn);
  EXPECT_EQ(rounds.at("drain").others_wait(), Waiting::for_a_first_turn);
  answer_oldest(0);
  EXPECT_EQ(calls[0].back().first, "repair");
  for (int k = 0; k < 7; ++k) answer_oldest(0);
  EXPECT_EQ(calls[0].back().first, "drain");
  answer_oldest(0);
  EXPECT_EQ(calls[0].back().first, "growth");
}

TEST_F(TakerQueuesTest, ARoundThatEndsGivesUpItsPlacesOnce) {
  start_many(12, {{0, 1000}});
  rounds.erase("8");
  EXPECT_TRUE(rounds.at("9").withdraw(0));
  EXPECT_FALSE(rounds.at("1").withdraw(0));
  rounds.erase("0");
  EXPECT_EQ(calls[0].back().first, "10");
  answer_oldest(0);
  EXPECT_TRUE(rounds.at("11").waits_for(0));
}

TEST_F(TakerQueuesTest, AnOlderRoundAsksAgainAheadOfYoungerOnes) {
  start_many(12, {{0, 1000}});
  answer_oldest(0);
  rounds.at("0").call_async({0}, "0 again", {}, 1s, [](const auto&) {});
  start("small", {{0, 10}});
  answer_oldest(0);
  EXPECT_EQ(calls[0].at(7).first, "small");
  answer_oldest(0);
  EXPECT_EQ(calls[0].at(7).first, "0 again");
}

TEST_F(TakerQueuesTest, AViewedScanGoesAheadOfOlderAndSmallerOnes) {
  start_many(20, {{0, 10}});
  EXPECT_TRUE(start("viewed", {{0, 1000}}, Urgency::last_copies, kAnyNode, true).is_senior());
  answer_oldest(0);
  EXPECT_EQ(calls[0].back().first, "viewed");
}

TEST_F(TakerQueuesTest, FillsFromOneSourceDoNotKeepOutThoseFromAnother) {
  for (int k = 0; k < 12; ++k) start(std::to_string(k), {{0, 1000}}, Urgency::last_copies, 1);
  start("other source", {{0, 1000}}, Urgency::last_copies, 2);
  answer_oldest(0);
  EXPECT_EQ(calls[0].back().first, "other source");
  answer_oldest(0);
  EXPECT_EQ(calls[0].back().first, "8");
}

TEST_F(TakerQueuesTest, ARoundKnowsWhenMostOfItsNodesLackWork) {
  const auto& round = start("first", {{0, 1000}, {1, 1000}, {2, 1000}});
  start_many(4, {{1, 1000}});
  EXPECT_TRUE(round.is_senior());
  EXPECT_FALSE(rounds.at("2").is_senior());
  answer_oldest(0);
  answer_oldest(1);
  EXPECT_FALSE(round.leaves_most_idle());
  answer_oldest(1);
  EXPECT_TRUE(round.leaves_most_idle());
}

TEST(SlowLinks, KnowWhatASourceHasLatelyGivenOtherTakers) {
  SlowLinks links;
  const Time now = Clock::now();
  links.note_pace(1, 2, 500, now);
  EXPECT_TRUE(std::isinf(links.best_pace_beside(1, 2, now)));
  links.note_pace(1, 3, 20, now + 5s);
  links.note_pace(1, 4, 30, now + 5s);
  EXPECT_EQ(links.best_pace_beside(1, 4, now + 6s), 500);
  EXPECT_EQ(links.best_pace_beside(1, 4, now + 12s), 20);
  EXPECT_TRUE(std::isinf(links.best_pace_beside(1, 4, now + 20s)));
}

// Node 1 takes its share of every scan, and is slow. The others must not wait for it.
TEST(Repair, KeepsTheOtherTakersBusyBesideASlowOne) {
  sim::play(5, [](sim::Stage& stage) {
    stage.start_all();
    std::vector<catalog::ScanRecord> records(40);
    for (int number = 0; auto& record : records) record = stage.ingest(std::to_string(number++));
    stage.world.machines[1].ailments.write_time = 5s;
    for (const NodeId node : {1, 2}) {
      sim::Machine& machine = stage.world.machines[node];
      for (const auto& record : records) {
        std::erase_if(machine.disks.extents.at(record.id()),
                      [&](ExtentId extent) { return record.placement()->holders(extent).contains(0); });
      }
      ++machine.loss_stamp;
      machine.harmed = stage.clock.now();
    }
    stage.clock.sleep(6s);
    for (const auto& record : records) {
      EXPECT_EQ(stage.world.machines[2].disks.extents.at(record.id()).size(),
                sim::share_of(record, record.layout, 2).size());
    }
  });
}

}  // namespace
}  // namespace microtome::control
