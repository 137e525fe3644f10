// What a client is told once the nodes have refused its token.
#include "flow/outcomes.h"

namespace microtome::flow {
namespace {

// Both holders have refused the token, and now no new connection gets as far as their answer.
Code outcome_after(std::initializer_list<Code> refusals) {
  SimCluster cluster(1, 2);
  for (const NodeId id : {0, 1}) {
    cluster.nodes[id].frozen = true;
    for (const Code code : refusals) cluster.gather.on_lost(id, {code, "refused"}, cluster.now);
  }
  const auto record = cluster.start(0, 1).second;
  cluster.run_for(2s);
  return error_of(*record).code;
}

TEST(Denied, HoldersWhoseLastWordRefusedTheTokenAreNotCalledDown) {
  EXPECT_EQ(outcome_after({Code::denied}), Code::denied);
  EXPECT_EQ(outcome_after({Code::denied, Code::unavailable}), Code::unavailable);
}

}  // namespace
}  // namespace microtome::flow
