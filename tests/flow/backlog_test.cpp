// Many jobs that wait to begin, as after a surge when callers do not supersede.
#include <ctime>

#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

constexpr std::size_t kJobExtents = 24;

// It runs about one job at a time, and 30 a second.
std::unique_ptr<SimCluster> slow_cluster() {
  auto cluster = warm_cluster(24, kJobExtents * SimCluster::kTileBytes);
  for (auto& node : cluster->nodes) node.turn_wait = 30ms;
  return cluster;
}

// Kills two nodes that share none of the first job's extents.
void kill_two(SimCluster& cluster) {
  std::set<NodeId> partners{0};
  for (ExtentId extent = 0; extent < kJobExtents; ++extent) {
    const Holders holders = cluster.holders(extent);
    if (std::ranges::count(holders, 0) > 0) partners.insert(holders.begin(), holders.end());
  }
  NodeId other = 0;
  while (partners.contains(other)) ++other;
  cluster.kill(0);
  cluster.kill(other);
}

// The least CPU time that a simulated second takes, in ten.
std::clock_t cost_of_serving(std::size_t backlog, bool degraded) {
  const auto cluster = slow_cluster();
  if (degraded) kill_two(*cluster);
  std::deque<std::shared_ptr<Record>> records;
  std::clock_t least = std::numeric_limits<std::clock_t>::max();
  for (int second = 0; second < 10; ++second) {
    const std::clock_t before = std::clock();
    for (int step = 0; step < 10; ++step) {
      while (records.size() < backlog) records.push_back(cluster->start(0, kJobExtents).second);
      cluster->run_for(100ms);
      for (; records.front()->outcome; records.pop_front()) expect_whole(*records.front());
    }
    least = std::min(least, std::clock() - before);
  }
  EXPECT_GT(records.back()->started, cluster->now - 1s);
  return least;
}

TEST(Backlog, ItsLengthAddsNothingToTheCostOfAJob) {
  for (const bool degraded : {false, true})
    EXPECT_LT(cost_of_serving(1000, degraded), 4 * cost_of_serving(10, degraded)) << degraded;
}

TEST(Backlog, AJobAtItsEndIsToldOfFrozenHoldersInTimeAndTheRestKeepTheirOrder) {
  for (const Duration spent : {0ms, 250ms, 1200ms}) {
    const auto cluster = slow_cluster();
    for (auto& node : cluster->nodes) node.turn_wait = 60ms;  // So even small jobs are paced.
    const Holders lost = cluster->holders(0);
    ExtentId elsewhere = 1;
    while (std::ranges::count(lost, cluster->holders(elsewhere)[0]) > 0) ++elsewhere;
    for (const NodeId id : lost) cluster->nodes[id].frozen = true;
    cluster->run_for(spent);
    std::vector<std::pair<JobId, std::shared_ptr<Record>>> others(900);
    for (auto& other : others) other = cluster->start(elsewhere, 1);
    const auto doomed = cluster->start(0, 1, spent).second;
    cluster->run_for(3s);
    EXPECT_EQ(error_of(*doomed).code, Code::unavailable);
    EXPECT_LT(to_ms(doomed->ended - doomed->started + spent), 1900) << to_ms(spent);

    cluster->gather.cancel(others.back().first, {Code::superseded, ""});
    cluster->run_for(Gather::kTick);
    EXPECT_EQ(error_of(*others.back().second).code, Code::superseded);
    EXPECT_EQ(others.back().second->begun_as, 0);
    others.pop_back();
    while (!cluster->gather.idle()) cluster->run_for(1s);
    for (const auto& [id, record] : others) expect_whole(*record);
    EXPECT_TRUE(std::ranges::is_sorted(others, {}, [](const auto& other) { return other.second->begun_as; }));
  }
}

TEST(Backlog, EndsThoughTheNodesNeverLetTheClientIn) {
  SimCluster cluster(1, 3, 100 * SimCluster::kTileBytes);
  for (auto& node : cluster.nodes) node.lobby_busy_until = cluster.now + 1h;
  const auto first = cluster.start(0, 600).second;
  const auto second = cluster.start(0, 600).second;
  cluster.run_for(45s);
  EXPECT_EQ(error_of(*first).code, Code::overloaded);
  EXPECT_EQ(error_of(*second).code, Code::overloaded);
}

}  // namespace
}  // namespace microtome::flow
