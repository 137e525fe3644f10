// What the catalog does with labels of 64 bits, and with tables of labels.
#include "catalog/edits.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

ScanInfo ids() { return {.volume = {.dims = {40, 40, 40}, .type = VoxelType::uint64, .labels = true}}; }

Result<catalog::ScanRecord> store(Stage& stage, const std::string& name, const ScanInfo& scan) {
  const auto pending = stage.directory().begin_ingest(name, true).value();
  EXPECT_TRUE(stage.world.upload(pending, scan));
  return stage.directory().commit_ingest(pending, scan);
}

TEST(WideIds, AreListedToAnEarlierClientWhichCanNeitherOpenNorReplaceThem) {
  play(3, [](Stage& stage) {
    stage.start_all();
    stage.clock.sleep(30s);
    EXPECT_TRUE(store(stage, "a", ids()));
    EXPECT_EQ(code_of(stage.directory().call("scan.open", {{"name", "a"}})), Code::invalid);
    Json request = catalog::list_request({});
    request.erase("format_level");
    const Json listed = stage.directory().call("scan.list", request).value()["scans"][0];
    EXPECT_EQ(listed["dims"], Json(Dims{}));
    EXPECT_NE(listed["type"], "uint64");

    auto pending = stage.directory().begin_ingest("a", true).value();
    pending.format_level = 1;
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    EXPECT_EQ(code_of(stage.directory().commit_ingest(pending, small_scan())), Code::invalid);
    EXPECT_EQ(code_of(catalog::edit_scan(stage.directory(), "a", {.changes = {.labels = false}})),
              Code::invalid);
  });
}

TEST(LabelTables, ThatOutgrowOneMessageAreListedInSeveralPages) {
  play(3, [](Stage& stage) {
    stage.start_all();
    stage.clock.sleep(30s);
    ScanInfo scan = ids();
    scan.volume.label_table[1].name = std::string(65'000, 'x');
    constexpr std::size_t kScans = 70;
    for (std::size_t i = 0; i < kScans; ++i) ASSERT_TRUE(store(stage, fmt::format("{:03}", i), scan));
    const ScanPage first = stage.directory().list({.limit = 1000}).value();
    ASSERT_TRUE(first.more);
    const ScanPage rest = stage.directory().list({.after = first.scans.back().name, .limit = 1000}).value();
    EXPECT_FALSE(rest.more);
    EXPECT_EQ(first.scans.size() + rest.scans.size(), kScans);
  });
}

}  // namespace
}  // namespace microtome::sim
