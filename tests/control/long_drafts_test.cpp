// Drafts that outlast a change of the cluster's nodes or settings.
#include "catalog/drafts.h"
#include "catalog/widening.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

using catalog::PendingIngest;

PendingIngest begin_share(Stage& stage) {
  return stage.directory().begin_ingest("a", false, {.key = "1", .shares = 2}).value();
}

TEST(Drafts, ThatAreRenewedOutliveAKeepingTimeOfZero) {
  play(4, [](Stage& stage) {
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"keep_drafts_s", 0}}));
    const PendingIngest ingest = begin_share(stage);
    for (int second = 0; second < 20; ++second) {
      stage.clock.sleep(1s);
      ASSERT_TRUE(stage.directory().renew_ingest(ingest));
    }
    stage.clock.sleep(60s);
    EXPECT_FALSE(stage.directory().renew_ingest(ingest));
  });
}

TEST(Drafts, GoOnWithoutALostNodeAndAreWidenedToAnother) {
  play(5, [](Stage& stage) {
    stage.start_all();
    EXPECT_TRUE(stage.directory().call("cluster.settings", {{"copies", 3}}));
    for (const NodeId node : {3, 4}) stage.world.kill(node);
    stage.clock.sleep(10s);
    EXPECT_EQ(begin_share(stage).layout.nodes(), (std::vector<NodeId>{0, 1, 2}));
    stage.start_all();
    stage.world.kill(2);
    stage.clock.sleep(60s);
    PendingIngest ingest = begin_share(stage);
    ASSERT_EQ(ingest.unfit, std::vector<NodeId>{2});
    ingest.layout = catalog::Sealed{ingest.unfit, {}}.layout(ingest.layout);
    EXPECT_EQ(code_of(stage.directory().commit_ingest(ingest, small_scan())), Code::conflict);
    ingest.layout =
        stage.directory().call(catalog::WidenIngest(ingest)).value().layout.value_or(ingest.layout);
    EXPECT_EQ(ingest.layout.nodes(), (std::vector<NodeId>{0, 1, 3, 4}));
    EXPECT_TRUE(stage.world.upload(ingest, small_scan()));
    EXPECT_TRUE(stage.directory().commit_ingest(ingest, small_scan()));
  });
}

}  // namespace
}  // namespace microtome::sim
