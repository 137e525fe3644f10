#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

float sum(const AskPhases& ask) {
  return ask.unsent_ms + ask.unhedged_ms + ask.queued_ms + ask.disk_ms + ask.cutting_ms + ask.network_ms;
}

Phases phases_of_a_slice(SimCluster& cluster) {
  const auto record = cluster.start(0, 2000).second;
  cluster.run_for(1s);
  expect_whole(*record);
  const Phases phases = record->stats.phases;
  EXPECT_LE(phases.half_ms, phases.ninety_ms);
  EXPECT_LE(phases.ninety_ms, phases.last_ms);
  EXPECT_NEAR(phases.last_ms, to_ms(record->ended - record->started), 2);
  EXPECT_NEAR(sum(phases.last), phases.last_ms, 0.01);
  return phases;
}

TEST(Phases, AFrozenNodeIsNamedThoughAHedgeEndsTheSlice) {
  const auto cluster = warm_cluster(24);
  cluster->nodes[3].frozen = true;
  const Phases phases = phases_of_a_slice(*cluster);
  EXPECT_EQ(phases.overtaken_node, 3);
  EXPECT_NE(phases.last_node, 3);
  // The nodes that took the hedges had answered their own asks long before.
  EXPECT_LT(phases.ninety_ms, phases.last.unhedged_ms);
  EXPECT_EQ(phases.last.unsent_ms, 0);
}

TEST(Phases, NodesThatNeverAnswerCountAsLast) {
  const auto cluster = warm_cluster(4);
  cluster->nodes[3].frozen = true;
  const Phases phases = phases_of_a_slice(*cluster);
  EXPECT_LT(phases.half_ms, phases.last_ms);
  EXPECT_EQ(phases.ninety_ms, phases.last_ms);
}

TEST(Phases, TimeOnDisksIsToldFromTimeInQueues) {
  const auto reading = warm_cluster(24);
  for (SimCluster::Node& node : reading->nodes) node.read_time = 300us;
  const AskPhases read = phases_of_a_slice(*reading).most;
  EXPECT_GT(read.disk_ms, 15);
  EXPECT_LT(read.queued_ms, 5);

  const auto queueing = warm_cluster(24);
  for (SimCluster::Node& node : queueing->nodes) node.turn_wait = 20ms;
  const AskPhases queued = phases_of_a_slice(*queueing).most;
  EXPECT_GT(queued.queued_ms, 15);
  EXPECT_LT(queued.disk_ms, 5);
}

}  // namespace
}  // namespace microtome::flow
