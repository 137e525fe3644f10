// A change says that it was made and what it made, or that it was not and never will be, or that it cannot
// tell.
#include "edits.h"

namespace microtome::sim {
namespace {

Json removal(Stage& stage, const std::string& name) {
  Json request = stage.directory().call("scan.version", {{"name", name}}).value();
  request.update({{"name", name}, {"retries", true}});
  return request;
}

TEST(Outcomes, AChangeThatWasRefusedIsNeverMade) {
  play_keeping([](Stage& stage) {
    int refused = 0;
    int unsure = 0;
    for (int round = 0; round < 60; ++round) {
      const std::string name = fmt::format("a{}", round);
      const std::string taken = fmt::format("b{}", round);
      const bool removes = round % 2 == 0;
      for (const std::string& one : {name, taken}) stage.ingest(one);
      if (removes) edited(stage, name, {Edit::Kind::protect});
      stage.world.weather.late_request = 0.2;
      const Error error =
          removes ? stage.directory().remove(name).error() : edit(stage, name, renaming(taken)).error();
      stage.world.weather.late_request = 0;
      std::ignore =
          removes ? edit(stage, name, {Edit::Kind::unprotect}) : edit(stage, taken, {Edit::Kind::purge});
      stage.clock.sleep(20s);
      if (error.message.starts_with("cannot tell")) {
        ++unsure;
      } else {
        ++refused;
        EXPECT_TRUE(stage.directory().open(name)) << error.message;
      }
    }
    EXPECT_GT(refused, 0);
    EXPECT_GT(unsure, 0);
  });
}

TEST(Outcomes, ARemovalWhoseLinkFailsSaysThatItCannotTell) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    const auto cutter = stage.admin.process.spawn([&] {
      while (stage.world.entry("a").value().commit.record) stage.admin.process.sleep(100us);
      for (NodeId node = 0; node < kNodes; ++node)
        stage.world.weather.cuts.insert({{kAnyNode, node}, {node, kAnyNode}});
    });
    const Result<> removed = stage.directory().remove("a");
    ASSERT_FALSE(removed);
    EXPECT_TRUE(removed.error().message.starts_with("cannot tell")) << removed.error().message;
  });
}

TEST(Outcomes, ARemovalKnowsItselfAfterAnUndeleteAndIsVoidAfterAnotherEdit) {
  play_keeping([](Stage& stage) {
    stage.ingest("a");
    const Json late = removal(stage, "a");
    edited(stage, "a", {Edit::Kind::protect});
    edited(stage, "a", {Edit::Kind::unprotect});
    ASSERT_EQ(code_of(stage.directory().call("scan.remove", late)), Code::superseded);
    const Json repeated = removal(stage, "a");
    EXPECT_TRUE(stage.directory().call("scan.remove", repeated));
    edited(stage, "a", {Edit::Kind::undelete});
    EXPECT_TRUE(stage.directory().call("scan.remove", repeated));
    EXPECT_TRUE(stage.directory().open("a"));
  });
}

TEST(Outcomes, ALateRepeatOfAnOperatorsChangeUndoesNoLaterOne) {
  const auto with_key = [](char digit) { return Json{{"key", std::string(64, digit)}, {"replace", true}}; };
  const auto lasting = [](int seconds) { return Json{{"nodes", {2}}, {"seconds", seconds}}; };
  for (const auto& [method, first, second] : {std::tuple("cluster.maintenance", lasting(600), lasting(0)),
                                              {"cluster.pseudonym_key", with_key('a'), with_key('b')}}) {
    play_keeping([&](Stage& stage) {
      const auto stamped = [&](Json request) {
        request.update(stage.directory().call("cluster.stamp", request).value());
        return request;
      };
      const Json late = stamped(first);
      ASSERT_TRUE(stage.directory().call(method, late));
      ASSERT_TRUE(stage.directory().call(method, stamped(second)));
      EXPECT_EQ(code_of(stage.directory().call(method, late)), Code::conflict) << method;
    });
  }
}

TEST(Outcomes, AnEditReportsTheVersionThatItMade) {
  const Edit tagging{.changes = {.tags = {{"read", "yes"}}}};
  for (const Edit& change : {respacing(), tagging, renaming("b"), Edit{Edit::Kind::undelete}}) {
    play_keeping([&](Stage& stage) {
      for (int count = 0; count < 2; ++count) stage.ingest("a");
      const catalog::EditScan request("a", stage.directory().call(catalog::BeginEdit("a")).value(), change);
      const auto made = stage.directory().call(request).value().record.value();
      stage.ingest(made.info.name);
      const auto again = stage.directory().call(request);
      ASSERT_TRUE(again);
      EXPECT_EQ(Json(again->record.value().info), Json(made.info));
    });
  }
}

}  // namespace
}  // namespace microtome::sim
