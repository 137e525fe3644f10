// A trim is decided on one state of a version, and may reach its node much later.
#include "control/repair/holdings.h"
#include "sim/stage.h"

namespace microtome::sim {
namespace {

Result<wire::Message> call(Stage& stage, NodeId node, const char* method, const Json& fields) {
  return stage.world.machines[node].running->methods.at(method).handler({"node", wire::Role::node}, {fields});
}

control::TrimRequest decide_trim(Stage& stage, NodeId node, const catalog::ScanRecord& record) {
  const auto claim = call(stage, node, "holdings.claim", {{"id", record.id()}});
  return {catalog::Placed::of(record), {}, claim.value().fields.at("ticket")};
}

TEST(Ticket, OnlyTheLatestTrimFreesAnything) {
  play(3, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    stage.world.start(3);
    const auto late = decide_trim(stage, 3, record);
    const auto timely = decide_trim(stage, 3, record);
    stage.world.machines[3].disks.extents[record.id()].insert(0);
    EXPECT_EQ(code_of(call(stage, 3, "holdings.trim", late)), Code::conflict);
    EXPECT_TRUE(stage.world.holds(3, record.id(), 0));
    EXPECT_TRUE(call(stage, 3, "holdings.trim", timely));
    EXPECT_FALSE(stage.world.holds(3, record.id(), 0));
  });
}

// Or a move would count on a copy that is about to be freed.
TEST(Ticket, NoClaimIsGrantedWhileATrimRuns) {
  play(3, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    const auto request = decide_trim(stage, 2, record);
    const auto claim = [&] { return call(stage, 2, "holdings.claim", {{"id", record.id()}}); };
    {
      const auto trim =
          stage.admin.process.spawn([&] { EXPECT_TRUE(call(stage, 2, "holdings.trim", request)); });
      stage.clock.sleep(500us);  // The simulated store takes at least 1 ms.
      EXPECT_EQ(code_of(claim()), Code::overloaded);
    }
    EXPECT_TRUE(claim());
  });
}

TEST(Ticket, AMoveVoidsATrimThatWasDecidedBeforeIt) {
  play(3, [](Stage& stage) {
    stage.start_all();
    const auto record = stage.ingest("a");
    stage.world.start(3);
    const auto late = decide_trim(stage, 3, record);
    stage.clock.sleep(40s);
    EXPECT_TRUE(control::nodes_of(stage.directory().open("a").value().layout).contains(3));
    EXPECT_EQ(code_of(call(stage, 3, "holdings.trim", late)), Code::conflict);
  });
}

}  // namespace
}  // namespace microtome::sim
