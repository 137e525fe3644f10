#include "cluster/monitoring/stop_check.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

namespace microtome::cluster {
namespace {

// Nine healthy nodes, which take three racks in turn. The first five vote.
struct StopCheck : testing::Test {
  StopCheck() {
    std::map<NodeId, std::uint32_t> racks;
    for (NodeId id = 0; id < 9; ++id) {
      racks[id] = 1 + (id % 3);
      status["nodes"].push_back(
          {{"id", id}, {"state", "up"}, {"rack", racks[id]}, {"address", std::to_string(id)}});
    }
    status["quorums"] = control::Quorums{1, control::tolerance_of(racks), control::tolerance_of(racks)};
  }

  [[nodiscard]] std::string reasons(const control::NodeSet& nodes) const {
    return fmt::format("{}", fmt::join(reasons_not_to_stop(nodes, status, catalog), "; "));
  }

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

}  // namespace
}  // namespace microtome::cluster
