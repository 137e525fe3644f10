#include "cluster/monitoring/stop_check.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

namespace microtome::cluster {
namespace {

Json disks(const char* state) {
  return Json::array({{{"state", state}, {"used_bytes", 1}, {"free_bytes", 100}}});
}

// Nine healthy nodes, which take three racks in turn. The first five vote.
struct StopCheck : testing::Test {
  StopCheck() {
    std::map<NodeId, std::uint32_t> racks;
    for (NodeId id = 0; id < 9; ++id) {
      racks[id] = 1 + (id % 3);
      status["nodes"].push_back({{"id", id},
                                 {"state", "up"},
                                 {"rack", racks[id]},
                                 {"address", std::to_string(id)},
                                 {"disk_status", disks("ok")}});
    }
    status["quorums"] = control::Quorums{1, control::tolerance_of(racks), control::tolerance_of(racks)};
  }

  [[nodiscard]] std::string reasons(const control::NodeSet& nodes) const {
    VoterViews views;
    for (const std::string& voter : catalog.running) views[voter] = catalog;
    for (const auto& [from, to] : cuts) views[from].running.erase(to);
    return fmt::format("{}", fmt::join(reasons_not_to_stop(nodes, status, views), "; "));
  }

  // All in one rack.
  void shrink_to_three() {
    Json& nodes = status["nodes"];
    nodes.erase(nodes.begin() + 3, nodes.end());
    for (Json& node : nodes) node["rack"] = 0;
    status["quorums"] = control::Quorums();
    catalog = {.quorum = 2, .running = {"0", "1", "2"}};
  }

  std::vector<std::pair<std::string, std::string>> cuts;
  Json status{{"catalog", "ok"},
              {"controller", 0},
              {"under_replicated", 0},
              {"racks_with_both_copies", Json::array()}};
  CatalogHealth catalog{.quorum = 3, .running = {"0", "1", "2", "3", "4"}};
};

TEST_F(StopCheck, AllowsANodeOrARackThatHoldsOneCopy) {
  EXPECT_EQ(reasons({0}), "");
  EXPECT_EQ(reasons({0, 3, 6}), "");
  EXPECT_TRUE(reasons({0, 1}).contains("every copy"));
  status["racks_with_both_copies"] = {1};
  EXPECT_TRUE(reasons({0, 3, 6}).contains("every copy"));
  EXPECT_EQ(reasons({0}), "");
  status["under_replicated"] = 1;
  EXPECT_TRUE(reasons({0}).contains("lack a copy"));
}

TEST_F(StopCheck, KeepsAQuorumOfVoters) {
  catalog.running.erase("1");
  EXPECT_EQ(reasons({0}), "");
  EXPECT_EQ(reasons({0, 3, 6}), "the catalog needs 3 running voters, and would have 2");
  status["catalog"] = "no quorum";
  EXPECT_TRUE(reasons({8}).contains("no quorum"));
}

TEST_F(StopCheck, CountsNodesThatAreAlreadySilentUntilTheirCommitRecordsAreElsewhere) {
  status["nodes"][8]["state"] = "down";
  EXPECT_EQ(reasons({0}), "");
  EXPECT_TRUE(reasons({0, 3, 6}).contains("nodes 0, 3, 6, 8"));
  status["nodes"][8].update({{"state", "lost"}, {"awaited", true}});
  EXPECT_TRUE(reasons({0, 3, 6}).contains("nodes 0, 3, 6, 8"));
  status["nodes"][8]["awaited"] = false;
  EXPECT_EQ(reasons({0, 3, 6}), "");
}

TEST_F(StopCheck, CountsOnlyVotersThatReachOneAnother) {
  shrink_to_three();
  cuts.emplace_back("1", "2");
  EXPECT_EQ(reasons({1}), "");
  EXPECT_EQ(reasons({0}), "the catalog needs 2 running voters that reach one another, and would have 1");
}

TEST_F(StopCheck, CountsOnlyNodesThatCanStore) {
  shrink_to_three();
  for (const char* state : {"failed", "read-only"}) {
    status["nodes"][2]["disk_status"] = disks(state);
    EXPECT_TRUE(reasons({1}).contains("commit records")) << state;
    EXPECT_EQ(reasons({2}), "") << state;
  }
  status["nodes"][2]["disk_status"] = disks("full");
  EXPECT_TRUE(reasons({1}).contains("no scan could be stored"));
  status["nodes"][0]["disk_status"] = disks("full");
  EXPECT_EQ(reasons({1}), "");  // The stop makes nothing worse.
}

TEST_F(StopCheck, SaysThatOnlyIngestsNeedAThirdNodeForAThirdCopy) {
  shrink_to_three();
  status["settings"]["copies"] = 3;
  EXPECT_EQ(
      reasons({1}),
      "no scan could be stored meanwhile, since that takes 3 nodes with room, but all else would go on");
}

}  // namespace
}  // namespace microtome::cluster
