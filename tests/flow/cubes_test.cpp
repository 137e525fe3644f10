// Jobs that ask for cubes, and what makes them ask for extents.
#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

constexpr std::size_t kCube = 100;
constexpr std::size_t kCubes = 60;

// The parameter is the number of stripes.
class Cubes : public testing::TestWithParam<std::uint32_t> {
 protected:
  Cubes() {
    cluster->cube_extents = kCube;
    cluster->stripes = GetParam();
  }
  void TearDown() override {
    cluster->run_for(1s);
    for (const auto& each : cluster->nodes) EXPECT_EQ(each.pins, 0);
  }

  const Record& slice(Duration time = 100ms) {
    latest = cluster->start(0, kCube * kCubes).second;
    cluster->run_for(time);
    return *latest;
  }
  [[nodiscard]] std::size_t extents_of_node() const {
    return std::ranges::count_if(latest->extents,
                                 [&](ExtentId extent) { return cluster->holders(extent)[0] == id; });
  }
  // Those that leave the node, if it gives none.
  [[nodiscard]] std::size_t tiles_elsewhere() const { return GetParam() > 1 ? extents_of_node() : 0; }

  const std::unique_ptr<SimCluster> cluster = warm_cluster(24, 24 * kMiB);
  const NodeId id = cluster->holders(0)[0];
  SimCluster::Node& node = cluster->nodes[id];
  std::shared_ptr<Record> latest;
};

INSTANTIATE_TEST_SUITE_P(WholeAndStriped, Cubes, testing::Values(1, 6));

TEST_P(Cubes, ComeAsOnePieceEach) {
  for (auto& each : cluster->nodes) each.read_time = 4us;
  expect_whole(slice());
  EXPECT_EQ(latest->pieces, kCubes);
  EXPECT_TRUE(latest->tiles.empty());
  EXPECT_EQ(latest->stats.moved_extents, 0);
}

TEST_P(Cubes, OfAFrozenNodeAreHedgedAndThenAskedElsewhere) {
  node.frozen = true;
  for (const Duration time : {100ms, 20ms}) {
    expect_whole(slice(time));
    EXPECT_EQ(latest->tiles.size(), tiles_elsewhere());
  }
}

TEST_P(Cubes, OfADeadNodeAreAskedElsewhere) {
  cluster->kill(id);
  expect_whole(slice());
  EXPECT_EQ(latest->tiles.size(), tiles_elsewhere());
}

TEST_P(Cubes, LeaveOnlyWhatASlowDiskDeclines) {
  node.slow_disk = true;
  expect_whole(slice());
  EXPECT_EQ(latest->tiles.size(), extents_of_node() / 4);
  EXPECT_EQ(latest->stats.moved_extents, extents_of_node() / 4);
}

TEST_P(Cubes, AreTracedPieceByPiece) {
  node.slow_disk = true;
  cluster->prepare = [](Job& job) { job.traced = true; };
  expect_whole(slice());
  EXPECT_EQ(latest->traced_extents, kCube * kCubes);
}

TEST_P(Cubes, AreWholeThoughEachHolderHasLostSomeExtents) {
  for (NodeId each = 0; each < cluster->nodes.size(); ++each) {
    cluster->nodes[each].has_lost = [this, each](ExtentId extent) {
      return extent % 10 < 2 && cluster->holders(extent)[extent % 10] == each;
    };
  }
  expect_whole(slice());
  EXPECT_EQ(latest->tiles.size(), kCube * kCubes / 10);
}

TEST_P(Cubes, AreSearchedForByTheirExtents) {
  for (auto& each : cluster->nodes) each.has_lost = [](ExtentId extent) { return extent == 7; };
  const Holders holders = cluster->holders(7);
  NodeId other = 0;
  while (holders.contains(other)) ++other;
  cluster->nodes[other].has_lost = nullptr;
  cluster->nodes[other].has_spare = [](ExtentId extent) { return extent == 7; };
  expect_whole(slice(500ms));
  EXPECT_EQ(latest->tiles, std::set<ExtentId>{7});
}

TEST_P(Cubes, AreUnavailableInTimeIfOneExtentHasNoHolderInReach) {
  const Holders holders = cluster->holders(kCube - 1);
  for (const NodeId holder : holders) cluster->nodes[holder].frozen = true;
  EXPECT_EQ(error_of(slice(2s)).code, Code::unavailable);
  EXPECT_NE(error_of(*latest).message.find(fmt::format("node {} does not", holders[1])), std::string::npos);
}

// The other holders' disks hang, so the job needs the piece that it had hedged.
TEST_P(Cubes, StillCountWhenTheyComeAfterTheirHedge) {
  node.turn_wait = 60ms;
  slice(15ms);
  for (auto& each : cluster->nodes) each.hung_disk = &each != &node;
  cluster->run_for(200ms);
  expect_whole(*latest);
  EXPECT_GT(latest->stats.moved_extents, 0);
  EXPECT_TRUE(latest->tiles.empty());
  for (auto& each : cluster->nodes) each.hung_disk = false;
}

TEST_P(Cubes, SendWhatTheyHaveWhileOtherReadsAreSlow) {
  for (auto& each : cluster->nodes) each.read_time = 1ms;
  EXPECT_GT(slice(20ms).merges.size(), 200);
  for (const auto& each : cluster->nodes) EXPECT_LE(each.pins, 4);
  cluster->run_for(2s);
  expect_whole(*latest);
}

TEST_P(Cubes, PinNothingForAClientThatHasStalled) {
  cluster->cube_extents = 20;
  for (auto& each : cluster->nodes) each.read_time = 10us;
  for (int turn = 0; turn < 5; ++turn) slice();
  cluster->link_bytes_per_s = 1000;
  for (int job = 0; job < 3; ++job) cluster->start(0, 8000);
  cluster->run_for(50ms);
  for (const auto& each : cluster->nodes) EXPECT_EQ(each.pins, 0);
}

TEST_P(Cubes, AreAskedForAsExtentsOfANodeThatKnowsNone) {
  SimCluster fresh(2, 24);
  fresh.cube_extents = kCube;
  fresh.stripes = GetParam();
  fresh.nodes[id].revision = wire::kCubesSince - 1;
  for (int turn = 0; turn < 2; ++turn) {
    fresh.nodes[id].asked = 0;
    latest = fresh.start(0, kCube * kCubes).second;
    fresh.run_for(100ms);
    expect_whole(*latest);
    EXPECT_EQ(latest->tiles.size(), extents_of_node());
  }
  EXPECT_EQ(fresh.nodes[id].asked, extents_of_node());
}

TEST_P(Cubes, AreAskedForAsExtentsOverASlowLink) {
  cluster->link_bytes_per_s = 300e3;
  slice(40s);
  expect_whole(slice(40s));
  EXPECT_EQ(latest->pieces, 0);
}

TEST_P(Cubes, FailAJobForTheReasonThatTheirNodeGives) {
  node.turn_wait = 1s;
  slice(3ms);
  for (int refusal = 0; refusal < 2; ++refusal) {
    EXPECT_FALSE(latest->outcome);
    cluster->refuse_asks(id, {Code::denied, "not yours"});
    cluster->run_for(3ms);
  }
  EXPECT_EQ(error_of(*latest).message, "not yours");
  cluster->hang_up(id);
}

}  // namespace
}  // namespace microtome::flow
