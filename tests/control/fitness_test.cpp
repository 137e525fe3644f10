#include "control/members/fitness.h"

#include <gtest/gtest.h>

namespace microtome::control {
namespace {

struct Cluster {
  Cluster(const std::vector<std::uint32_t>& racks, std::uint32_t copies) {
    view.settings.copies = copies;
    for (NodeId id = 0; id < racks.size(); ++id) add(id, racks[id]);
  }
  void add(NodeId id, std::uint32_t rack) {
    view.members[id] = {.id = id, .address = "", .rack = rack, .duty = Duty::active};
    set_disk(id, "ok", 100);
  }
  void set_disk(NodeId id, const std::string& state, std::uint64_t room_bytes = 0) {
    const store::DiskStatus disk{.state = state, .used_bytes = 50, .room_bytes = room_bytes};
    running[id] = vitals_of({&disk, 1});
  }
  [[nodiscard]] Fitness without(const NodeSet& stopped) const {
    auto rest = running;
    for (const NodeId id : stopped) rest.erase(id);
    return fitness_of(view, rest);
  }

  ClusterView view;
  std::map<NodeId, Vitals> running;
};

TEST(Fitness, ANodeWithoutAWorkingDiskCountsAsSilent) {
  Cluster cluster({0, 0, 0}, 2);
  const Fitness sound = cluster.without({1});
  EXPECT_TRUE(sound.reads && sound.commits && sound.stores);
  cluster.set_disk(2, "failed");
  const Fitness diskless = cluster.without({1});
  EXPECT_FALSE(diskless.reads || diskless.commits || diskless.stores);
}

TEST(Fitness, AFullNodeCommitsAndAReadOnlyOneOnlyReads) {
  Cluster cluster({0, 0, 0}, 2);
  cluster.set_disk(2, "full");
  EXPECT_TRUE(cluster.without({1}).commits);
  EXPECT_FALSE(cluster.without({1}).stores);
  cluster.set_disk(2, "read-only");
  EXPECT_TRUE(cluster.without({1}).reads);
  EXPECT_FALSE(cluster.without({1}).commits);
}

TEST(Fitness, EachCopyNeedsAnActiveNodeOfOneStripeGroup) {
  Cluster cluster({0, 0, 0}, 3);
  cluster.add(kGroupNodes, 0);
  EXPECT_TRUE(cluster.without({}).stores);
  EXPECT_FALSE(cluster.without({1}).stores);
  cluster.view.members[1].duty = Duty::draining;
  EXPECT_FALSE(cluster.without({}).stores);
}

TEST(Fitness, OnlyRacksThatCanStoreAreCounted) {
  Cluster cluster({1, 1, 2, 2, 3, 3}, 3);
  EXPECT_EQ(cluster.without({4}).racks, 3U);
  cluster.set_disk(5, "full");
  EXPECT_EQ(cluster.without({4}).racks, 2U);
}

TEST(Fitness, RoomInAnotherStripeGroupRepairsNothing) {
  Cluster cluster({0, 0, 0}, 2);
  cluster.add(kGroupNodes, 0);
  cluster.set_disk(1, "ok", 10);
  cluster.set_disk(2, "ok", 10);
  EXPECT_EQ(cluster.without({}).irreparable, NodeSet{0});
}

TEST(Fitness, NorDoesTheRoomThatIsLeftForIngests) {
  Cluster cluster({0, 0, 0}, 2);
  for (const NodeId id : {1, 2}) cluster.set_disk(id, "ok", 25);
  EXPECT_EQ(cluster.without({}).irreparable, NodeSet{0});
  for (const NodeId id : {1, 2}) cluster.set_disk(id, "ok", 26);
  EXPECT_EQ(cluster.without({}).irreparable, NodeSet{});
}

TEST(Fitness, NorDoesRoomInTheRackThatHasTheOtherCopies) {
  Cluster cluster({1, 1, 2, 2}, 2);
  cluster.set_disk(1, "ok", 10);
  EXPECT_EQ(cluster.without({}).irreparable, NodeSet{0});
  EXPECT_EQ(cluster.without({1}).irreparable, NodeSet{}) << "a rack's last node is repaired in the other";
  cluster.add(4, 3);
  EXPECT_EQ(cluster.without({}).irreparable, NodeSet{});
}

}  // namespace
}  // namespace microtome::control
