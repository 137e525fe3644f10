// A person's cold slices, when some nodes' disks are far slower than the rest.
#include "flow/outcomes.h"
#include "flow/read_pace.h"

namespace microtome::flow {
namespace {

constexpr ExtentId kSliceExtents = 3000;

std::unique_ptr<SimCluster> cold_cluster(std::uint32_t cube_extents, Duration read_time) {
  auto cluster = warm_cluster(24, 24 * kMiB);
  cluster->cube_extents = cube_extents;
  cluster->prepare = [](Job& job) { job.watched = true; };
  for (SimCluster::Node& node : cluster->nodes) node.read_time = read_time;
  return cluster;
}

// Each is of extents that no other has needed.
std::shared_ptr<Record> jump(SimCluster& cluster, ExtentId number) {
  const auto record = cluster.start(number * kSliceExtents, kSliceExtents).second;
  cluster.run_for(5s);
  expect_whole(*record);
  return record;
}

TEST(ReadPace, CountsOnlyWhatHadToBeRead) {
  ReadPace pace;
  pace.on_frame(100, false);
  pace.on_frame(10, true);
  EXPECT_EQ(pace.foresee(200, 20ms), 200ms);
  pace.correct(-80);
  EXPECT_EQ(pace.foresee(200, 20ms), 40ms);
  EXPECT_EQ(pace.foresee(100, 20ms), 20ms);
}

// Together they move far more than the hedge budget allows.
TEST(SlowDisks, MakeNoJumpLateHoweverManyComeInARow) {
  for (const std::uint32_t cube_extents : {0, 25}) {
    const auto cluster = cold_cluster(cube_extents, 200us);
    for (ExtentId number = 0; number < 48; ++number) {
      Duration& read_time = cluster->nodes[number % 24].read_time;
      read_time = 8ms;
      const auto record = jump(*cluster, number);
      EXPECT_LT(to_ms(record->ended - record->started), 120) << number << " by " << cube_extents;
      read_time = 200us;
    }
  }
}

TEST(SlowDisks, LoseMostOfTheNextSliceToo) {
  const auto cluster = cold_cluster(0, 200us);
  cluster->nodes[5].read_time = 8ms;
  const auto asked_of_it = [&](ExtentId first) {
    const auto record = cluster->start(first, kSliceExtents).second;
    cluster->run_for(150ms);
    expect_whole(*record);
    return std::exchange(cluster->nodes[5].asked, 0);
  };
  const std::size_t at_first = asked_of_it(0);
  EXPECT_LT(asked_of_it(0), at_first / 2);
}

TEST(SlowDisks, StillGiveWhatNoOtherHolderCan) {
  for (const std::uint32_t cube_extents : {0, 25}) {
    const auto cluster = cold_cluster(cube_extents, 200us);
    ExtentId extent = 0;
    while (cluster->holders(extent)[0] != 5) ++extent;
    cluster->nodes[5].read_time = 3ms;
    cluster->kill(cluster->holders(extent)[1]);
    EXPECT_GT(jump(*cluster, 0)->stats.moved_extents, 0);
  }
}

TEST(SlowDisks, MoveNothingIfAllAreAsSlow) {
  const auto cluster = cold_cluster(0, 8ms);
  for (ExtentId number = 0; number < 3; ++number) EXPECT_EQ(jump(*cluster, number)->stats.moved_extents, 0);
}

}  // namespace
}  // namespace microtome::flow
