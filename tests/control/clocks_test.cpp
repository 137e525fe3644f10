// The order of an operator's changes, when clocks differ.
#include "control/members/clocks.h"

#include "replicas.h"

namespace microtome::sim {
namespace {

using control::find_skews;
using control::Skews;

TEST(Clocks, DifferOnlyFromWhatMostNodesAgreeOn) {
  EXPECT_EQ(find_skews({{0, 50'000}, {1, 51'500}, {2, 50'700}}, 3), Skews());
  EXPECT_EQ(find_skews({{0, 50'000}, {1, 50'000}, {2, 90'000}}, 3), (Skews{{2, 40'000}}));
  EXPECT_EQ(find_skews({{0, 10'000}, {1, 50'000}, {2, 50'000}}, 3), (Skews{{0, -40'000}}));
  EXPECT_EQ(find_skews({{0, 50'000}, {1, 50'000}, {2, 90'000}}, 4), std::nullopt);
  EXPECT_EQ(find_skews({{0, 50'000}, {1, 90'000}}, 2), std::nullopt);
  EXPECT_EQ(find_skews({}, 1), std::nullopt);
}

// What befalls nodes 3 and 4 once they are alone.
enum class Then : std::uint8_t { nothing, clocks_are_set, restart };

// Only nodes 3 and 4, whose clocks are `ahead`, store the `first` change. They die, and the catalog goes back
// to a backup. The others confirm the `second`, and then the two return. Returns the cluster's status.
Json status_after_two_changes(Duration ahead, Then then, const std::string& method, const Json& first,
                              const Json& second) {
  Json status;
  play(5, [&](Stage& stage) {
    for (const NodeId node : {3, 4}) stage.world.machines[node].clock_ahead = ahead;
    stage.start_all();
    const Catalog backup = stage.world.catalog;
    for (const NodeId node : {0, 1, 2}) stage.world.kill(node);
    for (const NodeId node : {3, 4}) {
      if (then == Then::clocks_are_set) stage.world.machines[node].running->process.advance_clock(-ahead);
      if (then == Then::restart) stage.world.kill(node);
      stage.world.start(node);
    }
    EXPECT_TRUE(stage.directory().call(method, first));
    for (const NodeId node : {3, 4}) stage.world.kill(node);
    stage.world.replace_catalog(backup);
    for (const NodeId node : {0, 1, 2}) stage.world.start(node);
    stage.clock.sleep(10s);
    EXPECT_TRUE(stage.directory().call(method, second));
    for (const NodeId node : {3, 4}) stage.world.start(node);
    stage.clock.sleep(20s);
    status = stage.status();
  });
  return status;
}

std::string last_duty(Duration ahead, Then then = Then::nothing) {
  const Json status = status_after_two_changes(
      ahead, then, "cluster.drain", {{"node", 2}, {"duty", "draining"}}, {{"node", 2}, {"duty", "active"}});
  return status.at("nodes").at(2).at("duty");
}

int last_grace_s(Duration ahead, Then then = Then::nothing) {
  const Json status =
      status_after_two_changes(ahead, then, "cluster.settings", {{"grace_s", 5}}, {{"grace_s", 900}});
  return status.at("settings").at("grace_s");
}

TEST(Clocks, ADrainFromAFastClockUndoesNoLaterChange) {
  EXPECT_EQ(last_duty(0s), "active");
  EXPECT_EQ(last_duty(1h), "active");
}

TEST(Clocks, ASettingFromAFastClockUndoesNoLaterChange) {
  EXPECT_EQ(last_grace_s(0s), 900);
  EXPECT_EQ(last_grace_s(1h), 900);
}

TEST(Clocks, OneThatIsSetIsNotCorrectedTwice) { EXPECT_EQ(last_grace_s(-1h, Then::clocks_are_set), 900); }

TEST(Clocks, ASkewFromBeforeAClockWasSetIsNotApplied) {
  play(5, [](Stage& stage) {
    stage.world.machines[4].clock_ahead = -1h;
    stage.start_all();
    stage.world.machines[4].running->process.advance_clock(1h);
    for (int grace_s = 1; grace_s <= 30; ++grace_s) {
      ask(stage, 4, "cluster.settings", {{"grace_s", grace_s}});
      stage.clock.sleep(100ms);
    }
    const std::int64_t stamp_ms = ask(stage, 4, "cluster.stamp", Json::object()).at("after");
    EXPECT_LT(std::abs(stamp_ms - stage.admin.process.unix_ms()), 3000);
  });
}

TEST(Clocks, AFastOneThatHasNotMetMostNodesUndoesNoLaterChange) {
  for (const Duration ahead : {0h, 1h}) {
    EXPECT_EQ(last_duty(ahead, Then::restart), "active");
    EXPECT_EQ(last_grace_s(ahead, Then::restart), 900);
  }
}

// Twelve changes are more than a value remembers of those before it.
TEST(Clocks, ARestoredCatalogUndoesNoChangeThatFollowedItsOwn) {
  for (const int changes : {1, 12}) {
    play(5, [&](Stage& stage) {
      stage.start_all();
      EXPECT_TRUE(stage.directory().call("cluster.settings", {{"grace_s", 900}}));
      EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 2}, {"duty", "draining"}}));
      const Catalog backup = stage.world.catalog;
      for (NodeId node = 0; node < 5; ++node) stage.world.kill(node);
      for (const NodeId node : {3, 4}) stage.world.start(node);
      for (int count = 1; count <= changes; ++count) {
        EXPECT_TRUE(stage.directory().call("cluster.settings", {{"grace_s", count}}));
        EXPECT_TRUE(stage.directory().call("cluster.drain", {{"node", 2}, {"duty", "active"}}));
      }
      stage.world.replace_catalog(backup);
      stage.start_all();
      stage.clock.sleep(20s);
      const Json status = stage.status();
      EXPECT_EQ(status.at("settings").at("grace_s"), changes);
      EXPECT_EQ(status.at("nodes").at(2).at("duty"), "active");
    });
  }
}

}  // namespace
}  // namespace microtome::sim
