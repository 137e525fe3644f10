// An ingest that may replace, beside a rival that holds its name only for a moment.
#include "client/replacement.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

TEST(PassingRival, CostsAnIngestThatMayReplaceOnlyAnotherCommit) {
  play(3, [](Stage& stage) {
    stage.start_all();
    ScanInfo scan = small_scan();
    scan.name = "a";
    IngestOptions options;
    options.replace = true;
    client::Replacement replacement(stage.directory(), scan, options);
    catalog::PendingIngest ingest = stage.directory().begin_ingest("a", true).value();
    ASSERT_TRUE(replacement.describe());
    ASSERT_TRUE(stage.world.upload(ingest, scan));
    ingest.replaces = replacement.required_version();

    stage.ingest("a");
    const auto refused = stage.directory().commit_ingest(ingest, scan);
    ASSERT_EQ(code_of(refused), Code::conflict);
    ASSERT_TRUE(stage.directory().remove("a"));

    EXPECT_FALSE(replacement.follow_rival({Code::conflict, "another cause"}, scan));
    EXPECT_TRUE(replacement.follow_rival(refused.error(), scan));
    EXPECT_TRUE(stage.directory().commit_ingest(ingest, scan));
  });
}

}  // namespace
}  // namespace microtome::sim
