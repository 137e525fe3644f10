// Stories of ingests while the catalog is slow or has no leader.
#include "replicas.h"
#include "wire/calls.h"

namespace microtome::sim {
namespace {

void stop_catalog(Stage& stage, Duration duration) {
  for (const auto& [node, machine] : stage.world.machines) stage.world.weather.without_quorum.insert(node);
  stage.clock.after(duration, [&stage] { stage.world.weather.without_quorum.clear(); });
}

TEST(SlowCatalog, EachStepOfAnIngestRidesOutHalfAMinuteWithoutALeader) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stop_catalog(stage, 33s);
    const auto pending = stage.directory().begin_ingest("a", false).value();
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    stop_catalog(stage, 33s);
    stage.clock.sleep(43s);
    EXPECT_TRUE(stage.directory().renew_ingest(pending));
    stop_catalog(stage, 33s);
    EXPECT_EQ(stage.directory().commit_ingest(pending, small_scan()).value().info.version, 1);
  });
}

TEST(SlowCatalog, TheNodesOfManyIngestsShareTheirReads) {
  static constexpr NodeId kNodes = 24;
  play(kNodes, [](Stage& stage) {
    stage.start_all();
    std::vector<catalog::PendingIngest> ingests(64);
    for (auto& ingest : ingests) ingest = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.directory().abandon_ingest(ingests.back()));
    stage.world.weather.read_delay = 300ms;
    stage.world.counts.clear();
    Client caller(stage.world, {"node", wire::Role::node});
    wire::Calls calls(*caller.rpc, caller.process);
    for (NodeId node = 0; node < kNodes; ++node) {
      for (const auto& ingest : ingests)
        calls.start({node, std::to_string(node)}, "ingest.renew", {{"ingest", ingest}}, 10s);
    }
    std::size_t refused = 0;
    while (const auto answer = calls.next()) refused += answer->fields ? 0 : 1;
    EXPECT_EQ(refused, kNodes);
    EXPECT_LT(stage.world.counts["kv.read"], 30);
    EXPECT_LT(stage.world.counts["catalog.pending"], 3 * kNodes);
  });
}

}  // namespace
}  // namespace microtome::sim
