// How stored versions move between layouts: those of earlier releases, and cubes that have been outgrown.
#include <gtest/gtest-spi.h>

#include "catalog/edits.h"
#include "catalog/sides.h"
#include "sim/stage.h"
#include "striped.h"

namespace microtome::sim {
namespace {

// Stores a scan as release 0.2 would have.
catalog::Layout ingest_without_cubes(Stage& stage, const std::string& name, bool sides) {
  auto pending = stage.directory().begin_ingest(name, true).value();
  pending.layout = {pending.layout.members};
  if (sides) pending.layout = catalog::keeping_sides(pending.layout).value();
  EXPECT_TRUE(stage.world.upload(pending, small_scan()));
  return stage.directory().commit_ingest(pending, small_scan()).value().layout;
}

catalog::Layout layout_of(Stage& stage, const std::string& name) {
  return stage.directory().open(name).value().layout;
}

void expect_exact_shares(Stage& stage, const std::string& name) {
  const catalog::ScanRecord record = stage.directory().open(name).value();
  for (const NodeId node : record.layout.nodes()) {
    auto held = stage.world.machines[node].disks.extents;
    EXPECT_TRUE(std::ranges::equal(held[record.id()], share_of(record, record.layout, node))) << node;
  }
}

TEST(Layouts, AVersionKeepsItsSidesUntilTheyAreLopsidedAndThenGetsCubes) {
  play(70, [](Stage& stage) {
    stage.start_all();
    stage.world.kill(9);
    const catalog::Layout first = ingest_without_cubes(stage, "a", true);
    stage.world.start(9);
    stage.clock.sleep(10s);
    EXPECT_EQ(layout_of(stage, "a").members.size(), 70);
    EXPECT_TRUE(std::ranges::includes(layout_of(stage, "a").members, first.members));
    for (NodeId even = 4; even < 34; even += 2) {
      EXPECT_TRUE(layout_of(stage, "a").has_sides()) << even;
      stage.world.kill(even);
      stage.clock.sleep(40s);
    }
    EXPECT_TRUE(layout_of(stage, "a").has_cubes());
    stage.clock.sleep(70s);
    expect_exact_shares(stage, "a");
  });
}

TEST(Layouts, AVersionWithoutCubesIsRepairedAsItIsAndMovesWhenAsked) {
  play(6, [](Stage& stage) {
    stage.start_all();
    ingest_without_cubes(stage, "a", false);
    ingest_without_cubes(stage, "b", false);
    stage.world.kill(5);
    stage.clock.sleep(40s);
    EXPECT_EQ(Json(layout_of(stage, "a")), Json({{"nodes", {0, 1, 2, 3, 4}}}));
    const auto ask = [&](const char* name) {
      return stage.directory().call("cluster.rebalance", {{"name", name}});
    };
    EXPECT_EQ(ask("a").value().at("done"), false);
    EXPECT_EQ(code_of(ask("c")), Code::not_found);
    stage.clock.sleep(70s);
    EXPECT_EQ(ask("a").value().at("done"), true);
    EXPECT_EQ(layout_of(stage, "a"), ingest_striped(stage, "c").layout);
    EXPECT_FALSE(layout_of(stage, "b").has_cubes());
    expect_exact_shares(stage, "a");
  });
}

TEST(Layouts, OnlyAClientThatKnowsWholeCubesIsGivenThemAndARepairKeepsEitherKind) {
  play(6, [](Stage& stage) {
    stage.start_all();
    EXPECT_FALSE(ingest_striped(stage, "old").layout.whole);
    EXPECT_FALSE(stage.ingest("old").layout.whole);  // Such a client may have it open.
    EXPECT_TRUE(stage.ingest("new").layout.whole);
    stage.world.kill(5);
    stage.clock.sleep(110s);
    for (const std::string name : {"old", "new"}) {
      EXPECT_EQ(layout_of(stage, name).members.size(), 5);
      EXPECT_EQ(layout_of(stage, name).whole, name == "new");
      expect_exact_shares(stage, name);
      const Result<Json> opened_as_before = stage.directory().call("scan.open", {{"name", name}});
      EXPECT_EQ(opened_as_before.has_value(), name == "old");
    }
  });
}

TEST(Layouts, AnEarlierClientIsToldToDropAScanWhoseNameWholeCubesHaveTaken) {
  play(3, [](Stage& stage) {
    stage.start_all();
    ingest_striped(stage, "a");
    stage.ingest("b");
    EXPECT_TRUE(stage.directory().remove("a"));
    EXPECT_TRUE(
        catalog::edit_scan(stage.directory(), "b", {.kind = catalog::Edit::Kind::rename, .new_name = "a"}));
    EXPECT_EQ(code_of(stage.directory().call("scan.open", {{"name", "a"}})), Code::not_found);

    auto pending = stage.directory().begin_ingest("a", true).value();
    pending.format_level = 1;
    pending.replaces = 0;
    EXPECT_TRUE(stage.world.upload(pending, small_scan()));
    EXPECT_EQ(code_of(stage.directory().commit_ingest(pending, small_scan())), Code::invalid);
  });
}

TEST(Layouts, AnEarlierClientMakesNoEditWhoseReplyItCannotRead) {
  play(3, [](Stage& stage) {
    using Kind = catalog::Edit::Kind;
    stage.world.first_settings.keep_deleted_s = 3600;
    stage.start_all();
    const auto edit_as_before = [&](const std::string& name, Kind kind) {
      const auto ticket = stage.directory().call(catalog::BeginEdit(name)).value();
      Json request = catalog::EditScan(name, ticket, {.kind = kind, .new_name = name + "2"}).to_fields();
      request["ticket"].erase("format_level");
      return stage.directory().call("scan.edit", request);
    };
    ingest_striped(stage, "old");
    stage.ingest("new");
    EXPECT_TRUE(edit_as_before("old", Kind::rename));
    EXPECT_EQ(code_of(edit_as_before("new", Kind::rename)), Code::invalid);
    EXPECT_TRUE(stage.directory().remove("new"));
    EXPECT_EQ(code_of(edit_as_before("new", Kind::undelete)), Code::invalid);
    EXPECT_EQ(code_of(stage.directory().open("new")), Code::not_found);
    EXPECT_TRUE(edit_as_before("new", Kind::purge));
  });
}

TEST(Layouts, VersionsComeToOneLayoutThoughANodeWasDownForAnIngest) {
  play(6, [](Stage& stage) {
    stage.start_all();
    stage.world.kill(4);
    EXPECT_FALSE(stage.ingest("a").layout.fresh());
    stage.world.start(4);
    stage.clock.sleep(10s);
    EXPECT_EQ(layout_of(stage, "a"), stage.ingest("b").layout);
  });
}

TEST(Layouts, StripedCubesAreDealtAgainOnlyWhenTheNodesHaveDoubledAndFillAnotherCell) {
  play(4, [](Stage& stage) {
    stage.start_all();
    ingest_striped(stage, "a");
    for (NodeId node = 4; node < 24; ++node) {
      EXPECT_EQ(layout_of(stage, "a").initial_nodes.size(), 4);
      stage.world.start(node);
      stage.clock.sleep(15s);
      EXPECT_EQ(layout_of(stage, "a").members.size(), node + 1);
    }
    EXPECT_TRUE(layout_of(stage, "a").fresh());
    stage.clock.sleep(70s);
    expect_exact_shares(stage, "a");
  });
}

// How many of its shares of the first scan are copied when the 24th node joins.
double shares_moved_by_the_24th(Stage& stage, const catalog::ScanRecord& record) {
  for (NodeId node = 4; node < 23; ++node) stage.world.start(node);
  stage.clock.sleep(60s);
  const double before = stage.status().at("repair").at("copied_extents");
  stage.world.start(23);
  stage.clock.sleep(130s);
  EXPECT_EQ(layout_of(stage, "a").members.size(), 24);
  expect_exact_shares(stage, "a");
  const double moved = stage.status().at("repair").at("copied_extents").get<double>() - before;
  return moved / (2.0 * geometry::extent_count(record.shape()) / 24);
}

TEST(Layouts, TheNodeThatFillsAnotherCellMovesOnlyItsShare) {
  play(4, [](Stage& stage) {
    stage.start_all();
    EXPECT_LE(shares_moved_by_the_24th(stage, stage.ingest("a")), 4);
  });
}

TEST(KnownIssues, TheNodeThatFillsAnotherCellMovesOnlyItsShareOfAStripedScan) {
  play(4, [](Stage& stage) {
    stage.start_all();
    const double moved = shares_moved_by_the_24th(stage, ingest_striped(stage, "a"));
    EXPECT_NONFATAL_FAILURE(EXPECT_LE(moved, 4), "moved");
  });
}

}  // namespace
}  // namespace microtome::sim
