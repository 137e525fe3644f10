// The extents of a version with time points and channels are placed and repaired as any others are.
#include "sim/stage.h"

namespace microtome::sim {
namespace {

ScanInfo film() { return {.volume = {.dims = {70, 40, 40}, .time_points = 5, .channels = 2}, .levels = 2}; }

TEST(Frames, EveryFrameGetsItsCopiesBackAfterANodeIsLost) {
  play(5, [](Stage& stage) {
    stage.start_all();
    stage.clock.sleep(30s);
    const auto pending = stage.directory().begin_ingest("a", false).value();
    EXPECT_TRUE(stage.world.upload(pending, film()));
    const catalog::ScanRecord before = stage.directory().commit_ingest(pending, film()).value();
    stage.world.kill(4);
    stage.clock.sleep(30min);

    const catalog::ScanRecord after = stage.directory().open("a").value();
    ASSERT_EQ(geometry::extent_count(after.shape()), 10 * (12 + 2));
    EXPECT_TRUE(share_of(after, after.layout, 4).empty());
    for (NodeId node = 0; node < 4; ++node) {
      const std::vector<ExtentId> share = share_of(after, after.layout, node);
      EXPECT_EQ(after.placement()->share(std::array{node}), share);
      for (const ExtentId extent : share) EXPECT_TRUE(stage.world.holds(node, before.id(), extent));
    }
  });
}

TEST(Frames, AnEarlierClientIsToldToDropTheVersionThatTheyReplace) {
  play(3, [](Stage& stage) {
    stage.start_all();
    stage.clock.sleep(30s);
    const auto open_as_before = [&] { return stage.directory().call("scan.open", {{"name", "a"}}); };
    auto first = stage.directory().begin_ingest("a", true).value();
    first.layout.whole = false;
    EXPECT_TRUE(stage.world.upload(first, small_scan()) &&
                stage.directory().commit_ingest(first, small_scan()));
    EXPECT_TRUE(open_as_before());
    const auto pending = stage.directory().begin_ingest("a", true).value();
    EXPECT_TRUE(stage.world.upload(pending, film()) && stage.directory().commit_ingest(pending, film()));
    EXPECT_EQ(code_of(open_as_before()), Code::not_found);
  });
}

TEST(Frames, AnEarlierClientIsShownNoSizeAndCannotReplaceThem) {
  play(3, [](Stage& stage) {
    stage.start_all();
    stage.clock.sleep(30s);
    auto pending = stage.directory().begin_ingest("a", false).value();
    EXPECT_TRUE(stage.world.upload(pending, film()) && stage.directory().commit_ingest(pending, film()));
    EXPECT_EQ(code_of(stage.directory().call("scan.open", {{"name", "a"}})), Code::invalid);
    Json request = catalog::list_request({});
    request.erase("format_level");
    EXPECT_EQ(stage.directory().call("scan.list", request).value()["scans"][0]["dims"], Json(Dims{}));
    EXPECT_EQ(stage.directory().list({}).value().scans.at(0).volume.dims, film().volume.dims);

    pending = stage.directory().begin_ingest("a", true).value();
    pending.format_level = 1;
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    EXPECT_EQ(code_of(stage.directory().commit_ingest(pending, small_scan())), Code::invalid);
  });
}

TEST(Frames, AnEarlierReleaseCannotTakeARecordForOneOfTheFirstFrame) {
  const Json record = catalog::ScanRecord{film()};
  EXPECT_FALSE(parse_type(record["info"]["type"].get<std::string>()));
  EXPECT_EQ(Json(record["info"].get<ScanInfo>()), Json(film()));
  EXPECT_FALSE(Json(catalog::ScanRecord{small_scan()})["info"].contains("time_points"));
}

}  // namespace
}  // namespace microtome::sim
