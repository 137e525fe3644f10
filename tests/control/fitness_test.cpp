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
  EXPECT_EQ(cluster.without({}).irreparable, (NodeSet{0, 1, 2}));
}

TEST(Fitness, NorDoesTheRoomThatIsLeftForIngests) {
  Cluster cluster({0, 0, 0}, 2);
  for (const NodeId id : {1, 2}) cluster.set_disk(id, "ok", 25);
  EXPECT_EQ(cluster.without({}).irreparable, (NodeSet{0, 1, 2}));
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

TEST(Fitness, NorDoesRoomOnTheNodeThatHasThem) {
  Cluster cluster({0, 0, 0}, 2);
  cluster.set_disk(0, "ok", 1000);
  cluster.set_disk(1, "ok", 10);
  EXPECT_EQ(cluster.without({}).irreparable, (NodeSet{0, 2}));
  cluster.set_disk(1, "read-only");
  EXPECT_EQ(cluster.without({}).irreparable, NodeSet{}) << "no room would help the other two";
}

TEST(Fitness, NorDoesOneLargeNodeAmongFullOnes) {
  Cluster cluster({0, 0, 0, 0, 0}, 2);
  cluster.set_disk(0, "ok", 1000);
  for (const NodeId id : {1, 2, 3, 4}) cluster.set_disk(id, "full");
  EXPECT_EQ(cluster.without({}).irreparable, (NodeSet{0, 1, 2, 3, 4}));
  for (const NodeId id : {1, 2, 3, 4}) cluster.set_disk(id, "ok", 15);
  EXPECT_EQ(cluster.without({}).irreparable, NodeSet{});
}

TEST(Fitness, AmpleRoomRepairsAnyLossHoweverUnevenlyTheNodesAreUsed) {
  for (const std::uint32_t copies : {2, 3}) {
    for (const std::uint32_t racks : {0, 1, 2, 3, 4}) {
      for (NodeId nodes = 2; nodes <= 9; ++nodes) {
        Cluster cluster({}, copies);
        for (NodeId id = 0; id < nodes; ++id) {
          cluster.add(id, racks == 0 ? 0 : 1 + (id % racks));
          cluster.running[id].used_bytes = id % 3 == 1 ? 0 : 7 + (id * id * 101);
          cluster.running[id].room_bytes = 100'000;
        }
        EXPECT_EQ(cluster.without({}).irreparable, NodeSet{}) << copies << racks << nodes;
      }
    }
  }
}

TEST(Fitness, ADiskThatIsFailedOrReadOnlyHidesANodesRoom) {
  for (const std::string state : {"ok", "full", "read-only", "failed"}) {
    const std::array<store::DiskStatus, 2> disks{{{.state = "full", .used_bytes = 50}, {.state = state}}};
    EXPECT_EQ(Json(vitals_of(disks)).value("hidden_room", false), state == "read-only" || state == "failed");
  }
}

}  // namespace
}  // namespace microtome::control
