#include "cluster/monitoring/problems.h"

#include <gtest/gtest.h>

namespace microtome::cluster {
namespace {

using Problems = std::vector<std::string>;

// As the nodes of 0.3.0 answer: with no `awaited_nodes`, no `stuck` jobs, and no disk's `room_bytes`.
Json status_of_0_3_0() {
  Json status =
      Json::parse(R"({"catalog": "ok", "controller": 0, "damaged_scans": [], "lost": 0, "one_copy": 0,
    "racks_with_both_copies": [], "unaccounted_versions": [], "unassessed_scans": 0, "unreachable": 0,
    "unreachable_scans": [], "repair": {"copied_extents": 0, "error": null, "failing": 0, "jobs": 0, "running": 0}})");
  const Json disk{{"state", "ok"}, {"used_bytes", 100}, {"free_bytes", 1000}};
  for (int id = 0; id < 3; ++id)
    status["nodes"].push_back({{"id", id}, {"state", "up"}, {"needed_by", 0}, {"disk_status", {disk, disk}}});
  return status;
}

Problems problems_of(const Json& status) {
  Problems texts;
  for (const Problem& problem : find_problems(status, Json{{"problems", Json::array()}}))
    texts.push_back(problem.text);
  return texts;
}

TEST(Problems, NodesOfAnEarlierReleaseAreJudgedByWhatTheyReport) {
  Json status = status_of_0_3_0();
  EXPECT_EQ(problems_of(status), Problems());
  for (Json& node : status["nodes"]) {
    for (Json& disk : node["disk_status"]) disk["free_bytes"] = 0;
  }
  EXPECT_EQ(problems_of(status),
            Problems{"fewer than two nodes have room, so no scan can be stored or repaired"});
}

TEST(Problems, AClusterThatCanStoreNoScanHasOne) {
  Json status = status_of_0_3_0();
  for (Json& disk : status["nodes"][2]["disk_status"]) disk.update({{"state", "full"}, {"free_bytes", 0}});
  EXPECT_EQ(problems_of(status), Problems{"the other nodes have no room to repair the loss of node 0"});
  status["settings"]["copies"] = 3;
  EXPECT_EQ(problems_of(status),
            Problems{"fewer than three nodes have room, so no scan can be stored or repaired"});
}

TEST(Problems, DataOfNoScanThatCannotBeFreedIsAWarning) {
  Json status = status_of_0_3_0();
  status["unfreeable_versions"] = Json::parse(R"([{"id": "0000000000000007", "nodes": [2]}])");
  EXPECT_EQ(problems_of(status), Problems());
  EXPECT_EQ(
      find_warnings(status),
      Problems{
          "1 versions belong to no scan, and cannot be freed from the read-only disks of these nodes: 2"});
}

TEST(Problems, SixSoundNodesShouldDoWithoutTwo) {
  Json status = status_of_0_3_0();
  for (int id = 3; id < 6; ++id) {
    EXPECT_FALSE(lacks_tolerance(status));
    status["nodes"].push_back(Json(status["nodes"][0]));
    status["nodes"][id]["id"] = id;
  }
  EXPECT_TRUE(lacks_tolerance(status));
  status["nodes"][5]["state"] = "lost";
  EXPECT_FALSE(lacks_tolerance(status));
  status["nodes"][5]["state"] = "up";
  const Json two{{"nodes", 2}, {"racks", Json::array()}};
  status["quorums"] = {{"stamp_ms", 1}, {"read", two}, {"write", two}};
  EXPECT_FALSE(lacks_tolerance(status));
}

TEST(Problems, AWrongClockIsAWarning) {
  Json status = status_of_0_3_0();
  status["nodes"][1]["clock_ahead_s"] = -172'800;
  EXPECT_EQ(problems_of(status), Problems());
  EXPECT_EQ(find_warnings(status),
            Problems{"the clock of node 1 is 172800 s behind the other nodes'; set it"});
}

TEST(Problems, AWarningOfRoomComesBeforeAnyProblem) {
  const auto warnings_at = [](int percent, int racks) {
    Json status = status_of_0_3_0();
    const Json disk{{"state", "ok"}, {"used_bytes", 100 * percent}, {"free_bytes", 100 * (100 - percent)}};
    status["nodes"].clear();
    for (int id = 0; id < 30; ++id) {
      status["nodes"].push_back({{"id", id},
                                 {"rack", racks == 0 ? 0 : 1 + (id % racks)},
                                 {"state", "up"},
                                 {"needed_by", 0},
                                 {"disk_status", {disk, disk}}});
    }
    EXPECT_EQ(problems_of(status), Problems());
    return find_warnings(status);
  };
  EXPECT_EQ(warnings_at(77, 5), Problems());
  EXPECT_EQ(warnings_at(79, 5),
            Problems{"the cluster is 79% full, and has no room to repair the loss of rack 1; add room"});
  EXPECT_EQ(warnings_at(79, 0), Problems());
  EXPECT_EQ(warnings_at(90, 0), Problems{"the cluster is 90% full; add room"});
}

TEST(Problems, NoFoundingIsAdvisedWhileANodeCanReadNoDisk) {
  Json status = status_of_0_3_0();
  status["catalog"] = "not founded";
  status["nodes"][1]["disk_status"][0]["state"] = "failed";
  EXPECT_TRUE(problems_of(status).at(0).contains("catalog found"));
  status["nodes"][1]["disk_status"][1]["state"] = "failed";
  EXPECT_EQ(problems_of(status),
            (Problems{"mount the disks of these nodes, which may remember the cluster: 1",
                      "the catalog's state is: not founded"}));
}

}  // namespace
}  // namespace microtome::cluster
